package com.cireda.ledger.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.load.ReadOptions;
import com.cireda.ledger.feeds.load.SourceSession;
import com.cireda.ledger.feeds.load.TextLoader;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tablets and connectors that continue after a restore or a reassignment. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class RestoredClientTest {
  @TempDir Path directory;
  private RestorableCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new RestorableCluster(directory);
    cluster.createCaseload("a");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void aConflictIsNotAppliedAfterItsCauseWasLost() throws IOException {
    Tablet tablet = syncTablet("first");
    cluster.createBackup();
    cluster.sendEgfr("a", 2);
    recordDecision(tablet, "outdated");
    assertThat(tablet.sync().results().getFirst().reason()).isEqualTo("superseded");
    cluster.restoreBackup();

    assertThat(syncTablet("first").getOutbox().getFirst().result())
        .extracting(SyncReply.Result::outcome, SyncReply.Result::reason)
        .containsExactly("conflict", "conflictBeforeRestore");
    assertThat(
            cluster.getAdmin().get("/v1/members/a/recommendations").findValuesAsText("disposition"))
        .containsOnly("open");
    assertThat(cluster.getAdmin().getAllPages("/v1/reviews", "items"))
        .singleElement()
        .asString()
        .contains("outdated");
  }

  @Test
  void anActionOnALostPackageKeepsItsAuthorAfterALostHandover() throws IOException {
    cluster.createCaseload("b");
    syncTablet("first");
    cluster.createBackup();
    Tablet tablet = syncTablet("first", "b");
    recordDecision(tablet, "lost");
    tablet.sync();
    recordDecision(tablet, "unsent");

    cluster.restoreBackup();
    syncTablet("first", "b");

    assertThat(cluster.getAdmin().getAllPages("/v1/members/b/actions", "actions"))
        .map(action -> action.path("note").asText() + " by " + action.path("clinicianId").asText())
        .containsExactly("lost by b", "unsent by b");
  }

  @Test
  void anActionOfALostAssignmentIsNotTheFirstClinicians() throws IOException {
    cluster.createCaseload("b");
    syncTablet("first");
    cluster.createBackup();
    recordDecision(syncTablet("first", "b"), "in between");
    syncTablet("first");

    cluster.restoreBackup();
    syncTablet("first");

    assertThat(cluster.getAdmin().getAllPages("/v1/members/b/actions", "actions"))
        .map(action ->
            action.path("note").asText() + " by " + action.path("clinicianId").asText("nobody"))
        .containsExactly("in between by nobody");
  }

  @Test
  void aLostActionPrecedesNewOnesAlthoughAnotherInstallationUsedItsSequence() throws IOException {
    Tablet first = syncTablet("first");
    cluster.createBackup();
    recordDecision(first, "lost");
    first.sync();
    syncTablet("second");
    recordDecision(first, "new");
    cluster.restoreBackup();

    syncTablet("second");
    syncTablet("first");
    assertThat(cluster.getAdmin().get("/v1/members/a/actions").findValuesAsText("note"))
        .containsExactly("lost", "new");
  }

  @Test
  void aReturningClinicianGetsTheirActionsAndTheNoticesThatTheyMissed() {
    cluster.createCaseload("b");
    recordDecision(syncTablet("shared"), "undermined");
    syncTablet("shared");
    cluster.sendEgfr("a", 2);
    Tablet other = syncTablet("shared", "b");
    assertThat(other.getOutbox()).isEmpty();
    recordDecision(other, "read");
    other.sync();
    cluster.sendEgfr("b", 2);
    other.sync();
    other.markNoticeRead(other.getUnreadNotices().getFirst());

    Tablet returned = syncTablet("shared");
    assertThat(returned.getOutbox()).hasSize(1);
    assertThat(returned.getUnreadNotices()).hasSize(1);
  }

  @Test
  void aSyncWithAReplacedTokenSkipsNoNotice() {
    Tablet tablet = syncTablet("first");
    recordDecision(tablet, "undermined");
    tablet.sync();
    cluster.sendEgfr("a", 2);
    // A notice that is indexed after a sync arrives whatever that sync did to the cursor.
    var device =
        new AdminClient(cluster.getTransport(), cluster.getAdmin().registerDevice("d", "a"));
    var request = Map.of("packages", "none", "noticesAfter", "2020-01-01T00:00:00Z");
    new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
        .waitUntil(
            "the notice is indexed",
            () -> !device.post("/v1/devices/d/sync", request).required("notices").isEmpty());
    cluster.getAdmin().registerDevice("d", "b");
    cluster.getAdmin().registerDevice("d", "a");
    assertThat(tablet.sync().recalls()).hasSize(1);

    assertThat(syncTablet("first").getUnreadNotices()).hasSize(1);
  }

  @Test
  void aNewInstallationGetsTheNoticesOfEarlierDecisions() {
    recordDecision(syncTablet("first"), "undermined");
    syncTablet("first");
    cluster.sendEgfr("a", 2);

    assertThat(syncTablet("second").getUnreadNotices()).hasSize(1);
  }

  @Test
  void aSplitErasesTheFactsOfAConflictWhoseVisitHasLeftTheSchedule() {
    Tablet tablet = syncTablet("first");
    recordDecision(tablet, "outdated");
    cluster.sendEgfr("a", 2);
    cluster
        .getAdmin()
        .post(
            "/v1/visits",
            Map.of(
                "visits",
                List.of(
                    Map.of(
                        "visitId",
                        "a",
                        "clinicianId",
                        "a",
                        "memberId",
                        "a",
                        "start",
                        "2020-01-01T00:00:00Z"))));
    assertThat(tablet.sync().results().getFirst().changes()).isNotEmpty();
    assertThat(tablet.getPackages()).isEmpty();
    cluster.splitMember("split", "a", "other");

    assertThat(syncTablet("first").getOutbox().getFirst().result())
        .extracting(SyncReply.Result::changes)
        .isEqualTo(List.of());
  }

  @Test
  void aRecallIsNotConfirmedUntilItsDeletionIsStored() throws IOException {
    Tablet tablet = syncTablet("first");
    cluster.splitMember("split", "a", "other");
    Files.move(directory.resolve("first"), directory.resolve("unwritable"));
    assertThat(tablet.uploadActions().failure()).isNotNull();
    assertThat(tablet.uploadActions().failure()).isNotNull();
    assertThat(readUncorrectedDevices()).hasSize(1);

    Files.move(directory.resolve("unwritable"), directory.resolve("first"));
    assertThat(tablet.uploadActions().recalls()).hasSize(1);
    assertThat(tablet.sync().failure()).isNull();
    assertThat(tablet.sync().failure()).isNull();
    assertThat(readUncorrectedDevices()).isEmpty();
  }

  @Test
  void aTabletThatIsRestoredTwiceRepeatsNoDecision() throws IOException {
    Tablet other = syncTablet("other");
    recordDecision(syncTablet("first"), "restored");
    PathUtils.copyDirectory(directory.resolve("first"), directory.resolve("copy"));
    recordDecision(other, "before");
    other.sync();
    syncTablet("first");
    recordDecision(other, "after");
    other.sync();
    syncTablet("copy");

    assertThat(cluster.getAdmin().get("/v1/members/a/actions").findValuesAsText("note"))
        .containsExactly("before", "restored", "after");
  }

  @Test
  void theLargestDownloadKeepsADecisionAcrossARestart() {
    for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
      scheduleLargeMembers("large-" + batchIndex + "-");
    }
    recordDecision(syncTablet("first"), "kept");
    var storage = FileTabletStorage.openUnencrypted(directory.resolve("first"));
    assertThat(storage.loadState().bundle().length())
        .isGreaterThan(StreamReadConstraints.DEFAULT_MAX_STRING_LEN);

    assertThat(syncTablet("first").getOutbox().getFirst().result())
        .extracting(SyncReply.Result::outcome)
        .isEqualTo("applied");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatermarkIsHeldUntilTheLostFactsAreResent(boolean isListener) throws IOException {
    sendWatermark(isListener, 1);
    cluster.createBackup();
    sendWatermark(isListener, 2);
    cluster.restoreBackup();

    assertThat(sendWatermark(isListener, 3)).startsWith("2026-03-01");
    assertThat(sendWatermark(isListener, 4)).startsWith("2026-03-01");
    String itemId =
        cluster.getAdmin().get("/v1/sources/lab/quarantine").findValue("quarantineId").asText();
    CommandResult.runCommand(
            "quarantine",
            "resolve",
            "--dir",
            cluster.getDirectory(),
            "--source=lab",
            "--reason=resent",
            itemId)
        .requireSuccess();
    assertThat(readWatermark()).startsWith("2026-03-04");
    assertThat(sendWatermark(isListener, 5)).startsWith("2026-03-05");
  }

  @Test
  void anHttpFeedsWatermarkDoesNotPassTheLostFacts() throws IOException {
    sendHttpWatermark("2026-03-01T00:00:00Z");
    cluster.createBackup();
    cluster.sendEgfr("a", 2);
    sendHttpWatermark("2026-03-02T00:00:00Z");
    cluster.restoreBackup();
    sendHttpWatermark("2026-03-03T00:00:00Z");
    assertThat(readWatermark()).startsWith("2026-03-01");

    cluster.sendEgfr("a", 2);
    resolveItemsAsSource("lab");
    cluster.getAdmin().putSource("lab", Source.of("lab"));
    assertThat(readWatermark()).startsWith("2026-03-03");
    sendHttpWatermark("2026-03-04T00:00:00Z");
    assertThat(readWatermark()).startsWith("2026-03-04");

    cluster.createBackup();
    cluster.restoreBackup();
    sendHttpWatermark("2026-03-05T00:00:00Z");
    assertThat(readWatermark()).startsWith("2026-03-04");
  }

  @Test
  void theWatermarkOfASourceThatTheBackupLacksIsHeld() throws IOException {
    cluster.createBackup();
    assertThat(importPharmacyWatermark()).contains("complete through 2026-03-01");
    cluster.restoreBackup();

    assertThat(importPharmacyWatermark()).contains("has no watermark", "holds the watermark");
    resolveItemsAsSource("pharmacy");
    assertThat(importPharmacyWatermark()).contains("complete through 2026-03-01");
  }

  @Test
  void aFullExportDoesNotReleaseTheWatermark() throws IOException {
    sendHttpWatermark("2026-03-01T00:00:00Z");
    cluster.createBackup();
    cluster.restoreBackup();
    Path manifest =
        Files.writeString(
            directory.resolve("manifest.json"),
            """
            {"transactionTime": "2026-03-03T00:00:00Z", "request": "https://lab.example/$export",
             "requiresAccessToken": false, "output": [], "error": []}
            """);
    assertThat(
            CommandResult.runCommand(
                    "import",
                    "--dir",
                    cluster.getDirectory(),
                    "--source=lab",
                    "--complete-exports",
                    manifest)
                .output())
        .contains("complete through 2026-03-01", "stated 2026-03-03");
  }

  private void scheduleLargeMembers(String idPrefix) {
    Instant now = Instant.now();
    var members = new ArrayList<Member>();
    var observations = new ArrayList<Observation>();
    var visits = new ArrayList<Map<String, Object>>();
    for (int index = 0; index < 499; index++) {
      String id = idPrefix + index;
      members.add(
          new Member(
              id,
              id + "n".repeat(1000),
              "1950",
              "female",
              null,
              List.of(new Identifier("lab", id))));
      var facts = new Facts(id, now);
      observations.add(facts.createOrder(Facts.METFORMIN));
      observations.add(
          facts
              .createBuilder("egfr", 1, "lab", Facts.LOINC, "33914-3")
              .value(24, "mL/min/{1.73_m2}")
              .display("d".repeat(6500))
              .build());
      visits.add(Map.of("visitId", id, "clinicianId", "a", "memberId", id, "start", now));
    }
    cluster.getAdmin().enrollMembers(members);
    createFeed("lab").sendBatch(ObservationBatch.of(observations, null));
    cluster.getAdmin().post("/v1/visits", Map.of("visits", visits));
  }

  private JsonNode readUncorrectedDevices() {
    return cluster
        .getAdmin()
        .get("/v1/identity/changes/split/trace")
        .required("uncorrectedDevices");
  }

  private String importPharmacyWatermark() {
    return CommandResult.runCommand(
            "import",
            "--dir",
            cluster.getDirectory(),
            "--source=pharmacy",
            "--kind=pharmacy",
            "--watermark=2026-03-01T00:00:00Z")
        .output();
  }

  private void resolveItemsAsSource(String sourceId) {
    List<String> itemIds =
        cluster
            .getAdmin()
            .get("/v1/sources/" + sourceId + "/quarantine")
            .findValuesAsText("quarantineId");
    createFeed(sourceId).sendBatch(new ObservationBatch(List.of(), null, null, itemIds));
  }

  private FeedClient createFeed(String sourceId) {
    return new FeedClient(
        cluster.getTransport(), sourceId, cluster.getAdmin().getSourceToken(sourceId));
  }

  private void sendHttpWatermark(String watermark) {
    createFeed("lab").sendWatermark(Instant.parse(watermark));
  }

  /** Returns the watermark that the source has afterwards. */
  private String sendWatermark(boolean isListener, int day) throws IOException {
    if (isListener) {
      String heartbeat =
          "MSH|^~\\&|LAB||||202603090000+0000||NMD^N02|1|P|2.5.1\rZWM|2026030%d0000+0000\r"
              .formatted(day);
      new TextLoader(
              SourceSession.open(
                  cluster.getTransport(), "lab", cluster.getAdmin().getSourceToken("lab"), null),
              new ReadOptions(null, Mapping.readBuiltIn(), null, null, false, false))
          .commitFrame(heartbeat.getBytes(UTF_8), _ -> {});
    } else {
      CommandResult.runCommand(
          "import",
          "--dir",
          cluster.getDirectory(),
          "--source=lab",
          "--watermark=2026-03-0" + day + "T00:00:00Z");
    }
    return readWatermark();
  }

  private String readWatermark() {
    return cluster.getAdmin().get("/v1/sources/lab").required("watermark").asText();
  }

  private Tablet syncTablet(String installation) {
    return syncTablet(installation, "a");
  }

  private Tablet syncTablet(String installation, String clinicianId) {
    var client =
        new DeviceClient(
            cluster.getTransport(), "d", cluster.getAdmin().registerDevice("d", clinicianId));
    var tablet =
        new Tablet(
            client,
            FileTabletStorage.openUnencrypted(directory.resolve(installation)),
            InstantSource.system());
    assertThat(tablet.sync().failure()).isNull();
    return tablet;
  }

  static void recordDecision(Tablet tablet, String note) {
    MemberPackage shown = tablet.getPackages().getFirst().payload();
    tablet.recordDecision(
        shown, shown.recommendations().getFirst(), new Decision("accept", null, note, null));
  }
}
