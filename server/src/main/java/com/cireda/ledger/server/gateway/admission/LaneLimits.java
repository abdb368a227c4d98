package com.cireda.ledger.server.gateway.admission;

import java.time.Duration;

/**
 * The bounds of one lane.
 *
 * @param maxRunning requests executing at once
 * @param maxRunningWhenYielding the same while the lane yields to one of higher priority; at least
 *     1, so that no lane starves
 * @param maxQueued requests waiting to execute
 * @param maxPerClient one client's requests in any phase, from upload to download
 * @param maxBytes request and reply bodies held in memory
 * @param queueTimeout how long a request waits before it is refused
 */
public record LaneLimits(
    int maxRunning,
    int maxRunningWhenYielding,
    int maxQueued,
    int maxPerClient,
    long maxBytes,
    Duration queueTimeout) {
  private static final long MIB = 1 << 20;

  /** Returns the default limits for a node with {@code coreCount} cores and {@code heapBytes}. */
  public static LaneLimits forNode(Lane lane, int coreCount, long heapBytes) {
    // Any single valid request must fit, as received and decoded, however small the heap is.
    long bytes = Math.max(40 * MIB, heapBytes / 32);
    Duration timeout = Duration.ofSeconds(5);
    return switch (lane) {
      case STATUS -> new LaneLimits(16, 16, 1024, 512, 16 * MIB, timeout);
      // Long enough for the burst after an election, which a refusal would delay by a second more.
      case SYNC ->
          new LaneLimits(16 * coreCount, 1, 64 * coreCount, 16, 2 * bytes, Duration.ofSeconds(1));
      case IDENTITY -> new LaneLimits(16, 4, 512, 256, bytes, timeout);
      case INTERACTIVE -> new LaneLimits(16 * coreCount, 4, 1024, 512, bytes, timeout);
      case LIVE_FEED -> new LaneLimits(8 * coreCount, 2, 1024, 256, bytes, timeout);
      case BACKFILL ->
          new LaneLimits(
              Math.max(2, coreCount), Math.max(1, coreCount / 4), 256, 64, 2 * bytes, timeout);
    };
  }
}
