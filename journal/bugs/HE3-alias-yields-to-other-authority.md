# HE3: An alias yielded to another authority's equal number

**Who found it.** A model tester, on the fix of IC1.

**How it showed.** After a merge and split of two strangers, a result without demographics went to the one who has that number from another authority.

**Cause.** Having shared a member decided, whoever owned the number.

**Fix.** Another authority's number needs confirming demographics, which must also agree with what its source stated. The aliased patient
supplies the fields that the statement omits.

**Test.** `NumberAliasTest#aliasOutranksAnotherAuthoritysNumberInAndAfterAMerge`.
