# JH1: "Taking" after a clinic's stop keeps `refill-gap` dismissed

**Who found it:** a model tester, in recorded histories of the final code, and then with a script. Release 0.4.0 does the same.

**How it showed:** `refill-gap` cited a clinic's statement that the drug was stopped. A nurse dismissed it for that reason, and later recorded "taking". The new version stayed dismissed.

**Cause:** `Confirmations.reversesContradiction` looks only at new supporting facts. This rule cites every active statement as contradicting, the "taking" too.

**Fix, in engine version 6:** An affirmation that the rule adds as contradicting evidence also reverses a cited contradiction, if that is a negation or has the qualifier `stopped`. An ordinary confirmation beside a clinic's "taking" keeps the decision, and so does a repeat.

**Cost:** None.

**Test:** `FindingDecisionTest#takingAStoppedDrugOpensItsRefillGap`, which failed as a known issue before, and `takingADrugThatAClinicAffirmsKeepsItsRefillGapDismissed`.

**Lead:** `refill-gap` cites no negation, so "not taking" after a cited "taking" makes no version of it. Changing that would reopen every standing `refill-gap`, whose severity is `info`.
