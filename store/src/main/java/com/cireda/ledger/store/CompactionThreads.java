package com.cireda.ledger.store;

import com.cireda.ledger.store.Compactor.Urgency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Runs the merges of all stores on threads that requests preempt but cannot starve, because a merge
 * holds its store's merge lock. One thread takes only overdue merges, and builds the key filters.
 * One takes those that are due, with pauses between them, and the others join it for late ones.
 *
 * <p>A burst of bulk rows needs the CPU time, so meanwhile only pressing merges run. During a long
 * bulk load all threads take the due ones, which would otherwise be left for the syncs after it.
 */
final class CompactionThreads implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * Gives the merges that are not late half of one thread's CPU time and disk bandwidth. A node at
   * capacity needs over a quarter, and reads pay for every run that waits.
   */
  private static final int PAUSE_FACTOR = 1;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  private final Map<Store, Compactor> compactors = new ConcurrentHashMap<>();
  private final AppendRate appendRate =
      new AppendRate(Runtime.getRuntime().availableProcessors(), System.nanoTime());
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("store-merge-", 0).daemon().factory());

  CompactionThreads(int lateThreadCount, Runnable priorityLowerer) {
    var urgencies = new ArrayList<>(List.of(Urgency.OVERDUE, Urgency.DUE));
    urgencies.addAll(Collections.nCopies(lateThreadCount, Urgency.LATE));
    for (Urgency minUrgency : urgencies) {
      threads.execute(() -> {
        priorityLowerer.run();
        runMerges(minUrgency);
      });
    }
  }

  AppendRate getAppendRate() {
    return appendRate;
  }

  void addStore(Store store, Compactor compactor) {
    compactors.put(store, compactor);
  }

  private void runMerges(Urgency minUrgency) {
    try {
      while (!threads.isShutdown()) {
        boolean hasMerged = false;
        for (Map.Entry<Store, Compactor> entry : List.copyOf(compactors.entrySet())) {
          try {
            if (minUrgency == Urgency.OVERDUE) {
              entry.getKey().buildDueKeyFilters();
            }
            hasMerged |= mergeAndPause(entry.getValue(), minUrgency);
          } catch (StoreException _) {
            // The store is closed, or has recorded the failure and will be replaced.
            compactors.remove(entry.getKey());
          }
        }
        if (!hasMerged) {
          Thread.sleep(POLL_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      // Only close interrupts.
    }
  }

  private boolean mergeAndPause(Compactor compactor, Urgency minUrgency)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    AppendRate.Load load =
        minUrgency == Urgency.OVERDUE
            ? AppendRate.Load.ORDINARY
            : appendRate.classifyLoad(startNanos);
    boolean hasMerged =
        compactor.runMerges(
            switch (load) {
              case ORDINARY -> minUrgency;
              case BURST -> Urgency.PRESSING;
              case LONG_BULK -> Urgency.DUE;
            });
    if (hasMerged && minUrgency == Urgency.DUE) {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(PAUSE_FACTOR * (System.nanoTime() - startNanos), MAX_PAUSE.toNanos()));
    }
    return hasMerged;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
