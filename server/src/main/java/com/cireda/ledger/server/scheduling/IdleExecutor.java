package com.cireda.ledger.server.scheduling;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs short computations on {@link IdleThreads}, whose rules they must follow. A machine without
 * idle time would starve them, and a starved thread delays every safepoint. So after a task that
 * took n times the tolerated duration, tasks run on their caller's thread until n squared times its
 * duration has passed.
 */
public final class IdleExecutor {
  static final Duration TOLERATED_DURATION = Duration.ofMillis(250);

  /** A longer task has met a pause of the process, not a lack of idle time. */
  private static final int MAX_SLOWDOWN = 5;

  private final Executor idleThreads;
  private final LongSupplier nanoClock;
  private final AtomicLong bypassedUntilNanos;

  /** Threads exist only while they are in use, so nothing needs closing. */
  public IdleExecutor(String threadNamePrefix) {
    this(
        Executors.newCachedThreadPool(IdleThreads.createFactory(threadNamePrefix)),
        System::nanoTime);
  }

  IdleExecutor(Executor idleThreads, LongSupplier nanoClock) {
    this.idleThreads = idleThreads;
    this.nanoClock = nanoClock;
    bypassedUntilNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /**
   * Returns the result of {@code task}, or throws what it threw. A virtual thread runs it itself,
   * because an idle thread must not wake one.
   */
  public <T> T runTask(Supplier<T> task) {
    long startNanos = nanoClock.getAsLong();
    if (Thread.currentThread().isVirtual() || startNanos - bypassedUntilNanos.get() < 0) {
      return task.get();
    }
    try {
      return PreemptibleThreads.joinTask(CompletableFuture.supplyAsync(task, idleThreads));
    } finally {
      long elapsedNanos = nanoClock.getAsLong() - startNanos;
      long slowdown = Math.min(elapsedNanos / TOLERATED_DURATION.toNanos(), MAX_SLOWDOWN);
      bypassedUntilNanos.accumulateAndGet(
          startNanos + slowdown * slowdown * elapsedNanos,
          (current, next) -> next - current > 0 ? next : current);
    }
  }
}
