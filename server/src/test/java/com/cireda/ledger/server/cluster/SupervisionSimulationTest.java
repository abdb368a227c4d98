package com.cireda.ledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.server.node.NodeCluster;
import com.cireda.ledger.server.replica.EntryControls;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.TestNodes;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.testing.KnownIssue;
import com.cireda.ledger.testing.Polling;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ConfigOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.OptionsUtil;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Runs the real supervisors, apply loops, stores, digest audits and scrubbers of three nodes. A
 * seed orders their periodic tasks and the faults, and each step ends when every thread is idle.
 */
class SupervisionSimulationTest {
  private static final List<String> NODE_IDS = List.of("n1", "n2", "n3");
  private static final int STEPS_PER_FAULT = 80;
  private static final Polling POLLING = new Polling(Duration.ofMillis(1), Duration.ofMinutes(1));

  private enum StoreFault {
    WRONG_APPLY,
    WRONG_APPLY_BESIDE_A_STOPPED_NODE,
    WRONG_REPLAY,
    DAMAGED_STORE,
    EMPTY_DISK
  }

  private final InMemoryLog log = new InMemoryLog();
  private final Map<String, SupervisedNode> nodes = new ConcurrentSkipListMap<>();
  private final Set<Set<String>> cutLinks = ConcurrentHashMap.newKeySet();
  private final List<String> expectedActors = new ArrayList<>();

  @TempDir Path directory;
  private StorageEngine engine;
  private Random random;
  private volatile String divergedId = "";

  /** The slice for which {@link #divergedId} applies another, until it sets its store aside. */
  private volatile ByteBuffer misreadSlice;

  /** The diverged replica, while it has had no peer's digest to compare with. */
  private PartitionReplica undetectableReplica;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("simulation.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyAWrongReplicaIsSetAsideAndItStopsAnsweringAtItsFirstComparison(int seed)
      throws Exception {
    startCluster(seed);
    var faults = new ArrayList<>(List.of(StoreFault.values()));
    Collections.shuffle(faults, random);
    for (StoreFault fault : faults) {
      injectFault(fault, pickNodeId());
      for (int step = 0; step < STEPS_PER_FAULT; step++) {
        runRandomStep();
        checkAnswers();
      }
      healCluster();
      for (String nodeId : NODE_IDS) {
        Path quarantined = directory.resolve(nodeId, "diverged");
        assertThat(Files.exists(quarantined))
            .as("%s has set a store aside after %s", nodeId, fault)
            .isEqualTo(nodeId.equals(divergedId));
        StoreDirectory.deleteRecursively(quarantined);
      }
      divergedId = "";
    }
  }

  @Test
  @KnownIssue(value = "K16", failure = "the answer after the restart")
  void wrongReplayDoesNotAnswerWhileNoOtherReplicaIsReachable() throws Exception {
    startCluster(0);
    NODE_IDS.forEach(this::stopNode);
    writeWrongEntry("n1");

    assertThat(restartAndReadActors().orElse(expectedActors))
        .as("the answer after the restart")
        .isEqualTo(expectedActors);
  }

  @Test
  @KnownIssue(value = "K17", failure = "the answer after the restart")
  void storeThatLostRowsBelowACommitDoesNotAnswerBeforeItsScrub() throws Exception {
    startCluster(0);
    writeEntry();
    healCluster();
    stopNode("n1");
    deleteAuditRows(/* leavesEvidence= */ false);

    assertThat(restartAndReadActors().orElse(expectedActors))
        .as("the answer after the restart")
        .isEqualTo(expectedActors);
  }

  @Test
  void replayThatContradictsWhatTheNodeServedDoesNotAnswerAlone() throws Exception {
    startCluster(0);
    nodes
        .get("n1")
        .replicas
        .findPartition(0)
        .getStore()
        .createCheckpoint(directory.resolve("flushed"));
    writeEntry();
    healCluster();
    nodes.get("n1").supervisor.recordServedDigests();
    NODE_IDS.forEach(this::stopNode);
    StoreDirectory.deleteRecursively(directory.resolve("n1/partition-0"));
    Files.move(directory.resolve("flushed"), directory.resolve("n1/partition-0"));
    divergedId = "n1";
    misreadSlice = ByteBuffer.wrap(encodeSlice(expectedActors.getLast()));

    assertThat(restartAndReadActors()).isEmpty();
    assertThat(nodes.get("n1").supervisor.listProblems())
        .singleElement()
        .asString()
        .contains("the replay differs");
    stopNode("n1");
    assertThat(restartAndReadActors()).as("the answer after the wrong rows were flushed").isEmpty();
    healCluster();
  }

  @Test
  void onlyReplicaThatAnotherProgramHasWrittenDoesNotAnswer() throws Exception {
    createTopology(1);
    writeEntry();
    assertThat(restartAndReadActors()).contains(expectedActors);
    stopNode("n1");
    deleteAuditRows(/* leavesEvidence= */ true);

    assertThat(restartAndReadActors()).isEmpty();
  }

  @Test
  void onlyReplicaWhoseTableFilesAnotherProgramHasReplacedDoesNotAnswer() throws Exception {
    createTopology(1);
    writeEntry();
    assertThat(restartAndReadActors()).contains(expectedActors);
    stopNode("n1");
    openWithRocksDb().close();
    assertThat(restartAndReadActors())
        .as("the answer after an inspection")
        .contains(expectedActors);
    stopNode("n1");

    try (RocksDB database = openWithRocksDb()) {
      database.compactRange();
    }

    assertThat(restartAndReadActors()).isEmpty();
    assertThat(nodes.get("n1").supervisor.listProblems())
        .singleElement()
        .asString()
        .contains("table files");
    stopNode("n1");
    assertThat(restartAndReadActors()).as("the answer after a second restart").isEmpty();
    stopNode("n1");
    Files.delete(directory.resolve("n1/partition-0/tables"));
    assertThat(restartAndReadActors())
        .as("the answer after the acceptance")
        .contains(expectedActors);
  }

  @Test
  void replicaHasNotCaughtUpWhileItAppliesAReplayedEntry() throws Exception {
    createTopology(NODE_IDS.size());
    writeEntry();
    SupervisedNode node = startNode("n1");
    var release = new CompletableFuture<Void>();
    node.applyThread.execute(release::join);
    try {
      node.supervisor.reconcileReplicas();
      POLLING.waitUntil("the catalog has caught up", node.replicas::isCaughtUp);
      node.supervisor.reconcileReplicas();
      PartitionReplica replica = node.replicas.findPartition(0);
      POLLING.waitUntil(
          "the entry has been queued for 200 ms",
          () -> replica.getLagNanos() > Duration.ofMillis(200).toNanos());
      List.of("n2", "n3").forEach(node::pollPeer);
      node.audit.auditReplicas(node.replicas);

      assertThat(replica.isCaughtUp()).isFalse();
      assertThat(node.supervisor.listProblems()).singleElement().asString().contains("replay");
    } finally {
      release.complete(null);
    }
    POLLING.waitUntil("n1 is idle", () -> node.isIdle(log.getLastIndex()));
  }

  @Test
  void nodeWithAReplacedSecretCannotReadOrChangeTheNodes() throws Exception {
    createTopology(1);
    var _ = restartAndReadActors();
    var replicas = nodes.get("n1").replicas;
    ReplicatedLog access = log.connectNode(slice -> slice);
    var writer = new LogWriter(access, replicas, /* secretFingerprint= */ 1);
    var cluster = new NodeCluster(writer, null, replicas, null, _ -> {});
    var membership = new Membership(access, writer, replicas);
    assertThat(cluster.commitBarrier().index()).isPositive();
    assertThat(membership.removeNode(Principal.ROOT, "unknown", null)).isPositive();
    assertThatThrownBy(() ->
            membership.removeNode(new Principal(Credential.Kind.USER, "ann", 1), "unknown", null))
        .hasMessageContaining("revoked or unknown");

    var changed = replicas.getTopology().withSecretFingerprint(1).withSecretFingerprint(2);
    log.appendEntry(new byte[0], EntryControls.encode(changed.withVersion(2)));

    assertThatThrownBy(() -> membership.removeNode(Principal.ROOT, "unknown", null))
        .hasMessageContaining("clusterSecret");
    assertThatThrownBy(cluster::commitBarrier).hasMessageContaining("clusterSecret");
    assertThatThrownBy(() -> writer.submitProposal(new Proposal()))
        .hasMessageContaining("clusterSecret");
  }

  @Test
  void barrierAtAnIndexThatTheNodeHasAppliedStopsItsReplicas() throws Exception {
    createTopology(1);
    IntStream.range(0, 10).forEach(_ -> writeEntry());
    assertThat(restartAndReadActors()).contains(expectedActors);
    SupervisedNode node = nodes.get("n1");
    var writer =
        new LogWriter(log.connectNode(slice -> slice), node.replicas, /* secretFingerprint= */ 1);
    log.discardEntriesAfter(1);

    assertThatThrownBy(writer::commitBarrier).hasMessageContaining("no longer in the log");

    node.supervisor.reconcileReplicas();
    assertThat(node.replicas.listReplicas()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeStartsWithoutAPartitionOnlyIfItIsMerelyReceivingIt(boolean isIncoming) throws Exception {
    createTopology(NODE_IDS.size());
    Topology initial = PlacementPlanner.planInitial(TestNodes.createAddresses(3, 3), Set.of(), 1);
    var placement =
        isIncoming
            ? new Topology.Placement(List.of("n2", "n3"), "n1", null)
            : initial.getPlacement(0);
    log.appendEntry(
        new byte[0],
        EntryControls.encode(
            new Topology(2, initial.members(), List.of(placement), null, List.of(), List.of())));
    SupervisedNode node = startNode("n1");

    node.supervisor.reconcileReplicas();
    POLLING.waitUntil("the catalog has caught up", node.replicas::isCaughtUp);
    exchangeReports("n1");

    assertThat(node.replicas.isCatalogServing()).isTrue();
    assertThat(node.supervisor.hasStartedReplicas()).isEqualTo(isIncoming);
  }

  private RocksDB openWithRocksDb() throws RocksDBException {
    String store = directory.resolve("n1/partition-0").toString();
    var descriptors = new ArrayList<ColumnFamilyDescriptor>();
    try (var configOptions = new ConfigOptions();
        var options = new DBOptions()) {
      OptionsUtil.loadLatestOptions(configOptions, store, options, descriptors);
      return RocksDB.open(options, store, descriptors, new ArrayList<>());
    }
  }

  private void deleteAuditRows(boolean leavesEvidence) throws Exception {
    try (RocksDB database = openWithRocksDb()) {
      database.deleteRange(
          new byte[] {(byte) Table.AUDIT.getId()}, new byte[] {(byte) (Table.AUDIT.getId() + 1)});
      if (!leavesEvidence) {
        // Without these two records nothing shows the edit, as after a wrong compaction.
        database.delete(/* key= */ new byte[] {0, 3});
        Files.delete(directory.resolve("n1/partition-0/opened"));
      }
    }
  }

  private void startCluster(int seed) throws Exception {
    random = new Random(seed);
    createTopology(NODE_IDS.size());
    healCluster();
  }

  private void createTopology(int nodeCount) throws Exception {
    engine = new StorageEngine(64 << 20, 64, () -> {}, directory);
    var topology =
        PlacementPlanner.planInitial(TestNodes.createAddresses(nodeCount, 3), Set.of(), 1);
    log.appendEntry(new byte[0], EntryControls.encode(topology.withVersion(1)));
  }

  private Optional<List<String>> restartAndReadActors() throws Exception {
    SupervisedNode node = startNode("n1");
    for (int step = 0; step < STEPS_PER_FAULT; step++) {
      node.supervisor.reconcileReplicas();
      POLLING.waitUntil("n1 is idle", () -> node.isIdle(log.getLastIndex()));
      exchangeReports("n1");
      node.supervisor.recordServedDigests();
    }
    return node.readActors(log.getLastIndex());
  }

  @AfterEach
  void stopNodes() {
    NODE_IDS.forEach(this::stopNode);
    engine.close();
  }

  private void injectFault(StoreFault fault, String nodeId) throws Exception {
    switch (fault) {
      case WRONG_APPLY -> writeWrongEntry(nodeId);
      case WRONG_APPLY_BESIDE_A_STOPPED_NODE -> {
        stopNode(getNextId(nodeId));
        writeWrongEntry(nodeId);
        nodes.keySet().forEach(this::exchangeReports);
        for (SupervisedNode node : nodes.values()) {
          assertThat(node.readActors(log.getLastIndex()))
              .as("an answer during a dispute")
              .isEmpty();
        }
      }
      case WRONG_REPLAY -> {
        stopNode(nodeId);
        writeWrongEntry(nodeId);
      }
      case DAMAGED_STORE -> {
        stopNode(nodeId);
        Files.delete(
            directory.resolve(nodeId, random.nextBoolean() ? "catalog" : "partition-0", "CURRENT"));
      }
      case EMPTY_DISK -> {
        stopNode(nodeId);
        StoreDirectory.deleteRecursively(directory.resolve(nodeId));
      }
    }
  }

  private void runRandomStep() throws Exception {
    String nodeId = pickNodeId();
    SupervisedNode node = nodes.get(nodeId);
    int choice = random.nextInt(20);
    if (node == null) {
      if (choice < 5) {
        startNode(nodeId);
      }
      return;
    }
    switch (choice) {
      case 0 -> stopNode(nodeId);
      case 1 -> cutLinks.add(Set.of(nodeId, getNextId(nodeId)));
      case 2 -> cutLinks.clear();
      case 3, 4, 5 -> writeEntry();
      case 6, 7, 8 -> node.scrubber.runStep();
      case 9, 10, 11, 12, 13 -> exchangeReports(nodeId);
      default -> node.supervisor.reconcileReplicas();
    }
  }

  /** Ends every fault, and runs the nodes until each serves the expected rows. */
  private void healCluster() throws Exception {
    cutLinks.clear();
    long deadlineNanos = System.nanoTime() + POLLING.timeout().toNanos();
    for (int healthyCount = 0, turn = 0; healthyCount < NODE_IDS.size(); turn++) {
      String nodeId = NODE_IDS.get(turn % NODE_IDS.size());
      SupervisedNode node = nodes.containsKey(nodeId) ? nodes.get(nodeId) : startNode(nodeId);
      node.supervisor.reconcileReplicas();
      checkAnswers();
      node.scrubber.runStep();
      log.appendEntry(new byte[0], EntryControls.encodePlain());
      exchangeReports(nodeId);
      checkAnswers();
      List<String> problems = node.supervisor.listProblems();
      boolean isHealthy =
          problems.isEmpty()
              && node.readActors(log.getLastIndex()).equals(Optional.of(expectedActors));
      healthyCount = isHealthy ? healthyCount + 1 : 0;
      assertThat(isHealthy || System.nanoTime() < deadlineNanos)
          .as("%s recovers from %s", nodeId, problems)
          .isTrue();
    }
  }

  private void exchangeReports(String nodeId) {
    SupervisedNode node = nodes.get(nodeId);
    List<String> peerIds = List.of(getNextId(nodeId), getNextId(getNextId(nodeId)));
    peerIds.forEach(node::pollPeer);
    node.audit.auditReplicas(node.replicas);
    if (nodeId.equals(divergedId)) {
      Map<String, SupervisedNode> peers = getReachablePeers(nodeId);
      if (peers.values().stream().anyMatch(peer -> peer.replicas.findPartition(0) != null)) {
        undetectableReplica = null;
      } else if (peers.isEmpty() && node.audit.getDivergenceCount() == 0) {
        undetectableReplica = node.replicas.findPartition(0);
      }
    }
  }

  private void checkAnswers() throws InterruptedException {
    long index = log.getLastIndex();
    for (var entry : nodes.entrySet()) {
      SupervisedNode node = entry.getValue();
      POLLING.waitUntil(entry.getKey() + " is idle", () -> node.isIdle(index));
      if (undetectableReplica == null
          || !undetectableReplica.equals(node.replicas.findPartition(0))) {
        assertThat(node.readActors(index).orElse(expectedActors))
            .as("the answer of %s", entry.getKey())
            .isEqualTo(expectedActors);
      }
    }
  }

  private void writeWrongEntry(String nodeId) throws InterruptedException {
    divergedId = nodeId;
    undetectableReplica =
        nodes.containsKey(nodeId) ? nodes.get(nodeId).replicas.findPartition(0) : null;
    misreadSlice = ByteBuffer.wrap(encodeSlice("actor" + expectedActors.size()));
    writeEntry();
    checkAnswers();
  }

  private void writeEntry() {
    expectedActors.add("actor" + expectedActors.size());
    log.appendEntry(encodeSlice(expectedActors.getLast()), EntryControls.encodePlain());
  }

  private static byte[] encodeSlice(String actor) {
    return Slice.newBuilder()
        .setAudit(AuditRecord.newBuilder().setActor(actor))
        .build()
        .toByteArray();
  }

  private SupervisedNode startNode(String nodeId) throws IOException {
    var node =
        new SupervisedNode(
            nodeId,
            log.connectNode(slice ->
                nodeId.equals(divergedId)
                        && slice.equals(misreadSlice)
                        && Files.notExists(directory.resolve(nodeId, "diverged"))
                    ? ByteBuffer.wrap(encodeSlice("wrong"))
                    : slice),
            new StoreDirectory(Files.createDirectories(directory.resolve(nodeId)), engine),
            () -> getReachablePeers(nodeId));
    nodes.put(nodeId, node);
    return node;
  }

  private void stopNode(String nodeId) {
    Optional.ofNullable(nodes.remove(nodeId)).ifPresent(SupervisedNode::close);
  }

  private Map<String, SupervisedNode> getReachablePeers(String nodeId) {
    return Maps.filterKeys(
        nodes, id -> !id.equals(nodeId) && !cutLinks.contains(Set.of(id, nodeId)));
  }

  private String pickNodeId() {
    return NODE_IDS.get(random.nextInt(NODE_IDS.size()));
  }

  private static String getNextId(String nodeId) {
    return NODE_IDS.get((NODE_IDS.indexOf(nodeId) + 1) % NODE_IDS.size());
  }
}
