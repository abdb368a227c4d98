# V13: Later patients emptied an as-of page of unlinked ones

**Who found it.** A model tester, on 0.2.0.

**How it showed.** 5,000 later patients displaced the only earlier one.

**Cause.** The work limit counted charts that did not exist yet.

**Fix.** It counts only patients that were linked by then. A read of an old time passes over all later charts. Pages as of times
before the upgrade can end at another patient than 0.2.0's did (CA5); keeping those bounds would keep this bug.

**Test.** `EvaluationPropertiesTest#laterPatientsChangeNoPageOfUnlinkedOnes`.
