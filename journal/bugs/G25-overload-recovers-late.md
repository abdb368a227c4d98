# G25: The cluster recovers late from overload

**Who found it.** A model developer, with scenario `overload`.

**How it showed.** With 1 GiB heaps on shared cores, 0.2.0 recovered in 19 s, f494c67f in 29 s, and two later builds not within 30
s. The limit is 10 s. No checked answer was wrong.

**Cause.** Unknown. Compaction's CPU time per sync rose; 60743526 is the only change of the store between the last runs.

**Fix.** None; the bug is open. The scenario was not run with its own 3 GiB heaps.

**Test.** None yet.
