package com.cireda.ledger.server.scheduling;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Tells whether other processes compete for the CPUs of this one. Thread-safe. */
final class CpuContention {
  /** Linux counts in ticks of 10 ms. */
  static final Duration MIN_WINDOW = Duration.ofMillis(200);

  /** A longer window says too little about the present. */
  static final Duration MAX_WINDOW = Duration.ofSeconds(1);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * Cumulative CPU time.
   *
   * @param busyNanos that of all processes on the {@code cpuCount} CPUs that this one may use
   */
  record Usage(int cpuCount, long busyNanos, long ownNanos) {
    static final Usage UNKNOWN = new Usage(0, 0, 0);
  }

  private final Supplier<Usage> usageReader;
  private final LongSupplier nanoClock;
  private Usage startUsage = Usage.UNKNOWN;
  private long startNanos;
  private boolean isLow;

  CpuContention() {
    this(CpuContention::readUsage, System::nanoTime);
  }

  CpuContention(Supplier<Usage> usageReader, LongSupplier nanoClock) {
    this.usageReader = usageReader;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong() - 2 * MAX_WINDOW.toNanos();
  }

  /** Whether other processes are known to have just used under a quarter of the CPUs. */
  synchronized boolean isLow() {
    long windowNanos = nanoClock.getAsLong() - startNanos;
    if (windowNanos >= MIN_WINDOW.toNanos()) {
      Usage usage = usageReader.get();
      long foreignNanos =
          usage.busyNanos() - startUsage.busyNanos() - (usage.ownNanos() - startUsage.ownNanos());
      isLow =
          windowNanos <= MAX_WINDOW.toNanos()
              && usage.cpuCount() > 0
              && usage.cpuCount() == startUsage.cpuCount()
              && 4 * foreignNanos < windowNanos * usage.cpuCount();
      startUsage = usage;
      startNanos += windowNanos;
    }
    return isLow;
  }

  /** Takes the contents of {@code /proc/self/status} and {@code /proc/stat}. */
  static Usage parseUsage(List<String> statusLines, List<String> statLines, long ownNanos) {
    BigInteger allowedCpus =
        statusLines.stream()
            .filter(line -> line.startsWith("Cpus_allowed:"))
            .map(line -> new BigInteger(line.replaceAll(".*\\s|,", ""), 16))
            .findAny()
            .orElse(BigInteger.ZERO);
    int cpuCount = 0;
    long busyTicks = 0;
    for (String line : statLines) {
      String[] fields = line.split(" ", 5);
      if (fields[0].matches("cpu\\d+")
          && allowedCpus.testBit(Integer.parseInt(fields[0].substring(3)))) {
        cpuCount++;
        // In user mode, in user mode with a nice value, and in the kernel.
        busyTicks += Stream.of(fields).skip(1).limit(3).mapToLong(Long::parseLong).sum();
      }
    }
    return new Usage(cpuCount, busyTicks * TICK_NANOS, ownNanos);
  }

  private static Usage readUsage() {
    try {
      return parseUsage(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")),
          ProcessLoad.readCpuNanos());
    } catch (IOException _) {
      return Usage.UNKNOWN;
    }
  }
}
