# K34: A withdrawal was explained by unrelated facts

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** A potassium of the same batch was listed for `metformin-renal`.

**Cause.** Every new relevant fact was listed.

**Fix.** Only facts of the rule's value sets are. The limit of 20 changes stays, and so does a sync's limit of 128 MiB, whose
conflicts the review queue explains.

**Test.** `ReviewScenarioTest#withdrawalIsExplainedOnlyByFactsOfItsRule`.
