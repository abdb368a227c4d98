package com.cireda.ledger.server.scheduling;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Tells optional work whether this process has CPU time to spare. For one thread. */
public final class ProcessLoad {
  private long startNanos = System.nanoTime();
  private long startCpuNanos = readCpuNanos();

  /** Returns whether the process has used under a third of its cores since the last call. */
  public boolean wasQuiet() {
    long elapsedNanos = System.nanoTime() - startNanos;
    long cpuNanos = readCpuNanos() - startCpuNanos;
    startNanos += elapsedNanos;
    startCpuNanos += cpuNanos;
    return 3 * cpuNanos < elapsedNanos * Runtime.getRuntime().availableProcessors();
  }

  static long readCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
