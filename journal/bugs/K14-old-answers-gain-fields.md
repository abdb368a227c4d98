# K14: Answers as of a time before the upgrade from 0.1.0 gained fields

**Who found it.** The manual of 0.2.0 stated it, and a model tester reproduced it.

**How it showed.** `cannotAssess` gained `title`, a stored package `protected` and `signature`, and a review five fields.

**Cause.** The writers did not know which release had given the answer.

**Fix.** A cluster that goes from 0.1.0 directly to this release omits those fields as of such times. One that ran 0.2.0 keeps
them, because 0.2.0 gave those answers.

**Test.** `ReleasedCasesTest` and `CompatibilityTest`, on the data of 0.1.0.
