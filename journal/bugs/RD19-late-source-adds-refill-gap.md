# RD19: A late source added a refill gap

**Who found it.** The core simulation, at seed 49. Its check and the manual were then weakened. A model tester showed it on 0.4.0.

**How it showed.** While the pharmacy was silent, a standing gap in diabetes drugs gained a statin gap through a fill that has both.

**Cause.** One cited fact was enough for a clause to count as standing.

**Fix.** From engine version 5, a clause does not stand on facts that another clause accounts for, unless it adds nothing to that one. Storing the clause with each version was not needed. The manual's sentence is restored, and `TransitionChecks` again checks every transition: a fill of both drugs proves neither gap, before or after.

**Cost and stored data.** If a standing gap cites only such fills, it gains no fill of one class until the source has caught up.

**Test.** `StandingRecommendationTest#aFillOfTwoClassesEstablishesNoFurtherGap`, and `SimulationTest#answersMatchAfterRefillsFromALatePharmacy`. With the fix reverted, or `isEstablished` always true, 18 of its first 24 seeds fail; with the fix, 120 pass.
