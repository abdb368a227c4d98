# SL3: `cluster stop` failed on a full disk

**Who found it.** A model developer, with the `--stop` variant of S1's script.

**How it showed.** The command stopped the nodes, and exited with 1 and "No space left on device".

**Cause.** It could not remove their pids from `cluster.json`.

**Fix.** It says that, and exits with 0. No command relies on those pids.

**Test.** `StopCommandTest`.
