package com.cireda.ledger.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.cli.operations.RestorableCluster;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.testing.Executables;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs files of {@code web/src/test} in Chromium. */
public final class BrowserRunner {
  private BrowserRunner() {}

  /** Runs {@code name}.test.ts with the environment {@code variables}. */
  public static void runFile(String name, Map<String, String> variables)
      throws IOException, InterruptedException {
    Path chromium = Executables.findOrSkipTest("chromium", "chromium-browser", "google-chrome");
    var builder = new ProcessBuilder("../web/run-npm", "run", "--silent", "test-file", name);
    builder.environment().putAll(variables);
    builder.environment().put("CIREDA_CHROMIUM", chromium.toString());
    Process tests = builder.redirectErrorStream(true).start();
    var lines = new ArrayList<String>();
    tests
        .inputReader()
        .lines()
        .forEach(line -> {
          System.out.println(line);
          lines.add(line);
        });
    assertThat(tests.waitFor())
        .as("the exit status of %s (%s)", name, summarizeFailures(lines))
        .isZero();
  }

  /**
   * Returns the names and errors of the failed tests in {@code outputLines} of Node.js's spec
   * reporter, or the last lines if it lists none. The result is one line, which survives a filter
   * of Maven's output.
   */
  private static String summarizeFailures(List<String> outputLines) {
    int headingIndex = Iterables.indexOf(outputLines, line -> line.endsWith("failing tests:"));
    int startIndex = headingIndex < 0 ? Math.max(0, outputLines.size() - 30) : headingIndex + 1;
    return outputLines.stream()
        .skip(startIndex)
        .map(String::strip)
        .filter(line -> !line.isEmpty() && !line.matches("at .*node(:|_modules).*"))
        .map(line -> Ascii.truncate(line, 400, "..."))
        .limit(100)
        .collect(Collectors.joining(" | "));
  }

  /** Runs a file that starts, kills or restores a cluster of its own. */
  public static void runFaultFile(String name, Map<String, String> variables)
      throws IOException, InterruptedException {
    ProcessBuilder cireda = JavaProcesses.createBuilder(List.of(), List.of());
    var environment = new HashMap<>(cireda.environment());
    environment.putAll(variables);
    environment.put("CIREDA_COMMAND", Json.MAPPER.writeValueAsString(cireda.command()));
    try (var ports = PortRange.reserveFreeRange()) {
      environment.put("CIREDA_BASE_PORT", Integer.toString(ports.getBasePort()));
      runFile(name, environment);
    }
  }

  /** Runs a file against one new node in {@code directory}. */
  static void runOnOwnNode(String name, Path directory) throws IOException, InterruptedException {
    try (var cluster = new RestorableCluster(directory)) {
      // Each caseload adds sources of the other kinds.
      for (String kind : List.of("adt", "claims", "home")) {
        new FeedClient(
                cluster.getTransport(), kind, cluster.getAdmin().putSource(kind, Source.of(kind)))
            .sendWatermark(Instant.now());
      }
      runFile(
          name, Map.of("CIREDA_NODE_DIRECTORY", cluster.getDirectory().resolve("n1").toString()));
    }
  }
}
