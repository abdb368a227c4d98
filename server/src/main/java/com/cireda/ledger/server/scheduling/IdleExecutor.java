package com.cireda.ledger.server.scheduling;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs short computations on {@link IdleThreads}, whose rules they must follow. A machine without
 * idle time would starve them, so after a task that took too long, tasks run on their caller's
 * thread for as long again.
 */
public final class IdleExecutor {
  static final Duration MAX_TASK_DURATION = Duration.ofMillis(250);

  private final Executor idleThreads;
  private final LongSupplier nanoClock;
  private volatile long bypassedUntilNanos;

  /** Threads exist only while they are in use, so nothing needs closing. */
  public IdleExecutor(String threadNamePrefix) {
    this(
        Executors.newCachedThreadPool(IdleThreads.createFactory(threadNamePrefix)),
        System::nanoTime);
  }

  IdleExecutor(Executor idleThreads, LongSupplier nanoClock) {
    this.idleThreads = idleThreads;
    this.nanoClock = nanoClock;
    bypassedUntilNanos = nanoClock.getAsLong();
  }

  /** Returns the result of {@code task}, or throws what it threw. */
  public <T> T runTask(Supplier<T> task) {
    long startNanos = nanoClock.getAsLong();
    if (startNanos - bypassedUntilNanos < 0) {
      return task.get();
    }
    try {
      return CompletableFuture.supplyAsync(task, idleThreads).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      long elapsedNanos = nanoClock.getAsLong() - startNanos;
      if (elapsedNanos > MAX_TASK_DURATION.toNanos()) {
        bypassedUntilNanos = startNanos + 2 * elapsedNanos;
      }
    }
  }
}
