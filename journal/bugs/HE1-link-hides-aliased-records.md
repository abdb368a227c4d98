# HE1: Linking an alias's number hid its earlier records

**Who found it.** A model tester, on the fix of IC1.

**How it showed.** A steward linked a person's second number, which was an alias of the first. A later deletion, discharge or redelivery under it missed
the records that were stored under the first.

**Cause.** The number's link outranked its alias even if both numbers had only ever had one member.

**Fix.** The alias holds until the two numbers have had different members. A number that is already linked to the member gets no alias.

**Still open.** Once they have had different members, the records under the first number stay there, and changes under the second do not reach those
whose ids contain the patient id. A fact does not store the number under which it was sent, so no split can select them. Storing them under that number
instead is what caused this bug.

**Test.** `NumberAliasTest#aliasHoldsUntilItsNumberHasHadAnotherMember`. `#splitMovesTheRecordsThatWereSentUnderAnAlias` is expected to fail.

**Since 0.4.0.** Fixed: see [splits-restore-records.md](../splits-restore-records.md).
