package com.cireda.ledger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.KeySet;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SignedPackage;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.OutboxEntry;
import com.cireda.ledger.client.tablet.PackageVerifier;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.testing.KnownIssue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TabletTest {
  private static final Finding WEIGHT =
      Finding.ofVital(new Coding("http://loinc.org", "29463-7", "Weight"), 70, "kg");

  @TempDir Path directory;
  private StubGateways stubs;
  private StubLedger ledger;
  private TransportOptions options;
  private Transport transport;
  private Instant deviceTime = StubLedger.START;
  private Tablet tablet;

  @BeforeEach
  void downloadFirstPackage() throws Exception {
    stubs = new StubGateways(directory);
    ledger = new StubLedger();
    options = TransportOptions.of(List.of(stubs.startGateway(ledger::handleRequest)), stubs.caFile);
    transport = new Transport(options);
    tablet = openTablet(transport);
    assertThat(tablet.sync().failure()).isNull();
  }

  @AfterEach
  void closeStubs() {
    transport.close();
    stubs.close();
  }

  private Tablet openTablet(Transport through) {
    return new Tablet(
        new DeviceClient(through, "d-1", "token"),
        FileTabletStorage.openUnencrypted(directory.resolve("tablet")),
        () -> deviceTime);
  }

  private PackageView getPackage() {
    return tablet.findPackage("m-1").orElseThrow();
  }

  private List<Action> recordDecisions(int count) {
    MemberPackage shown = getPackage().payload();
    return IntStream.range(0, count)
        .mapToObj(_ ->
            tablet.recordDecision(shown, shown.recommendations().getFirst(), Decision.of("accept")))
        .toList();
  }

  @Test
  void keepsActionsAndPackagesAcrossRestarts() {
    List<Action> actions = recordDecisions(12);
    tablet = openTablet(transport);
    assertThat(tablet.getPendingActions()).isEqualTo(actions);
    assertThat(tablet.sync().results()).hasSize(12);
    tablet = openTablet(transport);
    assertThat(tablet.getPendingActions()).isEmpty();
    assertThat(recordDecisions(1).getFirst())
        .extracting(Action::sequence, Action::packageId)
        .containsExactly(13L, "p-2");
  }

  @Test
  void anIncompleteSyncKeepsItsActionsAndPreviousPackages() {
    List<Action> actions = recordDecisions(200);
    ledger.truncateReplies = true;
    try (var shortTimeout =
        new Transport(options.withTimeouts(Duration.ofSeconds(1), Duration.ofSeconds(1)))) {
      assertThat(openTablet(shortTimeout).sync().failure())
          .isInstanceOf(UnavailableException.class);
    }
    tablet = openTablet(transport);
    assertThat(tablet.getPendingActions()).isEqualTo(actions);
    assertThat(getPackage().payload().packageId()).isEqualTo("p-1");
    ledger.truncateReplies = false;
    assertThat(tablet.sync().isComplete()).isTrue();
    assertThat(ledger.savedActions).isEqualTo(actions);
  }

  @Test
  void resendsAfter202UntilVerdictsArrive() {
    recordDecisions(2);
    ledger.undecidedReplyCount = 2;
    assertThat(tablet.sync().results())
        .extracting(SyncReply.Result::sequence)
        .containsExactly(1L, 2L);
    assertThat(tablet.getPendingActions()).isEmpty();
  }

  @Test
  void uploadsALongQueueInBatchesAndDownloadsOnce() {
    tablet =
        new Tablet(
            new DeviceClient(transport, "d-1", "token"),
            new MemoryTabletStorage(),
            () -> deviceTime);
    tablet.sync();
    List<Action> actions = recordDecisions(2001);
    assertThat(tablet.sync().results()).hasSize(2001);
    assertThat(ledger.savedActions).isEqualTo(actions);
    assertThat(getPackage().payload().packageId()).isEqualTo("p-3");
  }

  @Test
  void resendsAcknowledgedActionsAfterARestore() {
    List<Action> actions = new ArrayList<>(recordDecisions(3));
    tablet.sync();
    ledger.savedActions.subList(1, 3).clear();
    assertThat(tablet.sync().isComplete()).isTrue();
    assertThat(ledger.savedActions).as("with an empty outbox").isEqualTo(actions);
    ledger.savedActions.clear();
    actions.addAll(recordDecisions(1));
    assertThat(openTablet(transport).sync().isComplete()).isTrue();
    assertThat(ledger.savedActions).as("after 409 sequenceGap").isEqualTo(actions);
  }

  @Test
  void fillsAGapOlderThanTheRetentionWithPlaceholders() {
    recordDecisions(1);
    tablet.sync();
    ledger.now = StubLedger.START.plus(Duration.ofDays(31));
    tablet.sync();
    assertThat(tablet.getOutbox()).isEmpty();
    ledger.savedActions.clear();
    recordDecisions(1);
    assertThat(tablet.sync().isComplete()).isTrue();
    assertThat(ledger.savedActions).extracting(Action::kind).containsExactly("lost", "accept");
  }

  @Test
  void aPlaceholderThatMeetsItsOriginalDoesNotRenumberSavedActions() {
    List<Action> actions = new ArrayList<>(recordDecisions(1));
    tablet.sync();
    ledger.now = StubLedger.START.plus(Duration.ofDays(31));
    actions.addAll(recordDecisions(1));
    tablet.sync();
    ledger.savedActions.clear();
    ledger.refusesActions = true;
    assertThat(tablet.sync().isComplete()).isFalse();
    assertThat(tablet.getPendingActions())
        .extracting(Action::kind)
        .containsExactly("lost", "accept");

    // A later backup replaces the first.
    ledger.savedActions.addAll(actions);
    ledger.refusesActions = false;
    assertThat(openTablet(transport).sync().failure()).isNull();
    assertThat(ledger.savedActions).isEqualTo(actions);
  }

  @Test
  void storesNoVerdictWithAlteredOrForeignPackages() {
    recordDecisions(1);
    ledger.payloadAlteration = payload -> payload.replace("m-1", "m-2");
    assertThat(tablet.sync().failure()).hasMessageContaining("signature does not match");
    ledger.payloadAlteration = UnaryOperator.identity();
    ledger.packageDeviceId = "d-2";
    assertThat(tablet.sync().failure()).hasMessageContaining("issued to device d-2");
    assertThat(getPackage().payload().packageId()).isEqualTo("p-1");
    assertThat(tablet.getPendingActions()).hasSize(1);
    assertThat(openTablet(transport).getPendingActions()).hasSize(1);
  }

  @Test
  void refusesAnExpiredPackage() {
    KeySet keys = new DeviceClient(transport, "d-1", "token").fetchKeys();
    assertThatThrownBy(() ->
            PackageVerifier.verifyPackage(
                ledger.signPackage(), keys, "d-1", StubLedger.START.plus(Duration.ofDays(4))))
        .hasMessageContaining("expired");
  }

  @Test
  void refusesAHeaderWhoseB64IsNotABoolean() {
    byte[] header = Json.encode(Map.of("alg", "EdDSA", "b64", "false", "crit", List.of("b64")));
    var signed = new SignedPackage(Base64.getUrlEncoder().encodeToString(header), "{}", "");
    assertThatThrownBy(() ->
            PackageVerifier.verifyPackage(signed, new KeySet(List.of()), "d-1", StubLedger.START))
        .hasMessageContaining("b64 false");
  }

  @Test
  void dropsAPackageAlteredOnDisk() throws IOException {
    Path stateFile = directory.resolve("tablet/state.json");
    ObjectNode state = Json.decode(Files.readAllBytes(stateFile), ObjectNode.class);
    String bundle = new String(state.get("bundle").binaryValue(), ISO_8859_1);
    Files.write(
        stateFile,
        Json.encode(state.put("bundle", bundle.replace("m-1", "m-2").getBytes(ISO_8859_1))));
    assertThat(openTablet(transport).getPackages()).isEmpty();
  }

  @Test
  void verifiesAndKeepsThePackagesThatTheFirstReleaseStored() throws IOException {
    Path stateFile = directory.resolve("tablet/state.json");
    ObjectNode state =
        Json.decode(Files.readAllBytes(stateFile), ObjectNode.class)
            .retain("lastSequence", "outbox", "keys", "keysFetchedAt");
    Files.write(stateFile, Json.encode(state.putPOJO("packages", List.of(ledger.signPackage()))));
    openTablet(transport).uploadActions();
    assertThat(openTablet(transport).getPackages()).hasSize(1);
    Files.writeString(stateFile, Files.readString(stateFile).replace("Zoë", "Max"));
    assertThat(openTablet(transport).getPackages()).isEmpty();
  }

  @Test
  void keepsARepeatedNoticeOnceUntilItIsRead() {
    ledger.notices.add(
        Wire.Notice.newBuilder()
            .setSequence(7)
            .setSystemTime(StubCodec.toMicros(ledger.now))
            .build());
    tablet.sync();
    tablet.sync();
    tablet = openTablet(transport);
    assertThat(tablet.getUnreadNotices())
        .extracting(SyncReply.Notice::sequence)
        .containsExactly(7L);
    tablet.markNoticeRead(tablet.getUnreadNotices().getFirst());
    tablet.sync();
    assertThat(openTablet(transport).getUnreadNotices()).isEmpty();
  }

  @Test
  void followsAKeyRotation() throws Exception {
    ledger.rotateKey();
    assertThat(tablet.sync().failure()).isNull();
    assertThat(getPackage().payload().packageId()).isEqualTo("p-2");
  }

  @Test
  void flagsStalenessAndExpiryWhileOffline() {
    Recommendation recommendation = getPackage().payload().recommendations().getFirst();
    assertThat(getPackage().isStale()).isFalse();
    deviceTime = deviceTime.plus(Duration.ofHours(25));
    assertThat(getPackage().isStale()).isTrue();
    assertThat(getPackage().isStale(recommendation)).isFalse();
    deviceTime = deviceTime.plus(Duration.ofDays(3));
    assertThat(getPackage().isExpired()).isTrue();
    assertThat(getPackage().isStale(recommendation)).isTrue();

    deviceTime = StubLedger.START;
    tablet = openTablet(transport);
    assertThat(getPackage().isExpired()).as("after the clock is set back").isTrue();
    tablet.sync();
    assertThat(getPackage().isStale()).isFalse();
  }

  @Test
  void refusesANoteThatTheClusterWouldReject() {
    MemberPackage shown = getPackage().payload();
    var decision = new Decision("accept", null, "é".repeat(8193), null);
    assertThatThrownBy(
            () -> tablet.recordDecision(shown, shown.recommendations().getFirst(), decision))
        .hasMessage("note exceeds 16384 bytes of UTF-8");
  }

  @Test
  void anUploadKeepsPackagesUnlessTheyAreRecalled() {
    tablet.uploadActions();
    assertThat(tablet.getPackages()).hasSize(1);
    ledger.recallHeld = true;
    assertThat(tablet.uploadActions().recalls())
        .extracting(SyncReply.Recall::packageId)
        .containsExactly("p-1");
    assertThat(openTablet(transport).getPackages()).isEmpty();
  }

  @Test
  void aRecallIsNotConfirmedUntilItsDeletionIsStored() throws IOException {
    ledger.recallHeld = true;
    Files.move(directory.resolve("tablet"), directory.resolve("unwritable"));
    assertThat(tablet.uploadActions().failure()).isNotNull();
    Files.move(directory.resolve("unwritable"), directory.resolve("tablet"));

    assertThat(tablet.getPackages()).isEmpty();
    assertThat(tablet.uploadActions().recalls()).hasSize(1);
    assertThat(tablet.uploadActions().recalls()).isEmpty();
  }

  @Test
  void aLargeStateKeepsItsActions() throws IOException {
    List<Action> actions = recordDecisions(1);
    Path file = directory.resolve("tablet/state.json");
    Files.writeString(
        file,
        Files.readString(file).replace("\"bundle\":\"", "\"bundle\":\"" + "A".repeat(20_000_000)));

    assertThat(openTablet(transport).getPendingActions()).isEqualTo(actions);
  }

  @Test
  void anActionThatWasSavedUnderALaterSequenceIsNotSavedAgain() {
    Action action = recordDecisions(1).getFirst();
    List<Action> saved =
        List.of(
            createOtherAction(1),
            createOtherAction(2),
            action.withSequence(3),
            createOtherAction(4));
    ledger.savedActions.addAll(saved);

    assertThat(tablet.sync().results()).hasSize(1);
    assertThat(ledger.savedActions).isEqualTo(saved);
  }

  @Test
  void anActionIsResentAfterAnotherInstallationTookItsSequenceInARestore() {
    Action action = recordDecisions(1).getFirst();
    tablet.sync();
    ledger.now = StubLedger.START.plusSeconds(1);
    ledger.restoreTime = ledger.now;
    ledger.savedActions.set(0, createOtherAction(1));
    tablet.sync();

    assertThat(ledger.savedActions).contains(action.withSequence(2));
  }

  @Test
  void theOutboxOmitsTheActionsOfAnEarlierClinician() throws Exception {
    recordDecisions(1);
    syncAsClinician("c-1");
    syncAsClinician("c-2");
    assertThat(tablet.getOutbox()).isEmpty();
  }

  @Test
  void aPackageAgesOnTimeUnderASlowClock() {
    deviceTime = StubLedger.START.minus(Duration.ofDays(400));
    tablet.sync();
    deviceTime = deviceTime.plus(Duration.ofHours(23));
    tablet = openTablet(transport);
    assertThat(getPackage().isStale()).isFalse();
    deviceTime = deviceTime.plus(Duration.ofHours(2));
    assertThat(getPackage().isStale()).isTrue();
  }

  @Test
  void aClockThatIsResetOfflineMakesPackagesStale() {
    deviceTime = Instant.EPOCH;
    tablet = openTablet(transport);
    assertThat(getPackage().isStale()).isTrue();
    tablet.sync();
    assertThat(getPackage().isStale()).isFalse();
  }

  @Test
  void aDecisionSurvivesARenumberingThatFailedAfterItWasStored() throws IOException {
    recordDecisions(1);
    ledger.savedActions.add(createOtherAction(1));
    // A save deletes the action files after it has replaced the state, and cannot delete this one.
    Path undeletable = Files.createDirectories(directory.resolve("tablet/action-x/child"));
    assertThat(tablet.sync().failure()).isInstanceOf(UncheckedIOException.class);
    Files.delete(undeletable);
    Files.delete(undeletable.getParent());
    recordDecisions(1);
    assertThat(openTablet(transport).getPendingActions()).hasSize(2);
  }

  /** Syncs with a gateway that applies the action with sequence 1 and names {@code clinicianId}. */
  private void syncAsClinician(String clinicianId) throws Exception {
    var gatewayUrl =
        stubs.startGateway((request, body) -> {
          if (!request.path().endsWith("/sync")) {
            StubGateways.sendJson(request, 404, Map.of("code", "notFound"));
            return;
          }
          StubCodec.sendReply(
              request,
              200,
              Wire.SyncReply.newBuilder()
                  .setSystemTime(StubCodec.toMicros(StubLedger.START))
                  .setClinicianId(clinicianId)
                  .setAcknowledgedThrough(1)
                  .setFirstSequence(1)
                  .setDecidedCount(StubCodec.decodeRequest(request, body).actions().size())
                  .build());
        });
    try (var clinicianTransport =
        new Transport(TransportOptions.of(List.of(gatewayUrl), stubs.caFile))) {
      tablet = openTablet(clinicianTransport);
      var failure = tablet.sync().failure();
      if (failure != null) {
        throw new IllegalStateException("sync as " + clinicianId + " failed: " + failure);
      }
    }
  }

  private static Action createOtherAction(long sequence) {
    return new Action(
        sequence, "m-1", "p-1", "m-1:other", 1, "accept", StubLedger.START, null, null, null);
  }

  @Test
  void aKilledSaveLeavesNoFileAfterTheNextLoad() throws IOException {
    Path leftover =
        Files.copy(directory.resolve("tablet/state.json"), directory.resolve("tablet/.123.tmp"));
    tablet = openTablet(transport);
    assertThat(leftover).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierTabletCannotOverwriteTheActionsOfALaterOne(boolean sharesObject) {
    var shared = new MemoryTabletStorage();
    Supplier<Tablet> opener =
        () ->
            sharesObject
                ? new Tablet(new DeviceClient(transport, "d-1", "token"), shared, () -> deviceTime)
                : openTablet(transport);
    Tablet earlier = opener.get();
    earlier.sync();
    tablet = opener.get();
    List<Action> actions = recordDecisions(1);

    assertThat(earlier.sync().failure()).hasMessageContaining("another Tablet has written");
    assertThat(opener.get().getPendingActions()).isEqualTo(actions);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartRemembersTheClocksHighestReading(boolean recordsAction) {
    MemberPackage shown = getPackage().payload();
    deviceTime = StubLedger.START.plus(Duration.ofHours(20));
    var _ = recordsAction ? tablet.recordFinding(shown, WEIGHT) : getPackage();
    deviceTime = StubLedger.START.plus(Duration.ofHours(1));
    tablet = openTablet(transport);

    assertThat(getPackage().isStale()).isTrue();
    assertThat(tablet.recordFinding(shown, WEIGHT).observation().validFrom())
        .isEqualTo(StubLedger.START.plus(Duration.ofHours(20)).plusMillis(recordsAction ? 1 : 0));
  }

  @ParameterizedTest
  @CsvSource({"12, 1", "0, 0", "400, 0"})
  void twelveDaysOnTheClockErasePackagesUnlessTheyCorrectIt(int lagDays, int expectedCount) {
    deviceTime = StubLedger.START.minus(Duration.ofDays(lagDays));
    tablet.sync();
    deviceTime = deviceTime.plus(Duration.ofDays(12));
    assertThat(tablet.getPackages()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, -12})
  void aConstantClockErrorDoesNotMisdateAFinding(int errorHours) {
    deviceTime = StubLedger.START.plus(Duration.ofHours(errorHours));
    tablet.sync();
    deviceTime = deviceTime.plus(Duration.ofHours(1));
    tablet = openTablet(transport);

    assertThat(tablet.recordFinding(getPackage().payload(), WEIGHT).observation().validFrom())
        .isEqualTo(StubLedger.START.plus(Duration.ofHours(1)));
  }

  @Test
  @KnownIssue(value = "NW8", failure = "the finding's start")
  void anOfflineCorrectionOfAFastClockDoesNotMisdateAFinding() {
    deviceTime = StubLedger.START.plus(Duration.ofHours(12));
    tablet.sync();
    deviceTime = StubLedger.START.plus(Duration.ofHours(13));

    assertThat(tablet.recordFinding(getPackage().payload(), WEIGHT).observation().validFrom())
        .as("the finding's start")
        .isEqualTo(deviceTime);
  }

  @Test
  void findingsKeepTheirOrderWhileTheClockIsSetBack() {
    MemberPackage shown = getPackage().payload();
    deviceTime = StubLedger.START.plus(Duration.ofHours(20));
    Action first = tablet.recordFinding(shown, WEIGHT);
    deviceTime = Instant.EPOCH;
    Action second = tablet.recordFinding(shown, WEIGHT);
    tablet = openTablet(transport);
    Action third = tablet.recordFinding(shown, WEIGHT);

    assertThat(second.observation().validFrom())
        .isStrictlyBetween(first.observation().validFrom(), third.observation().validFrom());
  }

  @Test
  void aRejectedActionIsUnreadUntilItIsMarked() {
    ledger.rejectsActions = true;
    tablet.recordFinding(getPackage().payload(), WEIGHT);
    tablet.sync();
    tablet = openTablet(transport);

    assertThat(tablet.getUnreadConflicts())
        .map(SyncReply.Notice::reason)
        .containsExactly("invalid");
    tablet.markNoticeRead(tablet.getUnreadConflicts().getFirst());
    assertThat(tablet.sync().failure()).isNull();
    assertThat(tablet.getUnreadConflicts()).isEmpty();
  }

  @Test
  void refusesActionsThatWouldBlockTheQueue() {
    MemberPackage shown = getPackage().payload();
    Finding oversized = Finding.ofAllergy(new Coding("system", "code", "x".repeat(70_000)));
    assertThatThrownBy(() -> tablet.recordFinding(shown, oversized))
        .hasMessageContaining("finding exceeds");
    assertThatThrownBy(() -> tablet.retractFinding(shown, oversized))
        .hasMessageContaining("finding exceeds");
    assertThatThrownBy(() ->
            tablet.recordDecision(shown, shown.recommendations().getFirst(), Decision.of(null)))
        .hasMessage("kind");
  }

  @Test
  void newsThatATruncatedDownloadLacksIsReportedAgain() throws InterruptedException {
    ledger.newsTime = StubLedger.START.plusSeconds(1);
    ledger.now = StubLedger.START.plusSeconds(2);
    ledger.truncateDownloads = true;
    try (var shortTimeout =
        new Transport(options.withTimeouts(Duration.ofSeconds(1), Duration.ofSeconds(1)))) {
      tablet = openTablet(shortTimeout);
      while (!getPackage().isOutdated()) {
        assertThat(tablet.sync().isComplete()).isFalse();
      }
    }
    tablet = openTablet(transport);
    assertThat(tablet.awaitNews(Duration.ofSeconds(10))).isTrue();

    ledger.truncateDownloads = false;
    tablet.sync();
    assertThat(tablet.awaitNews(Duration.ofMillis(200))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aLostPackageIsDeletedIfItReflectsAChangeOfIdentity(int identityVersion, int expectedCount) {
    ledger.identityVersion = identityVersion;
    tablet.sync();
    ledger.recallHeld = true;
    ledger.recallReason = Wire.Recall.Reason.PACKAGE_LOST;
    tablet.uploadActions();
    assertThat(tablet.getPackages()).hasSize(expectedCount);
  }

  @Test
  void anActionIsLostOnlyIfItsFileAndTheCopyAreDamaged() throws IOException {
    List<Action> actions = recordDecisions(3);
    Path file = directory.resolve(String.format(Locale.ROOT, "tablet/action-%019d.json", 2));
    Files.writeString(file, Files.readString(file).replaceFirst("m-1", "n-1"));
    assertThat(openTablet(transport).getPendingActions()).isEqualTo(actions);

    Files.copy(
        file,
        file.resolveSibling("copy-" + file.getFileName()),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> openTablet(transport)).hasMessageContaining(file + " is damaged");

    Files.delete(file);
    tablet = openTablet(transport);
    assertThat(tablet.sync().failure()).isNull();
    assertThat(tablet.getPendingActions()).isEmpty();
    assertThat(tablet.getOutbox())
        .map(OutboxEntry::action)
        .contains(actions.getFirst(), actions.getLast());
  }

  @Test
  void noFlippedBitInTheStateFileChangesAnAction() throws IOException {
    List<Action> actions = recordDecisions(1);
    var storage = FileTabletStorage.openUnencrypted(directory.resolve("tablet"));
    storage.saveState(storage.loadState());
    Path file = directory.resolve("tablet/state.json");
    byte[] content = Files.readAllBytes(file);
    assertThat(openTablet(transport).getPendingActions()).isEqualTo(actions);
    for (int index = 0; index < content.length; index++) {
      content[index] ^= 1;
      Files.write(file, content);
      content[index] ^= 1;
      assertThat(openTablet(transport).getPendingActions()).isEqualTo(actions);
    }
  }
}
