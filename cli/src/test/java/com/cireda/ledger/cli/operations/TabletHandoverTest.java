package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.operations.RestoredClientTest.recordDecision;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Chart;
import com.cireda.ledger.client.api.Coding;
import com.cireda.ledger.client.api.Finding;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** What the Java tablet shows when its token, its clinician or a member's identity changes. */
@Order(SharedCluster.BEFORE_START)
class TabletHandoverTest {
  private static RestorableCluster cluster;

  private final TabletStorage storage = new MemoryTabletStorage();

  /** Of the test's member, clinician and first device. */
  private String id;

  private Tablet tablet;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RestorableCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void recordUnsentDecision(TestInfo test) {
    id = test.getTestMethod().orElseThrow().getName();
    cluster.createCaseload(id);
    tablet = syncTablet(id, id, storage);
    recordDecision(tablet, "note");
  }

  @Test
  void aRevocationErasesPackagesAndEndsDecidingButKeepsUnsentActions() {
    MemberPackage shown = tablet.getPackages().getFirst().payload();
    cluster.getAdmin().post("/v1/credentials/revocations", Map.of("kind", "device", "id", id));

    assertThat(tablet.sync().failure()).hasMessageContaining("401");
    assertThat(tablet.getPackages()).isEmpty();
    assertThat(tablet.getOutbox()).isEmpty();
    assertThatIllegalStateException()
        .isThrownBy(() ->
            tablet.recordDecision(
                shown, shown.recommendations().getFirst(), Decision.of("accept")));
    assertThat(new Tablet(registerDevice(id, id), storage, InstantSource.system()).getPackages())
        .isEmpty();
    assertThat(syncTablet(id, id, storage).getOutbox())
        .singleElement()
        .asString()
        .contains("applied");
  }

  @Test
  void longExpiredPackagesAreErased() {
    var later = InstantSource.offset(InstantSource.system(), Duration.ofDays(30));

    assertThat(new Tablet(registerDevice(id, id), storage, later).getPackages()).isEmpty();
    assertThat(new Tablet(registerDevice(id, id), storage, InstantSource.system()).getPackages())
        .isEmpty();
  }

  @Test
  void aSplitErasesTheReplacementOfAConflict() {
    cluster.sendEgfr(id, 2);
    tablet.sync();
    assertThat(tablet.getOutbox().toString()).contains("Metformin");

    cluster.splitMember(id, id, id + "-b");
    tablet.sync();
    assertThat(storage.loadState().toString()).doesNotContain("Metformin");
  }

  @Test
  void aSplitHidesTheObservationOfAConflictingFinding() {
    var drug = new Coding("http://www.nlm.nih.gov/research/umls/rxnorm", "1747691", "Dolutegravir");
    tablet.recordFinding(tablet.getPackages().getFirst().payload(), Finding.ofStopped(drug));
    cluster.splitMember(id, id, id + "-b");

    tablet.sync();

    assertThat(tablet.getOutbox()).hasSize(2).asString().doesNotContain("Dolutegravir", "1747691");
  }

  @Test
  void retractingAChartedAllergyAlsoRetractsTheCopyThatItHides() {
    var allergy = Finding.ofAllergy(new Coding("urn:cireda:text", "latex", "Latex"));
    for (int count = 0; count < 2; count++) {
      tablet.recordFinding(tablet.getPackages().getFirst().payload(), allergy);
    }
    tablet.sync();
    assertThat(listAllergies()).hasSize(1);

    tablet.retractFinding(
        tablet.getPackages().getFirst().payload(), Finding.ofRecorded(listAllergies().getFirst()));

    assertThat(tablet.sync().results()).map(SyncReply.Result::outcome).containsOnly("applied");
    assertThat(listAllergies()).isEmpty();
  }

  @Test
  void aFindingKeepsItsSecurityLabels() {
    var allergy = Finding.ofAllergy(new Coding("urn:cireda:text", "methadone", "Methadone"));
    tablet.recordFinding(
        tablet.getPackages().getFirst().payload(), allergy.withSecurityLabels(List.of("R")));

    tablet.sync();

    assertThat(listAllergies().getFirst().securityLabels()).containsExactly("R");
  }

  private List<Recommendation.Evidence> listAllergies() {
    return tablet.getPackages().getFirst().payload().chart().allergies().items().stream()
        .map(Chart.Item::fact)
        .toList();
  }

  @Test
  void anExpiryThatPassesOfflineHidesPatientsUntilASyncMovesIt() {
    var offset = new AtomicReference<>(Duration.ZERO);
    var client = registerDevice(id, id);
    InstantSource clock = () -> Instant.now().plus(offset.get());
    var expiring = new Tablet(client, storage, clock);
    setExpiry(Duration.ofHours(1));
    expiring.sync();
    MemberPackage shown = expiring.getPackages().getFirst().payload();

    offset.set(Duration.ofHours(2));

    assertThat(expiring.getPackages()).isEmpty();
    assertThat(expiring.getOutbox()).isEmpty();
    assertThatIllegalStateException()
        .isThrownBy(() ->
            expiring.recordDecision(
                shown, shown.recommendations().getFirst(), Decision.of("accept")));
    offset.set(Duration.ZERO);
    var restarted = new Tablet(client, storage, clock);
    assertThat(restarted.findPackage(id)).as("with the clock set back").isEmpty();
    setExpiry(Duration.ofHours(3));
    restarted.sync();
    assertThat(restarted.getPackages()).hasSize(1);
  }

  private void setExpiry(Duration remaining) {
    cluster
        .getAdmin()
        .post(
            "/v1/devices",
            Map.of("deviceId", id, "clinicianId", id, "expiresAt", Instant.now().plus(remaining)));
  }

  @Test
  void noPublicConstructorCreatesAnUnencryptedStorage() {
    assertThat(FileTabletStorage.class.getConstructors())
        .isNotEmpty()
        .allSatisfy(item -> assertThat(item.getParameterTypes()).contains(SecretKey.class));
  }

  @Test
  void aSplitErasesTheFactsOfUnreadNotices() {
    tablet.sync();
    cluster.sendEgfr(id, 2);
    tablet.sync();
    assertThat(tablet.getUnreadNotices().getFirst().changes()).isNotEmpty();

    cluster.splitMember(id, id, id + "-b");
    tablet.sync();
    assertThat(tablet.getUnreadNotices()).hasSize(2).allMatch(notice -> notice.changes().isEmpty());
  }

  @Test
  void aConflictFollowsItsClinicianUntilItIsRead() {
    cluster.sendEgfr(id, 2);
    Tablet successor = syncTablet(id, "successor", storage);

    Tablet second = syncTablet(id + "-2", id, new MemoryTabletStorage());
    new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
        .waitUntil(
            "the conflict is indexed",
            () -> second.sync().failure() == null && !second.getUnreadConflicts().isEmpty());
    assertThat(second.getUnreadConflicts().getFirst().reason()).isEqualTo("superseded");
    successor.sync();
    assertThat(successor.getUnreadConflicts()).isEmpty();

    second.markNoticeRead(second.getUnreadConflicts().getFirst());
    second.sync();
    assertThat(syncTablet(id + "-3", id, new MemoryTabletStorage()).getUnreadConflicts()).isEmpty();
  }

  @Test
  void onlyItsClinicianCanOpenAMemberThroughAPackage() {
    var cited = new SyncRequest.Held(id, tablet.getPackages().getFirst().payload().packageId());

    assertThat(registerDevice(id + "-2", id).requestAccess(cited, null, "Recheck").memberId())
        .isEqualTo(id);
    assertThatThrownBy(() -> registerDevice(id, "successor").requestAccess(cited, null, "Recheck"))
        .hasMessageContaining("404");
  }

  @Test
  void aRelayNeedsTheGrantOfItsOriginDevice() {
    String path = "/v1/devices/carrier/";
    var carrier =
        new AdminClient(
            cluster.getTransport(), cluster.getAdmin().registerDevice("carrier", "successor"));
    JsonNode ownGrant = carrier.post(path + "storage-key", Map.of()).required("relayGrant");

    assertThatThrownBy(() ->
            carrier.post(
                path + "relay",
                Map.of("originDeviceId", id, "relayGrant", ownGrant, "actions", List.of())))
        .hasMessageContaining("403");
  }

  @Test
  void aRelayRefusesAnActionOnAnotherCliniciansPackage() throws Exception {
    var successor = connectDevice("successor");
    JsonNode key = successor.post("/v1/devices/" + id + "/storage-key", Map.of());
    byte[] sealed = sealPendingAction(key);

    assertThatThrownBy(() -> relayAction(successor, key, 1, sealed))
        .hasMessageContaining("was not issued to its clinicianId");
  }

  @Test
  void aSealedActionIsAppliedOnlyOnce() throws Exception {
    JsonNode key = connectDevice(id).post("/v1/devices/" + id + "/storage-key", Map.of());
    byte[] sealed = sealPendingAction(key);
    var successor = connectDevice("successor");

    assertThat(
            List.of(relayAction(successor, key, 1, sealed), relayAction(successor, key, 2, sealed)))
        .containsOnlyOnce("applied");
  }

  @Test
  void aLockedTabletsUploadConfirmsNoRecallAndReleasesNoPackage() throws Exception {
    AdminClient admin = cluster.getAdmin();
    AdminClient device = connectDevice(id);
    JsonNode key = device.post("/v1/devices/" + id + "/storage-key", Map.of());
    var action = Map.of("sequence", 1, "clinicianId", id, "sealed", sealPendingAction(key));
    cluster.splitMember(id, id, id + "-b");
    String tracePath = "/v1/identity/changes/" + id + "/trace";

    device.post(
        "/v1/sealed-actions",
        Map.of("uploadGrant", key.required("uploadGrant"), "actions", List.of(action)));

    JsonNode contents = admin.get("/v1/devices/" + id);
    assertThat(contents.required("decidedMemberIds")).map(JsonNode::asText).containsExactly(id);
    assertThat(contents.required("heldMemberIds")).map(JsonNode::asText).containsExactly(id);
    JsonNode traced = admin.get(tracePath).requiredAt("/packages/0");
    assertThat(traced.hasNonNull("recalledAt")).isFalse();
    assertThat(traced.hasNonNull("confirmedAt")).isFalse();

    tablet.sync();
    tablet.sync();
    assertThat(admin.get(tracePath).requiredAt("/packages/0").hasNonNull("confirmedAt")).isTrue();
  }

  @Test
  void anotherDeviceRelaysTheEncryptedStorageOfARevokedOne(@TempDir Path directory) {
    relayEncryptedStorage(directory, /* isKeyLost= */ false);
  }

  @Test
  void anotherDeviceRelaysTheSealedCopiesIfTheKeyIsLost(@TempDir Path directory) {
    relayEncryptedStorage(directory, /* isKeyLost= */ true);
  }

  private void relayEncryptedStorage(Path directory, boolean isKeyLost) {
    var key = new SecretKeySpec(new byte[32], "AES");
    FileTabletStorage.openUnencrypted(directory).saveState(storage.loadState());
    Tablet encrypted =
        new Tablet(
            registerDevice(id, id), new FileTabletStorage(directory, key), InstantSource.system());
    recordDecision(encrypted, "second note");
    assertThat(directory.toFile().listFiles(File::isFile))
        .as("the state, the action, a copy of each, and the lock")
        .hasSize(5)
        .allSatisfy(file ->
            assertThat(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1))
                .doesNotContain(id, "second note"));
    assertThatThrownBy(FileTabletStorage.openUnencrypted(directory)::loadState)
        .hasMessageContaining("is encrypted");
    assertThatThrownBy(
            new FileTabletStorage(directory, new SecretKeySpec(new byte[16], "AES"))::loadState)
        .hasMessageContaining("another key");
    cluster.getAdmin().post("/v1/credentials/revocations", Map.of("kind", "device", "id", id));

    Tablet carrier = syncTablet(id + "-2", "carrier", new MemoryTabletStorage());
    TabletStorage sealedCopies = FileTabletStorage.openSealedCopies(directory);
    assertThat(sealedCopies.loadState().toString()).doesNotContain("second note");
    for (int attempt = 0; attempt < 2; attempt++) {
      TabletStorage relayed = isKeyLost ? sealedCopies : new FileTabletStorage(directory, key);
      assertThat(carrier.relayActions(relayed).failure()).isNull();
    }
    assertThat(cluster.getAdmin().getAllPages("/v1/members/" + id + "/actions", "actions"))
        .map(action ->
            Stream.of("deviceId", "clinicianId", "outcome", "note")
                .map(field -> action.path(field).asText())
                .toList())
        .containsExactly(
            List.of(id, id, "applied", "note"), List.of(id, id, "applied", "second note"));
  }

  private AdminClient connectDevice(String clinicianId) {
    return new AdminClient(
        cluster.getTransport(), cluster.getAdmin().registerDevice(id, clinicianId));
  }

  private byte[] sealPendingAction(JsonNode key) throws IOException, InvalidCipherTextException {
    ObjectNode action = Json.MAPPER.valueToTree(tablet.getPendingActions().getFirst());
    action.remove(List.of("sequence", "wasConflict"));
    var suite =
        new HPKE(
            HPKE.mode_psk,
            HPKE.kem_X25519_SHA256,
            HPKE.kdf_HKDF_SHA256,
            HPKE.aead_CHACHA20_POLY1305);
    var sender =
        suite.SetupPSKS(
            suite.deserializePublicKey(key.required("sealingKey").binaryValue()),
            ("action:" + id).getBytes(UTF_8),
            key.required("authorKey").binaryValue(),
            "author".getBytes(UTF_8));
    return Bytes.concat(
        sender.getEncapsulation(), sender.seal(new byte[0], Json.MAPPER.writeValueAsBytes(action)));
  }

  /** Returns the outcome. */
  private String relayAction(AdminClient carrier, JsonNode key, int sequence, byte[] sealed) {
    var action =
        Map.of("sequence", sequence, "clinicianId", key.required("clinicianId"), "sealed", sealed);
    var body =
        Map.of(
            "originDeviceId",
            id,
            "relayGrant",
            key.required("relayGrant"),
            "actions",
            List.of(action));
    return carrier
        .post("/v1/devices/" + id + "/relay", body)
        .requiredAt("/results/0/outcome")
        .asText();
  }

  private static DeviceClient registerDevice(String deviceId, String clinicianId) {
    return new DeviceClient(
        cluster.getTransport(), deviceId, cluster.getAdmin().registerDevice(deviceId, clinicianId));
  }

  private static Tablet syncTablet(String deviceId, String clinicianId, TabletStorage storage) {
    var synced = new Tablet(registerDevice(deviceId, clinicianId), storage, InstantSource.system());
    assertThat(synced.sync().failure()).isNull();
    return synced;
  }
}
