package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.engine.catalog.Suspensions.Suspension;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.migration.EarlierFindings;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.sync.TabletService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The times and retractions of findings, and the flags and filings of those in review. */
class FindingReviewTest {
  private static final String ALLERGY = "allergy rx:7980 0";
  private static final String WEIGHT = "vital loinc:29463-7 0 value=165 unit=";

  private final VisitScenario visits = new VisitScenario("a", "b");
  private final Device tablet;

  FindingReviewTest() {
    visits.scenario.ingestFacts("a", "pa order rx:308182 1");
    visits.scenario.ingestFacts("b", "pb order rx:308182 1");
    tablet = visits.addDevice("tablet");
  }

  @ParameterizedTest
  @CsvSource({
    WEIGHT + "kg, " + WEIGHT + "[lb_av]",
    "allergy sct:419199007 0 display=Latex, allergy sct:419199007 0 display=Penicillin",
    "statement rx:1191 0 qualifier=topical, statement rx:1191 0",
    "statement rx:1191 0 to=-1, statement rx:1191 0 to=-30",
  })
  void aRetractionMatchesEveryFieldThatItStates(String mistake, String correction) {
    Action mistaken = tablet.recordFinding("a", mistake);
    tablet.recordFinding("a", correction);
    tablet.retractFinding("a", mistaken.getObservation());

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(listFindings()).containsExactly("a tablet/2");
  }

  @Test
  void aRetractionWithARecordIdWithdrawsOnlyThatFinding() {
    Fact.Builder reference = tablet.recordFinding("a", ALLERGY).getObservation().toBuilder();
    tablet.recordFinding("a", ALLERGY);
    tablet.retractFinding("a", reference.setRecordId("tablet/1").build());
    tablet.retractFinding("a", reference.build());

    assertThat(tablet.syncActions()).endsWith("APPLIED", "UNKNOWN_OBSERVATION");
    assertThat(listFindings()).containsExactly("a tablet/2");
  }

  @Test
  void aRetractionThatFitsSeveralFindingsDisputesThemUntilAReviewerNamesOne() {
    Action first = tablet.recordFinding("a", WEIGHT + "kg");
    tablet.recordFinding("a", WEIGHT + "[lb_av]");
    tablet.retractFinding("a", first.getObservation().toBuilder().clearUnit().build());

    assertThat(tablet.syncActions()).endsWith("OBSERVATION_IN_DOUBT");
    assertThat(listFindings()).hasSize(2);
    assertThat(tablet.listIncompleteSections("a")).containsExactly(ChartSection.VITALS);
    ReviewView review = Iterables.getOnlyElement(visits.listFindingReviews());
    assertThatThrownBy(() -> visits.fileReview(review, "a"))
        .hasMessageContaining(
            "recordId must name the retracted finding, one of [tablet/1, tablet/2]");

    visits.resolveReview(
        review, ReviewResolution.newBuilder().setFileUnder("a").setRecordId("tablet/1"));
    assertThat(listFindings()).containsExactly("a tablet/2");
    assertNoFlags();
  }

  @Test
  void aRetractionThatFitsManyFindingsMarksOnlySomeButCanWithdrawAny() {
    for (int age = 1; age <= 40; age++) {
      tablet.recordFinding("a", "vital loinc:8867-4 " + age + " value=70");
    }
    tablet.retractFinding(
        "a", tablet.actions.getFirst().getObservation().toBuilder().clearValidFrom().build());
    assertThat(tablet.syncActions()).endsWith("OBSERVATION_IN_DOUBT");
    ReviewView review = visits.listFindingReviews().getFirst();
    assertThatThrownBy(() -> visits.fileReview(review, "a"))
        .hasMessageContaining("one of [tablet/25, ");

    visits.resolveReview(
        review, ReviewResolution.newBuilder().setFileUnder("a").setRecordId("tablet/1"));
    assertThat(listFindings()).hasSize(39).doesNotContain("a tablet/1");
    assertNoFlags();
  }

  @Test
  void noMemberCanHaveAnIdentifierOfTheFindingsSource() {
    Member member =
        Member.newBuilder().setMemberId("c").addIdentifiers(Findings.createIdentifier("a")).build();
    assertThatThrownBy(
            () -> visits.scenario.ledger.getSetup().enrollMembers(Principal.ROOT, List.of(member)))
        .hasMessageContaining("is reserved");
  }

  @ParameterizedTest
  @CsvSource({"a, b, b", "b, a, a"})
  void aFindingAcrossAMergeFlagsTheSurvivor(String fromId, String intoId, String survivorId) {
    tablet.recordFinding("a", ALLERGY);
    visits.mergeMembers(fromId, intoId);

    assertThat(tablet.syncActions()).containsExactly("IDENTITY_CHANGED");
    assertAllergyUnknown(survivorId);

    visits.fileReview(visits.listFindingReviews().getFirst(), survivorId);
    assertNoFlags();
    assertThat(tablet.findAlert(survivorId, "drug-allergy")).isPresent();
  }

  @Test
  void aFindingAcrossASplitFlagsBothSidesUntilItIsDiscarded() {
    mergeAndDownload();
    tablet.recordFinding("a", ALLERGY);
    visits.splitMember("a", "b");

    assertThat(tablet.syncActions()).containsExactly("IDENTITY_CHANGED");
    assertAllergyUnknown("a");
    assertAllergyUnknown("b");

    visits.resolveReview(
        visits.listFindingReviews().getFirst(), ReviewResolution.newBuilder().setDiscard(true));
    assertNoFlags();
    assertThat(listFindings()).isEmpty();
  }

  @Test
  void aFindingOnAPackageThatWasNeverIssuedFlagsNobody() {
    mergeAndDownload();
    Action finding = tablet.recordFinding("a", ALLERGY);
    tablet.actions.set(0, finding.toBuilder().setPackageId(finding.getPackageId() + "7").build());
    visits.splitMember("a", "b");

    assertThat(tablet.syncActions()).containsExactly("UNKNOWN_PACKAGE");
    assertNoFlags();
  }

  @Test
  void aDisputedFindingFlagsItsSectionOnBothSidesAndOnlyTheRulesThatItCouldChange() {
    visits.scenario.ingestFacts(
        "b", "m order rx:860975 9; e lab loinc:33914-3 1 value=80 unit=mL/min");
    mergeAndDownload();
    tablet.recordFinding("a", ALLERGY);
    tablet.recordFinding("a", WEIGHT + "[lb_av]");
    var _ = tablet.syncActions();
    visits.splitMember("a", "b");
    var _ = tablet.syncActions();

    for (String memberId : List.of("a", "b")) {
      assertThat(tablet.listIncompleteSections(memberId))
          .containsExactly(ChartSection.ALLERGIES, ChartSection.VITALS);
      assertThat(tablet.listUnassessedRules(memberId)).containsExactly("drug-allergy");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aFiledRetractionWithdrawsItsFindingInEitherOrder(
      boolean isCharted, boolean filesRetractionFirst) {
    List<ReviewView> reviews = retractAcrossSplit(isCharted);
    for (ReviewView review : filesRetractionFirst ? reviews.reversed() : reviews) {
      visits.fileReview(review, "b");
      if (filesRetractionFirst || review.equals(reviews.getLast())) {
        assertThat(listFindings()).isEmpty();
      } else {
        var _ = tablet.syncActions();
        assertThat(tablet.listIncompleteSections("b")).containsExactly(ChartSection.ALLERGIES);
      }
    }
    assertNoFlags();
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, a",
    "true, false, a",
    "true, false, b",
    "false, true, b",
    "false, false, b"
  })
  void aDiscardedRetractionLeavesItsFindingInEitherOrder(
      boolean isCharted, boolean discardsFirst, String targetId) {
    List<ReviewView> reviews = retractAcrossSplit(isCharted);
    for (ReviewView review : discardsFirst ? reviews.reversed() : reviews) {
      if (review.equals(reviews.getFirst())) {
        visits.fileReview(review, targetId);
      } else {
        visits.resolveReview(review, ReviewResolution.newBuilder().setDiscard(true));
      }
    }
    assertThat(listFindings()).containsExactly(targetId + " tablet/1");
    assertNoFlags();
    assertThat(tablet.findAlert(targetId, "drug-allergy")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"true, true, b", "true, false, a", "false, true, a", "false, false, b"})
  void aRetractionReachesAFindingThatWasFiledUnderAnotherMember(
      boolean isCharted, boolean downloadsFiling, String targetId) {
    mergeAndDownload();
    Action finding = tablet.recordFinding("a", ALLERGY);
    if (isCharted) {
      var _ = tablet.syncActions();
    }
    visits.splitMember("a", "b");
    var _ = tablet.syncActions();
    visits.fileReview(visits.listFindingReviews().getFirst(), "b");
    if (downloadsFiling) {
      var _ = tablet.syncActions();
    }
    tablet.retractFinding("a", finding.getObservation());

    assertThat(tablet.syncActions()).containsExactly("OBSERVATION_IN_DOUBT");
    assertThat(tablet.listIncompleteSections("a")).isEmpty();
    assertThat(tablet.listIncompleteSections("b")).containsExactly(ChartSection.ALLERGIES);
    visits.fileReview(Iterables.getOnlyElement(visits.listFindingReviews()), targetId);
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void aRetractionReachesAFindingThatWasFiledUnderAnUnrelatedMember() {
    visits.takeBackup();
    var _ = tablet.syncActions();
    Action finding = tablet.recordFinding("a", ALLERGY);
    visits.restoreBackup();
    var _ = tablet.syncActions();
    visits.fileReview(visits.listFindingReviews().getFirst(), "b");
    tablet.retractFinding("a", finding.getObservation());

    assertThat(tablet.syncActions()).containsExactly("OBSERVATION_IN_DOUBT");
    assertThat(tablet.listIncompleteSections("b")).containsExactly(ChartSection.ALLERGIES);
    visits.fileReview(visits.listFindingReviews().getFirst(), "b");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void aRetractionOnTheOtherSideDisputesAFindingThatStays() {
    mergeAndDownload();
    Action finding = tablet.recordFinding("a", ALLERGY);
    var _ = tablet.syncActions();
    visits.splitMember("a", "b");
    var _ = tablet.syncActions();
    tablet.retractFinding("b", finding.getObservation());
    var _ = tablet.syncActions();
    visits.fileReview(visits.listFindingReviews().getFirst(), "a");

    var _ = tablet.syncActions();
    assertThat(tablet.listIncompleteSections("a")).containsExactly(ChartSection.ALLERGIES);
    visits.fileReview(visits.listFindingReviews().getFirst(), "a");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tablet/1"})
  void aRetractionWithoutAnAuthorReachesAnotherDevicesFinding(String recordId) {
    Action finding = tablet.recordFinding("a", WEIGHT + "kg");
    var _ = tablet.syncActions();
    Device second = visits.addDevice("second");
    second.assignClinician("other");
    visits.takeBackup();
    second.assignClinician("nurse");
    var _ = second.syncActions();
    second.retractFinding("a", finding.getObservation().toBuilder().setRecordId(recordId).build());
    visits.restoreBackup();
    second.assignClinician("nurse");

    assertThat(second.syncActions()).containsExactly("UNKNOWN_PACKAGE");
    assertThat(second.listIncompleteSections("a")).containsExactly(ChartSection.VITALS);
    visits.fileReview(visits.listFindingReviews().getFirst(), "a");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void aFindingWithoutAnAuthorIsRetractedFromAnotherDeviceOnlyByReview() {
    Device second = visits.addDevice("second");
    second.assignClinician("other");
    visits.takeBackup();
    second.assignClinician("nurse");
    var _ = second.syncActions();
    Action finding = second.recordFinding("a", ALLERGY);
    visits.restoreBackup();
    second.assignClinician("nurse");
    var _ = second.syncActions();
    visits.fileReview(visits.listFindingReviews().getFirst(), "a");
    tablet.retractFinding("a", finding.getObservation());

    assertThat(tablet.syncActions()).containsExactly("OBSERVATION_IN_DOUBT");
    assertThat(listFindings()).containsExactly("a second/1");
  }

  @Test
  void aFindingInReviewCanBeRetractedWithALaterPackage() {
    Action finding = tablet.recordFinding("a", ALLERGY);
    mergeAndDownload();
    tablet.retractFinding("a", finding.getObservation());
    assertThat(tablet.syncActions()).containsExactly("OBSERVATION_IN_DOUBT");

    visits.listFindingReviews().forEach(review -> visits.fileReview(review, "a"));
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void theUpgradeFlagsTheFindingsThatAreInReview() {
    var earlier =
        new VisitScenario(new ScenarioLedger(4, RuleBundles.readBundledSource()), "a", "b");
    earlier.scenario.ingestFacts("b", "pb order rx:308182 1");
    Device device = earlier.addDevice("tablet");
    device.recordFinding("a", ALLERGY);
    device.retractFinding("a", device.recordFinding("a", WEIGHT + "kg").getObservation());
    earlier.mergeMembers("a", "b");
    var _ = device.syncActions();
    assertThat(device.listIncompleteSections("b")).isEmpty();

    earlier.scenario.cluster.getLog().raiseEngineVersion(5);
    Cluster gateway = earlier.scenario.cluster.connectGateway(_ -> {});
    gateway.awaitCatalog(earlier.scenario.cluster.getLastPosition().index());
    new EarlierFindings(gateway).flagNextReviews();
    var _ = device.syncActions();
    assertThat(device.listIncompleteSections("b"))
        .containsExactly(ChartSection.ALLERGIES, ChartSection.VITALS);
    assertThat(device.listUnassessedRules("b")).containsExactly("drug-allergy");

    earlier.listFindingReviews().forEach(review -> earlier.fileReview(review, "b"));
    var _ = device.syncActions();
    assertThat(earlier.listFindings("b")).map(Fact::getRecordId).containsExactly("tablet/1");
    assertThat(device.listIncompleteSections("b")).isEmpty();
  }

  @Test
  void aFiledFindingKeepsItsActionInLaterReviews() {
    tablet.recordFinding("b", ALLERGY);
    mergeAndDownload();
    visits.fileReview(visits.listFindingReviews().getFirst(), "a");
    visits.splitMember("a", "b");

    ActionView reviewed = Iterables.getOnlyElement(visits.listFindingReviews()).action();
    assertThat(reviewed.systemTime()).isEqualTo(tablet.results.getFirst().systemTime());
    assertThat(reviewed.verdict()).isEqualTo(tablet.results.getFirst().verdict());
    assertThat(reviewed.getMemberId()).isEqualTo("b");
  }

  @Test
  void actionsOnALostPackageKeepTheirAuthorAndFlagTheChart() {
    Action mistake = tablet.recordFinding("a", WEIGHT + "kg");
    var _ = tablet.syncActions();
    visits.takeBackup();
    var _ = tablet.syncActions();
    tablet.retractFinding("a", mistake.getObservation());
    Action allergy = tablet.recordFinding("b", ALLERGY);
    var _ = tablet.syncActions();
    visits.restoreBackup();

    assertThat(tablet.syncActions()).containsExactly("UNKNOWN_PACKAGE", "UNKNOWN_PACKAGE");
    assertThat(tablet.listIncompleteSections("a")).containsExactly(ChartSection.VITALS);
    assertAllergyUnknown("b");
    new ReviewIndexer(visits.scenario.cluster.connectGateway(_ -> {})).indexNewItems();
    for (ReviewView review : visits.listFindingReviews()) {
      assertThat(review.action().clinicianId()).isEqualTo("nurse");
      visits.fileReview(review, review.action().getMemberId());
    }
    assertThat(listFindings()).containsExactly("b tablet/3");
    assertNoFlags();
    assertThat(tablet.notices)
        .map(notice -> notice.review().action().action().getSequence())
        .containsExactlyInAnyOrder(2L, 3L);

    tablet.retractFinding("b", allergy.getObservation());
    assertThat(tablet.syncActions()).containsExactly("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadReportsAHeldPackageThatARestoreLost(boolean followsClinician) {
    visits.takeBackup();
    mergeAndDownload();
    var held = new HeldPackage("a", tablet.packages.get("a").issued().getPackageId());
    visits.restoreBackup();

    var upload =
        new SyncService.Request(List.of(), List.of(held), false)
            .withInbox(new SyncService.Inbox(followsClinician, List.of()));
    assertThat(visits.scenario.ledger.getSync().syncDevice(tablet.principal, upload).recalls())
        .containsExactly(new Recall(held, Recall.Reason.PACKAGE_LOST));
  }

  @Test
  void onlyASealedCopyProvesTheAuthorAcrossALostReassignment() {
    visits.takeBackup();
    var _ = tablet.syncActions();
    tablet.recordFinding("a", WEIGHT + "kg");
    visits.restoreBackup();
    tablet.assignClinician("second");
    Action sealed =
        tablet.actions.getFirst().toBuilder()
            .setSequence(2)
            .setObservation(VisitScenario.parseFinding(ALLERGY))
            .build();
    var _ = tablet.syncActions();
    for (int attempt = 0; attempt < 2; attempt++) {
      var _ =
          visits
              .scenario
              .ledger
              .getTablets()
              .relayActions(
                  tablet.principal,
                  "tablet",
                  List.of(new TabletService.AuthoredAction("third", sealed)),
                  0);
    }

    assertThat(visits.listFindingReviews())
        .map(review -> review.action().clinicianId())
        .containsExactly("", "third");
  }

  @Test
  void aSealedCopyRepeatsAnInvalidActionWhoseCauseHasOtherWords() {
    Action sent =
        tablet.queueAction("a", Action.newBuilder().setInvalidCause("deferUntil cannot be 4e17"));
    assertThat(tablet.syncActions()).containsExactly("INVALID");
    Action sealed = sent.toBuilder().setInvalidCause("deferUntil cannot be +14645-06-30").build();

    var relayed = List.of(new TabletService.AuthoredAction("nurse", sealed));
    assertThat(
            visits
                .scenario
                .ledger
                .getTablets()
                .relayActions(tablet.principal, "tablet", relayed, 0)
                .acknowledgedThrough())
        .isEqualTo(1);
  }

  @Test
  void aFindingOfAMemberThatARestoreLostFlagsItsNextEnrolment() {
    visits.takeBackup();
    visits.scenario.enrollMember("c");
    var _ = tablet.syncActions();
    tablet.recordFinding("c", WEIGHT + "kg");
    tablet.recordFinding("c", ALLERGY);
    visits.restoreBackup();
    assertThat(tablet.syncActions()).containsOnly("UNKNOWN_PACKAGE");
    visits.resolveReview(
        visits.listFindingReviews().getFirst(), ReviewResolution.newBuilder().setDiscard(true));
    SimulatedNode node = visits.scenario.cluster.pickNode();
    var recomputation = new Proposal();
    recomputation
        .editSlice(node.getCatalog().getPartition("c"))
        .addRecomputationsBuilder()
        .setMemberId("c");
    visits.scenario.cluster.getLog().appendProposal(recomputation, 1);
    node.advanceCatalog(visits.scenario.cluster.getLastPosition().index());
    assertThat(node.dumpRows()).as("pending members").noneMatch(row -> row.startsWith("PENDING"));

    visits.scenario.enrollMember("c");
    visits.scenario.ingestFacts("c", "pc order rx:308182 1");
    var _ = tablet.syncActions();
    assertAllergyUnknown("c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTimeFromAResetClockStartsWithThePackage(boolean statesTime) {
    long deviceTime = TimeUnit.HOURS.toMicros(1);
    Fact.Builder taking = VisitScenario.parseFinding("statement rx:1191 0").toBuilder();
    taking.setValidFrom(statesTime ? deviceTime : 0).setValidTo(deviceTime + FactNotation.DAY);
    tablet.queueAction(
        "a",
        Action.newBuilder()
            .setKind(Action.Kind.OBSERVE)
            .setObservation(taking)
            .setOccurredAt(deviceTime));
    long issuedAt = tablet.packages.get("a").getSystemTime();
    var _ = tablet.syncActions();

    Fact stored = Iterables.getOnlyElement(visits.listFindings("a"));
    assertThat(List.of(stored.getValidFrom(), stored.getValidTo()))
        .containsExactly(issuedAt + 1, issuedAt + 1 + FactNotation.DAY);
    tablet.retractFinding("a", taking.build());
    assertThat(tablet.syncActions()).containsExactly("APPLIED");
  }

  @ParameterizedTest
  @CsvSource({"302, 298", "600, 1", "299, 1", "2, 1", "120, 60", "60, 60", "60, 1000000000"})
  void aSlowClockKeepsTheOrderOfFindings(int firstLagSeconds, int secondLagSeconds) {
    visits.scenario.ingestFacts(
        "a", "c condition icd:I50.22 90; w " + WEIGHT.replace(" 0 ", " 2 ") + "[lb_av]");
    var _ = tablet.syncActions();
    long issuedAt = tablet.packages.get("a").getSystemTime();
    recordFindingAt(tablet, WEIGHT + "kg", issuedAt - TimeUnit.SECONDS.toMicros(firstLagSeconds));
    recordFindingAt(
        tablet, WEIGHT + "[lb_av]", issuedAt - TimeUnit.SECONDS.toMicros(secondLagSeconds));
    var _ = tablet.syncActions();

    assertThat(tablet.findAlert("a", "heart-failure-weight")).isEmpty();
    assertThat(visits.listFindings("a"))
        .map(Fact::getValidFrom)
        .containsExactly(issuedAt + 1, issuedAt + 2);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "9, false", "9, true"})
  void aFastClockKeepsTheOrderOfFindings(int batchSize, boolean needsFiling) {
    visits.scenario.ingestFacts(
        "a", "c condition icd:I50.22 90; w " + WEIGHT.replace(" 0 ", " 2 ") + "[lb_av]");
    var _ = tablet.syncActions();
    long deviceTime = visits.scenario.getTime() + TimeUnit.MINUTES.toMicros(10);
    recordFindingAt(tablet, WEIGHT + "kg", deviceTime);
    recordFindingAt(tablet, WEIGHT + "[lb_av]", deviceTime + TimeUnit.MINUTES.toMicros(1));
    if (needsFiling) {
      visits.mergeMembers("b", "a");
    }
    var _ = tablet.syncActions(batchSize);
    List<ReviewView> reviews = visits.listFindingReviews();
    assertThat(reviews).hasSize(needsFiling ? 2 : 0);
    reviews.reversed().forEach(review -> visits.fileReview(review, "a"));
    var _ = tablet.syncActions();

    assertThat(tablet.findAlert("a", "heart-failure-weight")).isEmpty();
    assertThat(visits.listFindings("a"))
        .map(Fact::getRecordId, Fact::getValidFrom)
        .containsExactlyInAnyOrder(
            tuple("tablet/1", tablet.results.getFirst().systemTime() - (batchSize == 1 ? 0 : 1)),
            tuple("tablet/2", tablet.results.getLast().systemTime()));
  }

  @Test
  void aFastClockStartsNoFindingBeforeItsPackage() {
    long issuedAt = tablet.packages.get("a").getSystemTime();
    for (int index = 0; index < 200; index++) {
      recordFindingAt(tablet, WEIGHT + "[lb_av]", issuedAt + FactNotation.DAY);
    }
    var _ = tablet.syncActions();

    long savedAt = tablet.results.getLast().systemTime();
    assertThat(visits.listFindings("a"))
        .hasSize(200)
        .allSatisfy(finding -> assertThat(finding.getValidFrom()).isBetween(issuedAt, savedAt));
  }

  @ParameterizedTest
  @CsvSource({"0, -600, true", "0, -600, false", "600, 0, true", "600, 0, false"})
  void anAnswerFollowsThoseOfAnotherTabletThatWereSavedBeforeItsPackage(
      int firstOffsetSeconds, int secondOffsetSeconds, boolean endsWithStop) {
    String taking = "statement rx:7980 0";
    String stop = taking + " negated";
    recordFindingAt(
        tablet,
        endsWithStop ? taking : stop,
        visits.scenario.getTime() + TimeUnit.SECONDS.toMicros(firstOffsetSeconds));
    var _ = tablet.syncActions();
    Device second = visits.addDevice("second");
    recordFindingAt(
        second,
        endsWithStop ? stop : taking,
        visits.scenario.getTime() + TimeUnit.SECONDS.toMicros(secondOffsetSeconds));
    var _ = second.syncActions();
    visits.scenario.ingestFacts("a", "pa order rx:308182 1 retracted revision=2");
    second.recordFinding("a", ALLERGY);
    var _ = second.syncActions();

    assertThat(second.findAlert("a", "drug-allergy").isEmpty()).isEqualTo(endsWithStop);
  }

  private static void recordFindingAt(Device device, String notation, long deviceTime) {
    device.queueAction(
        "a",
        Action.newBuilder()
            .setKind(Action.Kind.OBSERVE)
            .setObservation(VisitScenario.parseFinding(notation).toBuilder().clearValidFrom())
            .setOccurredAt(deviceTime));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aRetractionThatIsResentBeforeItsFindingFlagsIt(boolean namesFinding, boolean isPackageLost) {
    Device second = visits.addDevice("second");
    visits.takeBackup();
    if (isPackageLost) {
      var _ = tablet.syncActions();
    }
    Fact.Builder reference = tablet.recordFinding("a", ALLERGY).getObservation().toBuilder();
    var _ = tablet.syncActions();
    var _ = second.syncActions();
    second.retractFinding("a", reference.setRecordId(namesFinding ? "tablet/1" : "").build());
    assertThat(second.syncActions()).containsExactly("APPLIED");
    visits.restoreBackup();

    assertThat(second.syncActions()).containsExactly("UNKNOWN_PACKAGE");
    ReviewView retraction = Iterables.getOnlyElement(visits.listFindingReviews());
    assertThatThrownBy(() -> visits.fileReview(retraction, "a"))
        .hasMessageContaining("does not have the finding");
    var _ = tablet.syncActions();
    if (isPackageLost) {
      visits.fileReview(visits.listFindingReviews().getLast(), "a");
      var _ = tablet.syncActions();
    }
    assertThat(tablet.listIncompleteSections("a")).containsExactly(ChartSection.ALLERGIES);

    visits.fileReview(retraction, "a");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void onlyAStatedDateInTheFutureIsReplaced() {
    tablet.recordFinding("a", "allergy rx:7980 @2027-03");
    tablet.recordFinding("a", "allergy rx:1191 @2001");
    var _ = tablet.syncActions();

    assertThat(visits.listFindings("a"))
        .map(Fact::getValidFromDate)
        .containsExactlyInAnyOrder("", "2001");
  }

  @ParameterizedTest
  @CsvSource({"b, a", "a, b"})
  void aSuspendedMembersRetractionFlagsBothSidesOfASplit(String splitId, String targetId) {
    Action finding = tablet.recordFinding("b", ALLERGY);
    var _ = tablet.syncActions();
    visits.mergeMembers(targetId, splitId);
    var _ = tablet.syncActions();
    var suspension =
        new Suspension(splitId, visits.scenario.getTime() + 1, Suspension.NOT_ENDED, false, "");
    setSuspension(suspension);
    tablet.retractFinding(splitId, finding.getObservation());
    assertThat(tablet.syncActions()).containsExactly("MEMBER_SUSPENDED");
    setSuspension(suspension.withEndTime(visits.scenario.getTime() + 1));

    visits.splitMember(splitId, targetId);
    var _ = tablet.syncActions();
    assertThat(tablet.listIncompleteSections("b")).containsExactly(ChartSection.ALLERGIES);

    visits.fileReview(Iterables.getOnlyElement(visits.listFindingReviews()), "b");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  void aRetractionDoesNotFitAMovedFindingThatIsAlreadyWithdrawn() {
    mergeAndDownload();
    Action finding = tablet.recordFinding("a", ALLERGY);
    visits.splitMember("a", "b");
    var _ = tablet.syncActions();
    visits.fileReview(Iterables.getOnlyElement(visits.listFindingReviews()), "b");
    var _ = tablet.syncActions();
    tablet.retractFinding("b", finding.getObservation());
    assertThat(tablet.syncActions()).containsExactly("APPLIED");

    tablet.recordFinding("a", ALLERGY);
    assertThat(tablet.syncActions()).containsExactly("APPLIED");
    tablet.retractFinding("a", finding.getObservation());
    assertThat(tablet.syncActions()).containsExactly("APPLIED");
    tablet.retractFinding("a", finding.getObservation());
    assertThat(tablet.syncActions()).containsExactly("UNKNOWN_OBSERVATION");
    assertThat(listFindings()).isEmpty();
    assertNoFlags();
  }

  @Test
  @KnownIssue(value = "NC3", failure = "the author of the second clinician's finding")
  void anUnsealedActionOfALostAssignmentIsNotTheFirstClinicians() {
    visits.takeBackup();
    tablet.assignClinician("second");
    visits.scenario.ledger.getSetup().grantUnscheduledAccess(tablet.principal, "a", "cover");
    var _ = tablet.syncActions();
    tablet.recordFinding("a", ALLERGY);
    tablet.assignClinician("nurse");
    visits.restoreBackup();
    tablet.assignClinician("nurse");
    assertThat(tablet.syncActions()).containsExactly("UNKNOWN_PACKAGE");

    assertThat(Iterables.getOnlyElement(visits.listFindingReviews()).action().clinicianId())
        .as("the author of the second clinician's finding")
        .isNotEqualTo("nurse");
  }

  private void setSuspension(Suspension suspension) {
    for (SimulatedNode node : visits.scenario.cluster.getNodes()) {
      node.getCatalog().getSuspensions().replaceSuspensions(List.of(suspension));
    }
  }

  /** Returns the reviews of an allergy and of its retraction. */
  private List<ReviewView> retractAcrossSplit(boolean isCharted) {
    mergeAndDownload();
    Action finding = tablet.recordFinding("a", ALLERGY);
    if (isCharted) {
      var _ = tablet.syncActions();
    }
    visits.splitMember("a", "b");
    if (isCharted) {
      var _ = tablet.syncActions();
    }
    tablet.retractFinding("a", finding.getObservation());
    assertThat(tablet.syncActions()).containsOnly("IDENTITY_CHANGED");

    List<ReviewView> reviews = visits.listFindingReviews();
    assertThat(reviews).hasSize(2);
    return reviews;
  }

  private void mergeAndDownload() {
    visits.mergeMembers("b", "a");
    var _ = tablet.syncActions();
  }

  private List<String> listFindings() {
    return Stream.of("a", "b")
        .flatMap(id -> visits.listFindings(id).stream().map(fact -> id + " " + fact.getRecordId()))
        .toList();
  }

  private void assertAllergyUnknown(String memberId) {
    assertThat(tablet.listIncompleteSections(memberId)).containsExactly(ChartSection.ALLERGIES);
    assertThat(tablet.listUnassessedRules(memberId)).containsExactly("drug-allergy");
    assertThat(tablet.findAlert(memberId, "drug-allergy")).isEmpty();
  }

  private void assertNoFlags() {
    var _ = tablet.syncActions();
    for (String memberId : tablet.packages.keySet()) {
      assertThat(tablet.listIncompleteSections(memberId)).isEmpty();
      assertThat(tablet.listUnassessedRules(memberId)).isEmpty();
    }
  }
}
