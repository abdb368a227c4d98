package com.cireda.ledger.server.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/** Limits the total rate of a node's concurrent copies, and their rate from each source. */
final class CopyPacer {
  private final long bytesPerSecond;
  private final Map<String, Long> endNanosBySource = new HashMap<>();
  private long totalEndNanos;

  CopyPacer(long bytesPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    totalEndNanos = nowNanos;
  }

  /**
   * Returns the time at which a transfer that began at {@code startNanos} may end.
   *
   * @param scaleForLoad lengthens the transfer's duration for the load of its source
   */
  synchronized long reserveTransfer(
      String sourceId, int byteCount, long startNanos, LongUnaryOperator scaleForLoad) {
    long nanos = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    totalEndNanos = selectLater(totalEndNanos, startNanos) + nanos;
    long sourceEndNanos =
        selectLater(endNanosBySource.getOrDefault(sourceId, startNanos), startNanos)
            + scaleForLoad.applyAsLong(nanos);
    endNanosBySource.put(sourceId, sourceEndNanos);
    return selectLater(totalEndNanos, sourceEndNanos);
  }

  private static long selectLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }
}
