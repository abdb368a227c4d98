# RC51: A change of nodes with `--url` rewrites no `node.json` (open)

**Who found it.** It was recorded as a limit; a model developer repeated it on four node processes.

**How it showed.** After `nodes remove n1 --url`, all processes were killed, and the three remaining voters waited for n1. If n1 had been stopped 5 s earlier they became ready, also after a replacement with `--url`, and after SIGTERM or SIGKILL.

**Cause.** The command has no access to the files. A configured node that still replies does not count as dead, because it may be about to become a voter. An added node is missing from the files, which weakens [K2](K2-rolled-back-first-node.md)'s check.

**Why it is open.** Two fixes were rejected by reasoning, and neither was built. A node cannot rewrite its own `node.json`, which may be read-only, and a copy of it would be rolled back with the disk. Ignoring a removed node that still replies would let old disks serve after that node was added again.

**Test.** Expected to fail: `RemoteNodesTest#aRemoteRemovalReachesTheNodesConfiguration`.
