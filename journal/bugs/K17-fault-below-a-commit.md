# K17: A store that lost rows below a commit answers until its scrub (open)

**Who found it.** A model tester.

**How it showed.** The manual listed it; an edited only replica answers too.

**Cause.** Only a comparison of content with another replica finds it.

**Fix.** None. Scrubbing before each start would take hours on a large store. Refusing an only replica that another program has opened would strand a node after a harmless inspection.

**Test.** Expected to fail: `SupervisionSimulationTest.storeThatLostRowsBelowACommitDoesNotAnswerBeforeItsScrub`.
