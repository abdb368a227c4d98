package com.cireda.ledger.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.cluster.Launcher;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Phase;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The parent's end of a {@link WorkerMain}. */
final class WorkerProcess implements WorkerHandle {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+PerfDisableSharedMem",
          // Otherwise only the thread that ran out of memory ends, and the others wait for it.
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Dio.netty.leakDetection.level=disabled",
          // Standard output carries the protocol.
          "-Xlog:disable",
          "-Xlog:all=warning:stderr");

  /**
   * With fewer CPUs, concurrent collection and optimizing compilation delay more than they save.
   */
  private static final int MIN_LOW_LATENCY_CPU_COUNT = 4;

  private static final List<String> LOW_CPU_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /** The exit status after SIGKILL. */
  private static final int KILLED_STATUS = 137;

  private final WorkerTask task;
  private final Process process;
  private final Thread errorCopier;

  WorkerProcess(Launcher launcher, CpuLayout cpus, WorkerTask task) throws IOException {
    this.task = task;
    List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    jvmOptions.add(
        "-Dio.netty.handler.ssl.openssl.sessionCacheClient="
            + task.plan().scenario().syncs().resumesTls());
    jvmOptions.addAll(
        Runtime.getRuntime().availableProcessors() < MIN_LOW_LATENCY_CPU_COUNT
            ? LOW_CPU_OPTIONS
            : listLowLatencyOptions(task));
    ProcessBuilder builder = launcher.createBuilder(jvmOptions, List.of("simulate-worker"));
    if (cpus.loadCpus() != null) {
      builder.command().addAll(0, List.of("taskset", "--cpu-list", cpus.loadCpus()));
    }
    process = builder.start();
    errorCopier =
        Thread.ofPlatform()
            .daemon()
            .start(() -> process.errorReader(UTF_8).lines().forEach(System.err::println));
    WorkerMain.writeLine(task, process.getOutputStream());
  }

  /**
   * Collector pauses would count as waits. Without a soft limit, each ZGC heap fills a quarter of
   * the memory.
   */
  private static List<String> listLowLatencyOptions(WorkerTask task) {
    // A heap that still grows in the timed part adds page faults to the waits, so only a warm-up
    // allows a large one.
    boolean allowsLargeHeap =
        task.feedName() == null && task.plan().scenario().syncs().warmupSeconds() > 0;
    long softLimitBytes =
        Math.min(Runtime.getRuntime().maxMemory() / 4, (allowsLargeHeap ? 6L : 2L) << 30);
    return List.of("-XX:+UseZGC", "-XX:SoftMaxHeapSize=" + softLimitBytes);
  }

  ProcessHandle getProcess() {
    return process.toHandle();
  }

  @Override
  public void awaitPrepared() throws IOException {
    readReply();
  }

  @Override
  public Measurement runPhase(Phase phase) throws IOException {
    WorkerMain.writeLine(phase, process.getOutputStream());
    return readReply();
  }

  private Measurement readReply() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw createFailure();
    }
    return Json.MAPPER.readValue(line, Measurement.class);
  }

  @Override
  public void finishWork() throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (process.waitFor() != 0) {
      throw createFailure();
    }
  }

  @Override
  public void abortWork() {
    process.destroyForcibly();
  }

  /** Waits until the worker's last output has been printed. */
  private IOException createFailure() {
    int status = process.onExit().join().exitValue();
    Uninterruptibles.joinUninterruptibly(errorCopier);
    return new IOException(
        "worker %d of %s exited with status %d; %s"
            .formatted(
                task.slice().index(),
                Objects.requireNonNullElse(task.feedName(), "the tablets"),
                status,
                status == KILLED_STATUS
                    ? "it was killed, as the kernel does when memory runs out"
                    : "its error is above"));
  }
}
