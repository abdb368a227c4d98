package com.cireda.ledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.cli.simulate.CommandLauncher;
import com.cireda.ledger.simulator.cluster.PortRange;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.testing.Executables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/tutorial.md, and expects the outputs that it shows. */
@Order(SharedCluster.BEFORE_START)
class TutorialTest {
  @TempDir Path directory;

  @Test
  void commandsPrintTheDocumentedOutputs() throws IOException, InterruptedException {
    Executables.findOrSkipTest("curl");
    Executables.findOrSkipTest("jq");
    String page = Files.readString(Path.of("../docs/tutorial.md"));
    try (var ports = PortRange.reserveFreeRange();
        var cluster =
            new TemporaryCluster(
                new CommandLauncher(Main::createCommandLine, List.of()),
                directory.resolve("cluster"))) {
      cluster.deleteOnClose();
      ProcessBuilder builder = JavaProcesses.createBuilder(List.of(), List.of());
      String command =
          builder.command().stream().map("'%s'"::formatted).collect(Collectors.joining(" "));
      String script =
          String.join("", findCodeBlocks(page, "sh"))
              .replace("/tmp/tutorial", cluster.getDirectory().toString())
              .replace(
                  "cluster start",
                  "cluster start --heap-mib 512 --base-port " + ports.getBasePort())
              .replace("./cireda", command);
      Path outputFile = directory.resolve("output.txt");

      int exitStatus =
          builder
              .command("timeout", "10m", "bash", "-euo", "pipefail", "-c", script)
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start()
              .waitFor();

      String output = Files.readString(outputFile);
      assertThat(exitStatus).as(output).isZero();
      assertThat(output).containsSubsequence(findCodeBlocks(page, "text"));
    }
  }

  private static List<String> findCodeBlocks(String page, String language) {
    return Pattern.compile("```%s\n(.*?)```".formatted(language), Pattern.DOTALL)
        .matcher(page)
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
