package com.cireda.ledger.server.scheduling;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs short computations on {@link IdleThreads}, whose rules they must follow. A machine without
 * idle time would starve them, so after a task that took too long, tasks run on their caller's
 * thread for as long again. If it got almost no CPU time they do so for much longer, because a
 * starved thread also delays every safepoint and the users of its locks.
 */
public final class IdleExecutor {
  static final Duration MAX_TASK_DURATION = Duration.ofMillis(250);

  /** Beside one busy thread, an idle one gets a time slice about once a second: 0.3% of a CPU. */
  static final Duration MIN_STARVED_DURATION = Duration.ofSeconds(1);

  private static final double MAX_STARVED_CPU_SHARE = 0.02;
  static final int STARVED_BYPASS_FACTOR = 30;
  private static final Duration MAX_BYPASS = Duration.ofMinutes(5);

  private final Executor idleThreads;
  private final LongSupplier nanoClock;
  private final LongSupplier threadCpuClock;
  private final AtomicLong bypassedUntilNanos;

  /** Threads exist only while they are in use, so nothing needs closing. */
  public IdleExecutor(String threadNamePrefix) {
    this(
        Executors.newCachedThreadPool(IdleThreads.createFactory(threadNamePrefix)),
        System::nanoTime,
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  IdleExecutor(Executor idleThreads, LongSupplier nanoClock, LongSupplier threadCpuClock) {
    this.idleThreads = idleThreads;
    this.nanoClock = nanoClock;
    this.threadCpuClock = threadCpuClock;
    bypassedUntilNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /** Returns the result of {@code task}, or throws what it threw. */
  public <T> T runTask(Supplier<T> task) {
    long startNanos = nanoClock.getAsLong();
    if (startNanos - bypassedUntilNanos.get() < 0) {
      return task.get();
    }
    var cpuNanos = new AtomicLong();
    try {
      return CompletableFuture.supplyAsync(() -> measureTask(task, cpuNanos), idleThreads).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      recordDuration(startNanos, cpuNanos.get());
    }
  }

  private <T> T measureTask(Supplier<T> task, AtomicLong cpuNanos) {
    long startCpuNanos = threadCpuClock.getAsLong();
    try {
      return task.get();
    } finally {
      cpuNanos.set(threadCpuClock.getAsLong() - startCpuNanos);
    }
  }

  private void recordDuration(long startNanos, long cpuNanos) {
    long endNanos = nanoClock.getAsLong();
    long elapsedNanos = endNanos - startNanos;
    if (elapsedNanos > MAX_TASK_DURATION.toNanos()) {
      boolean starved =
          elapsedNanos >= MIN_STARVED_DURATION.toNanos()
              && cpuNanos < MAX_STARVED_CPU_SHARE * elapsedNanos;
      long bypassNanos =
          Math.min(elapsedNanos * (starved ? STARVED_BYPASS_FACTOR : 1), MAX_BYPASS.toNanos());
      bypassedUntilNanos.accumulateAndGet(
          endNanos + bypassNanos, (current, next) -> next - current > 0 ? next : current);
    }
  }
}
