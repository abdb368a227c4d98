# Leads for 0.6.0

What the first redesign of the visit sync and the fixes beside it left open. Open bugs are in the [known issues](../docs/known-issues.md).

## Speed

| Lead | Evidence |
|---|---|
| Past capacity, hedged attempts are logged, and late charts are derived | At 350 syncs/s an earlier build served 204, with 1.42 commits per sync. Two fixes followed, and were not timed separately. |
| A retraction, a conflict, a local drug code and the first evaluation after an activation load the whole chart | One sync in 50 has a retraction. `ChartHandle.readRecords` could fetch only the retracted finding. |
| A pending member with findings restores its snapshot twice | Read in the code |
| Each confirmation copies all of its version's evidence | A reconciliation of 12 drugs costs nine times a sync of decisions. |
| A chart past its limits has no snapshot | 0.5.0 kept it on the heap. `large-chart` has not been compared. |
| An extension of a chart takes about 400 µs, with a flat profile | About 3 ms per sync, against a floor of 1.5 |
| A JSON chart is decoded from the columns for each reply | 100 to 160 µs each |
| A change of terminology still outdates every evaluation, chart and package | `PackageInputs` hashes the activation time too. |
| `SliceOutline.mayConflictWith` is linear in the queue | 1.6% of the samples under overload |
| A sudden foreign load can pause a node once while a thread has `SCHED_IDLE` | Not measured with the gate. The unit's `CPUWeight` is untested. |

## Not run

- `visit-capacity` for six minutes, its search for a rate, three alternating runs at full size, and a storm without the wait for prepared members. `apartFromFeed` must be repaired first.
- The generator at 2,000 syncs/s on eight cores; 650 on three CPUs against a stub extrapolates to 1,730. The shards' joint search for a rate.
- The check of six minutes at 700 syncs/s, estimated at 45 CPU minutes.
- The peer's visit sync at full size. At a tiny scale it costs 1.7 ms per sync on the primary, without rules.
- `visit-single`, `visit-long-charts`, `visit-reconciliation`, the plain client and `field` with visit syncs, as timed comparisons.
- The replay time with flushes by apply time. The probes of `deploy/kubernetes.yaml` on a real cluster.
- The clients of 0.4.0, which `ReleasedClientsTest` replaced by those of 0.5.0.

## Checks

- The checker leaves a member undecided that has findings and a merge or split, or a finding in review. It accepts a new version whenever the rule's version rose, without looking for the activation.
- A renewal with too few staleness indexes crashes the simulator instead of being a violation.
- No test covers the memory permit on the snapshot's path. Rollovers and damaged caches have no seeded test.
- The tests of AUD1, PUB1, JR5, TAB24, RD10, USE2 and AUD2 were not run with their fixes reverted; the reproductions of 0.5.0 are their evidence.
- Match policy 2 adds 540 true and 327 false flags among 480,000 members: 62% precision, where an earlier table predicted 78%. The difference is not traced.
- CI4 and L9 are unchanged.

## Applications

- After one dispute of a death is resolved as alive, a second source's item stays open with outdated text.
- After a split's review is filed, the other person's drug names leave the screen but stay in the tablet's encrypted storage.
- The 7-day deadline of single sign-on appears not to be enforced offline; only `expiresAt` is.

## Structure

`LegacyFindingApplication`, `LegacyLayout`, `LegacyDisputedFacts` and `LegacyPageRead` remain beside the code that chooses them. A package of their own would form a cycle with it, unless every caller passed in a factory.

## Traps

- A change of a cached encoding or of the horizons needs a new id in `MemberCache.Kind`. Run `HorizonTest` after any change of a selector.
- A hidden fact that can reappear in a chart by time alone must be `Placement.isLatent`.
- Findings must not pass through `PendingMembers`, because `Dependencies.readAhead` overwrites uncommitted evaluations.
- A change of `Population` invalidates every loaded directory of the simulator.
