# U3: Two weights of one date from different time zones were a gain

**Who found it.** A model developer, while rewriting the history checker's date logic from the manual. The checker had the same mistake.

**How it showed.** With heart failure, date-only weights of 80 and 83 kg on one day raised a warning if the higher one's source lay
further west. In one time zone they did not.

**Cause.** The fix of CA2 made equal dates simultaneous in `latest`, but `hoursBefore` still compared their first instants.

**Fix.** From engine version 3, `hoursBefore` omits the facts with the reference's date.

**Test.** `EvaluationScenarioTest#weightsOfOneDateAreNoGainInAnyTimeZone`.
