package com.cireda.ledger.server.replica;

import com.cireda.ledger.server.metrics.SyncStage;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.service.transaction.LedgerException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's threads for the charts of packages. Derivations have their own, so that a long chart
 * delays no extension. Threads exist only while they are in use, so nothing needs closing.
 */
public final class ChartWorkers {
  /** About 200 ms of work. */
  private static final int QUEUED_EXTENSIONS_PER_THREAD = 1024;

  /** A sync waits in this queue once for each of its charts that is not cached. */
  private static final int QUEUED_DERIVATIONS_PER_THREAD = 16;

  private final ThreadPoolExecutor extensions;
  private final ThreadPoolExecutor derivations;

  public ChartWorkers(int threadCount) {
    extensions = createPool("chart-extend-", threadCount, QUEUED_EXTENSIONS_PER_THREAD);
    derivations = createPool("chart-derive-", threadCount, QUEUED_DERIVATIONS_PER_THREAD);
  }

  /** Returns false if the queue is full. {@code onIdle} follows unless another task is queued. */
  boolean tryStartExtension(Runnable task, Runnable onIdle) {
    try {
      extensions.execute(() -> {
        task.run();
        if (extensions.getQueue().isEmpty()) {
          onIdle.run();
        }
      });
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /** Runs {@code task} on the calling thread, or throws {@code UNAVAILABLE} under overload. */
  <T extends @Nullable Object> T runExtension(Supplier<T> task) {
    if (extensions.getQueue().remainingCapacity() == 0) {
      throw createOverloadException();
    }
    return task.get();
  }

  /** Waits for the result of {@code task}, or throws {@code UNAVAILABLE} if the queue is full. */
  <T> T runDerivation(Supplier<T> task) {
    long startNanos = System.nanoTime();
    try {
      T result = PreemptibleThreads.joinTask(CompletableFuture.supplyAsync(task, derivations));
      var _ = SyncStage.CHART_DERIVATION.recordSince(startNanos);
      return result;
    } catch (RejectedExecutionException _) {
      throw createOverloadException();
    }
  }

  private static LedgerException createOverloadException() {
    return new LedgerException(LedgerException.Code.UNAVAILABLE, "the queue of charts is full");
  }

  private static ThreadPoolExecutor createPool(
      String namePrefix, int threadCount, int queuedTasksPerThread) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(threadCount * queuedTasksPerThread),
            Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
