# U2: A handover of leadership timed out

**Who found it.** A run of `.ci/run`.

**How it showed.** `ReplicatedLogTest#aClaimVoidsOnlyEntriesThatMissedItEvenUnderAnotherLeader` failed in one of five runs: the
transfer to n0 timed out after 0.9 s, and n1 stayed leader. The size tests were running on the same disk, at a load average near
100.

**Cause.** `Leadership.handOver` made one attempt. It fails if the successor needs over 0.9 s to sync the end of the log, and also if
the timer of an earlier transfer fires, because Ratis never cancels that timer. Which of the two happened in that run is unknown.

**Fix.** The handover repeats until another voter leads, for up to the submission timeout (5 s). It waits an election timeout between
attempts, since Ratis refuses submissions during one. A stopping node still makes one attempt.

**Test.** `FailoverTest#handoverIsRepeatedAfterAnAttemptTimesOut`.
