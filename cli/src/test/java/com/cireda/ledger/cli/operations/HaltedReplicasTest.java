package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.operations.EmbeddedCluster.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.web.BrowserRunner;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.engine.storage.Keys;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No replica of one member's partition opens after a restart of the cluster. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class HaltedReplicasTest {
  private static final int PARTITION_COUNT = 2;
  private static final int HALTED_PARTITION = 0;
  private static final String[] NODE_IDS = {"n1", "n2", "n3", "n4"};
  private static final String HALTED_ID = chooseId("halted-", true);
  private static final String SERVED_ID = chooseId("served-", false);
  private static final String DEVICE_ID = chooseId("device-", false);

  /** Each partition has no replica on one of the four nodes. */
  @Test
  void everyGatewaySavesActionsAndIssuesTheOtherPackage(@TempDir Path directory) throws Exception {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(
          NODE_IDS.length,
          "configure",
          "--partitions=" + PARTITION_COUNT,
          "--memory-budget-mib=64");
      cluster.startNodes(NODE_IDS);
      cluster.waitUntilHealthy();
      DeviceClient device = createCaseload(cluster);
      MemberPackage shown =
          device.sendSync(createRequest()).parseBody(SyncReply.class).packages().stream()
              .map(signed -> signed.parsePayload())
              .filter(payload -> payload.memberId().equals(HALTED_ID))
              .findAny()
              .orElseThrow();
      List<Path> lockFiles = haltPartition(cluster);

      var actions = new ArrayList<Action>();
      for (String nodeId : NODE_IDS) {
        Action action = createAction(shown, actions.size() + 1, "accept");
        Action reused = createAction(shown, action.sequence(), "defer");
        actions.add(action);
        assertPartial(cluster, nodeId, device, action, action.sequence());
        assertPartial(cluster, nodeId, device, reused, action.sequence() - 1);
      }

      for (Path lockFile : lockFiles) {
        Files.delete(lockFile);
      }
      cluster.waitUntilHealthy();
      SyncReply reply =
          POLLING
              .waitForValue(
                  "the sync has its verdicts",
                  () -> device.sendSync(new SyncRequest(actions, List.of(), null)),
                  result -> result.status() == 200)
              .parseBody(SyncReply.class);
      assertThat(reply.results()).hasSize(NODE_IDS.length);
      assertThat(reply.results().getFirst().outcome()).isEqualTo("applied");
      assertThat(reply.packages()).hasSize(2);
    }
  }

  @Test
  void tabletAppGetsNewAdviceForTheOtherMember() throws Exception {
    BrowserRunner.runFaultFile(
        "halted-faults",
        Map.of(
            "CIREDA_HALTED_STORE", "partition-" + HALTED_PARTITION,
            "CIREDA_HALTED_ID", HALTED_ID,
            "CIREDA_SERVED_ID", SERVED_ID,
            "CIREDA_DEVICE_ID", DEVICE_ID));
  }

  private static String chooseId(String prefix, boolean isHalted) {
    return IntStream.range(0, 100)
        .mapToObj(number -> prefix + number)
        .filter(id -> (Keys.getPartition(id, PARTITION_COUNT) == HALTED_PARTITION) == isHalted)
        .findFirst()
        .orElseThrow();
  }

  private static DeviceClient createCaseload(EmbeddedCluster cluster) throws IOException {
    var admin = new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken());
    var feed =
        new FeedClient(cluster.getTransport(), "lab", admin.putSource("lab", Source.of("lab")));
    Instant now = Instant.now();
    for (String id : List.of(HALTED_ID, SERVED_ID)) {
      admin.enrollMembers(
          List.of(new Member(id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
      admin.scheduleVisits(List.of(new Visit(id, "nurse", id, now, false)));
      var facts = new Facts(id, now);
      feed.sendBatch(
          ObservationBatch.of(
              List.of(facts.createOrder(Facts.METFORMIN), facts.createEgfr(1, 24)), null));
    }
    return new DeviceClient(
        cluster.getTransport(), DEVICE_ID, admin.registerDevice(DEVICE_ID, "nurse"));
  }

  /** Returns the directories that have replaced the replicas' lock files. */
  private static List<Path> haltPartition(EmbeddedCluster cluster) throws IOException {
    Stream.of(NODE_IDS).forEach(cluster::stopNode);
    var lockFiles = new ArrayList<Path>();
    for (String nodeId : NODE_IDS) {
      Path stores = cluster.readConfig(nodeId).dataDir().resolve("stores");
      Path lockFile = stores.resolve("partition-" + HALTED_PARTITION, "LOCK");
      if (Files.deleteIfExists(lockFile)) {
        lockFiles.add(Files.createDirectory(lockFile));
      }
    }
    assertThat(lockFiles).hasSize(3);
    cluster.startNodes(NODE_IDS);
    for (String nodeId : NODE_IDS) {
      cluster.waitForStatus(nodeId, status -> status.path("ready").asBoolean());
    }
    return lockFiles;
  }

  private static SyncRequest createRequest(Action... actions) {
    return new SyncRequest(List.of(actions), List.of(), null);
  }

  private static Action createAction(MemberPackage shown, long sequence, String kind) {
    Recommendation advice = shown.recommendations().getFirst();
    return new Action(
        sequence,
        shown.memberId(),
        shown.packageId(),
        advice.recommendationId(),
        advice.version(),
        kind,
        shown.systemTime(),
        null,
        null,
        null);
  }

  private static void assertPartial(
      EmbeddedCluster cluster,
      String nodeId,
      DeviceClient device,
      Action action,
      long acknowledgedThrough)
      throws IOException {
    URI gateway = URI.create(cluster.readConfig(nodeId).node().toUrl());
    Request download = device.createSyncRequest(createRequest());
    POLLING.waitUntil(
        nodeId + " has detected the halt",
        () -> cluster.getTransport().sendOnce(download, gateway).join().reply().status() == 202);

    Reply reply =
        cluster
            .getTransport()
            .sendOnce(device.createSyncRequest(createRequest(action)), gateway)
            .join()
            .reply();

    assertThat(reply.status()).as(nodeId).isEqualTo(202);
    SyncReply body = reply.parseBody(SyncReply.class);
    assertThat(body.acknowledgedThrough()).as(nodeId).isEqualTo(acknowledgedThrough);
    assertThat(body.results()).isEmpty();
    assertThat(body.packages())
        .extracting(signed -> signed.parsePayload().memberId())
        .containsExactly(SERVED_ID);
  }
}
