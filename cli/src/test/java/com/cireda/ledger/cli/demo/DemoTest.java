package com.cireda.ledger.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.Executables;
import com.cireda.ledger.cli.JavaProcesses;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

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
  void webApplicationsWorkInChromium() throws IOException, InterruptedException {
    Path chromium = Executables.findOrSkipTest("chromium", "chromium-browser", "google-chrome");
    var builder = new ProcessBuilder("../web/run-npm", "run", "--silent", "test-browser");
    Path outputFile = Files.writeString(directory.resolve("output.txt"), output);
    builder.environment().put("CIREDA_DEMO_OUTPUT", outputFile.toString());
    builder.environment().put("CIREDA_CHROMIUM", chromium.toString());
    Process tests = builder.redirectErrorStream(true).start();
    tests.inputReader().lines().forEach(System.out::println);
    assertThat(tests.waitFor()).as("the exit status of the browser tests").isZero();
  }
}
