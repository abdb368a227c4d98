# QH1: An offline affirmation counted as the answer to a later contradiction

**Who found it:** a model tester, on a cluster, as a further case of [ZH4](ZH4-confirmation-carries-too-much.md).

**How it showed:** A nurse recorded "taking" offline, and uploaded it after a colleague's "not taking". She dismissed the alert for that. At the next visit she recorded "taking" again, and the critical alert stayed dismissed.

**Cause:** `Confirmations` compared the times of the uploads, so the second finding counted as a repeat.

**Fix:** An affirmation answers a contradiction only if its package had that, or its author had recorded it earlier.

**Cost:** None known.

**Test:** `FindingDecisionTest.anAffirmationAnswersOnlyAContradictionThatItsPackageHad`, seen failing.
