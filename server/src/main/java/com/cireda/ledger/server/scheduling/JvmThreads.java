package com.cireda.ledger.server.scheduling;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The JVM's compiler and concurrent collector threads, on Linux. */
public final class JvmThreads {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final Pattern NAME_PREFIX = Pattern.compile("C[12] Compiler|G1 (Conc|Refine)");

  private JvmThreads() {}

  /**
   * Lets requests preempt them. They keep their share of the CPU, because requests are slow until
   * their code is compiled. Threads that they start inherit the setting.
   */
  public static void lengthenTimeSlices() throws IOException {
    listThreadIds().forEach(PreemptibleThreads::lengthenInheritedTimeSlice);
  }

  static List<Long> listThreadIds() throws IOException {
    var threadIds = new ArrayList<Long>();
    if (Files.isDirectory(TASK_DIRECTORY)) {
      try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASK_DIRECTORY)) {
        for (Path task : tasks) {
          if (hasJvmThreadName(task)) {
            threadIds.add(Long.valueOf(task.getFileName().toString()));
          }
        }
      }
    }
    return threadIds;
  }

  private static boolean hasJvmThreadName(Path task) {
    try {
      return NAME_PREFIX.matcher(Files.readString(task.resolve("comm"))).lookingAt();
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }
}
