# C1: A resend with an added coding was never evaluated

**Who found it.** A model tester, on 0.2.0.

**How it showed.** A local fill was sent again with an RxNorm code. Later packages ignored it, an outdated action was applied, and
`pendingRecompute` never ended.

**Cause.** The timeline lets such a row replace one of its own revision, but `Dependencies` assumed that revision 1 replaces
nothing.

**Fix.** A row with other codings may replace. `Recodings` also covers a second added coding and a new first coding, and such a
replacement can raise a review. Rows that no rule reads now cost a lookup and a partial parse at apply; the cost was not measured.

**Test.** `EvaluationScenarioTest#addedCodingThatNoRuleReadsIsEvaluated`. `EvaluationPropertiesTest#matchesFullEvaluation`.
