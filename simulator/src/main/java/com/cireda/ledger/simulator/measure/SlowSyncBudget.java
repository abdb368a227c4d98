package com.cireda.ledger.simulator.measure;

import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends a trial of the rate search in all workers once one of them has seen more slow syncs than the
 * p99 of its whole part allows. The workers share that result through a marker file. Thread-safe.
 */
public final class SlowSyncBudget {
  private static final long POLL_INTERVAL_NANOS = 200_000_000;

  private final Path markerFile;
  private final long limitNanos;
  private final AtomicLong remainingCount;
  private volatile long nextPollNanos = System.nanoTime();
  private volatile boolean exhausted;

  public SlowSyncBudget(RunPlan plan, Phase phase) {
    Scenario scenario = plan.scenario();
    markerFile =
        Path.of(
            plan.historyDirectory(),
            "failed-trial-%d-%d".formatted(plan.runNumber(), phase.index()));
    limitNanos = (long) (scenario.search().p99LimitMillis() * 1e6);
    boolean isTrial =
        phase.isFull() ? scenario.search().enabled() : phase.kind() == Phase.Kind.PROBE;
    remainingCount =
        new AtomicLong(
            isTrial && scenario.search().probeRates().isEmpty()
                // Twice the share of a probe, so that chance differences between workers end none.
                ? (long)
                        (phase.syncsPerSecond()
                            * phase.seconds()
                            * (phase.isFull() ? 0.01 : 0.02)
                            / scenario.syncs().workerCount())
                    + 1
                : Long.MAX_VALUE);
  }

  public void recordWait(long waitNanos) throws IOException {
    if (waitNanos > limitNanos && remainingCount.decrementAndGet() == 0) {
      Files.write(markerFile, new byte[0]);
    }
  }

  public boolean isExhausted() {
    if (!exhausted && System.nanoTime() - nextPollNanos > 0) {
      nextPollNanos = System.nanoTime() + POLL_INTERVAL_NANOS;
      exhausted = Files.exists(markerFile);
    }
    return exhausted;
  }
}
