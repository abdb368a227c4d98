# IC4: A split assigns a wrong name after two corrections that 0.2.0 stored

**Who found it.** A model tester, who wrote random identity histories with 0.2.0 and split the members after an upgrade.

**How it showed.** B was merged into A under 0.2.0, and split back after the upgrade. If B's source had renamed it twice under 0.2.0,
A ended with B's first new name. If B and then A had been renamed, B lost its correction.

**Cause.** Release 0.2.0 recorded no `SourcePatient.corrections`, so a split infers who wrote each value. It compared only a source's
current statement with the shared member's current value.

**Fix.** `UnrecordedCorrections` finds the version that wrote each patient's last value before the upgrade, and replays it like a
recorded correction. An earlier value belongs to that patient if it accepted both that value and the replaced one.

**What stays open, and why no fix is possible.** Under 0.2.0, "a steward writes Clark, then B's source writes Davis" stores the same
rows as "B's source writes Clark, then Davis". The member's versions name no author, neither request was audited, a request id is
only a hash, and `updated_at` is that of the last update. `accepted` is Jones, Clark, Davis in both, because a statement first accepts the
member's value. The right name for A is Clark in the first history and Jones in the second, so one of them must be wrong. The split
now gives Jones: it loses an edit that had been overwritten, instead of giving A another person's name. Before this fix it gave Clark.

**Test.** `SplitAfterUpgradeTest`. Its `splitRestoresAStewardsEditThatTheMovedPatientOverwrote` is expected to fail.

**Since 0.4.0.** The remainder is flagged: see [split-targets-and-placeholders.md](../split-targets-and-placeholders.md).
