package com.cireda.ledger.server.node;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Detects a periodic task that has stopped making progress, as on a hung disk. Thread-safe. */
final class TaskWatchdog {
  private final LongSupplier nanoClock;
  private final Map<Thread, Long> deadlineNanosByThread = new ConcurrentHashMap<>();

  TaskWatchdog(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Counts the calling thread as stalled unless it calls this again within {@code timeout}. */
  void expectProgressWithin(Duration timeout) {
    deadlineNanosByThread.put(Thread.currentThread(), nanoClock.getAsLong() + timeout.toNanos());
  }

  boolean hasStalledTask() {
    long nowNanos = nanoClock.getAsLong();
    return deadlineNanosByThread.values().stream().anyMatch(deadline -> nowNanos - deadline > 0);
  }
}
