# ADV12: Rules concluded from absence beside a probable match

**Who found it:** a model tester, on 0.4.0.

**How it showed:** A refill waited under an unlinked patient who was probably the member. The critical alert was withdrawn, and a refill gap issued.

**Cause:** Probable patients were added only on reading.

**Fix:** The matcher stores them with the member, which evaluates it again, and an evaluation treats each as a quarantined record of its source.

**Cost:** One write of the member whenever its probable patients change. The evaluation follows the matcher by its lag; the flag on reading does not.

**Stored data:** The probable patients of 0.4.0 are queued for the matcher after the upgrade.

**Test:** `UnlinkedFactsTest.nothingIsConcludedFromTheirAbsenceUntilAStewardDecides`.
