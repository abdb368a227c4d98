package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.migration.EarlierLosses;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.base.Joiner;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade flags the losses that show in the revisions that release 0.2.0 stored. */
class LossAfterUpgradeTest {
  private static final long TIER = 2_000_000_000_000L;
  private static final long HOUR = TimeUnit.HOURS.toMicros(1);

  private final ScenarioLedger scenario =
      new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));

  LossAfterUpgradeTest() throws IOException {
    scenario.enrollMember("a");
    scenario.enrollMember("b");
  }

  @Test
  void aCorrectionBelowAFutureVersionIsRestored() {
    ingestFacts(createResult("OBX/1/", computeRevision(6), 4.2, 0));
    ingestFacts(createResult("OBX/1/", computeRevision(0) + 1, 6.8, 0));
    ingestFacts(createResult("OBX/2/", computeRevision(-1) + 1, 4.0, 0));
    ingestFacts(createResult("OBX/2/", computeRevision(-2) + 1, 5.0, 0));

    assertUpgradeResult(List.of(4.2, 6.8, 4.0), "future time");
  }

  @Test
  void anotherDrawUnderOneNumberIsRestored() {
    ingestFacts(
        createResult("OBX/1/", computeRevision(-2), 6.8, 0),
        createResult("OBX/1/", computeRevision(-1), 4.2, 10));

    assertUpgradeResult(List.of(4.2, 6.8), "another time and value");
  }

  @Test
  void aDrawThatTheCorrectionOfAnEarlierOneReplacedIsRestored() {
    ingestFacts(
        createResult("OBX/1/", computeRevision(-3), 4.2, 0),
        createResult("OBX/1/", computeRevision(-2), 6.8, 48),
        createResult("OBX/1/", computeRevision(-1) + 1, 4.3, 0));

    assertUpgradeResult(List.of(4.3, 6.8), "another time and value");
  }

  @Test
  void theResultsOfAStandingOrderAreRestoredWithoutAnItem() {
    for (int day = 0; day < 4; day++) {
      ingestFacts(createResult("OBX/1/", computeRevision(day - 5), 70 + day % 2, 24 * day));
    }
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());

    new EarlierLosses(gateway).flagNextMembers();

    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(IdentityLedger.listEffective(snapshot, "a"))
        .map(Fact::getValue)
        .containsExactlyInAnyOrder(70.0, 71.0, 70.0, 71.0);
    assertThat(snapshot.catalog().getQuarantine().listOpen("lab", "", snapshot.asOf(), 10))
        .isEmpty();
  }

  @Test
  void aResourceWhoseIdAnotherPatientsReusedIsRestored() {
    ingestFacts(createResult("Observation/1", 5, 6.8, 0), createResult("Observation/2", 5, 5.0, 0));
    ingestFacts(
        createResult("Observation/1", 9, 4.2, 10).setPatientId("b"),
        createResult("Observation/2", 9, 5.0, 0).setPatientId("b"));

    assertUpgradeResult(List.of(6.8), "another patient's resource");
  }

  @Test
  void anAllergyThatItsListRetractedIsFlagged() {
    ingestFacts(
        createResult("allergy/a//7980", 5, 0, 0).setType(Fact.Type.ALLERGY),
        createResult("allergy/a/", 9, 0, 0).setStatus(Fact.Status.RETRACTED).setPrefix(true));

    assertUpgradeResult(List.of(), "no known allergies");
  }

  @Test
  void aResultWhoseAccessionNumberAnotherPatientReusedIsRestored() {
    ingestFacts(createResult("OBX/1/", computeRevision(-3), 24, 0));
    ingestFacts(createResult("OBX/1/", computeRevision(-2), 90, 96).setPatientId("b"));
    ingestFacts(createResult("OBX/1/", computeRevision(-1) + 1, 91, 96).setPatientId("b"));

    assertUpgradeResult(List.of(24.0), "another patient's result");
  }

  /**
   * Steps: s is the scan. The steps a and b repeat the replaced and the replacing result, c
   * corrects the replacing one, d deletes it, and e corrects the replaced one.
   */
  private static Stream<Arguments> listHistories() {
    return Stream.of(Reuse.values())
        .flatMap(reuse ->
            Stream.of("s", "sab", "sc", "ssc", "sac", "sd", "se")
                .flatMap(steps -> Collections2.permutations(Lists.charactersOf(steps)).stream())
                .map(Joiner.on("")::join)
                .distinct()
                .map(steps -> Arguments.of(reuse, steps)));
  }

  enum Reuse {
    RESULT_OF_OTHER_PATIENT("OBX/1/", "b", 96),
    RESULT_OF_OTHER_DRAW("OBX/1/", "a", 10),
    RESULT_OF_OTHER_DAY("OBX/1/", "a", 96),
    POSTED_RESOURCE("Observation/1", "b", 96);

    final String recordId;
    final String patientId;
    final int drawHour;

    Reuse(String recordId, String patientId, int drawHour) {
      this.recordId = recordId;
      this.patientId = patientId;
      this.drawHour = drawHour;
    }
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void aReplacedResultIsRestoredOnceInAnyOrderOfLaterRows(Reuse reuse, String steps) {
    Fact.Builder replaced = createResult(reuse.recordId, computeRevision(-4), 24, 0);
    Fact.Builder other =
        createResult(reuse.recordId, computeRevision(-3), 90, reuse.drawHour)
            .setPatientId(reuse.patientId);
    ingestFacts(replaced);
    ingestFacts(other);
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    Role changeRole = reuse == Reuse.POSTED_RESOURCE ? Role.UPDATE : Role.CORRECTION;
    for (int index = 0; index < steps.length(); index++) {
      var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      Fact.Builder change = other.clone().setRevision(computeRevision(-2) + 1);
      switch (steps.charAt(index)) {
        case 'a' -> ingestInstance(replaced, Role.ORIGINAL);
        case 'b' -> ingestInstance(other, Role.ORIGINAL);
        case 'c' -> ingestInstance(change.setValue(91), changeRole);
        case 'd' -> ingestInstance(change.setStatus(Fact.Status.RETRACTED), changeRole);
        case 'e' ->
            ingestInstance(
                replaced.clone().setRevision(computeRevision(-1) + 1).setValue(25), changeRole);
        default -> new EarlierLosses(gateway).flagNextMembers();
      }
    }

    var expected = new ArrayList<>(List.of(steps.contains("e") ? "a=25.0" : "a=24.0"));
    if (!steps.contains("d")) {
      expected.add(reuse.patientId + (steps.contains("c") ? "=91.0" : "=90.0"));
    }
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(
            Stream.of("a", "b").flatMap(id -> IdentityLedger.listEffective(snapshot, id).stream()))
        .map(fact -> fact.getPatientId() + "=" + fact.getValue())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCorrectionOfAReplacedDrawLeavesNoItemBeforeOrAfterTheScan(boolean scansFirst) {
    Fact.Builder replaced = createResult("OBX/1/K/", computeRevision(-4), 70, 0);
    ingestFacts(replaced);
    ingestFacts(createResult("OBX/1/K/", computeRevision(-3), 20, 480));
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    Fact.Builder correction = replaced.clone().setRevision(computeRevision(-1) + 1).setValue(71);
    Filing.Builder filing = correction.getFilingBuilder();
    filing.getRelationBuilder().setRole(Relation.Role.CHANGE).setPrefix("OBX/").addCodes("K");
    filing.getOrderBuilder().setSentAt(scenario.getTime());
    filing
        .getInstanceBuilder()
        .setRole(Role.CORRECTION)
        .setTime(replaced.getValidFrom())
        .setRecurring(true);

    for (boolean isScan : List.of(scansFirst, !scansFirst)) {
      var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      if (isScan) {
        new EarlierLosses(gateway).flagNextMembers();
      } else {
        ingestFacts(correction);
      }
    }

    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(IdentityLedger.listEffective(snapshot, "a"))
        .map(Fact::getValue)
        .containsExactlyInAnyOrder(20.0, 71.0);
    assertThat(IdentityLedger.listOpenItems(snapshot, "lab")).isEmpty();
  }

  @Test
  void aResultIsRestoredAfterTheThirdReleaseStoredTheOtherPatientsCorrection() {
    ingestFacts(createResult("OBX/1/", computeRevision(-3), 24, 0));
    Fact.Builder other = createResult("OBX/1/", computeRevision(-2), 90, 96).setPatientId("b");
    ingestFacts(other);
    scenario.cluster.getLog().raiseEngineVersion(3);
    ingestInstance(other.setRevision(computeRevision(-1) + 1).setValue(91), Role.CORRECTION);

    assertUpgradeResult(List.of(24.0), "another patient's result");
  }

  private void ingestInstance(Fact.Builder result, Role role) {
    result
        .getFilingBuilder()
        .getInstanceBuilder()
        .setRole(role)
        .setTime(result.getValidFrom())
        .setRecurring(result.getRecordId().startsWith("Observation/"));
    result
        .getFilingBuilder()
        .getOrderBuilder()
        .setSentAt(TimeUnit.SECONDS.toMicros(result.getRevision() % TIER / 4));
    ingestFacts(result);
  }

  @Test
  void aResultThatItsSourceMovedOrWithdrewIsNotRestored() {
    for (int number = 1; number <= 4; number++) {
      ingestFacts(createResult("OBX/" + number + "/", computeRevision(-3), number, 0));
    }
    ingestFacts(
        createResult("OBX/1/", computeRevision(-2) + 1, 1, 0).setPatientId("b"),
        createResult("OBX/2/", computeRevision(-2) + 1, 90, 1).setPatientId("b"),
        createResult("OBX/3/", computeRevision(-2), 3, 0).setStatus(Fact.Status.REASSIGNED));
    ingestFacts(
        createResult("OBX/3/", computeRevision(-1), 90, 96).setPatientId("b"),
        createResult("OBX/4/", computeRevision(-1), 90, 0).setPatientId("b"));

    assertUpgradeResult(List.of(4.0), "'OBX/4/'");
  }

  @ParameterizedTest
  @CsvSource({
    "stop,false",
    "stop,true",
    "cancel,false",
    "cancel,true",
    "expire,false",
    "expire,true"
  })
  void anOrderThatADeniedRefillMayHaveContinuedIsDisputed(String ending, boolean hasLaterEnd) {
    long endTime = scenario.getTime() - 100 * HOUR;
    ingestFacts(
        switch (ending) {
          case "stop" -> createOrder("RXE/1", TIER + 5).setValidTo(endTime);
          case "cancel" -> createOrder("RXE/1", TIER + 6).setStatus(Fact.Status.RETRACTED);
          default -> createOrder("RXE/1", 4).setValidTo(endTime);
        });
    Fact.Builder denial = createOrder("RXE/1", TIER + 8);
    ingestFacts(hasLaterEnd ? denial.setValidTo(endTime + 500 * HOUR) : denial);
    // Neither change makes its order current for longer.
    ingestFacts(createOrder("RXE/2", 4), createOrder("RXE/3", 4).setValidTo(endTime));
    ingestFacts(
        createOrder("RXE/2", TIER + 8), createOrder("RXE/3", TIER + 8).setValidTo(endTime + HOUR));

    assertUpgradeResult(List.of(0.0, 0.0, 0.0), "'RXE/1' was continued past its end");
  }

  @Test
  void aCurrentOrderThatOnlyADeniedRefillMayHaveStatedIsDisputed() {
    ingestFacts(createOrder("RXE/1", TIER + 8));
    // The first has ended, and the second has a new-order message, which arrives last.
    ingestFacts(
        createOrder("RXE/2", TIER + 8).setValidTo(scenario.getTime() - HOUR),
        createOrder("RXE/3", TIER + 8));
    ingestFacts(createOrder("RXE/3", 4));

    assertUpgradeResult(List.of(0.0, 0.0, 0.0), "'RXE/1' has no new-order message");
  }

  /** The stored form of a denial with an RXD segment equals that of a fill. */
  @Test
  @KnownIssue(value = "DF1", failure = "the open items")
  void aFillThatADeniedRefillStatedIsDisputed() {
    ingestFacts(createResult("RXD/1/1/K/20260301", 4, 0, 0).setType(Fact.Type.MEDICATION_DISPENSE));

    assertUpgradeResult(List.of(0.0), "'RXD/1/1/K/20260301'");
  }

  private static Fact.Builder createOrder(String recordId, long revision) {
    return createResult(recordId, revision, 0, 0).setType(Fact.Type.MEDICATION_ORDER);
  }

  @Test
  void aDeathBeforeTheBirthIsFlagged() {
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    Snapshot snapshot =
        new Transactions(gateway, null).beginRead(Principal.ROOT, OptionalLong.empty());
    Member.Builder member = snapshot.getMember("a").toBuilder();
    member.getDemographicsBuilder().setBirthDate("1980-01-01").setDeceasedAt(HOUR);
    var proposal = new Proposal();
    proposal.editCatalog().addMembers(member);
    proposal
        .editSlice(snapshot.catalog().getPartition("a"))
        .addMemberUpdatesBuilder()
        .setMember(member);
    gateway.submitProposal(proposal);

    assertUpgradeResult(List.of(), "deceasedAt precedes birthDate");
    var _ = scenario.createAcceptances("tablet");
    assertThat(scenario.readAdvice("a").cannotAssess()).isNotEmpty();
  }

  @Test
  void theScanIsPendingUntilItsLastStep() {
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var scan = new EarlierLosses(gateway);

    for (boolean expected : List.of(true, true, false)) {
      Snapshot snapshot =
          new Transactions(gateway, null).beginRead(Principal.ROOT, OptionalLong.empty());
      assertThat(EarlierLosses.isScanPending(snapshot)).isEqualTo(expected);
      scan.flagNextMembers();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberIsFlaggedBeforeItsFirstAdvice(boolean isSync) {
    ingestHiddenDraw();
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    var ledger = new Ledger(gateway);
    Principal device = ledger.getAccess().putDevice(Principal.ROOT, "tablet", "nurse").principal();
    var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());

    long advisedAt =
        isSync
            ? ledger
                .getSync()
                .syncDevice(device, new SyncService.Request(List.of(), List.of(), true))
                .systemTime()
            : ledger.getReads().getAdvice(Principal.ROOT, "a", OptionalLong.empty()).asOf();

    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.of(advisedAt));
    assertThat(IdentityLedger.listEffective(snapshot, "a"))
        .map(Fact::getValue)
        .containsExactlyInAnyOrder(4.2, 6.8);
  }

  @Test
  void theScanFollowsAMergeIntoALaterMember() {
    ingestHiddenDraw();
    BundleUpgradeTest.upgradeCluster(scenario);
    scenario.enrollMember("c");
    new Ledger(scenario.cluster.connectGateway(_ -> {}))
        .getIdentity()
        .commitChange(
            Principal.ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge")
                .setKind(IdentityChange.Kind.MERGE)
                .setFromMemberId("a")
                .setIntoMemberId("c")
                .build());
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());

    new EarlierLosses(gateway).flagNextMembers();

    assertThat(
            IdentityLedger.listEffective(
                transactions.beginRead(Principal.ROOT, OptionalLong.empty()), "c"))
        .map(Fact::getValue)
        .containsExactlyInAnyOrder(4.2, 6.8);
  }

  private void ingestHiddenDraw() {
    ingestFacts(
        createResult("OBX/1/", computeRevision(-2), 6.8, 0),
        createResult("OBX/1/", computeRevision(-1), 4.2, 10));
  }

  @Test
  void aNewClusterHasNoPendingScan() {
    assertThat(EarlierLosses.isScanPending(new IdentityLedger("a").readSnapshot())).isFalse();
  }

  private void assertUpgradeResult(List<Double> expectedValues, String expectedCause) {
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      new EarlierLosses(gateway).flagNextMembers();

      Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      assertThat(IdentityLedger.listEffective(snapshot, "a"))
          .map(Fact::getValue)
          .containsExactlyInAnyOrderElementsOf(expectedValues);
      assertThat(snapshot.catalog().getQuarantine().listOpen("lab", "", snapshot.asOf(), 10))
          .as("the open items")
          .singleElement()
          .satisfies(item -> {
            assertThat(item.getCause()).contains(expectedCause);
            assertThat(item.getPatientIdsList()).containsExactly("a");
            assertThat(item.getHoldsWatermark()).isFalse();
          });
    }
  }

  private long computeRevision(int leadHours) {
    return 3 * TIER + 4 * TimeUnit.MICROSECONDS.toSeconds(scenario.getTime() + leadHours * HOUR);
  }

  private static Fact.Builder createResult(
      String recordId, long revision, double value, int drawHour) {
    return Fact.newBuilder()
        .setSourceId("lab")
        .setPatientId("a")
        .setRecordId(recordId)
        .setRevision(revision)
        .setType(Fact.Type.LAB)
        .setCode("K")
        .setValue(value)
        .setValidFrom(IdentityLedger.NOW - (10_000 - drawHour) * HOUR);
  }

  private void ingestFacts(Fact.Builder... facts) {
    scenario.ingestBatch(
        "lab", Stream.of(facts).map(Fact.Builder::build).toList(), OptionalLong.empty());
  }
}
