# CA2: A result of the same date hid a critical one from further east

**Who found it.** A model tester, while checking the fixes for 0.3.0.

**How it showed.** Potassium 4.5 from Chicago cleared 6.8 from New York.

**Cause.** Two dates were compared by their first instants.

**Fix.** Equal dates are simultaneous.

**Test.** `EvaluationScenarioTest#resultsOfOneDateAreSimultaneousInAnyTimeZone`.
