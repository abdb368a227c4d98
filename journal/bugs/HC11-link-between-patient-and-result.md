# HC11: A stranger's result joined a member whose link followed the stranger's description

**Who found it.** A model tester, with recorded histories.

**How it showed.** A critical alert was withdrawn without a flag.

**Cause.** A link was checked only if facts were waiting, and a later record without demographics compared nothing.

**Fix.** Every link is compared with its source's description, and gets 409 without `confirm`. Marking the link instead failed,
because such a record sends no statement.

**Test.** `DemographicsTest#enrolmentThatContradictsItsSourceIsRefusedAndLosesNoDeath`.
