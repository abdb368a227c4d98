package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.state.CommittedLog;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Moves the snapshot towards the requested index, at a pace that keeps its cost small. */
final class Truncator {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AtomicLong requestedIndex = new AtomicLong();
  private long nextRunNanos = System.nanoTime();

  void requestTruncation(long index) {
    requestedIndex.accumulateAndGet(index, Math::max);
  }

  void truncateIfDue(RaftSession session) throws IOException, LogTruncatedException {
    CommittedLog log = session.getCommittedLog();
    long index = Math.min(requestedIndex.get(), log.getLastIndex());
    if (index >= log.getFirstIndex() && System.nanoTime() - nextRunNanos >= 0) {
      long startNanos = System.nanoTime();
      nextRunNanos = startNanos + MIN_INTERVAL_NANOS;
      session.truncateThrough(index);
      // A snapshot's cost grows with the number of registers; this keeps it near 1% of a thread.
      nextRunNanos += Math.min(MAX_DELAY_NANOS, 100 * (System.nanoTime() - startNanos));
    }
  }
}
