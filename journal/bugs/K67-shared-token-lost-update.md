# K67: Two editors with one token undid each other's rule

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** The second activation removed the first one's rule.

**Cause.** An actor could undo any of its own changes without `replaces`.

**Fix.** It may do so only if no other rule changes
and, in a removal, no line is added. Always requiring `replaces` was rejected, because programs remove their own
rule that way.

**Test.** `EvaluationScenarioTest#outdatedBundleOfTheSameActorIsRefused`.

**The remainder (RD24).** An outdated bundle that restores a rule is, byte for byte, the request by which the same user undoes its removal, and the manual of 0.4.0 allows that without `replaces`. No check can refuse one and accept the other, so it stays a known issue.
