# ZH4, ZH6: A decision survived a finding that was no mere confirmation

**Who found it:** a model tester, on a pre-release build of 0.5.0. Both are remainders of SYNC7.

**How it showed:** An allergy alert that was dismissed beside "not taking" stayed dismissed after "taking" (ZH4). One about diclofenac gel stayed dismissed after tablets were recorded (ZH6).

**Cause:** `Confirmations` asked only for a cited fact with the same ingredients.

**Fix:** A confirmation needs the same route, topical or not. One that affirms what contradicted the version ends the earlier decision, unless its author had already affirmed it since.
A later decision on the held version still applies, because its clinician made the finding. The upgrade opens the alerts that 0.4.0 carried in either way.

**Rejected:** Requiring the same code would make a confirmation by ingredient or mapped code a conflict. So another strength of a cited drug still confirms it: no bundled rule reads a strength, and the drug table has none.

**Cost:** The upgrade also reopens an alert that 0.4.0's clinician decided after such a finding.

**Test:** `FindingDecisionTest.aFindingAgainstCitedContradictionOpensTheAlert`, `theUpgradeOpensAnAlertWhoseContradictionWasReversed` and two cases of `anyOtherFindingOpensTheAlertAndSupersedesLaterDecisions`, all seen failing without the fix.
