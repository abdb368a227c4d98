package com.cireda.ledger.simulator.cluster;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Sums the CPU time of processes by thread group, from Linux's {@code /proc}. */
public final class ThreadCpuSampler {
  private static final Pattern THREAD_NUMBER = Pattern.compile("[-#:_ ]*(?<![CG])\\d+|[-#:_ ]+$");

  private final Map<Path, Long> lastNanosByThread = new HashMap<>();

  /**
   * Returns the nanoseconds that the threads of {@code process} have used since the previous call,
   * by name without numbers.
   */
  public Map<String, Long> takeSample(ProcessHandle process) {
    Map<String, Long> nanosByGroup = new HashMap<>();
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      threads.forEach(thread -> sampleThread(thread, nanosByGroup));
    } catch (IOException | DirectoryIteratorException _) {
      // The process has ended, or the system is not Linux.
    }
    return nanosByGroup;
  }

  private void sampleThread(Path thread, Map<String, Long> nanosByGroup) {
    try {
      String statistics = Files.readString(thread.resolve("schedstat"));
      long nanos = Long.parseLong(statistics, 0, statistics.indexOf(' '), 10);
      long usedNanos = nanos - Objects.requireNonNullElse(lastNanosByThread.put(thread, nanos), 0L);
      if (usedNanos > 0) {
        String name = Files.readString(thread.resolve("comm")).strip();
        nanosByGroup.merge(THREAD_NUMBER.matcher(name).replaceAll(""), usedNanos, Long::sum);
      }
    } catch (IOException _) {
      // The thread has ended.
    }
  }
}
