package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.ProviderGrant;
import com.cireda.ledger.model.SessionReport;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.access.ProviderGrants;
import com.cireda.ledger.service.ingestion.ListenerSessionService;
import com.cireda.ledger.service.sync.LockedTablets;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.sync.TabletService;
import com.cireda.ledger.service.sync.TabletService.AuthoredAction;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Recall;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the entry that ends a lost interval does to listeners' sessions and provider's tokens. */
class RestoredStateTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});
  private final Transactions transactions = new Transactions(gateway, null);

  @Test
  void aSourceResendsWhatItsListenerHadNotConfirmed() {
    long drainedThrough = readLatest().getSource("lab").getWatermark();
    long clinicWatermark = readLatest().getSource("clinic").getWatermark();
    scenario
        .ledger
        .getAccess()
        .putSource(ROOT, Source.newBuilder().setSourceId("new").setKind(Source.Kind.LAB).build());
    var sessions = new ListenerSessionService(transactions);
    var report = SessionReport.newBuilder().setSessionId("session");
    sessions.saveReport(ROOT, "clinic", report.build());
    sessions.saveReport(ROOT, "new", report.build());
    sessions.saveReport(ROOT, "lab", report.setDrainedThrough(drainedThrough).build());
    scenario.advanceClock(1);

    long backupTime = recordRestore();

    assertThat(readRestoreCause("lab"))
        .contains("sent after " + Transactions.formatTime(drainedThrough));
    assertThat(readRestoreCause("clinic"))
        .contains("sent after " + Transactions.formatTime(clinicWatermark));
    assertThat(readRestoreCause("new")).contains("send all of its messages again");
    assertThat(readRestoreCause("pharmacy"))
        .contains("sent after " + Transactions.formatTime(backupTime));
  }

  /** The cursor is from a cluster that was restored to a time before the correction. */
  @Test
  void aCursorOfALostHistoryGetsTheNoticesFromBeforeTheBackup() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), 0);
    scenario.ingestFacts("m", "e lab loinc:33914-3 5 value=80 revision=2");
    assertThat(scenario.syncDevice("tablet", List.of(), 0).notices()).hasSize(1);
    long backupTime = scenario.getTime();
    scenario.advanceClock(0);
    scenario.ledger.getSetup().recordRestore(backupTime, Credential.Hold.NOT_HELD);

    assertThat(scenario.syncDevice("tablet", List.of(), backupTime).notices()).isEmpty();
    assertThat(scenario.syncDevice("tablet", List.of(), backupTime + 1).notices()).hasSize(1);
  }

  @Test
  void anUploadWithoutClinicianNoticesReportsAHeldPackageThatARestoreLost() {
    scenario.enrollMember("m");
    Principal device = scenario.ledger.getAccess().putDevice(ROOT, "tablet", "nurse").principal();
    scenario.ingestFacts("m", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    long backupTime = scenario.getTime();
    var held = new HeldPackage("m", scenario.createAcceptances("tablet").getFirst().getPackageId());
    scenario.ledger.getSetup().recordRestore(backupTime, Credential.Hold.NOT_HELD);

    var upload = new SyncService.Request(List.of(), List.of(held), false);

    assertThat(scenario.ledger.getSync().syncDevice(device, upload).recalls())
        .containsExactly(new Recall(held, Recall.Reason.PACKAGE_LOST));
    var lockedTablets = scenario.ledger.getTablets().getLockedTablets();
    assertThat(lockedTablets.readRecalls("tablet", List.of(held), List.of()))
        .containsExactly(new Recall(held, Recall.Reason.PACKAGE_LOST));
  }

  /** A restore keeps a later registration, which is in the catalog, without its grant. */
  @Test
  void eachProviderTokenWithoutItsGrantGetsOneThatWasNeverAccepted() {
    var grants = new ProviderGrants(gateway);
    for (String deviceId : List.of("sso:kept", "sso:lost", "sso:renewed", "adopted", "built-in")) {
      scenario.ledger.getAccess().putProviderDevice(deviceId, "nurse");
    }
    for (String deviceId : List.of("sso:kept", "sso:renewed", "adopted")) {
      readLatest();
      grants.putGrant(
          ProviderGrant.newBuilder()
              .setDeviceId(deviceId)
              .setGeneration(1)
              .setSealedRefreshToken("sealed")
              .build());
    }
    scenario
        .ledger
        .getAccess()
        .putDevice(ROOT, "sso:renewed", "nurse", readLatest().asOf() + 1_000_000);
    scenario.ledger.getSetup().advanceClock(ROOT, 2_000_000);
    readLatest();
    grants.deleteGrant(
        Iterables.find(listGrants(grants), grant -> grant.getDeviceId().equals("adopted")));
    scenario.ledger.getAccess().putProviderDevice("sso:renewed", "nurse");
    scenario.ledger.getAccess().putDevice(ROOT, "adopted", "nurse");
    recordRestore();

    var _ = grants.endUnconfirmedGrants();

    readLatest();
    assertThat(listGrants(grants))
        .extracting(
            ProviderGrant::getDeviceId,
            ProviderGrant::getGeneration,
            ProviderGrant::getSealedRefreshToken)
        .containsExactlyInAnyOrder(
            tuple("sso:kept", 1, "sealed"),
            tuple("sso:lost", 1, ""),
            tuple("sso:renewed", 2, ""),
            tuple("adopted", 1, ""));
  }

  @Test
  void aNodeThatStartsLateDoesNotHoldTheTokensAgain() {
    AccessService access = scenario.ledger.getAccess();
    Principal admin = access.putUser(ROOT, "admin", Credential.Role.ADMIN).principal();
    long backupTime = scenario.getTime();
    scenario.ledger.getSetup().recordRestore(backupTime, Credential.Hold.TOKENS);
    assertThatThrownBy(() -> access.confirmRestore(admin)).hasMessageContaining("was restored");

    access.confirmRestore(ROOT);
    scenario.ledger.getSetup().recordRestore(backupTime, Credential.Hold.TOKENS);

    assertThat(readLatest().authenticatePrincipal(admin).getId()).isEqualTo("admin");
  }

  @Test
  void aHoldRefusesTheUploadsOfAReplacedTokenAndOfAGrant() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    List<Action> actions = scenario.createAcceptances("tablet");
    scenario.ledger.getAccess().putDevice(ROOT, "tablet", "other");
    scenario.ledger.getSetup().recordRestore(scenario.getTime(), Credential.Hold.TOKENS);
    var sealed =
        List.of(new AuthoredAction("nurse", actions.getFirst().toBuilder().setSequence(1).build()));
    TabletService tablets = scenario.ledger.getTablets();

    assertThatThrownBy(() -> scenario.syncDevice("tablet", actions, 0))
        .hasMessageContaining("was restored");
    assertThatThrownBy(() -> tablets.relayActions(ROOT, "tablet", sealed, 0))
        .hasMessageContaining("was restored");

    scenario.ledger.getAccess().confirmRestore(ROOT);
    assertThat(tablets.relayActions(ROOT, "tablet", sealed, 0).acknowledgedThrough()).isEqualTo(1);
  }

  /** The lost interval may have issued or extended each, and a 401 erases a tablet's packages. */
  @Test
  void onlyATokenThatIsKnownToHaveEndedIsUnauthenticatedDuringAHold() {
    AccessService access = scenario.ledger.getAccess();
    Principal revoked = access.putDevice(ROOT, "revoked", "nurse").principal();
    access.revokeCredential(ROOT, Credential.Kind.DEVICE, "revoked");
    Principal expired =
        access.putDevice(ROOT, "expired", "nurse", readLatest().asOf() + 1_000_000).principal();
    scenario.ledger.getSetup().advanceClock(ROOT, 2_000_000);
    scenario.ledger.getSetup().recordRestore(scenario.getTime(), Credential.Hold.TOKENS);
    LockedTablets lockedTablets = scenario.ledger.getTablets().getLockedTablets();

    for (Principal token :
        List.of(
            expired,
            new Principal(Credential.Kind.DEVICE, "unknown", 1),
            new Principal(Credential.Kind.DEVICE, "expired", expired.generation() + 1),
            new Principal(Credential.Kind.DEVICE, "revoked", revoked.generation() + 1))) {
      assertThatThrownBy(() -> access.authenticatePrincipal(token), "%s", token)
          .hasMessageContaining("was restored");
      assertThatThrownBy(() -> lockedTablets.readAccessState(token), "%s", token)
          .hasMessageContaining("was restored");
    }
    assertThatThrownBy(() -> access.authenticatePrincipal(revoked)).hasMessageContaining("revoked");
    assertThatThrownBy(() -> lockedTablets.readAccessState(revoked))
        .hasMessageContaining("revoked");
  }

  private List<ProviderGrant> listGrants(ProviderGrants grants) {
    return IntStream.range(0, readLatest().catalog().getPartitionCount())
        .boxed()
        .flatMap(partition -> Streams.stream(grants.scanGrants(partition)))
        .toList();
  }

  /** Returns the backup's time. */
  private long recordRestore() {
    long backupTime = scenario.getTime();
    scenario.ledger.getSetup().recordRestore(backupTime, Credential.Hold.NOT_HELD);
    readLatest();
    return backupTime;
  }

  private String readRestoreCause(String sourceId) {
    Snapshot snapshot = readLatest();
    return Iterables.find(
            snapshot.catalog().getQuarantine().listOpen(sourceId, "", snapshot.asOf(), 10),
            item -> item.getFile().equals("restore"))
        .getCause();
  }

  private Snapshot readLatest() {
    return transactions.beginRead(ROOT, OptionalLong.empty());
  }
}
