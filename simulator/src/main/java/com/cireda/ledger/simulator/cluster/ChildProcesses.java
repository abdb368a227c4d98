package com.cireda.ledger.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs short child processes. */
public final class ChildProcesses {
  private ChildProcesses() {}

  /** Waits for the exit, and throws with the process's output unless the status is 0. */
  public static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s failed: %s".formatted(String.join(" ", builder.command()), output.strip()));
    }
  }
}
