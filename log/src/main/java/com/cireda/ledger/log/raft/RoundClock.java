package com.cireda.ledger.log.raft;

import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.TimeUnit;

/**
 * The instants at which the nodes of a busy cluster submit. Voters, replicas and gateways pay
 * mostly per round, and multiples of a period of the wall clock give all nodes the same rounds
 * without a message. Skewed clocks only add rounds. For one thread; journal/log-rounds.md has the
 * figures.
 */
public final class RoundClock {
  /** Below this rate of the whole log, waiting would cost more latency than it saves. */
  private static final int BUSY_ENTRIES_PER_SECOND = 1100;

  /** Rounds start only at this rate, which the bursts of a backfill beside a storm stay below. */
  private static final int START_ENTRIES_PER_SECOND = 1400;

  /** With more gateways, a round holds too few of each one's syncs to pay for its wait. */
  private static final int MAX_NODE_COUNT = 6;

  /** Each period divides the longer ones and a second. */
  private static final long MIN_PERIOD_NANOS = 10_000_000;

  private static final long MAX_PERIOD_NANOS = 20_000_000;

  /** Beyond this, as over a long link, a group does not wait for the previous one. */
  private static final long IDLE_DELAY_NANOS = 4_000_000;

  private static final long SAMPLE_NANOS = 250_000_000;

  private long sampleStartNanos = System.nanoTime();
  private long sampleStartIndex = Long.MAX_VALUE;
  private long periodNanos;

  /** {@code nodeCount} is the number of nodes among which the entries to be sent are divided. */
  public void recordProgress(long committedIndex, int nodeCount, long nowNanos) {
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      long entryCount = Math.max(0, committedIndex - sampleStartIndex);
      long rate = TimeUnit.SECONDS.toNanos(entryCount) / (nowNanos - sampleStartNanos);
      periodNanos =
          nodeCount > MAX_NODE_COUNT || (!isBusy() && rate < START_ENTRIES_PER_SECOND)
              ? 0
              : Math.min(
                  MIN_PERIOD_NANOS * Long.highestOneBit(rate / BUSY_ENTRIES_PER_SECOND),
                  MAX_PERIOD_NANOS);
      sampleStartNanos = nowNanos;
      sampleStartIndex = committedIndex;
    }
  }

  public boolean isBusy() {
    return periodNanos > 0;
  }

  /**
   * Returns the time until the next round, or the longest wait for a group in flight if the log is
   * not busy.
   */
  public long computeDelayNanos(Instant now) {
    return isBusy()
        ? periodNanos - now.getLong(ChronoField.NANO_OF_SECOND) % periodNanos
        : IDLE_DELAY_NANOS;
  }
}
