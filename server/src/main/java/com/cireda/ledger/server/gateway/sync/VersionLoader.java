package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.server.runtime.NodeRuntime;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.scheduling.ProcessLoad;
import com.cireda.ledger.service.advice.StandingVersions;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the version cache while the node has little else to do, so that a device's first sync at a
 * gateway, as after a failover, reads no version from disk.
 */
public final class VersionLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VersionLoader.class);
  private static final Duration STEP = Duration.ofMillis(100);
  private static final Duration MIN_SWEEP_INTERVAL = Duration.ofSeconds(5);

  /** Limits the sweeps to 2% of one thread. */
  private static final int REST_FACTOR = 50;

  /**
   * Follows a step during which a sync was served, and limits the sweep to 5% of one thread. A
   * storm leaves CPU time unused, but would wait for the collections that the sweep causes.
   */
  private static final Duration SERVING_DELAY = STEP.multipliedBy(19);

  /** In a larger cluster most reads are remote, so only this gateway's own devices are loaded. */
  private static final int MAX_NODE_COUNT = 3;

  private final VersionCache cache;
  private final NodeRuntime runtime;
  private final CountDownLatch closed = new CountDownLatch(1);

  public VersionLoader(VersionCache cache, NodeRuntime runtime) {
    this.cache = cache;
    this.runtime = runtime;
    Thread.ofPlatform().name("version-loader").daemon().start(this::runSweeps);
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runSweeps() {
    PreemptibleThreads.lengthenTimeSlice();
    try {
      Duration workDuration = Duration.ZERO;
      while (waitUnlessClosed(MIN_SWEEP_INTERVAL.plus(workDuration.multipliedBy(REST_FACTOR)))) {
        workDuration = sweepDevices();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns for how long it worked. */
  private Duration sweepDevices() throws InterruptedException {
    long workNanos = 0;
    try {
      if (runtime.isReady()) {
        var versions =
            new StandingVersions(
                runtime.getCluster(), runtime.getStatus().nodes().size() <= MAX_NODE_COUNT);
        for (boolean hasNext = true; hasNext && waitUntilQuiet(); ) {
          long startNanos = System.nanoTime();
          long writerCount = cache.getWriterCount();
          try {
            hasNext = loadVersions(versions);
          } finally {
            workNanos += System.nanoTime() - startNanos;
          }
          hasNext &= cache.getWriterCount() == writerCount || waitUnlessClosed(SERVING_DELAY);
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("A sweep of the standing versions ended early", e);
    }
    return Duration.ofNanos(workNanos);
  }

  /** Works for one step, and returns whether devices remain. */
  private boolean loadVersions(StandingVersions versions) {
    long endNanos = System.nanoTime() + STEP.toNanos();
    while (cache.loadNextDevice(versions)) {
      if (System.nanoTime() - endNanos >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Waits until the process uses under a third of its cores. Returns false once closed. */
  private boolean waitUntilQuiet() throws InterruptedException {
    for (var load = new ProcessLoad(); waitUnlessClosed(STEP.dividedBy(2)); ) {
      if (load.wasQuiet()) {
        return true;
      }
    }
    return false;
  }

  private boolean waitUnlessClosed(Duration duration) throws InterruptedException {
    return !closed.await(duration.toNanos(), TimeUnit.NANOSECONDS);
  }
}
