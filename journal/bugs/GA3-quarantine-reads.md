# GA3: Reads of quarantined rows were not in a member's trail

**Who found it.** A model tester, on the fix of W6.

**How it showed.** Both lists showed a linked member's results, with only a global record.

**Cause.** That fix left them out.

**Fix.** They record their members. The manual names the reads that still do not.

**Test.** `AccessRecordTest#readsThatNameNoMemberAreInTheTrailsOfTheMembersThatTheyShow`.
