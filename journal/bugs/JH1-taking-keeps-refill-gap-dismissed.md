# JH1: "Taking" after a clinic's stop keeps `refill-gap` dismissed

**Who found it:** a model tester, in recorded histories of the final code, and then with a script. Release 0.4.0 does the same.

**How it showed:** `refill-gap` cited a clinic's statement that the drug was stopped. A nurse dismissed it for that reason, and later recorded "taking". The new version stayed dismissed.

**Cause:** `Confirmations.reversesContradiction` looks only at new supporting facts. This rule cites every active statement as contradicting, the "taking" too.

**Why it is open:** No code was tried. It was found after this release's engine log had been recorded, and the rule's severity is `info`. A fix must tell a stop from the other cited statements, or each ordinary confirmation would reopen the alert.

**Cost:** None.

**Test:** `FindingDecisionTest#takingAStoppedDrugOpensItsRefillGap`, a known issue.
