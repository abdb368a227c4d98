package com.cireda.ledger.simulator.cluster;

import java.io.IOException;
import java.util.List;

/** Runs the {@code cireda} command. */
public interface Launcher {
  /** Returns the builder of a child process; its command list is mutable. */
  ProcessBuilder createBuilder(List<String> jvmOptions, List<String> arguments) throws IOException;

  /** Runs a short command to its end, in this process if the launcher can. */
  default void runCommand(List<String> arguments) throws IOException, InterruptedException {
    runChildCommand(arguments);
  }

  /** Runs a short command to its end in a child process. */
  default void runChildCommand(List<String> arguments) throws IOException, InterruptedException {
    // The command is too short to gain from the optimizing compiler.
    ChildProcesses.runProcess(createBuilder(List.of("-XX:TieredStopAtLevel=1"), arguments));
  }

  /** Returns a launcher of the script {@code command}, which may belong to another build. */
  static Launcher ofCommand(String command) {
    return (jvmOptions, arguments) -> {
      var builder = new ProcessBuilder(command);
      builder.command().addAll(arguments);
      builder.environment().put("CIREDA_JAVA_OPTS", String.join(" ", jvmOptions));
      return builder;
    };
  }
}
