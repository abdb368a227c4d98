package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.migration.EarlierFindings;
import com.cireda.ledger.service.migration.EarlierLosses;
import com.cireda.ledger.service.migration.UpgradeSteps;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Each test stores, for member "a", what an earlier release made of some input, and expects the
 * upgrade to correct or flag it. The stored form equals that of other input, which was read
 * rightly.
 */
class UndetectedEarlierDataTest {
  private static final String FAILURE = "neither corrected nor flagged";
  private static final String RUTH = "Ruth Okafor; 1966-06-15; female";

  private ScenarioLedger scenario;

  UndetectedEarlierDataTest() throws IOException {
    scenario = createScenario(4);
  }

  /** The order had a structured dose. */
  @Test
  @KnownIssue(value = "REP2", failure = FAILURE)
  void anOrderHasItsDose() {
    scenario.ingestFacts("a", "MedicationRequest/1 order rx:311034 9");

    assertCorrectedOrFlagged(_ -> listFacts().getFirst().getDirections(), "10 units");
  }

  /** The result's comment was "No visible hemolysis". */
  @Test
  @KnownIssue(value = "FEED6", failure = FAILURE)
  void aDenialOfHemolysisIsNoQualifier() {
    scenario.ingestFacts("a", "OBX/1/K/ lab loinc:2823-3 1 value=6.8 qualifier=hemolyzed");

    assertCorrectedOrFlagged(_ -> listFacts().getFirst().getQualifiersList(), List.of());
  }

  /** The tablet's clock was 12 hours fast. */
  @Test
  @KnownIssue(value = "XW14", failure = FAILURE)
  void aFindingStartsAtItsVisit() {
    Device tablet = new VisitScenario(scenario).addDevice("tablet");
    long visitTime = scenario.getTime();
    Fact weight = VisitScenario.parseFinding("vital loinc:29463-7 0 value=70 unit=kg");
    tablet.queueAction(
        "a",
        Action.newBuilder()
            .setKind(Action.Kind.OBSERVE)
            .setObservation(weight.toBuilder().clearValidFrom())
            .setOccurredAt(visitTime + TimeUnit.HOURS.toMicros(12)));
    scenario.advanceClock(1);
    assertThat(tablet.syncActions()).containsExactly("APPLIED");

    assertCorrectedOrFlagged(_ -> listFacts().getFirst().getValidFrom(), visitTime);
  }

  /** The source's second version of the patient had deleted the number. */
  @Test
  @KnownIssue(value = "MATCH17", failure = FAILURE)
  void aDeletedNumberIsGone() {
    var match = new MatchLedger(scenario);
    match.sendPatient("a", RUTH + "; 4HX2KM7WP19");
    match.sendPatient("a", RUTH);

    assertCorrectedOrFlagged(
        snapshot ->
            snapshot
                .catalog()
                .getDirectory()
                .getSourcePatients()
                .get("lab", "a")
                .getStrongIdsList(),
        List.of());
  }

  /** The link's request named the merged member "b". */
  @Test
  @KnownIssue(value = "MATCH13", failure = FAILURE)
  void aLinkFollowsTheMergedMemberThatItNamed() {
    var visits = new VisitScenario(scenario, "b");
    visits.mergeMembers("b", "a");
    scenario
        .ledger
        .getMatches(null)
        .linkPatients(ROOT, List.of(MatchLedger.toLink("a", "p")), true, "");
    upgradeCluster();
    visits.splitMember("a", "b");

    assertCorrectedOrFlagged(snapshot -> snapshot.getHolder("lab", "p"), "b");
  }

  /** A steward then stated that the merged member "b" is alive, which changed no member. */
  @Test
  @KnownIssue(value = "YI3", failure = FAILURE)
  void aMergedMembersRemovalOfTheDeathReachesItsSurvivor() {
    new VisitScenario(scenario, "b").mergeMembers("b", "a");
    Member.Builder deceased = readSnapshot().getMember("a").toBuilder();
    deceased.getDemographicsBuilder().setDeceasedAt(FactNotation.NOW - FactNotation.DAY);
    var proposal = new Proposal();
    proposal.editCatalog().addMembers(deceased);
    proposal
        .editSlice(readSnapshot().catalog().getPartition("a"))
        .addMemberUpdatesBuilder()
        .setMember(deceased);
    connectGateway().commitUnconditional(proposal);

    assertCorrectedOrFlagged(
        snapshot -> snapshot.getMember("a").getDemographics().hasDeceasedAt(), false);
  }

  /** The second order was a new one with the number of the first. */
  @Test
  @KnownIssue(value = "RD13", failure = FAILURE)
  void aStoppedCourseOutlastsANewOrderWithItsNumber() throws IOException {
    scenario = createScenario(3);
    scenario.ingestFacts("a", "RXE/1 order rx:860975 400 to=300 revision=2000000000005");
    scenario.ingestFacts("a", "RXE/1 order rx:197361 9 revision=2000000000008");

    assertCorrectedOrFlagged(_ -> listFacts().size(), 2);
  }

  /** The cancellation was for another draw with that number. */
  @Test
  @KnownIssue(value = "FEED1", failure = FAILURE)
  void aResultOutlastsTheCancellationOfAnotherDraw() {
    scenario.ingestFacts("a", "OBX/1/K/ lab loinc:2823-3 1 value=6.8 source=lab");
    var cancellation =
        Fact.newBuilder()
            .setSourceId("lab")
            .setPatientId("a")
            .setRecordId("OBX/1/")
            .setPrefix(true)
            .setRevision(2)
            .setStatus(Fact.Status.RETRACTED);
    scenario.ingestBatch("lab", List.of(cancellation.build()), OptionalLong.empty());

    assertCorrectedOrFlagged(_ -> listFacts().size(), 1);
  }

  /** Two messages of one visit had one weight without a time, and each gave it its own. */
  @Test
  @KnownIssue(value = "XW1", failure = FAILURE)
  void aRepeatedWeightCountsOnce() {
    scenario.ingestFacts("a", "OBX/m1/29463-7/ vital loinc:29463-7 3 value=70 unit=kg source=adt");
    scenario.ingestFacts("a", "OBX/m2/29463-7/ vital loinc:29463-7 1 value=70 unit=kg source=adt");

    assertCorrectedOrFlagged(_ -> listFacts().size(), 1);
  }

  /** The revisions were the unverified readings of two days under one number. */
  @Test
  @KnownIssue(value = "ZC9", failure = FAILURE)
  void eachUnverifiedReadingIsARecord() {
    String reading =
        "OBX/1//29463-7/ vital loinc:29463-7 %d value=%d unit=kg source=lab revision=%d";
    scenario.ingestFacts("a", reading.formatted(2, 70, 1_000_000_000_004L));
    scenario.ingestFacts("a", reading.formatted(1, 74, 1_000_000_000_008L));

    assertCorrectedOrFlagged(_ -> listFacts().size(), 2);
  }

  private static ScenarioLedger createScenario(int engineVersion) throws IOException {
    var created = new ScenarioLedger(engineVersion, BundleUpgradeTest.readRules("0.4.0"));
    created.enrollMember("a");
    return created;
  }

  private void assertCorrectedOrFlagged(Function<Snapshot, Object> reader, Object expected) {
    upgradeCluster();
    Snapshot snapshot = readSnapshot();
    boolean isFlagged =
        !scenario.listOpenReviews().isEmpty()
            || snapshot.getEnvironment().sources().keySet().stream()
                .anyMatch(sourceId -> !IdentityLedger.listOpenItems(snapshot, sourceId).isEmpty());
    if (!isFlagged) {
      assertThat(reader.apply(snapshot)).as(FAILURE).isEqualTo(expected);
    }
  }

  /** A repeat changes nothing. */
  private void upgradeCluster() {
    Cluster gateway = connectGateway();
    BundleUpgradeTest.upgradeCluster(scenario);
    UpgradeSteps.runBlockingSteps(gateway);
    new EarlierLosses(gateway).flagNextMembers();
    new EarlierFindings(gateway).flagNextReviews();
    new MatchLedger(scenario).runMatcher();
    assertThat(UpgradeSteps.hasPendingChecks(readSnapshot())).isFalse();
  }

  private List<Fact> listFacts() {
    return IdentityLedger.listEffective(readSnapshot(), "a");
  }

  private Cluster connectGateway() {
    return scenario.cluster.connectGateway(_ -> {});
  }

  private Snapshot readSnapshot() {
    return new Transactions(connectGateway(), null).beginRead(ROOT, OptionalLong.empty());
  }
}
