package com.cireda.ledger.server.node;

import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StoreException;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats tasks, each on its own thread. A failed run is logged, and the next one retries. */
final class BackgroundTasks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  interface Task {
    void run() throws Exception;
  }

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());

  private final @Nullable Duration closeTimeout;

  BackgroundTasks() {
    this(null);
  }

  /** After {@code closeTimeout}, {@link #close} abandons the tasks that still run. */
  BackgroundTasks(@Nullable Duration closeTimeout) {
    this.closeTimeout = closeTimeout;
  }

  void schedulePeriodicTask(String name, Duration delay, Task task) {
    startThread(name, delay, PreemptibleThreads::lengthenTimeSlice, task);
  }

  void scheduleLowPriorityTask(String name, Duration delay, Task task) {
    startThread(name, delay, PreemptibleThreads::lowerPriority, task);
  }

  private void startThread(String name, Duration delay, Runnable setPriority, Task task) {
    threads.execute(() -> {
      Thread.currentThread().setName(name);
      setPriority.run();
      try {
        while (!threads.isShutdown()) {
          runOnce(name, task);
          Thread.sleep(delay);
        }
      } catch (InterruptedException _) {
        // Only close interrupts.
      }
    });
  }

  private void runOnce(String name, Task task) throws InterruptedException {
    try {
      task.run();
    } catch (InterruptedException e) {
      throw e;
    } catch (LedgerException | ExecutionException | StoreException e) {
      // Routine while the log has no quorum or a store is replaced; the status reports both.
      LOG.debug("Task {} will retry: {}", name, e.toString());
    } catch (Exception | Error e) {
      if (!threads.isShutdown()) {
        LOG.warn("Task {} failed", name, e);
        Thread.sleep(FAILURE_DELAY);
      }
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    if (closeTimeout == null) {
      threads.close();
    } else if (!Uninterruptibles.awaitTerminationUninterruptibly(threads, closeTimeout)) {
      LOG.warn("A task did not end within {}", closeTimeout);
    }
  }
}
