package com.cireda.ledger.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.cli.web.BrowserRunner;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code cireda demo} as a process, and the browser tests of the web module against it. */
@EnabledIf(value = "isEnabled", disabledReason = "slow on fewer than 4 CPUs; pass -DrunDemo")
@Order(SharedCluster.BEFORE_START)
class DemoTest {
  @TempDir static Path directory;

  private static Process demo;
  private static String output;

  static boolean isEnabled() {
    return Runtime.getRuntime().availableProcessors() >= 4 || Boolean.getBoolean("runDemo");
  }

  @BeforeAll
  static void startDemo() throws IOException {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    demo =
        JavaProcesses.createBuilder(
                List.of("-Djava.io.tmpdir=" + temporaryDirectory), List.of("demo"))
            .redirectErrorStream(true)
            .start();
    BufferedReader reader = demo.inputReader();
    output =
        reader
            .lines()
            .takeWhile(line -> !line.contains("Ctrl-C"))
            .collect(Collectors.joining("\n"));
    assertThat(output).contains("Cluster directory: ");
  }

  @AfterAll
  static void verifySignalStopsCluster() throws InterruptedException {
    // Unlike Process.destroy, this leaves the output pipe open for the shutdown hook.
    demo.toHandle().destroy();
    demo.waitFor();
    assertThat(directory.resolve("tmp")).isDirectoryNotContaining("glob:**cireda-simulation-*");
    assertThat(ProcessHandle.allProcesses().map(process -> process.info().commandLine().orElse("")))
        .noneMatch(commandLine -> commandLine.contains(directory.toString()));
  }

  @Test
  void reportsCheckedFigures() {
    assertThat(output)
        .contains(
            "400 facts and 90 recommendation versions", "20 during the silence", "Violations: 0");
  }

  @Test
  void reportsMatchesAndTheVisit() {
    assertThat(output)
        .contains(
            "Medicare number: 1. Offered to a steward, for a misspelled name: 1.",
            "Verdicts at the next sync: applied, applied.",
            "0 before, 1 after. Applied actions in the event feed: accept, observe.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"browser", "screens-browser"})
  void webApplicationsWorkInChromium(String fileName) throws IOException, InterruptedException {
    Path outputFile = Files.writeString(directory.resolve("output.txt"), output);
    BrowserRunner.runFile(fileName, Map.of("CIREDA_DEMO_OUTPUT", outputFile.toString()));
  }
}
