package com.cireda.ledger.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * Spreads out the batches for an added voter, which no commit waits for yet. At full speed the
 * retained log takes a whole core of the leader. Not thread-safe.
 */
final class CatchUpPacer {
  private static final long BYTES_PER_SECOND = 24 << 20;

  /** Longer than the heartbeat interval, which is how often an idle stream calls. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long dueNanos;
  private long dueEndIndex;

  CatchUpPacer(long nowNanos) {
    dueNanos = nowNanos;
  }

  /** A batch is also due once the log has grown by half of the last, so the voter always gains. */
  boolean isBatchDue(long nowNanos, long endIndex) {
    return nowNanos - dueNanos >= 0 || endIndex >= dueEndIndex;
  }

  void recordBatch(long nowNanos, long endIndex, int entryCount, int byteCount) {
    long creditNanos = Math.clamp(nowNanos - dueNanos, 0, MAX_CREDIT_NANOS);
    dueNanos = nowNanos - creditNanos + TimeUnit.SECONDS.toNanos(byteCount) / BYTES_PER_SECOND;
    dueEndIndex = endIndex + Math.ceilDiv(entryCount, 2);
  }
}
