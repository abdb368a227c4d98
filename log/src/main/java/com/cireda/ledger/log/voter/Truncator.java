package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.state.CommittedLog;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Moves the snapshot towards the requested index, at a pace that keeps its cost small. */
final class Truncator {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private volatile long requestedIndex;
  private long nextRunNanos = System.nanoTime();

  /** Replaces the last request, whose index may belong to entries that a vouch has discarded. */
  void requestTruncation(long index) {
    requestedIndex = index;
  }

  void truncateIfDue(RaftSession session) throws IOException, LogTruncatedException {
    CommittedLog log = session.getCommittedLog();
    long index = Math.min(requestedIndex, log.getLastIndex());
    if (index >= log.getFirstIndex() && System.nanoTime() - nextRunNanos >= 0) {
      long startNanos = System.nanoTime();
      nextRunNanos = startNanos + MIN_INTERVAL_NANOS;
      session.truncateThrough(index);
      // A snapshot's cost grows with the number of registers; this keeps it near 1% of a thread.
      nextRunNanos += Math.min(MAX_DELAY_NANOS, 100 * (System.nanoTime() - startNanos));
    }
  }
}
