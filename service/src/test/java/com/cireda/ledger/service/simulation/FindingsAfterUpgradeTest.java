package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.service.migration.EarlierFindings;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.view.ReviewView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The findings that engine version 4 stored wrongly. */
class FindingsAfterUpgradeTest {
  private static final String LATEX = "allergy sct:419199007 0 display=Latex";
  private static final String PENICILLIN = "allergy sct:419199007 0 display=Penicillin";

  private final VisitScenario visits =
      new VisitScenario(new ScenarioLedger(4, RuleBundles.readBundledSource()), "a", "b");
  private final Device tablet = visits.addDevice("tablet");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothFindingsOfAWrongRetractionAreDisputed(boolean isMerged) {
    Action latex = tablet.recordFinding("a", LATEX);
    tablet.recordFinding("a", PENICILLIN);
    tablet.retractFinding("a", latex.getObservation());
    var _ = tablet.syncActions(isMerged ? 1 : 3);
    if (isMerged) {
      visits.mergeMembers("a", "b");
    }
    String memberId = isMerged ? "b" : "a";
    assertThat(visits.listFindings(memberId)).map(Fact::getDisplay).containsExactly("Latex");

    upgradeCluster();
    assertThat(tablet.listIncompleteSections(memberId)).containsExactly(ChartSection.ALLERGIES);
    assertThat(visits.listFindings(memberId)).hasSize(2);
    assertThat(tablet.notices).hasSize(2);
    List<ReviewView> reviews = visits.listFindingReviews();
    assertThat(reviews).hasSize(2);
    visits.resolveReview(reviews.getFirst(), ReviewResolution.newBuilder().setDiscard(true));
    visits.fileReview(reviews.getLast(), memberId);

    var _ = tablet.syncActions();
    assertThat(visits.listFindings(memberId)).map(Fact::getDisplay).containsExactly("Penicillin");
    assertThat(tablet.listIncompleteSections(memberId)).isEmpty();
  }

  @Test
  void rightFindingsAndRetractionsAreNotTouched() {
    tablet.recordFinding("a", LATEX);
    tablet.retractFinding("a", tablet.recordFinding("a", PENICILLIN).getObservation());
    tablet.recordFinding("a", "vital loinc:29463-7 400 value=70 unit=kg");
    tablet.recordFinding("a", "allergy rx:1191 @2001");
    // Each of these two withdraws the other's finding.
    List<Action> swapped =
        List.of(tablet.recordFinding("b", LATEX), tablet.recordFinding("b", PENICILLIN));
    swapped.forEach(finding -> tablet.retractFinding("b", finding.getObservation()));
    assertThat(tablet.syncActions(1)).containsOnly("APPLIED");
    List<Fact> before = visits.listFindings("a");

    upgradeCluster();
    assertThat(visits.listFindings("a")).isEqualTo(before);
    assertThat(visits.listFindings("b")).isEmpty();
    assertThat(visits.listFindingReviews()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aRightRetractionIsNotConfusedWithAnEqualFindingOfAMergedMember(String retractedId) {
    Action finding = tablet.recordFinding("a", "allergy rx:7980 @2001");
    tablet.recordFinding("b", "allergy rx:7980 @2001");
    tablet.retractFinding(retractedId, finding.getObservation());
    assertThat(tablet.syncActions(1)).containsOnly("APPLIED");
    visits.mergeMembers("a", "b");
    List<Fact> before = visits.listFindings("b");

    upgradeCluster();
    assertThat(visits.listFindings("b")).hasSize(1).isEqualTo(before);
    assertThat(visits.listFindingReviews()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFieldThatTheWithdrawnFindingLacksMattersOnlyIfAnotherFindingHasIt(boolean hasOther) {
    if (hasOther) {
      tablet.recordFinding("a", LATEX);
    }
    tablet.recordFinding("a", "allergy sct:419199007 0");
    tablet.retractFinding("a", VisitScenario.parseFinding(LATEX));
    assertThat(tablet.syncActions(1)).containsOnly("APPLIED");

    upgradeCluster();

    assertThat(visits.listFindings("a")).hasSize(hasOther ? 2 : 0);
    assertThat(visits.listFindingReviews()).hasSize(hasOther ? 2 : 0);
  }

  @Test
  void theReviewOfAConfusedFindingNamesTheOtherOneAndTheRetraction() {
    Action latex = tablet.recordFinding("a", LATEX);
    tablet.recordFinding("a", PENICILLIN);
    tablet.retractFinding("a", latex.getObservation());
    tablet.retractFinding("a", tablet.recordFinding("a", "allergy rx:1191 @2001").getObservation());
    var _ = tablet.syncActions(1);

    upgradeCluster();

    assertThat(visits.scenario.listOpenReviews())
        .map(review -> review.explanation().cited().getSummary())
        .satisfiesExactlyInAnyOrder(
            summary -> assertThat(summary).contains("actions tablet/2, tablet/3.", "Discard"),
            summary -> assertThat(summary).contains("actions tablet/1, tablet/3.", "Discard"));
  }

  @Test
  void aWrongRetractionDisputesNoFindingThatAnotherChartHadThen() {
    Action latex = tablet.recordFinding("a", LATEX);
    tablet.recordFinding("a", PENICILLIN);
    tablet.recordFinding("b", LATEX);
    tablet.retractFinding("a", latex.getObservation());
    assertThat(tablet.syncActions(1)).containsOnly("APPLIED");
    visits.mergeMembers("a", "b");

    upgradeCluster();

    assertThat(visits.listFindingReviews())
        .map(review -> review.action().action().getSequence())
        .containsExactly(1L, 2L);
  }

  @Test
  void theRetractionsOfOneSyncOnTwoMembersThatAreMergedLaterAreRight() {
    List<Action> findings =
        List.of(tablet.recordFinding("a", LATEX), tablet.recordFinding("b", PENICILLIN));
    var _ = tablet.syncActions();
    findings.forEach(
        finding -> tablet.retractFinding(finding.getMemberId(), finding.getObservation()));
    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    visits.mergeMembers("a", "b");

    upgradeCluster();

    assertThat(visits.listFindings("b")).isEmpty();
    assertThat(visits.listFindingReviews()).isEmpty();
  }

  @Test
  void aFindingUnderAResetClockStartsWithItsPackage() {
    Fact weight = VisitScenario.parseFinding("vital loinc:29463-7 0 value=70 unit=kg");
    tablet.queueAction(
        "a",
        Action.newBuilder()
            .setKind(Action.Kind.OBSERVE)
            .setObservation(weight.toBuilder().clearValidFrom())
            .setOccurredAt(FactNotation.DAY));
    tablet.recordFinding("b", "allergy rx:7980 @2027-03");
    long issuedAt = tablet.packages.get("a").getSystemTime();
    var _ = tablet.syncActions();

    upgradeCluster();
    assertThat(visits.listFindings("a")).map(Fact::getValidFrom).containsExactly(issuedAt + 1);
    assertThat(visits.listFindings("b")).map(Fact::getValidFromDate).containsExactly("");
    assertThat(tablet.listIncompleteSections("a")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"negated, critical +e +o -tablet/1", "display=Metformin, critical +e +tablet/1 +o"})
  void anAnswerAboutADrugTakesTheCodeMapOfItsItem(String option, String expected) {
    visits.scenario.ingestFacts("a", FindingCodeMapTest.CHART + "; x allergy local:2 9");
    FindingCodeMapTest.mapCode(visits.scenario, "RxNorm", "860975");
    tablet.recordFinding("a", "statement local:1 0 " + option);
    tablet.recordFinding("a", "allergy local:2 0");
    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    Fact unmapped = visits.listFindings("a").getLast();

    upgradeCluster();

    assertThat(visits.scenario.formatStanding("a", "metformin-renal")).contains(expected);
    assertThat(visits.listFindings("a")).hasSize(2).contains(unmapped);
    assertThat(unmapped.getCode()).isEqualTo("2");
    assertThat(visits.scenario.listOpenReviews()).isEmpty();
  }

  private void upgradeCluster() {
    visits.scenario.cluster.getLog().raiseEngineVersion(5);
    Cluster gateway = visits.scenario.cluster.connectGateway(_ -> {});
    gateway.awaitCatalog(visits.scenario.cluster.getLastPosition().index());
    new EarlierFindings(gateway).flagNextReviews();
    gateway.awaitCatalog(visits.scenario.cluster.getLastPosition().index());
    new ReviewIndexer(gateway).indexNewItems();
    var _ = tablet.syncActions();
  }
}
