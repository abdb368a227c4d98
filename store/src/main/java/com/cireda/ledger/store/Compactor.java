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

  private static final double QUIET_WIDTH = MergePolicy.MIN_GROWTH;

  /** A merge is overdue at this multiple of its width, and the debt is 1 at twice that. */
  private static final double OVERDUE_FACTOR = 2.5;

  private final Database database;
  private final List<Double> widthByFamily;
  private final AtomicReferenceArray<SortedRuns> runsByFamily;
  private final Lock mergeLock = new ReentrantLock();

  /** {@code widthByFamily} is that of each column family's {@link MergePolicy} under load. */
  Compactor(Database database, List<Double> widthByFamily) {
    this.database = database;
    this.widthByFamily = widthByFamily;
    runsByFamily =
        new AtomicReferenceArray<>(
            widthByFamily.stream().map(_ -> SortedRuns.ofUnread()).toArray(SortedRuns[]::new));
  }

  /** Runs at most one merge per column family, and returns whether it ran any. */
  boolean runMerges(boolean onlyOverdue) {
    if (!mergeLock.tryLock()) {
      return false;
    }
    try {
      boolean hasMerged = false;
      for (int family = 0; family < widthByFamily.size(); family++) {
        SortedRuns runs = readRuns(family);
        boolean isQuiet = System.nanoTime() - runs.flushedAtNanos() > QUIET_PERIOD.toNanos();
        double width = widthByFamily.get(family);
        List<SortedRuns.Run> due =
            runs.findDueRuns(onlyOverdue ? OVERDUE_FACTOR * width : isQuiet ? QUIET_WIDTH : width);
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
    return IntStream.range(0, widthByFamily.size()).mapToDouble(this::computeDebt).max().orElse(0);
  }

  private double computeDebt(int family) {
    SortedRuns runs = readRuns(family);
    double debt = 0;
    while (debt < 1
        && !runs.findDueRuns((1.25 + debt) * OVERDUE_FACTOR * widthByFamily.get(family))
            .isEmpty()) {
      debt += 0.25;
    }
    return debt;
  }

  private SortedRuns readRuns(int family) {
    return runsByFamily.updateAndGet(family, known -> database.readRuns(family, known));
  }
}
