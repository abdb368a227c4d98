# VL1: A node that crashed with under 512 MiB free stayed down

**Who found it.** A model tester, while checking the fix for OA2. Release 0.4.0 does not have it.

**How it showed.** Three nodes had 480 MiB free and a log of a few MiB. One crashed, needed a copy of its stores, and refused that copy for lack of space.

**Cause.** Below the reserve, any log counted as over its budget, so it lost the entries that the slowest replica had not flushed. Copies are refused from the same threshold.

**Fix.** A log that could double and still leave 128 MiB free is kept for replicas. A larger one is still cut, and a replica that needs it waits for an operator to free space.

**Test.** `ReportDecisionsTest.smallLogOnAFillingDiskIsKeptForAReplicaThatCouldNotBeCopied`. The test of the thresholds now uses a log of 400 MiB instead of one byte.
