# LOG6: A leader without a catalog planned nothing

**Who found it.** A model tester.

**How it showed.** `nodes remove` of a leader with a full data disk timed out.

**Cause.** Only the leader plans, only with a current catalog, and nothing moved the leadership.

**Fix.** A voter that is not ready, or has no current catalog, states a penalty in its replies; such a leader also sent no webhooks. It ranks last in elections and handovers, and as leader hands over after 30 s. Beyond its budget it truncates its log as far as the leader has.

**Test.** `LeaderPlacementTest.voterWithAPenaltyHandsOverWithoutBackoffAndDoesNotGetItBack`; `NodeFaultReadinessTest.nodeWithoutACatalogHasALeadershipPenalty`.
