# SL4: A command whose output was lost exited with 0

**Who found it.** A model tester, as a lead.

**How it showed.** `rules show >/dev/full` succeeded.

**Cause.** `System.out` only records a failed write.

**Fix.** Every command checks it at its end, and exits with 1.

**Test.** `MainTest`.
