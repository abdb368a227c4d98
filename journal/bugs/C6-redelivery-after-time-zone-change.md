# C6: A redelivered date-only row contradicted itself after a change of time zone

**Who found it.** A model tester, on 0.2.0.

**How it showed.** The chart had two effective copies, and a new version superseded an offline action.

**Cause.** The instant derived from the date counted as content.

**Fix.** From engine 3, a timeline compares the date as sent. The first instant stays. Timelines now take the engine version, so
earlier answers keep both copies.

**Test.** `EvaluationScenarioTest#redeliveryUnderAnotherTimeZoneChangesNothing`.
