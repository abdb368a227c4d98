# Leads for 0.5.0

Models that tested 0.4.0 and its fixes left these. None has been repeated on a cluster, unless stated.

| Part | Lead |
|---|---|
| Chart | A tablet app of 0.4.0 lists a refutation under a synonym as an allergy. |
| Feeds | Seen once on a node, with an item or a contradiction: a final after OBX-11 `N` in a corrected report; an A05, A11 and A01 with one PV1-44; a cancelled duplicate's pending result that arrives after the other order's final; importing again after the upgrade, if a fill's supply, an order's end with only a date, or a disposition is now read otherwise. |
| | Seen once on a node, without an item: an end in ORC-7 of a change is ignored beside RXE-1 `INDEF`; a replacement claim that is accepted and then `entered-in-error` leaves neither claim. |
| | Seen once on a node, with an item that 0.4.0 did not open: RXE-12 `-1`; a claim's supply of "90 day supply"; PV1-44 `00000000` in an A05; OBR-25 `X` with only a date; cancelling both of two duplicate orders; a contained Condition as an order's reason. |
| | Seen once on importing again after the upgrade: an undated text with `&` is doubled; a local disposition `20` stays contradicted, without an item. |
| | Seen once on a node: after a refill approval, a stop with the first timing ignores ORC-15; an approval that repeats RXE-12 extends a stated end by all its refills; a rejected or cancelled claim counts as sharing a `prior` identifier; an `issued` or `recordedDate` outside the years 1 to 9999 quarantines a resource that its period's end dates. |
| Audit | Seen once: a batch that changes an already cancelled visit shows only "among N members" in the member's trail. |
| Decisions | Read in the code: a refutation that a later code map classifies counts as seen by an earlier affirmation. |
| Links | In 24 of 1,200 random histories, a link is flagged after the upgrade, but not if this release made it. |
| Findings | Seen once on a node: confirming metformin at four times the ordered dose keeps the dismissal; a decision before a confirmation in one sync has the later `version` in its event; a finding with `details`, which the schema lacks, is not charted (its verdict was not read). |
| Identity | Seen once, before the fix of QO1 and not since tried: a split that came before the matcher's item left nobody flagged. |
| Archive | Seen once: a listing of S3 that is cut is not retried, and fails `verify`; after the upgrade, the status says that the archive has no checkpoint until the store answers. |
| Upgrade | Seen once: after an interrupted `nodes add`, `waitingFor` asks for a restart, although that command must be repeated. |
| Upgrade | Seen once on a node: importing again neither restores nor flags a result that 0.4.0 withdrew for an OBX-11 `D` of its number with another time, which a first import keeps. In process: each deceased member replays all members that merges and splits connect it with, which took about 3 s for 200 of them and grows faster than their number. |
| Log | A cluster that 0.4.0 kept running on old disks beside its forked archive may be unready after the upgrade, until it has a new `archiveUrl`. |
| | Read in the code: beside a halt, a tablet's batches of over 96 KiB can cut an earlier sync, which no digest then confirms. Seen once: a node took 2 minutes to recover from a rolling halt on overloaded CPUs. |
| Latest fixes | Read in the code: `RepeatedCorrectionTest` does not count the reads of notices. |
| Backups | A node that keeps reporting while its disk hangs may slow another's backup by 20 s a store. A paused node did not (seen). |
| | Seen once: an importer and a listener that start during the hold of a restore print nothing until its confirmation, and no metric or line of the node's log names the hold. Read in the code: a checkpoint fails without a change of writer if one of its four concurrent files fits above the disk reserve, but not all do. |
| | Read in the code: `restore --backup` with later access changes needs a writable parent of the new directory. |
| Java tablet | `Finding` has no qualifiers or other codings, so it cannot state that an allergen is no drug or that a drug is topical. |
| Signals | One recorded run on overloaded CPUs missed three signals. The pauses of [RC29](bugs/RC29-recovery-on-starved-cpus.md) would explain them; the run was not repeated after that fix. |
| FHIR | Seen once on a cluster: after the upgrade, repeating an undated claim and its cancellation revives its line as `contradicted`, with an item. |

## Work that the checks still need

- The last testers tried no new cases for delimited files, CDS Hooks, webhooks, exports, the console or the Java tablet. Nor did they try single sign-on, an upgrade while replicas move, the README's `demo`, a hung backup that resumes after a stop's 20 s, or power loss on six or nine nodes.
- The adapted verifier has run each step of `run-all.sh`, but not all in one invocation. It reassigns no device.
- Of the loosened checks, the matching workload, the simultaneous handshakes, RD19's rule and the simulation's runs are restored. `online`'s alert delay omits only merges and splits. The checker's [partial dates](bugs/RC15-checker-tolerates-needless-flags.md) and [late confirmations](bugs/RC16-late-recall-confirmation.md) are tightened.
- `FixtureGenerator` still depends on one race, which it has not lost. The stricter K21 and O5, and L9 without its timeout, pass, but the cause of L9's timeouts is not proven.
- The scripts in `finds/scale` and the matching benchmark have not run on this release's final code.
- The [cost in speed](where-the-time-goes.md#the-cost-of-050s-fixes) has not been traced to single fixes, or measured at capacity.
