package com.cireda.ledger.store;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** Merges the sorted runs of one database, one merge at a time. Thread-safe. */
final class Compactor {
  /** Without flushes there is CPU time to spare, and reads gain from few runs. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(30);

  /** A merge is overdue at this multiple of its width, and the debt is 1 at twice that. */
  private static final double OVERDUE_FACTOR = 2.5;

  private final Database database;
  private final int width;
  private final AtomicReferenceArray<SortedRuns> runsByFamily;
  private final Lock mergeLock = new ReentrantLock();

  /** {@code width} is that of the {@link MergePolicy} under load. */
  Compactor(Database database, int width) {
    this.database = database;
    this.width = width;
    runsByFamily =
        new AtomicReferenceArray<>(
            IntStream.range(0, database.countFamilies())
                .mapToObj(_ -> SortedRuns.ofUnread())
                .toArray(SortedRuns[]::new));
  }

  /** Runs at most one merge per column family, and returns whether it ran any. */
  boolean runMerges(boolean onlyOverdue) {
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
                onlyOverdue ? OVERDUE_FACTOR * width : isQuiet ? MergePolicy.MIN_GROWTH : width);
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
    while (debt < 1 && !runs.findDueRuns((1.25 + debt) * OVERDUE_FACTOR * width).isEmpty()) {
      debt += 0.25;
    }
    return debt;
  }

  private SortedRuns readRuns(int family) {
    return runsByFamily.updateAndGet(family, known -> database.readRuns(family, known));
  }
}
