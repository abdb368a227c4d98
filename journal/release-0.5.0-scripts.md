# The testers' scripts against 0.5.0

**Problem.** Model testers wrote reproductions for 0.4.0, which are kept outside the repository. Since every restore [holds access](bugs/RC21-backup-revives-tokens.md), those with `--keep-tokens` fail in their set-up.

`release-0.5.0-scripts.patch` has the adaptations, for `patch -p1` in a copy of their directory.

| Script | The copy |
|---|---|
| Those that restore, through three libraries, and K10 | Confirms the restore after the start, and repeats no change of access. The verifier's patch has its own confirmation. |
| RC21 | Fails if the revoked token syncs during the hold. It repeats the revocation only if that is after the time that the restore prints, confirms, and then requires 401. |

The adapted HIST6, OPS2, OPS7, RC1, RC4, RC12, RC13, RC21, REST1 to REST5 and K10 passed. The patch also adds two checks:

| Check | Result |
|---|---|
| `check-clients-across-two-restores.js`: an importer, a listener, an event consumer, a webhook receiver and both tablets, through a restore and a second one to a later time | Each equalled the ledger after both. Decisions on lost packages were rejected after the first, and those that the second brought back were applied again. Neither tablet erased a package during a hold, and `news` was true for a lost time. |
| `check-remote-node-changes.js` | See [RC51](bugs/RC51-remote-node-changes.md). |

## Second reader

A model judged these failures by the manual, replaced each expectation, and ran the copy once. All passed.

| Script | Why it failed | The copy |
|---|---|---|
| `check-identity-under-faults.js` | A split that separates a link from the merged member that it named flags both sides (MATCH13). | Predicts those items, requires them and resolves only those. |
| `check-outputs-under-faults.js` | It joined the `staleReasons` of the worklist's pages. It also ran into its caller's timeout of 600 s. | Requires equal staleness on every page. |
| `check-syncs-under-faults.js` | Its model read a date as midnight, and only a certainly newer item hides one. | Models the whole day, and still compares exactly. |
| O7 | A death in doubt turns no rule off (RD8). | Requires the date, the alert, its flag and one item. |
| O5's control, in the controls' patch | An undated version after a stop may be a resumption (FEED8). | Requires an item and a flag for each order, and no alert once they are withdrawn. |
| `check-imports-across-upgrade.js` | With the importer of 0.3.0 it already failed on 0.4.0. An allergy's start is right after the repeated import; a held order's end is not, which is [QV1](bugs/QV1-held-order-ends-at-its-discontinuation.md). | Uses 0.4.0, the only importer that the manual allows after the upgrade. `OLD_RELEASE=0.3.0` still fails. |
