package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class GrowthTest {
  @Test
  void deadSecondNodeDoesNotBecomeAVoter(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(2, "configure", "--partitions=2", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2");
      var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      Instant asOf = writer.writeBatch();
      cluster.stopNode("n2");
      cluster.waitForStatus("n1", status -> !status.at("/nodes/1/reachable").asBoolean());
      cluster.configureCluster(4, "configure");

      assertThat(
              runCommand("cluster", "nodes", "add", "--timeout=5", "--dir", directory, "n3")
                  .errorOutput())
          .contains("n2 is unreachable");

      var adding =
          CompletableFuture.supplyAsync(
              () ->
                  runCommand(
                      "cluster", "nodes", "add", "--timeout=180", "--dir", directory, "n3", "n4"),
              Thread::startVirtualThread);
      EmbeddedCluster.POLLING.waitUntil(
          "the nodes are configured",
          () -> contentOf(directory.resolve("n4/node.json").toFile()).contains(".2\""));
      cluster.stopNode("n1");
      cluster.startNodes("n1", "n3", "n4");

      adding.join().requireSuccess();
      writer.assertFacts(cluster, "n4", asOf);
      runCommand("cluster", "nodes", "remove", "--timeout=180", "--dir", directory, "n2")
          .requireSuccess();
      assertThat(directory.resolve("definition.json")).content().doesNotContain("\"n2\"");
    }
  }
}
