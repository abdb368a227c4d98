package com.cireda.ledger.server.scheduling;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds carriers while no virtual thread gets one, and reports a stall that more do not end.
 *
 * <p>A virtual thread that loads or initializes a class keeps its carrier while it blocks, and the
 * JDK starts no other. If every carrier then waits for a monitor whose next owner is a virtual
 * thread, the process is deadlocked (journal/bugs/HIST11-carriers-deadlock.md).
 */
public final class CarrierWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CarrierWatchdog.class);
  private static final int MAX_CARRIER_COUNT = 256;

  /** Counted in probes, so that a pause of the whole process is one failure. */
  private static final int MAX_FAILED_PROBE_COUNT = 120;

  private final Duration probeInterval;
  private final Runnable stallHandler;
  private final Thread thread;

  /** Neither {@code stallHandler} nor the loop may load a class of the class path in a stall. */
  public CarrierWatchdog(Duration probeInterval, Runnable stallHandler) {
    this.probeInterval = probeInterval;
    this.stallHandler = stallHandler;
    thread = Thread.ofPlatform().name("carrier-watchdog").daemon().start(this::watchCarriers);
  }

  private void watchCarriers() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int normalCount = scheduler.getParallelism();
    var completedProbes = new Semaphore(0);
    Runnable probe = completedProbes::release;
    try {
      int failedCount = 0;
      while (failedCount < MAX_FAILED_PROBE_COUNT) {
        completedProbes.drainPermits();
        Thread.startVirtualThread(probe);
        if (completedProbes.tryAcquire(probeInterval.toNanos(), TimeUnit.NANOSECONDS)) {
          if (failedCount > 0) {
            LOG.info(
                "Virtual threads stalled until they had {} carriers", scheduler.getParallelism());
            scheduler.setParallelism(normalCount);
          }
          failedCount = 0;
          Thread.sleep(probeInterval);
        } else {
          failedCount++;
          scheduler.setParallelism(
              Math.max(normalCount, Math.min(2 * scheduler.getParallelism(), MAX_CARRIER_COUNT)));
        }
      }
      stallHandler.run();
    } catch (InterruptedException _) {
      // Closed.
    } finally {
      scheduler.setParallelism(normalCount);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
