package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.node.RatisLog;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every test starts with one healthy node that has facts. */
@Order(SharedCluster.BEFORE_START)
class HistoryIdentityTest {
  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private FactWriter writer;
  private Path dataDirectory;

  @BeforeEach
  void startNode() throws IOException {
    cluster = new EmbeddedCluster(directory.resolve("cluster"));
    cluster.configureCluster(1, "configure", "--partitions=2", "--memory-budget-mib=64");
    dataDirectory = cluster.readConfig("n1").dataDir();
    cluster.startNodes("n1");
    writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
    writer.writeBatch();
    cluster.stopNode("n1");
    Fixture.copyTree(dataDirectory, directory.resolve("old"));
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
    writer.writeBatch();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void formerSoleVoterNeverServesItsOldOrAnEmptyDisk() throws Exception {
    Path configFile = cluster.getDirectory().resolve("n1/node.json");
    String oldConfig = Files.readString(configFile);
    growCluster();
    String currentConfig = Files.readString(configFile);
    Instant asOf = writer.writeBatch();

    // The whole machine is rolled back, with its configuration.
    cluster.stopNode("n1");
    restoreOldCopy("");
    Files.writeString(configFile, oldConfig);
    assertThat(runCommand("node", "--config", configFile).errorOutput())
        .contains("the cluster has grown");
    cluster.startNodes("n1");
    assertWaitsFor("the current node.json");
    assertThat(dataDirectory.resolve("log/commit-mark"))
        .as("commit index")
        .hasSameBinaryContentAs(directory.resolve("old/log/commit-mark"));
    List.of("n1", "n2", "n3").forEach(cluster::stopNode);
    cluster.startNodes("n1");
    assertWaitsFor("the current node.json");
    cluster.stopNode("n1");

    Files.writeString(configFile, currentConfig);
    assertRebuiltFromOtherVoters(asOf);
    assertThat(dataDirectory.resolve("log/superseded/raft-1")).isNotEmptyDirectory();

    List.of("n1", "n2", "n3").forEach(cluster::stopNode);
    StoreDirectory.deleteRecursively(dataDirectory);
    assertRebuiltFromOtherVoters(asOf);
  }

  private void growCluster() throws IOException {
    cluster.configureCluster(3, "configure");
    cluster.startNodes("n2", "n3");
    var adding =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "cluster",
                    "nodes",
                    "add",
                    "--timeout=180",
                    "--dir",
                    cluster.getDirectory(),
                    "n2",
                    "n3"),
            Thread::startVirtualThread);
    Path lastConfigFile = cluster.getDirectory().resolve("n3/node.json");
    EmbeddedCluster.POLLING.waitUntil(
        "the nodes are configured", () -> contentOf(lastConfigFile.toFile()).contains(".2\""));
    cluster.restartNodes("n1", "n2", "n3");
    adding.join().requireSuccess();
  }

  private void assertRebuiltFromOtherVoters(Instant asOf) throws Exception {
    cluster.startNodes("n1");
    assertWaitsFor("log voters [n2, n3]");
    cluster.startNodes("n2", "n3");
    cluster.waitUntilHealthy();
    writer.assertFacts(cluster, "n1", asOf);
  }

  @Test
  void storesNeverServeWithALogThatLacksTheirEntries() throws Exception {
    long storedIndex = cluster.waitForStatus("n1", _ -> true).required("appliedIndex").asLong();
    cluster.stopNode("n1");
    StoreDirectory.deleteRecursively(dataDirectory.resolve("log"));
    cluster.startNodes("n1");
    assertWaitsFor("every copy of the log was lost");
    cluster.stopNode("n1");

    restoreOldCopy("log");
    advanceLogBeyond(storedIndex + 200);
    cluster.startNodes("n1");
    assertWaitsFor("is not in the log");
    cluster.stopNode("n1");

    assertThatThrownBy(() -> Node.start(cluster.readConfig("n1").withSetting("historyId", "other")))
        .hasMessageContaining("this node's historyId is other");
  }

  private void advanceLogBeyond(long index) throws IOException {
    NodeConfig config = cluster.readConfig("n1");
    Peer self = config.node().toLogPeer();
    try (ReplicatedLog log =
        RatisLog.open(
            new LogConfig(
                config.clusterId(),
                config.resolveHistoryId(),
                self,
                List.of(self),
                dataDirectory.resolve("log"),
                config.tls(),
                null))) {
      Stream.generate(() -> log.submit(LogEntry.EMPTY))
          .limit(index)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void restoreOldCopy(String path) throws IOException {
    StoreDirectory.deleteRecursively(dataDirectory.resolve(path));
    Fixture.copyTree(directory.resolve("old").resolve(path), dataDirectory.resolve(path));
  }

  private void assertWaitsFor(String reason) throws IOException {
    JsonNode first =
        cluster.waitForStatus(
            "n1",
            status ->
                status.path("ready").asBoolean()
                    || status.path("waitingFor").toString().contains(reason));
    assertThat(first.required("ready").asBoolean()).as("ready").isFalse();
  }
}
