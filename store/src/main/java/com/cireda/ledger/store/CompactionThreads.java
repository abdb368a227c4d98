package com.cireda.ledger.store;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the merges of all stores in idle time. One thread that cannot starve takes those that are
 * overdue, so a node without idle time merges more runs at once, which costs less, and never stops
 * its writes. That thread also builds the key filters.
 */
final class CompactionThreads implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Map<Store, Compactor> compactors = new ConcurrentHashMap<>();
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("store-merge-", 0).daemon().factory());

  CompactionThreads(int idleThreadCount, BackgroundRunner background) {
    threads.execute(() -> {
      background.lowerThreadPriority();
      runMerges(true);
    });
    var _ =
        background.runTask(() -> {
          for (int index = 0; index < idleThreadCount; index++) {
            threads.execute(() -> runMerges(false));
          }
          return threads;
        });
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
