package com.cireda.ledger.simulator.network;

import java.io.IOException;
import java.util.List;

/** A network namespace that has only a loopback interface, and ends with its processes. */
public final class NetworkNamespace {
  private static final String MARKER_VARIABLE = "CIREDA_SIMULATION_NAMESPACE";

  private NetworkNamespace() {}

  public static boolean isEntered() {
    return System.getenv(MARKER_VARIABLE) != null;
  }

  /** Runs {@code command} in a new namespace, and returns its exit status. */
  public static int runInside(ProcessBuilder command) throws IOException, InterruptedException {
    command
        .command()
        .addAll(
            0,
            List.of(
                "unshare",
                "--net",
                "--map-root-user",
                "sh",
                "-c",
                "ip link set lo up && exec \"$@\"",
                "sh"));
    command.environment().put(MARKER_VARIABLE, "1");
    Process process = command.inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    return process.waitFor();
  }
}
