package com.cireda.ledger.store;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the merges of all stores on threads that requests preempt but cannot starve, because a merge
 * holds its store's merge lock. One thread takes only overdue merges, and builds the key filters.
 */
final class CompactionThreads implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Map<Store, Compactor> compactors = new ConcurrentHashMap<>();
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("store-merge-", 0).daemon().factory());

  CompactionThreads(int threadCount, BackgroundRunner background) {
    for (int index = 0; index <= threadCount; index++) {
      boolean onlyOverdue = index == 0;
      threads.execute(() -> {
        background.lowerThreadPriority();
        runMerges(onlyOverdue);
      });
    }
  }

  void addStore(Store store, Compactor compactor) {
    compactors.put(store, compactor);
  }

  private void runMerges(boolean onlyOverdue) {
    try {
      while (!threads.isShutdown()) {
        boolean hasMerged = false;
        for (Map.Entry<Store, Compactor> entry : List.copyOf(compactors.entrySet())) {
          try {
            if (onlyOverdue) {
              entry.getKey().buildKeyFilterIfDue();
            }
            hasMerged |= entry.getValue().runMerges(onlyOverdue);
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

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
