package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Adds the CPU time of nodes and workers to a meter. Sampling keeps the time of killed processes.
 */
public final class CpuSampler {
  /** The process group of the tablet workers; the other groups are nodes. */
  public static final String GENERATOR = "generator";

  private static final double INTERVAL_SECONDS = 1;

  private final ClusterProcesses processes;
  private final ClusterObserver observer;
  private final List<ProcessHandle> tabletWorkers;
  private final ThreadCpuSampler threads = new ThreadCpuSampler();
  private final Map<String, Long> lastNanosByProcess = new HashMap<>();

  public CpuSampler(
      ClusterProcesses processes, ClusterObserver observer, List<ProcessHandle> tabletWorkers) {
    this.processes = processes;
    this.observer = observer;
    this.tabletWorkers = tabletWorkers;
  }

  /**
   * Samples until {@code loadEnd}. The counters {@code cpuNanos} and {@code threadCpuNanos} end
   * sooner, with the time in which syncs fall due, which the series {@code cpuWindow} records.
   */
  public void samplePhase(Phase phase, CountDownLatch loadEnd, Meter meter)
      throws IOException, InterruptedException {
    long startNanos = meter.sleepUntil(0);
    takeSample(new Meter(phase.start()), true);
    boolean isInWindow = true;
    for (boolean hasEnded = false; !hasEnded; ) {
      double seconds =
          Math.min(
              INTERVAL_SECONDS,
              isInWindow ? phase.seconds() - meter.getElapsedSeconds() : INTERVAL_SECONDS);
      hasEnded = loadEnd.await((long) Math.ceil(seconds * 1000), TimeUnit.MILLISECONDS);
      long sampleNanos = System.nanoTime();
      boolean endsWindow = isInWindow && (hasEnded || meter.getElapsedSeconds() >= phase.seconds());
      if (processes.isLocal() || endsWindow || hasEnded) {
        takeSample(meter, isInWindow);
      }
      if (endsWindow) {
        meter.addSample("cpuWindow", startNanos, sampleNanos);
        isInWindow = false;
      }
    }
    meter.addSample("load", startNanos, System.nanoTime());
  }

  private void takeSample(Meter meter, boolean isInWindow) throws IOException {
    Map<String, Long> nanosByNodeId = new HashMap<>();
    Map<String, ProcessHandle> nodes = processes.findProcesses();
    if (processes.isLocal()) {
      nodes.forEach((nodeId, process) -> nanosByNodeId.put(nodeId, sampleProcess(process)));
    } else {
      observer
          .readCpuNanos()
          .forEach((nodeId, nanos) -> nanosByNodeId.put(nodeId, computeIncrease(nodeId, nanos)));
    }
    nanosByNodeId.forEach(
        (nodeId, nanos) -> meter.addCount("nodeCpuMillis." + nodeId, nanos / 1_000_000));
    if (isInWindow) {
      nanosByNodeId.forEach((nodeId, nanos) -> meter.addCount("cpuNanos." + nodeId, nanos));
      nodes.forEach((nodeId, process) -> sampleThreads(nodeId, process, meter));
      tabletWorkers.forEach(process -> sampleThreads(GENERATOR, process, meter));
    }
  }

  private void sampleThreads(String name, ProcessHandle process, Meter meter) {
    threads
        .takeSample(process)
        .forEach((group, nanos) -> meter.addCount("threadCpuNanos." + name + "." + group, nanos));
  }

  private long sampleProcess(ProcessHandle process) {
    return process
        .info()
        .totalCpuDuration()
        .map(total -> computeIncrease(process.toString(), total.toNanos()))
        .orElse(0L);
  }

  /** A total that has fallen belongs to a restarted process. */
  private long computeIncrease(String key, long totalNanos) {
    long lastNanos = Objects.requireNonNullElse(lastNanosByProcess.put(key, totalNanos), 0L);
    return totalNanos < lastNanos ? totalNanos : totalNanos - lastNanos;
  }
}
