package com.cireda.ledger.store;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** Merges the sorted runs of one database, one merge at a time. Thread-safe. */
final class Compactor {
  /** Without flushes there is CPU time to spare, and reads gain from few runs. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(30);

  /** Stores fill at the same rate, so with equal widths they would all merge at the same time. */
  private static final double WIDTH_SPREAD = 0.3;

  /** How far a merge has fallen behind. The debt is 1 at twice the factor of an overdue one. */
  enum Urgency {
    DUE(1),
    LATE(1.5),
    /** Too late to wait for the end of a burst. */
    PRESSING(2),
    OVERDUE(2.5);

    private final double widthFactor;

    Urgency(double widthFactor) {
      this.widthFactor = widthFactor;
    }
  }

  private final Database database;
  private final double width;
  private final AtomicReferenceArray<SortedRuns> runsByFamily;
  private final Lock mergeLock = new ReentrantLock();

  /** {@code meanWidth} is that of the stores' {@link MergePolicy} under load. */
  Compactor(Database database, int meanWidth) {
    this.database = database;
    width = meanWidth * ThreadLocalRandom.current().nextDouble(1 - WIDTH_SPREAD, 1 + WIDTH_SPREAD);
    runsByFamily =
        new AtomicReferenceArray<>(
            IntStream.range(0, database.countFamilies())
                .mapToObj(_ -> SortedRuns.ofUnread())
                .toArray(SortedRuns[]::new));
  }

  /** Runs at most one merge per column family, and returns whether it ran any. */
  boolean runMerges(Urgency minUrgency) {
    if (!mergeLock.tryLock()) {
      return false;
    }
    try {
      boolean hasMerged = false;
      for (int family = 0; family < runsByFamily.length(); family++) {
        SortedRuns runs = readRuns(family);
        boolean isQuiet = System.nanoTime() - runs.flushedAtNanos() > QUIET_PERIOD.toNanos();

        List<SortedRuns.Run> due =
            runs.findDueRuns(
                (isQuiet && minUrgency == Urgency.DUE)
                    ? MergePolicy.MIN_GROWTH
                    : minUrgency.widthFactor * width);
        if (!due.isEmpty()) {
          database.mergeRuns(family, due, due.getLast().equals(runs.runs().getLast()));
          hasMerged = true;
        }
      }
      return hasMerged;
    } finally {
      mergeLock.unlock();
    }
  }

  void mergeAllRuns() {
    mergeLock.lock();
    try {
      database.compact();
    } finally {
      mergeLock.unlock();
    }
  }

  double computeDebt() {
    return IntStream.range(0, runsByFamily.length()).mapToDouble(this::computeDebt).max().orElse(0);
  }

  private double computeDebt(int family) {
    SortedRuns runs = readRuns(family);
    double debt = 0;
    while (debt < 1
        && !runs.findDueRuns((1.25 + debt) * Urgency.OVERDUE.widthFactor * width).isEmpty()) {
      debt += 0.25;
    }
    return debt;
  }

  private SortedRuns readRuns(int family) {
    return runsByFamily.updateAndGet(family, known -> database.readRuns(family, known));
  }
}
