package com.cireda.ledger.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds child processes that run {@code cireda} on this process's JDK and class path. */
public final class JavaProcesses {
  public static final String MAIN_CLASS_NAME = "com.cireda.ledger.cli.Main";

  private JavaProcesses() {}

  /** Returns a builder for {@code cireda ARGUMENTS}; its command list is mutable. */
  public static ProcessBuilder createBuilder(List<String> jvmOptions, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions("jvm.options"));
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS_NAME);
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // ProcessHandle reports no arguments for a command line longer than 4 KiB.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  /** Reads a file of options, one per line, that {@code bin/cireda} uses as well. */
  public static List<String> readOptions(String resourceName) throws IOException {
    try (InputStream input = JavaProcesses.class.getResourceAsStream("/" + resourceName)) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .map(String::strip)
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    }
  }
}
