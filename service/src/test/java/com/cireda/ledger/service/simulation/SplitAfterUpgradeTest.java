package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.createUpdate;
import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.identity.IdentityService;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.migration.EarlierSplits;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member b is merged into a under engine version 2 (0.2.0), and split back after the upgrade. */
class SplitAfterUpgradeTest {
  private static final String SOURCE_ID = "ehr";

  private final ScenarioLedger scenario;
  private final Ledger ledger;
  private final Cluster gateway;
  private final Principal sourcePrincipal;

  SplitAfterUpgradeTest() throws IOException {
    scenario = new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));
    gateway = scenario.cluster.connectGateway(_ -> {});
    ledger = new Ledger(gateway);
    var source = Source.newBuilder().setSourceId(SOURCE_ID).setKind(Source.Kind.CLINIC).build();
    sourcePrincipal = ledger.getAccess().putSource(ROOT, source).principal();
  }

  @BeforeEach
  void mergeMembers() {
    ledger.getSetup().enrollMembers(ROOT, List.of(createMember("a"), createMember("b")));
    sendName("a", MARY.getName());
    sendName("b", MARY.getName());
    var merge =
        IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("b").setIntoMemberId("a");
    ledger.getIdentity().commitChange(ROOT, merge.build());
  }

  @Test
  void splitMovesOneUnrecordedCorrection() {
    renamePatient("b", "Mary Clark");

    splitAfterUpgrade();

    assertThat(List.of(readName("a"), readName("b"))).containsExactly("Mary Jones", "Mary Clark");
    assertThat(listCauses()).isEmpty();
  }

  @Test
  void splitRevertsBothUnrecordedCorrectionsOfTheMovedPatient() {
    renamePatient("b", "Mary Clark");
    renamePatient("b", "Mary Davis");

    splitAfterUpgrade();

    assertThat(List.of(readName("a"), readName("b"))).containsExactly("Mary Jones", "Mary Davis");
  }

  @Test
  void splitMovesAnUnrecordedCorrectionThatTheKeptPatientOverwrote() {
    renamePatient("b", "Mary Clark");
    renamePatient("a", "Mary Davis");

    splitAfterUpgrade();

    assertThat(List.of(readName("a"), readName("b"))).containsExactly("Mary Davis", "Mary Clark");
  }

  @Test
  void splitKeepsAStewardsEditThatTheMovedPatientOnlySaw() {
    editName("Mary Clark");
    sendName("b", MARY.getName());

    splitAfterUpgrade();

    assertThat(List.of(readName("a"), readName("b"))).containsExactly("Mary Clark", "Mary Jones");
  }

  /** Release 0.2.0 stored the same rows as for two corrections of patient b. */
  @Test
  void splitFlagsAStewardsEditThatTheMovedPatientOverwrote() {
    editName("Mary Clark");
    renamePatient("b", "Mary Davis");

    splitAfterUpgrade();

    assertThat(List.of(readName("a"), readName("b"))).containsExactly("Mary Jones", "Mary Davis");
    assertThat(listCauses())
        .singleElement()
        .asString()
        .contains("member 'a' is 'Mary Jones', but may be 'Mary Clark'");
  }

  /** The earlier release's split left the correction of patient b with member a. */
  @Test
  void splitFlagsANameThatChangesAlthoughItsAuthorDoesNotMove() {
    Identifier otherId = createIdentifier("c");
    ledger
        .getSetup()
        .enrollMembers(
            ROOT, List.of(createMember("a").toBuilder().addIdentifiers(otherId).build()));
    renamePatient("b", "Mary Clark");
    new IdentityService(
            new Transactions(gateway, null),
            (_, proposal) ->
                proposal
                    .editCatalog()
                    .getMembersBuilderList()
                    .forEach(member -> member.getDemographicsBuilder().setName("Mary Clark")))
        .commitChange(ROOT, createSplit());
    BundleUpgradeTest.upgradeCluster(scenario);

    ledger
        .getIdentity()
        .commitChange(
            ROOT,
            createSplit().toBuilder()
                .setChangeId("unrelated")
                .setIntoMemberId("c")
                .setIdentifiers(0, otherId)
                .build());

    assertThat(listCauses())
        .singleElement()
        .asString()
        .contains("'unrelated'", "member 'a' is 'Mary Jones', but may be 'Mary Clark'");
  }

  @Test
  void splitGivesEachPatientItsLastCorrectionInEverySequenceOfFour() throws IOException {
    for (int bits = 0; bits < 16; bits++) {
      var history = new SplitAfterUpgradeTest();
      history.mergeMembers();
      var expected = new TreeMap<>(Map.of("a", MARY.getName(), "b", MARY.getName()));
      for (int index = 0; index < 4; index++) {
        String name = "Mary " + List.of("Clark", "Davis", "Evans", "Foster").get(index);
        String patientId = ((bits >> index) & 1) == 0 ? "a" : "b";
        history.renamePatient(patientId, name);
        expected.put(patientId, name);
      }

      history.splitAfterUpgrade();

      assertThat(Map.of("a", history.readName("a"), "b", history.readName("b")))
          .as("sequence %d", bits)
          .isEqualTo(expected);
    }
  }

  @Test
  void splitRestoresARecordThatACopiedRetractionWithdrew() {
    sendAllergyAndCopiedRetraction();

    splitAfterUpgrade();

    assertRestoredAllergy();
  }

  @Test
  void upgradeRestoresARecordThatAnEarlierSplitLeftWithdrawn() {
    splitBeforeUpgrade();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      new EarlierSplits(gateway).repairSplits();
      assertRestoredAllergy();
    }
  }

  @Test
  void aRepairThatAlwaysFailsFlagsBothPatientsAndReturns() {
    splitBeforeUpgrade();

    new EarlierSplits(failChartReads(new IllegalStateException("invalid chart"))).repairSplits();

    assertThat(IdentityLedger.listOpenItems(readSnapshot(), SOURCE_ID))
        .singleElement()
        .satisfies(item -> {
          assertThat(item.getCause()).contains("invalid chart");
          assertThat(item.getPatientIdsList()).containsExactly("a", "b");
        });
  }

  @Test
  void aChartWhoseReadsAlwaysTimeOutFlagsBothPatientsAndReturns() {
    splitBeforeUpgrade();
    var timeout = new LedgerException(LedgerException.Code.UNAVAILABLE, "the read timed out");

    new EarlierSplits(failReads(timeout, read -> read instanceof ChartRead)).repairSplits();

    assertThat(IdentityLedger.listOpenItems(readSnapshot(), SOURCE_ID))
        .singleElement()
        .satisfies(item -> {
          assertThat(item.getCause()).contains("the read timed out");
          assertThat(item.getPatientIdsList()).containsExactly("a", "b");
        });
  }

  @Test
  void aRepairIsRetriedAfterAnOutage() {
    splitBeforeUpgrade();
    var outage = new LedgerException(LedgerException.Code.UNAVAILABLE, "no replica");

    assertThatThrownBy(new EarlierSplits(failChartReads(outage))::repairSplits).isSameAs(outage);
    new EarlierSplits(gateway).repairSplits();

    assertRestoredAllergy();
  }

  @Test
  void splitFlagsDatesOfDeathWithoutAnOrder() {
    Identifier otherId = createIdentifier("c");
    ledger
        .getSetup()
        .enrollMembers(
            ROOT,
            List.of(
                createMember("a").toBuilder()
                    .setDemographics(IdentityLedger.addDeath(MARY, 90_000))
                    .addIdentifiers(otherId)
                    .build()));
    var proposal = new Proposal();
    proposal
        .editCatalog()
        .addSourcePatientsBuilder()
        .setIdentifier(createIdentifier("a"))
        .setCurrent(IdentityLedger.addDeath(MARY, 90_000));
    proposal
        .editCatalog()
        .addSourcePatientsBuilder()
        .setIdentifier(otherId)
        .setCurrent(IdentityLedger.addDeath(MARY, 90_100));
    gateway.submitProposal(proposal);

    splitAfterUpgrade();

    assertThat(listCauses()).singleElement().asString().contains("date of death of member 'a'");
  }

  @Test
  void splitMovesADeathThatItsSourceRedated() {
    storeReport("a", "b", IdentityLedger.addDeath(MARY, 90_000));
    Demographics redated = IdentityLedger.addDeath(MARY, 90_100);
    storeReport("a", "b", redated);

    splitAfterUpgrade();

    assertThat(readSnapshot().getMember("a").getDemographics()).isEqualTo(MARY);
    assertThat(readSnapshot().getMember("b").getDemographics()).isEqualTo(redated);
  }

  @Test
  void splitMovesADeathThatASourcesLinkCopied() {
    Demographics deceased = IdentityLedger.addDeath(MARY, 90_000);
    storeReport("a", "b", deceased);
    ledger
        .getSetup()
        .enrollMembers(
            ROOT, List.of(createMember("c").toBuilder().setDemographics(deceased).build()));
    var link =
        IdentityChange.newBuilder().setChangeId("link").setFromMemberId("c").setIntoMemberId("a");
    ledger.getIdentity().commitChange(ROOT, link.build());
    var proposal = new Proposal();
    for (String memberId : List.of("a", "b", "c")) {
      proposal
          .editCatalog()
          .addMembers(readSnapshot().getMember(memberId).toBuilder().clearDeathStatements());
    }
    gateway.submitProposal(proposal);

    splitAfterUpgrade();

    assertThat(readSnapshot().getMember("a").getDemographics()).isEqualTo(MARY);
    assertThat(readSnapshot().getMember("b").getDemographics()).isEqualTo(deceased);
  }

  @Test
  @KnownIssue(value = "JU3", failure = "items about the death")
  void upgradeOpensNoItemForADeathThatFollowsAReversedOne() {
    storeReport("a", "b", IdentityLedger.addDeath(MARY, 90_000));
    storeReport("a", "b", MARY);
    storeReport("a", "b", IdentityLedger.addDeath(MARY, 90_100));

    BundleUpgradeTest.upgradeCluster(scenario);
    new MatchLedger(scenario).runMatcher();

    assertThat(listCauses()).as("items about the death").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeFlagsADeathThatAnEarlierSplitLeftWithTheOtherPerson(boolean isReversed) {
    Demographics deceased = IdentityLedger.addDeath(MARY, 90_000);
    storeReport("a", "b", deceased);
    // The split of 0.2.0 copied the demographics to both members.
    new IdentityService(
            new Transactions(gateway, null),
            (_, proposal) ->
                proposal
                    .editCatalog()
                    .getMembersBuilderList()
                    .forEach(member -> member.setDemographics(deceased).clearDeathStatements()))
        .commitChange(ROOT, createSplit());
    if (isReversed) {
      storeReport("b", "b", MARY);
    }
    assertThat(readSnapshot().getMember("a").getDemographics()).isEqualTo(deceased);

    BundleUpgradeTest.upgradeCluster(scenario);
    new MatchLedger(scenario).runMatcher();

    assertThat(listCauses()).singleElement().asString().contains("member 'a' as deceased");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeFlagsABirthDateThatAnEarlierSplitLeftWithTheOtherPerson(boolean isLeft) {
    upgradeAfterSplitWithBirthDate(isLeft);

    assertThat(listCauses())
        .hasSize(isLeft ? 1 : 0)
        .allMatch(cause -> cause.contains("member 'a' is '1958-04-03', but may be '1958-03-04'"));
  }

  @Test
  @KnownIssue(value = "RD11", failure = "items about the birth date")
  void upgradeFlagsTheOtherPersonsBirthDateIfNoSourceStatesTheMembersOwn() {
    var proposal = new Proposal();
    proposal.editCatalog().addSourcePatientsBuilder().setIdentifier(createIdentifier("a"));
    gateway.submitProposal(proposal);

    upgradeAfterSplitWithBirthDate(true);

    assertThat(readSnapshot().getMember("a").getDemographics().getBirthDate())
        .isEqualTo("1958-04-03");
    assertThat(listCauses()).as("items about the birth date").hasSize(1);
  }

  /** With {@code isLeft}, both members keep the birth date that patient b has corrected. */
  private void upgradeAfterSplitWithBirthDate(boolean isLeft) {
    Demographics corrected = IdentityLedger.withBirthDate("1958-04-03");
    ledger
        .getPatients()
        .registerPatients(
            sourcePrincipal,
            SOURCE_ID,
            List.of(createUpdate("b", corrected)),
            new PatientService.Options(false, false));
    new IdentityService(
            new Transactions(gateway, null),
            (_, proposal) ->
                proposal.editCatalog().getMembersBuilderList().stream()
                    .filter(_ -> isLeft)
                    .forEach(member -> member.setDemographics(corrected)))
        .commitChange(ROOT, createSplit());

    BundleUpgradeTest.upgradeCluster(scenario);
    new MatchLedger(scenario).runMatcher();
  }

  @Test
  void upgradeFlagsTheVisitsThatAnEarlierSplitLeftWithTheOtherPerson() {
    ledger
        .getSetup()
        .putVisits(
            ROOT,
            List.of(
                Visit.newBuilder()
                    .setVisitId("visit")
                    .setMemberId("b")
                    .setClinicianId("nurse")
                    .setStart(scenario.getTime() + FactNotation.DAY)
                    .build()));
    // The split of 0.2.0 left each merged member with its survivor.
    Member merged = readSnapshot().getMember("b");
    new IdentityService(
            new Transactions(gateway, null),
            (_, proposal) ->
                proposal
                    .editCatalog()
                    .getMembersBuilderList()
                    .forEach(member -> {
                      switch (member.getMemberId()) {
                        case "a" -> member.addMergedFrom("b");
                        case "b" -> member.clear().mergeFrom(merged);
                        default -> member.clearMergedFrom();
                      }
                    }))
        .commitChange(ROOT, createSplit().toBuilder().setIntoMemberId("c").build());

    BundleUpgradeTest.upgradeCluster(scenario);
    new MatchLedger(scenario).runMatcher();

    assertThat(listCauses())
        .singleElement()
        .asString()
        .contains("visits of member 'b' stayed with 'a'");
  }

  @Test
  void aRepeatedMergeThatAnEarlierReleaseDidNotRecordNeedsASteward() {
    var event = new IdentityEvent(IdentityEvent.Kind.MERGE, "a", "b", scenario.getTime(), "");
    splitAfterUpgrade();

    assertThatThrownBy(
            () -> ledger.getPatients().applyEvent(sourcePrincipal, SOURCE_ID, event, false))
        .hasMessageContaining("have been split since");
  }

  private void splitBeforeUpgrade() {
    sendAllergyAndCopiedRetraction();
    new IdentityService(new Transactions(gateway, null), (_, _) -> {})
        .commitChange(ROOT, createSplit());
    BundleUpgradeTest.upgradeCluster(scenario);
    assertThat(IdentityLedger.listEffective(readSnapshot(), "b")).isEmpty();
  }

  private Cluster failChartReads(RuntimeException failure) {
    return failReads(failure, _ -> true);
  }

  private Cluster failReads(RuntimeException failure, Predicate<Object> isFailing) {
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) -> {
          if (method.getName().startsWith("read")
              && (arguments[1] instanceof List<?> reads ? reads : List.of(arguments[1]))
                  .stream().anyMatch(isFailing)) {
            throw failure;
          }
          return method.invoke(gateway, arguments);
        });
  }

  /** Stores "no known allergy" under patient a as the earlier releases did. */
  private void sendAllergyAndCopiedRetraction() {
    var retraction =
        Fact.newBuilder()
            .setSourceId(SOURCE_ID)
            .setStatus(Fact.Status.RETRACTED)
            .setPrefix(true)
            .setRevision(2);
    List<Fact> rows =
        List.of(
            Fact.newBuilder()
                .setSourceId(SOURCE_ID)
                .setPatientId("b")
                .setRecordId("AL1/b/penicillin")
                .setType(Fact.Type.ALLERGY)
                .setRevision(1)
                .build(),
            retraction.setPatientId("a").setRecordId("AL1/a/").build(),
            retraction.setPatientId("b").setRecordId("AL1/b/").build());
    ledger
        .getIngestion()
        .ingestBatch(
            sourcePrincipal,
            SOURCE_ID,
            _ ->
                new IngestionService.Batch(
                    SOURCE_ID, rows, OptionalLong.empty(), List.of(), List.of()));
  }

  private void assertRestoredAllergy() {
    assertThat(IdentityLedger.listEffective(readSnapshot(), "b"))
        .extracting(Fact::getRecordId)
        .containsExactly("AL1/b/penicillin");
    assertThat(listCauses()).singleElement().asString().contains("a split has restored it");
  }

  private List<String> listCauses() {
    return IdentityLedger.listOpenItems(readSnapshot(), SOURCE_ID).stream()
        .map(QuarantineItem::getCause)
        .toList();
  }

  private void editName(String name) {
    Member.Builder member = createMember("a").toBuilder();
    member.getDemographicsBuilder().setName(name);
    ledger.getSetup().enrollMembers(ROOT, List.of(member.build()));
  }

  /** Stores the {@code SourcePatient} as 0.2.0 did, without {@code corrections}. */
  private void sendName(String patientId, String name) {
    ledger
        .getRequestServices(null)
        .patients()
        .registerPatients(
            sourcePrincipal,
            SOURCE_ID,
            List.of(createUpdate(patientId, MARY.toBuilder().setName(name).build())),
            new PatientService.Options(false, false));
    var patient =
        readSnapshot().catalog().getDirectory().getSourcePatients().get(SOURCE_ID, patientId);
    var proposal = new Proposal();
    proposal
        .editCatalog()
        .addSourcePatients(
            patient.toBuilder().clearCorrections().clearFieldUpdatedAt().clearOrder());
    gateway.submitProposal(proposal);
  }

  /** Stores {@code person} for both, without the statements that 0.2.0 lacked. */
  private void storeReport(String memberId, String patientId, Demographics person) {
    var proposal = new Proposal();
    proposal
        .editCatalog()
        .addMembers(readSnapshot().getMember(memberId).toBuilder().setDemographics(person))
        .addSourcePatientsBuilder()
        .setIdentifier(createIdentifier(patientId))
        .setCurrent(person);
    gateway.submitProposal(proposal);
  }

  private void renamePatient(String patientId, String name) {
    sendName(patientId, name);
    assertThat(readName("a")).isEqualTo(name);
  }

  private void splitAfterUpgrade() {
    BundleUpgradeTest.upgradeCluster(scenario);
    ledger.getIdentity().commitChange(ROOT, createSplit());
  }

  private static IdentityChange createSplit() {
    return IdentityChange.newBuilder()
        .setChangeId("split")
        .setKind(IdentityChange.Kind.SPLIT)
        .setFromMemberId("a")
        .setIntoMemberId("b")
        .addIdentifiers(createIdentifier("b"))
        .build();
  }

  private static Member createMember(String memberId) {
    return Member.newBuilder()
        .setMemberId(memberId)
        .setDemographics(MARY)
        .addIdentifiers(createIdentifier(memberId))
        .build();
  }

  private static Identifier createIdentifier(String patientId) {
    return Identifier.newBuilder().setSourceId(SOURCE_ID).setPatientId(patientId).build();
  }

  private Snapshot readSnapshot() {
    return new Transactions(gateway, null).beginRead(ROOT, OptionalLong.empty());
  }

  private String readName(String memberId) {
    return readSnapshot().getMember(memberId).getDemographics().getName();
  }
}
