package com.cireda.ledger.cli.cluster;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.JavaProcesses;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.simulator.cluster.PortRange;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class NodeCommandTest {
  @Test
  void nodeWhoseSigningLibraryFailsToLoadExits(@TempDir Path directory) throws Exception {
    try (var ports = PortRange.reserveFreeRange()) {
      runCommand(
              "cluster",
              "configure",
              "--dir",
              directory,
              "--partitions=1",
              "127.0.0.1:" + ports.getBasePort())
          .requireSuccess();
      Path outputFile = directory.resolve("output");
      Process node =
          JavaProcesses.createBuilder(
                  List.of("-Dcom.amazon.corretto.crypto.provider.useExternalLib=true"),
                  List.of("node", "--config", directory.resolve("n1/node.json").toString()))
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
      try {
        assertThat(node.waitFor(2, TimeUnit.MINUTES)).as("the node has exited").isTrue();
      } finally {
        node.destroyForcibly().waitFor();
      }

      assertThat(node.exitValue()).isNotZero();
      assertThat(outputFile).content().contains("amazonCorrettoCryptoProvider");
    }
  }
}
