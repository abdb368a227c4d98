package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientOutcome;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.identity.MemberPatch;
import com.cireda.ledger.service.ingestion.EarlierDeathDisputes;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.Advice;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member "m" has a critical alert while it lives. */
class DisputedDeathTest {
  private static final String RULE_ID = "metformin-renal";
  private static final long DEATH_TIME = FactNotation.NOW - 2 * FactNotation.DAY + 1000;

  private ScenarioLedger scenario = new ScenarioLedger();
  private MatchLedger match = new MatchLedger(scenario);

  @BeforeEach
  void enrollMembers() {
    List.of("m", "other").forEach(scenario::enrollMember);
    scenario.ingestFacts("m", "d order rx:860975 9; r lab loinc:33914-3 1 value=24 source=lab");
  }

  @Test
  void aDenialKeepsTheRulesOnUntilItsItemIsResolved() {
    reportDeath("claims", "m", DEATH_TIME);
    assertDeceased();

    assertThat(denyDeath().status()).isEqualTo(PatientOutcome.Status.DEATH_DISPUTED);
    assertDisputed();

    saveItems("clinic", List.of(), List.of(listItems("clinic").getFirst().getQuarantineId()));
    denyDeath();
    assertDeceased();
  }

  @Test
  void theItemOfADenyingRecordReplacesTheLedgers() {
    reportDeath("claims", "m", DEATH_TIME);

    saveItems(
        "clinic",
        List.of(
            QuarantineItem.newBuilder()
                .setQuarantineId("record")
                .addPatientIds("m")
                .setCause(denyDeath().cause())
                .build()),
        List.of());

    assertThat(listItems("clinic")).map(QuarantineItem::getQuarantineId).containsExactly("record");
    assertDisputed();
  }

  @Test
  void theItemOfARecordThatDoubtsALinkFlagsEveryType() {
    match.putMember("m", "Margaret Okafor; 1941-11-23; female; 4HX2KM7WP19");
    match.sendPatient("p", "Margaret Okafor; 1941-11-23; female; 4HX2KM7WP19");
    match.runMatcher();
    String cause =
        match
            .sendStatements(
                "lab",
                false,
                MatchLedger.parseStatement("p", "Margaret Okafor; 1941-11-23; female; 7TR4NA2CD58"))
            .getFirst()
            .cause();

    saveItems(
        "lab",
        List.of(
            QuarantineItem.newBuilder()
                .setQuarantineId("record")
                .addPatientIds("p")
                .addTypes(Fact.Type.ENCOUNTER)
                .setCause(cause)
                .build()),
        List.of());

    var _ = scenario.createAcceptances("tablet");
    assertThat(listItems("lab")).map(QuarantineItem::getQuarantineId).containsExactly("record");
    assertThat(scenario.readAdvice("m").cannotAssess())
        .map(Advice.CannotAssess::ruleId)
        .contains(RULE_ID);
  }

  @Test
  void anotherItemLeavesTheRulesOff() {
    reportDeath("claims", "m", DEATH_TIME);

    saveItems(
        "lab",
        List.of(
            QuarantineItem.newBuilder()
                .setQuarantineId("row")
                .addPatientIds("m")
                .setCause("unreadable")
                .build()),
        List.of());

    assertDeceased();
  }

  @Test
  void aDeathFromADoubtedLinkKeepsTheRulesOn() {
    match.putMember("m", "John Ray; 1941-11-23; male; 4HX2KM7WP19");
    match.sendPatient("p", "Jack Ray; 1941-11-23; male; 4HX2KM7WP19");
    match.runMatcher();
    reportDeath("lab", "p", DEATH_TIME);
    assertDeceased();

    match.putMember("twin", "Jack Ray; 1941-11-23; male");
    match.runMatcher();

    assertDisputed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "link", "merge", "date"})
  void aRemovedDeathDoesNotReturn(String path) {
    reportDeath("clinic", "m", DEATH_TIME);
    editMember("m", null);

    switch (path) {
      case "source" -> reportDeath("claims", "m", DEATH_TIME);
      case "date" -> reportDeath("claims", "m", DEATH_TIME - DEATH_TIME % FactNotation.DAY);
      case "link" -> {
        reportDeath("lab", "p", DEATH_TIME);
        match
            .ledger
            .getMatches(null)
            .linkPatients(ROOT, List.of(MatchLedger.toLink("m", "p")), false, "crosswalk");
      }
      default -> {
        reportDeath("claims", "other", DEATH_TIME);
        match.mergeMember("other", "m");
      }
    }

    assertAlive("m");
  }

  @Test
  void aDeathBeforeTheBirthNeverReachesTheMember() {
    reportDeath("lab", "p", -5000 * FactNotation.DAY);
    match
        .ledger
        .getMatches(null)
        .linkPatients(ROOT, List.of(MatchLedger.toLink("m", "p")), false, "crosswalk");
    assertAlive("m");

    reportDeath("clinic", "m", DEATH_TIME);

    assertThat(denyDeath().status()).isEqualTo(PatientOutcome.Status.LINKED);
    assertAlive("m");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditOfAMergedMembersDeathLeavesWithThatMember(boolean isRemoval) {
    editMember("other", DEATH_TIME);
    match.mergeMember("other", "m");
    Long edited = isRemoval ? null : (Long) (DEATH_TIME + FactNotation.DAY);

    editMember("other", edited);
    assertThat(readDeath("m")).isEqualTo(edited);
    restoreMember("other", "m");

    assertAlive("m");
    assertThat(readDeath("other")).isEqualTo(edited);
  }

  @Test
  void aliveForAMergedMemberDisputesTheSurvivorsOwnDeath() {
    reportDeath("clinic", "m", DEATH_TIME);
    match.mergeMember("other", "m");

    editMember("other", null);

    assertDisputed();
  }

  @Test
  void anUndoneMergeDisputesTheDeathThatAStewardRemovedFromTheSurvivor() {
    reportDeath("clinic", "m", DEATH_TIME);
    match.mergeMember("m", "other");
    editMember("other", null);

    restoreMember("m", "other");

    assertThat(readDeath("other")).isNull();
    assertDisputed();
  }

  @Test
  void anUndoneMergeDisputesTheDateThatAStewardCorrectedAtTheSurvivor() {
    editMember("other", DEATH_TIME + FactNotation.DAY);
    match.mergeMember("other", "m");
    editMember("m", DEATH_TIME);

    restoreMember("other", "m");

    assertDisputed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStatementsOfAnEarlierReleaseAreInferred(boolean isRemoved) throws IOException {
    startEarlierRelease();
    reportDeath("clinic", "m", DEATH_TIME);
    editMember("m", null);
    editMember("other", isRemoved ? DEATH_TIME : DEATH_TIME + FactNotation.DAY);
    var earlier = new Proposal();
    for (String memberId : List.of("m", "other")) {
      earlier
          .editCatalog()
          .addMembers(readSnapshot().getMember(memberId).toBuilder().clearDeathStatements());
    }
    scenario.cluster.getLog().appendProposal(earlier, 1);
    BundleUpgradeTest.upgradeCluster(scenario);

    reportDeath("claims", "m", DEATH_TIME);
    assertAlive("m");
    match.mergeMember("other", "m");
    assertThat(readDeath("m")).isEqualTo(readDeath("other")).isNotNull();
    restoreMember("other", "m");

    assertAlive("m");
    assertThat(readDeath("other")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 18_000_000_000L, 315_532_800_000_000L})
  void aDeathAtTimeZeroOfACommonSystemNeedsASteward(long deceasedAt) {
    reportDeath("claims", "m", deceasedAt);
    assertAlive("m");

    editMember("m", deceasedAt);
    assertThat(scenario.formatStanding("m", RULE_ID)).contains("critical");
  }

  @ParameterizedTest
  @ValueSource(strings = {"crosswalk", "enrolment", "merge", "registration"})
  void aPlaceholderDeathOfAMemberWithoutARegisteredIdentifierIsDisputed(String path) {
    Member.Builder member =
        MatchLedger.parseMember("late", "Ann Moez; 1966-06-15; female").toBuilder();
    member.getDemographicsBuilder().setDeceasedAt(0);
    String sourceId = path.equals("registration") ? "unregistered" : "lab";
    Identifier patient = Identifier.newBuilder().setSourceId(sourceId).setPatientId("p").build();
    applyPatch(path.equals("registration") ? member.addIdentifiers(patient) : member);
    String memberId = path.equals("merge") ? "other" : "late";

    switch (path) {
      case "crosswalk" ->
          match
              .ledger
              .getMatches(null)
              .linkPatients(ROOT, List.of(MatchLedger.toLink("late", "p")), false, "");
      case "enrolment" ->
          applyPatch(Member.newBuilder().setMemberId("late").addIdentifiers(patient));
      case "merge" -> match.mergeMember("late", "other");
      default ->
          match
              .ledger
              .getAccess()
              .putSource(
                  ROOT, Source.newBuilder().setSourceId(sourceId).setKind(Source.Kind.LAB).build());
    }
    List<Fact> facts =
        Stream.of("o order rx:860975 9", "n lab loinc:33914-3 1 value=24")
            .map(text ->
                FactNotation.parseFact(text).toBuilder()
                    .clearSystemTime()
                    .setRevision(1)
                    .setSourceId(sourceId)
                    .setPatientId(path.equals("merge") ? "other" : "p")
                    .build())
            .toList();
    match
        .ledger
        .getIngestion()
        .ingestBatch(
            ROOT,
            sourceId,
            _ ->
                new IngestionService.Batch(
                    sourceId, facts, OptionalLong.empty(), List.of(), List.of()));
    match
        .ledger
        .getSetup()
        .putVisits(
            ROOT,
            List.of(
                Visit.newBuilder()
                    .setVisitId("visit")
                    .setMemberId(memberId)
                    .setClinicianId("nurse")
                    .setStart(scenario.getTime())
                    .build()));

    assertThat(readDeath(memberId)).isZero();
    assertThat(scenario.formatStanding(memberId, RULE_ID)).contains("critical");
    assertThat(listItems("lab")).hasSize(path.equals("registration") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpenDisputeStaysWithTheMemberWhenItsIdentifierLeaves(boolean isResolved) {
    scenario.ingestFacts("m", "k lab loinc:33914-3 1 value=24");
    editMember("m", DEATH_TIME);
    match.putMember("duplicate", "; 1966-06-15");
    match.mergeMember("duplicate", "m");
    editMember("duplicate", null);
    if (isResolved) {
      saveItems("lab", List.of(), List.of(listItems("lab").getFirst().getQuarantineId()));
    }

    match.splitMember("m", List.of(MatchLedger.toIdentifier("m")), "stranger");

    if (isResolved) {
      assertDeceased();
    } else {
      assertDisputed();
    }
  }

  @Test
  void anOpenItemOfAnEarlierReleaseKeepsTheRulesOnAfterTheUpgrade() throws IOException {
    startEarlierRelease();
    reportDeath("claims", "m", DEATH_TIME);
    saveItems(
        "clinic",
        List.of(
            QuarantineItem.newBuilder()
                .setQuarantineId("record")
                .addPatientIds("m")
                .setCause(
                    "patient 'm' is stated to be alive, but a death is recorded from elsewhere")
                .build()),
        List.of());
    BundleUpgradeTest.upgradeCluster(scenario);
    assertDeceased();

    EarlierDeathDisputes.markItems(scenario.cluster.connectGateway(_ -> {}));
    assertDisputed();

    saveItems("clinic", List.of(), List.of("record"));
    assertDeceased();
  }

  private void startEarlierRelease() throws IOException {
    scenario = new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0"));
    match = new MatchLedger(scenario);
    enrollMembers();
  }

  private void assertAlive(String memberId) {
    assertThat(readDeath(memberId)).isNull();
    assertThat(scenario.formatStanding(memberId, RULE_ID)).contains("critical");
    assertThat(scenario.readAdvice(memberId).cannotAssess()).isEmpty();
  }

  private void assertDeceased() {
    assertThat(scenario.formatStanding("m", RULE_ID)).isEqualTo("none");
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
  }

  private void assertDisputed() {
    assertThat(readDeath("m")).isEqualTo(DEATH_TIME);
    assertThat(scenario.formatStanding("m", RULE_ID)).contains("critical");
    assertThat(scenario.readAdvice("m").cannotAssess())
        .map(Advice.CannotAssess::ruleId)
        .contains(RULE_ID);
  }

  private void reportDeath(String sourceId, String patientId, long deceasedAt) {
    match.sendStatements(
        sourceId,
        false,
        IdentityLedger.createUpdate(
            patientId, Demographics.newBuilder().setDeceasedAt(deceasedAt).build()));
  }

  private PatientOutcome denyDeath() {
    return match
        .sendStatements(
            "clinic", false, IdentityLedger.createUpdate("m", Demographics.getDefaultInstance()))
        .getFirst();
  }

  /** Without {@code deceasedAt}, states that the member is alive. */
  private void editMember(String memberId, @Nullable Long deceasedAt) {
    var member = Member.newBuilder().setMemberId(memberId);
    if (deceasedAt != null) {
      member.getDemographicsBuilder().setDeceasedAt(deceasedAt);
    }
    scenario
        .ledger
        .getSetup()
        .applyEnrolments(
            ROOT, List.of(new MemberPatch(member.build(), false, deceasedAt == null, false)));
  }

  private void applyPatch(Member.Builder member) {
    scenario
        .ledger
        .getSetup()
        .applyEnrolments(
            ROOT, List.of(new MemberPatch(member.build(), member.hasDemographics(), false, false)));
  }

  private void restoreMember(String memberId, String survivorId) {
    match.splitMember(
        survivorId,
        readSnapshot().getMember(survivorId).getIdentifiersList().stream()
            .filter(id -> id.getPatientId().equals(memberId))
            .toList(),
        memberId);
  }

  private void saveItems(String sourceId, List<QuarantineItem> opened, List<String> resolvedIds) {
    scenario
        .ledger
        .getIngestion()
        .ingestBatch(
            ROOT,
            sourceId,
            _ ->
                new IngestionService.Batch(
                    sourceId, List.of(), OptionalLong.empty(), opened, resolvedIds));
  }

  private List<QuarantineItem> listItems(String sourceId) {
    return IdentityLedger.listOpenItems(readSnapshot(), sourceId);
  }

  private @Nullable Long readDeath(String memberId) {
    Demographics person = readSnapshot().getMember(memberId).getDemographics();
    return person.hasDeceasedAt() ? (Long) person.getDeceasedAt() : null;
  }

  private Snapshot readSnapshot() {
    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(ROOT, OptionalLong.empty());
  }
}
