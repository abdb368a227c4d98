# I9: A member revived by another member's split had no review

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A was merged into B and revived by a split of C. Its action cited facts that stayed with B, and had no review
or trace entry. The report's second case is H3.

**Cause.** `Separations` walked only the members merged into the split one.

**Fix.** It also walks the target's tree. Traces of earlier splits keep their answers, by the engine version of the change.

**Test.** `SimulationTest`, whose reference model now expects the review.
