package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.testing.KnownIssue;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
      cluster.startNodes("n3", "n4");

      assertThat(
              runCommand("cluster", "nodes", "add", "--timeout=5", "--dir", directory, "n3")
                  .errorOutput())
          .contains("n2 is unreachable");

      CompletableFuture<CommandResult> adding = startGrowth(directory, "n3", "n4");
      cluster.restartNodes("n1", "n3", "n4");

      adding.join().requireSuccess();
      writer.assertFacts(cluster, "n4", asOf);
      runCommand("cluster", "nodes", "remove", "--timeout=180", "--dir", directory, "n2")
          .requireSuccess();
      assertThat(directory.resolve("definition.json")).content().doesNotContain("\"n2\"");
    }
  }

  @Test
  void soleVoterRepairsItsStoresAndEndsItsHistoryBeforeTheRestart(@TempDir Path directory)
      throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(2, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2");
      var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      Instant asOf = writer.writeBatch();
      cluster.stopNode("n1");
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      NodeConfig oldConfig = cluster.readConfig("n1");
      for (Path file :
          StoreDirectory.listFiles(oldConfig.dataDir().resolve("stores/partition-0"))) {
        if (file.toString().endsWith(".sst")) {
          byte[] content = Files.readAllBytes(file);
          content[content.length - 1] ^= 1;
          Files.write(file, content, StandardOpenOption.WRITE);
        }
      }
      cluster.configureCluster(4, "configure");
      cluster.startNodes("n3", "n4");

      CompletableFuture<CommandResult> adding = startGrowth(directory, "n3", "n4");
      List.of("n1", "n2", "n3", "n4").forEach(cluster::stopNode);

      try (var _ = Node.start(oldConfig)) {
        cluster.waitForStatus("n1", GrowthTest::isFenced);
      }
      cluster.startNodes("n1", "n2", "n3", "n4");
      adding.join().requireSuccess();
      writer.assertFacts(cluster, "n1", asOf);
    }
  }

  @Test
  @KnownIssue(value = "K2", failure = "the old copy is fenced")
  void isolatedCopyOfTheFirstNodeFromBeforeTheGrowthDoesNotServe(
      @TempDir Path directory, @TempDir Path copy) throws Exception {
    JsonNode status = startCopyFromBeforeGrowth(directory, copy, ArchiveStart.NEVER);

    assertThat(isFenced(status)).as("the old copy is fenced").isTrue();
  }

  enum ArchiveStart {
    NEVER,
    AT_ONCE,
    AFTER_GROWTH
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_ONCE", "AFTER_GROWTH"})
  void copyFromBeforeTheGrowthDoesNotServeBesideTheArchive(
      ArchiveStart archiveStart, @TempDir Path directory, @TempDir Path copy) throws Exception {
    JsonNode status = startCopyFromBeforeGrowth(directory, copy, archiveStart);

    assertThat(status.required("ready").asBoolean()).isFalse();
    assertThat(status.required("waitingFor").toString()).contains("the archive has a later change");
  }

  /** Returns the status of the first node's copy once it is ready or waits for an operator. */
  private static JsonNode startCopyFromBeforeGrowth(
      Path directory, Path copy, ArchiveStart archiveStart) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      var arguments =
          new ArrayList<Object>(List.of("configure", "--partitions=1", "--memory-budget-mib=64"));
      Path archive = copy.resolve("archive");
      if (archiveStart != ArchiveStart.NEVER) {
        runCommand("cluster", "archive", "create-key", copy.resolve("key")).requireSuccess();
        arguments.add("--set=archiveKeyFile=" + copy.resolve("key"));
        arguments.add("--set=archiveUrl=" + archive);
      }
      if (archiveStart == ArchiveStart.AT_ONCE) {
        Files.createDirectory(archive);
      }
      cluster.configureCluster(1, arguments.toArray());
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      cluster.stopNode("n1");
      Fixture.copyTree(directory.resolve("n1"), copy.resolve("n1"));
      cluster.startNodes("n1");
      cluster.configureCluster(3, "configure");
      cluster.startNodes("n2", "n3");
      CompletableFuture<CommandResult> adding = startGrowth(directory, "n2", "n3");
      cluster.restartNodes("n1", "n2", "n3");
      adding.thenApply(CommandResult::requireSuccess).join();
      if (archiveStart == ArchiveStart.AFTER_GROWTH) {
        cluster.waitUntilHealthy();
        Files.createDirectory(archive);
      }
      if (archiveStart != ArchiveStart.NEVER) {
        waitUntilArchived(cluster);
        // The first segment lacks the topology if its barrier commits after that segment ends.
        waitUntilArchived(cluster);
      }
      List.of("n1", "n2", "n3").forEach(cluster::stopNode);

      try (var _ = Node.start(NodeConfig.read(copy.resolve("n1/node.json")))) {
        return cluster.waitForStatus(
            "n1",
            status ->
                isFenced(status)
                    || status.path("waitingFor").toString().contains("an operator")
                    || status.path("ready").asBoolean());
      }
    }
  }

  private static void waitUntilArchived(EmbeddedCluster cluster) throws IOException {
    long index = cluster.waitForStatus("n1", _ -> true).required("appliedIndex").asLong();
    var reports = (Reports) cluster.readServiceField("n1", "reports");
    EmbeddedCluster.POLLING.waitUntil(
        "the archive has the growth",
        () ->
            Stream.of("n1", "n2", "n3")
                .anyMatch(id -> reports.getLast(id).getArchivedIndex() >= index));
  }

  @Test
  void votersBecomeMembersAlthoughTheCommandHasEnded(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      cluster.configureCluster(3, "configure");
      cluster.startNodes("n2", "n3");
      EmbeddedCluster.POLLING.waitUntil(
          "the command times out after asking for the restart",
          () ->
              runCommand("cluster", "nodes", "add", "--timeout=2", "--dir", directory, "n2", "n3")
                  .errorOutput()
                  .contains("restart the node"));

      cluster.restartNodes("n1", "n2", "n3");

      cluster.waitUntilHealthy();
      assertThat(cluster.waitForStatus("n3", _ -> true).path("nodes")).hasSize(3);
    }
  }

  @Test
  void addedNodeThatIsDownChangesNothing(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.configureCluster(3, "configure");
      cluster.startNodes("n1", "n2");

      CommandResult result =
          runCommand("cluster", "nodes", "add", "--timeout=60", "--dir", directory, "n2", "n3");

      assertThat(result.errorOutput()).contains("n3 is unreachable");
      assertThat(cluster.readConfig("n1").dataDir().resolve("log/successor")).doesNotExist();
    }
  }

  @Test
  void repeatedCommandContinuesAfterTheVoterWasPrepared(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.configureCluster(3, "configure");
      cluster.startNodes("n1", "n2", "n3");
      String adminToken = cluster.readConfig("n1").adminToken();
      var writer = new FactWriter(cluster.getTransport(), adminToken);
      Instant asOf = writer.writeBatch();
      var preparation = Request.of("POST", "/v1/admin/growth", adminToken, new byte[0]);
      EmbeddedCluster.POLLING.waitUntil(
          "n1 is prepared",
          () ->
              cluster
                  .getTransport()
                  .execute(preparation)
                  .parseBody(JsonNode.class)
                  .required("prepared")
                  .asBoolean());
      cluster.restartNodes("n1");
      cluster.waitForStatus("n1", GrowthTest::isFenced);

      CompletableFuture<CommandResult> adding = startGrowth(directory, "n2", "n3");
      cluster.restartNodes("n1", "n2", "n3");

      adding.join().requireSuccess();
      writer.assertFacts(cluster, "n3", asOf);
    }
  }

  @Test
  void vouchedVotersCreateTheLogWithoutOneThatDiedAfterTheCheck(@TempDir Path directory)
      throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      cluster.configureCluster(3, "configure");
      cluster.startNodes("n1", "n2", "n3");
      var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      writer.writeBatch();
      CompletableFuture<CommandResult> adding = startGrowth(directory, "n2", "n3");
      cluster.stopNode("n3");
      cluster.restartNodes("n1", "n2");
      cluster.waitForStatus(
          "n1", status -> status.path("waitingFor").toString().contains("log voters [n3]"));

      runCommand("cluster", "nodes", "vouch", "--dir", directory, "n1", "n2").requireSuccess();

      cluster.waitForStatus("n2", status -> status.path("ready").asBoolean());
      Instant asOf = writer.writeBatch();
      writer.assertFacts(cluster, "n2", asOf);
      cluster.startNodes("n3");
      adding.join().requireSuccess();
      writer.assertFacts(cluster, "n3", asOf);
    }
  }

  /** The command was interrupted after it had written the configuration of three voters. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedCommandRestartsTheNodesOnOneMachine(boolean isVoterStopped, @TempDir Path directory)
      throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.startProcess(3, "--partitions=1", "--memory-budget-mib=64", "--heap-mib=384");
      var writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
      Instant asOf = writer.writeBatch();
      // A directory in place of the log file fails the command at its launch of n1.
      Path logFile = directory.resolve("n1/node.log");
      Files.delete(logFile);
      Files.createDirectory(logFile);
      Object[] command = {
        "cluster", "nodes", "add", "--timeout=180", "--dir", directory, "n2", "n3"
      };
      assertThat(runCommand(command).errorOutput()).contains("node.log");
      Files.delete(logFile);
      if (!isVoterStopped) {
        runCommand("cluster", "start", "--no-wait", "--node=n1", "--dir", directory)
            .requireSuccess();
      }

      runCommand(command).requireSuccess();

      writer.assertFacts(cluster, "n3", asOf);
    } finally {
      runCommand("cluster", "stop", "--dir", directory);
    }
  }

  private static boolean isFenced(JsonNode status) {
    return status.path("waitingFor").toString().contains("the current node.json");
  }

  /** Returns once the command waits for the restart. */
  static CompletableFuture<CommandResult> startGrowth(
      Path directory, String firstId, String lastId) {
    var adding =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "cluster",
                    "nodes",
                    "add",
                    "--timeout=180",
                    "--dir",
                    directory,
                    firstId,
                    lastId),
            Thread::startVirtualThread);
    EmbeddedCluster.POLLING.waitUntil(
        "the nodes are configured",
        () -> contentOf(directory.resolve(lastId, "node.json").toFile()).contains(".2\""));
    return adding;
  }
}
