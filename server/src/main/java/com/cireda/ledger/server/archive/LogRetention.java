package com.cireda.ledger.server.archive;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the log's unarchived entries until they alone exceed its budget. A replica that is down, or
 * a backup, can also fill the budget, which must not cost the archive a gap. For one thread.
 */
public final class LogRetention {
  /** Above the delay with which the log's size reflects a truncation. */
  private static final Duration SIZE_DELAY = Duration.ofSeconds(3);

  /** Above the time in which a restarted cluster reads the archive's head. */
  private static final Duration START_DELAY = Duration.ofMinutes(1);

  private final LongSupplier nanoClock;
  private long lastWithinBudgetNanos;

  public LogRetention(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastWithinBudgetNanos = nanoClock.getAsLong();
  }

  /**
   * Returns the highest index to discard, at most {@code index}.
   *
   * @param archivedIndex zero if no node knows it
   */
  public long limitTruncationIndex(
      long index, long archivedIndex, long firstRetainedIndex, boolean exceedsBudget) {
    if (!exceedsBudget || firstRetainedIndex < archivedIndex) {
      lastWithinBudgetNanos = nanoClock.getAsLong();
    }
    Duration delay = archivedIndex == 0 ? START_DELAY : SIZE_DELAY;
    return nanoClock.getAsLong() - lastWithinBudgetNanos > delay.toNanos()
        ? index
        : Math.clamp(archivedIndex - 1, 0, index);
  }
}
