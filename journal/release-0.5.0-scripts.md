# The testers' scripts against 0.5.0

**Problem.** Model testers wrote reproductions for 0.4.0, which are kept outside the repository. Since every restore [holds access](bugs/RC21-backup-revives-tokens.md), those with `--keep-tokens` fail in their set-up.

[release-0.5.0-scripts.patch](release-0.5.0-scripts.patch) has the adaptations, for `patch -p1` in a copy of their directory.

| Script | The copy |
|---|---|
| Those that restore, through three libraries, and K10 | Confirms the restore after the start, and repeats no change of access. [The verifier's patch](release-0.5.0-verifier.patch) has its own confirmation. |
| RC21 | Fails if the revoked token syncs during the hold. It repeats the revocation only if that is after the time that the restore prints, confirms, and then requires 401. |

The adapted HIST6, OPS2, OPS7, RC1, RC4, RC12, RC13, RC21, REST1 to REST5 and K10 passed. The patch also adds two checks:

| Check | Result |
|---|---|
| `check-clients-across-two-restores.js`: an importer, a listener, an event consumer, a webhook receiver and both tablets, through a restore and a second one to a later time | Each equalled the ledger after both. Decisions on lost packages were rejected after the first, and those that the second brought back were applied again. Neither tablet erased a package during a hold, and `news` was true for a lost time. |
| `check-remote-node-changes.js` | See [RC51](bugs/RC51-remote-node-changes.md). |
