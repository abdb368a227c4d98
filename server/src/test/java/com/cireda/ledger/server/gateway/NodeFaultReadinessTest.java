package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.getField;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.server.cluster.PeerService;
import com.cireda.ledger.server.replica.CheckpointSource;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaException;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.ReadCodec;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.testing.Polling;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * What a real node reports when it loses its route to the leader, its catalog or its disk space.
 */
class NodeFaultReadinessTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofSeconds(30));

  @Test
  void nodeThatReceivesEntriesButReachesNoLeaderIsNotReady() throws Exception {
    try (var node = new TestNode()) {
      ReplicatedLog log = node.findComponent(ReplicatedLog.class);
      Object health = readField(findServices(node), "health");

      getField(health, "log")
          .set(
              health,
              Reflection.newProxy(
                  ReplicatedLog.class,
                  (_, method, arguments) ->
                      method.getName().equals("getStatus")
                          ? removeLeader(log.getStatus())
                          : method.invoke(log, arguments)));

      waitForReadiness(node, 503);
      assertThat(node.send("GET", "/ready?role=gateway", null, null).status()).isEqualTo(503);
      getField(health, "log").set(health, log);
      waitForReadiness(node, 200);
    }
  }

  @Test
  void nodeWithoutACatalogHasALeadershipPenalty() throws Exception {
    try (var node = new TestNode()) {
      var view = (ClusterView) node.findComponent(ReplicatedLog.class).getMonitor();
      var replicas =
          (LocalReplicas) readField(node.findComponent(ReplicaSupervisor.class), "replicas");
      POLLING.waitUntil(
          "the node has no penalty", () -> view.getLeader().status().getLeadershipPenalty() == 0);

      replicas
          .getCatalog()
          .fail(new ReplicaException(ReplicaException.Reason.INCOMPATIBLE, "planted failure"));

      POLLING.waitUntil(
          "the node has the penalties for readiness and catalog",
          () -> view.getLeader().status().getLeadershipPenalty() == 2);
    }
  }

  @Test
  void nearlyFullDiskRefusesCopiesAndIsNamedInTheStatus() throws Exception {
    try (var node = new TestNode()) {
      Object disks = readField(findServices(node), "disks");
      ToLongFunction<Path> measureFreeBytes =
          path -> DiskReserve.RESERVED_BYTES - (path.endsWith("log") ? 1 : 0);

      assertThat(node.get("/metrics", null).http().body()).contains("cireda_disk_space_low 0");
      getField(disks, "measureFreeBytes").set(disks, measureFreeBytes);

      POLLING.waitUntil(
          "the status names the log's disk",
          () ->
              node.get("/v1/status", ADMIN)
                  .http()
                  .body()
                  .contains("MiB is free for " + node.config.dataDir().resolve("log")));
      assertThat(node.get("/metrics", null).http().body()).contains("cireda_disk_space_low 1");
      var fetcher =
          (CheckpointSource)
              readField(node.findComponent(ReplicaSupervisor.class), "recovery", "checkpoints");
      var engine = node.findComponent(StorageEngine.class);
      var target = new StoreDirectory(node.config.dataDir().resolve("copies"), engine);
      assertThatIOException()
          .isThrownBy(() -> fetcher.copyCheckpoint(0, target))
          .withMessageContaining("would leave less than 512 MiB");
    }
  }

  /** After a vouch for a shorter log, the sender has a later time at an earlier index. */
  @Test
  void readFromANodeWhoseLogHasForkedIsRefused() throws Exception {
    try (var node = new TestNode()) {
      var replicas = (LocalReplicas) readField(findServices(node), "replicas");
      Position applied = replicas.getPosition();
      var forked = new Position(applied.index() - 1, applied.systemTime() + 3_600_000_000L);
      PeerService peers = node.findComponent(PeerService.class);
      Function<Position, CompletableFuture<byte[]>> sendRead =
          sender ->
              peers.handleRequest(
                  PeerRequest.newBuilder()
                      .setRead(
                          ReadCodec.encodeReads(
                              forked.index(),
                              List.of(new Read.Get(0, Table.AUDIT, Keys.FIRST)),
                              sender))
                      .build());

      assertThat(sendRead.apply(applied).join()).isNotEmpty();
      assertThatThrownBy(sendRead.apply(forked)::join).hasMessageContaining("another history");
    }
  }

  private static Object findServices(TestNode node) throws ReflectiveOperationException {
    return readField(node.findComponent(Gateway.class), "versionLoader", "runtime");
  }

  private static void waitForReadiness(TestNode node, int expectedStatus) {
    POLLING.waitUntil(
        "/ready answers " + expectedStatus,
        () -> node.send("GET", "/ready", null, null).status() == expectedStatus);
  }

  private static LogStatus removeLeader(LogStatus status) {
    return new LogStatus(
        LogStatus.Role.FOLLOWER,
        null,
        status.term(),
        status.voters(),
        status.committedVoters(),
        status.committedIndex(),
        status.firstRetainedIndex(),
        status.retainedBytes(),
        status.clockSkews(),
        status.waitingFor(),
        null);
  }
}
