# U1: The upgrade from 0.1.0 withdrew a recommendation on an oversize chart

**Who found it.** `ReleasedChartTest`, when it was added to CI.

**How it showed.** A member has a million readings and a warning. After the upgrade, an action on it got `withdrawn`. With an
older eGFR of 40 before the readings, a critical alert on 24 became a warning on 40 instead.

**Cause.** An evaluation loads only the start of such a chart, so later evidence looked replaced, and later retractions were missed.
That was so in 0.2.0 too. The upgrade now evaluates every member, and the fix of C4 added a second way to lose a recommendation: a new
rule version was tried only with non-expiring evidence, on which an overdue test is not overdue.

**Fix.** From engine version 3:

- Each value set has a reserve past the limits, so one flood of readings displaces no other set. That costs at most 16 MiB more per
  loaded chart, and one more parse of its facts.
- Cited facts that are still not loaded count as effective until a replacement is seen.
- A new rule version keeps a recommendation whose rule is unknown if it fires on the cited facts at the time of their version.

Retracting or correcting a cited fact that was not loaded raised no review, because its record seemed to begin with the change. Its history is now
rebuilt from the citation and the later revisions. An inherited action cites only a record's id, so there a redelivery raised a review too.
Now a further pass over the streamed facts finds the cited revision, when such a record has a new row.
On a node upgraded from 0.1.0 with 120,000 weights, the retraction raised its review.

**Test.** `OversizeChartUpgradeTest`, `EvaluationScenarioTest#newRuleVersionKeepsARecommendationThatItWouldHaveIssued` and
`ReleasedChartTest#millionReadings`.
