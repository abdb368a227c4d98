package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ConfigOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Every test starts and ends with the healthy nodes n1 to n3. */
@Order(SharedCluster.BEFORE_START)
class OperationsTest {
  private static EmbeddedCluster cluster;
  private static FactWriter writer;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new EmbeddedCluster(directory);
    cluster.configureCluster(
        3,
        "configure",
        "--partitions=4",
        "--memory-budget-mib=64",
        "--set=flushIntervalMiB=1",
        "--set=logRetentionMiB=1",
        "--set=deadNodeTimeoutSeconds=3");
    cluster.configureCluster(6, "configure");
    cluster.startNodes("n1", "n2", "n3");
    writer = new FactWriter(cluster.getTransport(), cluster.readConfig("n1").adminToken());
  }

  @BeforeEach
  void writeFacts() throws Exception {
    cluster.waitUntilHealthy();
    Instant written = writer.writeBatch();
    // A node that is stopped before it has applied the batch may have no fact to damage.
    for (String nodeId : List.of("n1", "n2", "n3")) {
      cluster.waitForStatus(
          nodeId,
          status -> !Instant.parse(status.required("systemTime").asText()).isBefore(written));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void nodeWithAnEmptyDiskIsRebuilt() throws Exception {
    cluster.stopNode("n3");
    StoreDirectory.deleteRecursively(cluster.readConfig("n3").dataDir());

    restartAndAssertFacts("n3");
  }

  @Test
  void nodeThatTheLogHasLeftBehindIsRebuilt() throws Exception {
    cluster.stopNode("n3");
    Path markerFile = Files.createFile(getStorePath("n3", "partition-0").resolve("marker"));
    writer.writePadding(40);

    restartAndAssertFacts("n3");

    assertThat(markerFile).as("a file of the replaced store").doesNotExist();
  }

  @Test
  void damagedPartitionsAndCatalogAreRebuilt() throws Exception {
    cluster.stopNode("n2");
    for (String name : List.of("catalog", "partition-1")) {
      for (Path file : StoreDirectory.listFiles(getStorePath("n2", name))) {
        if (file.toString().endsWith(".sst")) {
          Files.write(file, new byte[(int) Files.size(file)]);
        }
      }
    }
    Files.delete(getStorePath("n2", "partition-2").resolve("CURRENT"));

    restartAndAssertFacts("n2");
  }

  @Test
  void divergedReplicaIsRebuiltBeforeItAnswers(@TempDir Path libraryDirectory) throws Exception {
    cluster.stopNode("n1");
    // The wrong commit needs the position of a later entry, which another run gives the catalog.
    Path storePath = getStorePath("n1", "partition-0");
    Path earlierStore = libraryDirectory.resolve("earlier");
    Fixture.copyTree(storePath, earlierStore);
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
    cluster.stopNode("n1");
    StoreDirectory.deleteRecursively(storePath);
    Fixture.copyTree(earlierStore, storePath);
    try (var engine = new StorageEngine(64 << 20, 64, () -> {}, libraryDirectory);
        Store catalog = engine.openCatalogStore(getStorePath("n1", "catalog"));
        Store store = engine.openStore(storePath)) {
      var writes = new WriteSet();
      List<Row> charts = store.scan(Table.CHARTS, Keys.FIRST, Keys.LAST, 100, false);
      assertThat(charts).isNotEmpty();
      charts.forEach(chart -> writes.delete(Table.CHARTS, chart.key()));
      store.commit(catalog.getState().position(), writes);
      store.flush();
    }
    writer.writeBatch();
    Instant asOf = writer.writeBatch();
    Path quarantined = getStorePath("n1", "diverged");

    cluster.startNodes("n1");

    // The node's first answers, which it gives as soon as it is ready, must not come from that
    // store.
    writer.assertFacts(cluster, "n1", asOf);
    EmbeddedCluster.POLLING.waitUntil("the store is set aside", () -> Files.exists(quarantined));
    // Another gateway learns of it with the node's report, and drops its cached versions.
    cluster.waitForStatus("n2", status -> status.at("/nodes/0/ready").asBoolean());
    assertThat(cluster.readGauge("n2", "cireda_divergences")).isPositive();
  }

  @Test
  void storeEditedBehindItsDigestIsRebuiltBeforeItAnswers() throws Exception {
    cluster.stopNode("n2");
    deleteFirstFactRow(getStorePath("n2", "partition-0"));
    Instant asOf = writer.writeBatch();

    try (var _ = writer.writeInBackground()) {
      cluster.startNodes("n2");
      writer.assertFacts(cluster, "n2", asOf);
      cluster.waitUntilHealthy();
    }

    assertThat(getStorePath("n2", "diverged")).exists();
    writer.assertFacts(cluster, "n2", writer.writeBatch());
    assertThat(getStorePath("n3", "diverged")).doesNotExist();
  }

  private static void deleteFirstFactRow(Path store) throws RocksDBException {
    var descriptors = new ArrayList<ColumnFamilyDescriptor>();
    var families = new ArrayList<ColumnFamilyHandle>();
    try (var configOptions = new ConfigOptions();
        var options = new DBOptions()) {
      OptionsUtil.loadLatestOptions(configOptions, store.toString(), options, descriptors);
      try (RocksDB database = RocksDB.open(options, store.toString(), descriptors, families);
          RocksIterator rows = database.newIterator(families.get(1))) {
        rows.seekToFirst();
        assertThat(rows.isValid()).isTrue();
        database.delete(families.get(1), rows.key());
      }
    }
  }

  @Test
  void clusterGrowsReplacesADeadNodeAndShrinksWhileItIsWritten() throws Exception {
    try (var _ = writer.writeInBackground()) {
      cluster.startNodes("n4", "n5", "n6");
      changeNodes("add", "n4", "n5", "n6").requireSuccess();
      JsonNode grown = cluster.waitForStatus("n6", status -> countVoters(status) == 5);
      assertThat(grown.findValuesAsText("replicaCount")).hasSize(6).containsOnly("2");
    }
    writer.assertFacts(cluster, "n6", writer.writeBatch());

    try (var _ = writer.writeInBackground()) {
      cluster.stopNode("n4");
      cluster.waitForStatus(
          "n1",
          status ->
              status.at("/nodes/3/replicaCount").asInt() == 0
                  && !status.at("/nodes/3/voter").asBoolean()
                  && countVoters(status) == 5);
      changeNodes("drain", "n5").requireSuccess();
    }
    writer.assertFacts(cluster, "n5", writer.writeBatch());

    changeNodes("remove", "n4", "n5", "n6").requireSuccess();
    cluster.stopNode("n5");
    cluster.stopNode("n6");
    cluster.waitUntilHealthy();
    assertThat(countVoters(cluster.waitForStatus("n1", _ -> true))).isEqualTo(3);
    writer.assertFacts(cluster, "n1", writer.writeBatch());
  }

  @Test
  void restartedVoterExplainsItsWaitAndServesOnceAnOperatorVouches() throws Exception {
    cluster.stopNode("n2");
    cluster.stopNode("n1");
    cluster.stopNode("n3"); // It would otherwise be the witness of n1.
    cluster.startNodes("n1", "n3");
    JsonNode waiting =
        cluster.waitForStatus("n1", status -> status.path("waitingFor").toString().contains("n2"));
    assertThat(waiting.required("ready").asBoolean()).isFalse();
    assertThat(cluster.readGauge("n1", "cireda_unreachable_nodes")).isPositive();

    changeNodes("vouch", "n1", "n3").requireSuccess();
    writer.assertFacts(cluster, "n1", writer.writeBatch());
    restartAndAssertFacts("n2");
  }

  @Test
  void removalThatWouldLeaveTooFewNodesIsRefused() {
    CommandResult result = changeNodes("remove", "n3");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("add a node first");
  }

  @Test
  void backupTakenDuringWritesRestoresExactlyItsSystemTime(@TempDir Path newDirectory)
      throws Exception {
    String[] output;
    try (var _ = writer.writeInBackground()) {
      output =
          runCommand("cluster", "backup", "--dir", cluster.getDirectory(), "--node=n2", "b1")
              .requireSuccess()
              .output()
              .strip()
              .split("  as of ");
    }
    Instant backupTime = Instant.parse(output[1]);
    Instant laterWriteTime = writer.writeBatch();

    try (var restored = new EmbeddedCluster(newDirectory)) {
      Path definition = cluster.getDirectory().resolve("definition.json");
      restored.configureCluster(
          4, "restore", "--backup", output[0], "--definition", definition, "--keep-tokens");
      restored.startNodes("n1", "n2", "n3", "n4");
      restored.waitUntilHealthy();
      restored.confirmRestore();

      writer.assertFacts(restored, "n4", backupTime);
      String path = "/v1/members/m0/facts?limit=10000";
      assertThat(restored.waitForReply("n1", path, _ -> true).required("facts"))
          .isEqualTo(
              cluster
                  .waitForReply("n1", path + "&asOf=" + backupTime, _ -> true)
                  .required("facts"));
      assertThat(writer.writeBatchTo(restored.getTransport())).isAfter(laterWriteTime);
    }
  }

  @Test
  void neitherALateDrainNorARefusedRemovalChangesANode() throws Exception {
    cluster.configureCluster(7, "configure");
    cluster.startNodes("n7");
    changeNodes("add", "n7").requireSuccess();
    var drain =
        Request.of(
                "POST",
                "/v1/admin/nodes/n7/drain",
                cluster.readConfig("n1").adminToken(),
                new byte[0])
            .withIdempotencyKey("drain");
    cluster.getTransport().execute(drain);
    changeNodes("add", "n7").requireSuccess();

    cluster.getTransport().execute(drain);
    assertThat(changeNodes("remove", "n7", "n3").errorOutput()).contains("add a node first");
    assertThat(changeNodes("remove", "N7").errorOutput()).contains("no node has the id N7");

    writer.assertFacts(cluster, "n1", writer.writeBatch());
    assertThat(cluster.waitForStatus("n1", _ -> true).findValuesAsText("state"))
        .hasSize(4)
        .containsOnly("active");
    changeNodes("remove", "n7").requireSuccess();
    cluster.stopNode("n7");
  }

  private static void restartAndAssertFacts(String nodeId) throws Exception {
    try (var _ = writer.writeInBackground()) {
      cluster.startNodes(nodeId);
      cluster.waitUntilHealthy();
    }
    writer.assertFacts(cluster, nodeId, writer.writeBatch());
  }

  private static CommandResult changeNodes(String action, String... nodeIds) {
    var arguments =
        new ArrayList<Object>(
            List.of("cluster", "nodes", action, "--timeout=180", "--dir", cluster.getDirectory()));
    arguments.addAll(List.of(nodeIds));
    return runCommand(arguments.toArray());
  }

  private static Path getStorePath(String nodeId, String name) throws IOException {
    return cluster.readConfig(nodeId).dataDir().resolve("stores", name);
  }

  private static long countVoters(JsonNode status) {
    return status.findValues("voter").stream().filter(JsonNode::asBoolean).count();
  }
}
