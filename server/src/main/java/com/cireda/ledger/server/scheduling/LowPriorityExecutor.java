package com.cireda.ledger.server.scheduling;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs short computations on threads with {@link PreemptibleThreads#lowerPriority}, whose rule they
 * must follow, or on idle ones while no other process could starve those. Such a thread delays
 * every safepoint while it waits for a CPU. So after a task that took n times the tolerated
 * duration, tasks run on their caller's thread until n squared times its duration has passed.
 */
public final class LowPriorityExecutor {
  static final Duration TOLERATED_DURATION = Duration.ofMillis(250);

  /** A longer task has met a pause of the process, not a lack of CPU time. */
  private static final int MAX_SLOWDOWN = 5;

  private final Executor lowPriorityThreads;
  private final LongSupplier nanoClock;
  private final AtomicLong bypassedUntilNanos;

  /** Threads exist only while they are in use, so nothing needs closing. */
  public LowPriorityExecutor(String threadNamePrefix) {
    this(selectThreads(threadNamePrefix, new CpuContention()::isLow), System::nanoTime);
  }

  LowPriorityExecutor(Executor lowPriorityThreads, LongSupplier nanoClock) {
    this.lowPriorityThreads = lowPriorityThreads;
    this.nanoClock = nanoClock;
    bypassedUntilNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /** A thread cannot leave {@code SCHED_IDLE} without privileges, so there are two pools. */
  static Executor selectThreads(String namePrefix, BooleanSupplier isContentionLow) {
    Executor idleThreads =
        Executors.newCachedThreadPool(PreemptibleThreads.createIdleFactory(namePrefix));
    Executor nicedThreads =
        Executors.newCachedThreadPool(PreemptibleThreads.createLowPriorityFactory(namePrefix));
    return task -> (isContentionLow.getAsBoolean() ? idleThreads : nicedThreads).execute(task);
  }

  /**
   * Returns the result of {@code task}, or throws what it threw. A virtual thread runs it itself,
   * because a thread of low priority must not wake one.
   */
  public <T> T runTask(Supplier<T> task) {
    long startNanos = nanoClock.getAsLong();
    if (Thread.currentThread().isVirtual() || startNanos - bypassedUntilNanos.get() < 0) {
      return task.get();
    }
    try {
      return PreemptibleThreads.joinTask(CompletableFuture.supplyAsync(task, lowPriorityThreads));
    } finally {
      long elapsedNanos = nanoClock.getAsLong() - startNanos;
      long slowdown = Math.min(elapsedNanos / TOLERATED_DURATION.toNanos(), MAX_SLOWDOWN);
      bypassedUntilNanos.accumulateAndGet(
          startNanos + slowdown * slowdown * elapsedNanos,
          (current, next) -> next - current > 0 ? next : current);
    }
  }
}
