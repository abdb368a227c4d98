package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.testing.KnownIssue;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One clinician visits two members, and the partition of one of them does not open. */
class HaltedSyncTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));
  private static final int HALTED_PARTITION = 0;

  private TestNode node;
  private TestPatient served;
  private TestPatient halted;
  private TestTablet tablet;
  private Path lockFile;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode();
    served = new TestPatient(node, chooseMemberId("m", false));
    halted = new TestPatient(node, chooseMemberId("m", true));
    tablet = new TestTablet(node, served);
    node.post(
        "/v1/visits",
        ADMIN,
        "{'visits': [{'visitId': 'second', 'clinicianId': '%s', 'memberId': '%s', 'start': '%s'}]}"
            .formatted(served.memberId, halted.memberId, node.getSystemTime()));
    lockFile = node.config.dataDir().resolve("stores/partition-" + HALTED_PARTITION + "/LOCK");
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void syncSavesItsActionsAndGetsTheOtherPackagesUntilThePartitionReturns() throws Exception {
    JsonNode payload = TestNode.parseJson(tablet.sendSync("{}").getText("/packages/1/payload"));
    String first = halted.formatAcceptance(1, payload);
    String second = halted.formatAcceptance(2, payload);
    haltPartition();

    assertPartial(sendActions(), 0);
    assertPartial(sendActions(first), 1);
    assertPartial(sendActions(first), 1);
    assertPartial(sendActions(first, second), 2);
    assertPartial(sendActions(first, second), 2);
    assertPartial(sendActions(), 2);

    resumePartition();
    Response reply = sendActions(first, second);
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.listTexts("/results", "outcome")).containsExactly("applied", "applied");
    assertThat(reply.json().get("packages")).hasSize(2);
  }

  @Test
  void reusedSequenceIsNotAcknowledgedWhileItsSavedActionIsUnreadable() throws Exception {
    Response download = tablet.sendSync("{}");
    JsonNode servedPayload = TestNode.parseJson(download.getText("/packages/0/payload"));
    JsonNode haltedPayload = TestNode.parseJson(download.getText("/packages/1/payload"));
    String first = served.formatAcceptance(1, servedPayload);
    String reused = halted.formatAcceptance(1, haltedPayload);
    assertThat(sendActions(first, halted.formatAcceptance(2, haltedPayload)).status())
        .isEqualTo(200);
    haltPartition();

    assertPartial(sendActions(reused), 0);
    assertThat(sendActions(served.formatAcceptance(2, servedPayload)).status()).isEqualTo(503);

    resumePartition();
    assertThat(sendActions(reused).getText("/code")).isEqualTo("sequenceReused");
  }

  @Test
  void newsOfOtherPartitionsIsSignalledAndThatOfTheHaltedOneAfterItsReturn() throws Exception {
    var haltedOnlyTablet = new TestTablet(node, halted);
    String downloadTime = haltedOnlyTablet.sendSync("{}").getText("/systemTime");
    halted.reportEgfr(2, 20);
    String laterTime = tablet.sendSync("{}").getText("/systemTime");
    haltPartition();

    CompletableFuture<Boolean> delayedNews =
        CompletableFuture.supplyAsync(() -> pollNews(haltedOnlyTablet, downloadTime));
    served.reportEgfr(2, 20);
    assertThat(pollNews(tablet, laterTime)).isTrue();

    resumePartition();
    assertThat(delayedNews.get()).isTrue();
  }

  @Test
  void mergeThatWouldStallAnotherPartitionIsRefusedUntilTheHaltedOneReturns() throws Exception {
    haltPartition();

    assertThat(mergeHaltedMember().status()).isEqualTo(503);
    assertPartial(sendActions(), 0);

    resumePartition();
    POLLING.waitUntil("the merge applies", () -> mergeHaltedMember().status() == 200);
  }

  @Test
  void mergeIsRefusedBeforeTheHaltOfItsSourceIsKnown() throws Exception {
    failPartition();

    assertThat(mergeHaltedMember().status()).isEqualTo(503);

    node.get("/v1/members/" + served.memberId + "/recommendations", ADMIN);
  }

  @Test
  void mergeIsFlushedSoThatACrashDoesNotReplayIt() throws Exception {
    Store store = findReplica(getReceivingPartition()).getStore();
    long earlierIndex = node.findComponent(ReplicatedLog.class).getStatus().committedIndex();

    assertThat(mergeHaltedMember().status()).isEqualTo(200);

    POLLING.waitUntil(
        "the receiving partition has flushed the merge",
        () -> store.getFlushedIndex() > earlierIndex);
  }

  @Test
  void nodeBecomesReadyAlthoughAReplayNeedsTheHaltedPartition() throws Exception {
    assertThat(mergeHaltedMember().status()).isEqualTo(200);
    node.stopNode();
    StoreDirectory.deleteRecursively(
        node.config.dataDir().resolve("stores/partition-" + getReceivingPartition()));
    Files.delete(lockFile);
    Files.createDirectory(lockFile);

    node.startNode();

    Files.delete(lockFile);
    String uri = "/v1/members/" + served.memberId + "/recommendations";
    POLLING.waitUntil("the replay ends", () -> node.send("GET", uri, ADMIN, null).status() == 200);
  }

  @Test
  @KnownIssue(value = "RC33", failure = "an unrelated member of the receiving partition")
  void sourceThatIsLostWhileItsMergeCommitsHaltsNoOtherMember() throws Exception {
    String unrelatedId =
        IntStream.range(0, 1000)
            .mapToObj(number -> "unrelated" + number)
            .filter(id ->
                Keys.getPartition(id, node.config.partitionCount()) == getReceivingPartition())
            .findFirst()
            .orElseThrow();
    var _ = new TestPatient(node, unrelatedId);
    ReplicatedLog log = node.findComponent(ReplicatedLog.class);
    Object writer =
        readField(
            node.findComponent(Gateway.class), "versionLoader", "runtime", "cluster", "writer");
    TestNode.getField(writer, "log")
        .set(
            writer,
            Reflection.newProxy(
                ReplicatedLog.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("submit")
                      && ((LogEntry) arguments[0]).broadcast() != null
                      && !Files.isDirectory(lockFile)) {
                    failPartition();
                  }
                  return method.invoke(log, arguments);
                }));

    var _ = mergeHaltedMember();

    assertThat(
            node.send("GET", "/v1/members/" + unrelatedId + "/recommendations", ADMIN, null)
                .status())
        .as("the status for an unrelated member of the receiving partition")
        .isEqualTo(200);
  }

  @Test
  @KnownIssue(value = "RD30", failure = "a record of a served member")
  void feedBatchForAServedMemberIsSavedWhereverItsRecordIsIndexed() throws Exception {
    haltPartition();

    Response reply =
        node.tryPost(
            "/v1/sources/" + served.labId + "/observations",
            served.labToken,
            """
            {'observations': [{'patientId': '%s', 'recordId': '%s', 'revision': 1, 'type': 'lab',
              'system': 'http://loinc.org', 'code': '33914-3', 'value': 20, 'unit': 'mL/min/{1.73_m2}',
              'validFrom': '%s'}]}
            """
                .formatted(served.memberId, chooseMemberId("record", true), node.getSystemTime()));

    assertThat(reply.status()).as("the status for a record of a served member").isEqualTo(200);
  }

  @Test
  void haltedPartitionIsCountedInTheMetrics() throws Exception {
    assertThat(node.get("/metrics", null).http().body()).contains("cireda_unserved_partitions 0");

    haltPartition();

    assertThat(node.get("/metrics", null).http().body()).contains("cireda_unserved_partitions 1");
  }

  private Response mergeHaltedMember() {
    return node.tryPost(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'merge', 'fromMemberId': '%s', 'intoMemberId': '%s', 'reason': 'duplicate'}"
            .formatted(halted.memberId, served.memberId));
  }

  private boolean pollNews(TestTablet device, String afterTime) {
    return node.post(
            "/v1/devices/" + device.deviceId + "/news",
            device.token,
            "{'after': '%s', 'waitSeconds': 20}".formatted(afterTime))
        .json()
        .get("news")
        .asBoolean();
  }

  @Test
  void tabletGetsNewAdviceForOneMemberAndKeepsThePackageOfTheOther() throws Exception {
    try (var transport =
        new Transport(
            TransportOptions.of(
                List.of(URI.create(node.config.node().toUrl())), node.config.tls().caFile()))) {
      var device =
          new Tablet(
              new DeviceClient(transport, tablet.deviceId, tablet.token),
              new MemoryTabletStorage(),
              InstantSource.system());
      assertThat(device.sync().failure()).isNull();
      MemberPackage held = device.findPackage(halted.memberId).orElseThrow().payload();
      var _ = device.recordDecision(held, held.recommendations().getFirst(), Decision.of("accept"));
      haltPartition();

      for (int egfr : List.of(90, 20)) {
        served.reportEgfr(200 - egfr, egfr);
        assertThat(device.sync().failure()).hasMessageContaining("halted");
        PackageView current = device.findPackage(served.memberId).orElseThrow();
        assertThat(current.isOutdated()).isFalse();
        assertThat(current.payload().recommendations().isEmpty()).isEqualTo(egfr == 90);
        assertThat(device.findPackage(halted.memberId).orElseThrow().isOutdated()).isTrue();
        assertThat(device.countPendingActions()).isOne();
      }
      assertThat(device.awaitNews(Duration.ofSeconds(1))).isFalse();

      resumePartition();
      assertThat(device.sync().results())
          .extracting(SyncReply.Result::outcome)
          .containsExactly("applied");
      assertThat(device.getPackages()).hasSize(2).noneMatch(PackageView::isOutdated);
    }
  }

  @Test
  void identityChangeRecallsThePackageOfTheHaltedMemberOnlyFromItsClinician() throws Exception {
    JsonNode payload = TestNode.parseJson(tablet.sendSync("{}").getText("/packages/1/payload"));
    String packageId = payload.required("packageId").asText();
    String body =
        "{'held': [{'memberId': '%s', 'packageId': '%s'}]}".formatted(halted.memberId, packageId);
    String otherId = chooseMemberId("other", false);
    var otherTablet = new TestTablet(node, new TestPatient(node, otherId));
    node.post(
        "/v1/identity/merges",
        ADMIN,
        "{'changeId': 'merge', 'fromMemberId': '%s', 'intoMemberId': '%s', 'reason': 'duplicate'}"
            .formatted(otherId, halted.memberId));
    haltPartition();

    Response reply = node.tryPost("/v1/devices/" + tablet.deviceId + "/sync", tablet.token, body);
    Response otherReply =
        node.tryPost("/v1/devices/" + otherTablet.deviceId + "/sync", otherTablet.token, body);

    assertPartial(reply, 0);
    assertThat(reply.listTexts("/recalls", "packageId")).containsExactly(packageId);
    assertThat(reply.listTexts("/recalls", "reason")).containsExactly("identityChanged");
    assertThat(otherReply.status()).isEqualTo(202);
    assertThat(otherReply.json().required("recalls")).isEmpty();
  }

  @Test
  void cdsCallForTheHaltedMemberIsAFailureAndNoUnknownPatient() throws Exception {
    String deviceId =
        Stream.of("cds-a", "cds-b", "cds-c", "cds-d")
            .filter(id -> !isInHaltedPartition(id))
            .findFirst()
            .orElseThrow();
    String token = node.putDevice(deviceId, served.memberId);
    String uri = "/cds-services/cireda-recommendations";
    String call =
        "{'hook': 'patient-view', 'hookInstance': '%s', 'context': {'userId': 'Practitioner/1', 'patientId': '%s'}}";
    haltPartition();

    assertThat(
            node.tryPost(uri, token, call.formatted(UUID.randomUUID(), halted.memberId)).status())
        .isEqualTo(504);
    assertThat(
            node.post(uri, token, call.formatted(UUID.randomUUID(), served.memberId))
                .json()
                .get("cards"))
        .isNotEmpty();
  }

  /** The member's device and sources are in partitions that serve. */
  private String chooseMemberId(String prefix, boolean isHalted) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> prefix + number)
        .filter(id -> isInHaltedPartition(id) == isHalted && !isInHaltedPartition(id + "-tablet"))
        .findFirst()
        .orElseThrow();
  }

  private boolean isInHaltedPartition(String id) {
    return Keys.getPartition(id, node.config.partitionCount()) == HALTED_PARTITION;
  }

  private void failPartition() throws Exception {
    Files.delete(lockFile);
    Files.createDirectory(lockFile);
    findReplica(HALTED_PARTITION).fail(new IOException("planted failure"));
  }

  private PartitionReplica findReplica(int partition) throws Exception {
    return ((LocalReplicas) readField(node.findComponent(ReplicaSupervisor.class), "replicas"))
        .findPartition(partition);
  }

  private int getReceivingPartition() {
    return Keys.getPartition(served.memberId, node.config.partitionCount());
  }

  private void haltPartition() throws Exception {
    failPartition();
    POLLING.waitUntil(
        "reads of the partition fail at once",
        () -> readHaltedMember().http().body().contains("no replica of partition"));
  }

  private void resumePartition() throws IOException {
    Files.delete(lockFile);
    POLLING.waitUntil("the partition serves", () -> readHaltedMember().status() == 200);
  }

  private Response readHaltedMember() {
    return node.send("GET", "/v1/members/" + halted.memberId + "/recommendations", ADMIN, null);
  }

  private Response sendActions(String... actions) {
    return node.tryPost(
        "/v1/devices/" + tablet.deviceId + "/sync",
        tablet.token,
        "{'chart': true, 'actions': [" + String.join(",", actions) + "]}");
  }

  private void assertPartial(Response reply, long acknowledgedThrough) {
    assertThat(reply.status()).as(reply.http().body()).isEqualTo(202);
    assertThat(reply.json().get("acknowledgedThrough").asLong()).isEqualTo(acknowledgedThrough);
    assertThat(reply.json().get("unavailableCount").asInt()).isOne();
    assertThat(reply.json().get("results")).isEmpty();
    assertThat(reply.listTexts("/packages", "payload"))
        .singleElement()
        .asString()
        .contains("\"memberId\":\"" + served.memberId + "\"");
  }
}
