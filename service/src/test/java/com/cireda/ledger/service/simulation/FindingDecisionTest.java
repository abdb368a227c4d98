package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.simulation.VisitScenario.Device;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.RecommendationView.Disposition;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a clinician's findings do to the decisions before and after them. */
class FindingDecisionTest {
  private static final String STEROID = "statement rx:8640 0";
  private static final String ALLERGY_ALERT =
      "a allergy rx:723 9; o order rx:308182 9; l order rx:314076 9";
  private static final String LISINOPRIL_ALLERGY = "allergy rx:29046 0";

  private VisitScenario visits = new VisitScenario("a");

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 9", "false, 1", "false, 9"})
  void aDecisionSurvivesTheConfirmationOfACitedDrug(boolean decidesFirst, int batchSize) {
    Device tablet = openChart("o order rx:860975 9; e lab loinc:33914-3 1 value=24 unit=mL/min");
    Device other = visits.addDevice("other");
    other.dismissAlert("a", "metformin-renal");
    if (decidesFirst) {
      tablet.dismissAlert("a", "metformin-renal");
    }
    tablet.recordFinding("a", "statement rx:6809 0");
    if (!decidesFirst) {
      tablet.dismissAlert("a", "metformin-renal");
    }

    assertThat(tablet.syncActions(batchSize)).containsExactly("APPLIED", "APPLIED");

    RecommendationView standing = tablet.findAlert("a", "metformin-renal").orElseThrow();
    assertThat(standing.id().version()).isEqualTo(2);
    assertThat(standing.disposition()).isEqualTo(Disposition.DISMISSED);
    assertThat(visits.scenario.readAdvice("a").staleness().pendingRecompute()).isFalse();
    assertThat(other.syncActions()).containsExactly("SUPERSEDED");
  }

  @ParameterizedTest
  @CsvSource({
    "drug-allergy, '" + ALLERGY_ALERT + "', " + LISINOPRIL_ALLERGY,
    "drug-allergy, '" + ALLERGY_ALERT + "', statement rx:7980 0",
    "drug-allergy, 'a allergy rx:3355 9; o order rx:855633 9', statement rx:855926 0",
    "drug-allergy, 'a allergy rx:3355 9; o order rx:3355 9 qualifier=topical', statement rx:3355 0",
    "drug-allergy, '" + ALLERGY_ALERT + "', statement rx:723 0 negated",
    "heart-failure-weight, 'c condition icd:I50.9 9; v vital loinc:29463-7 1 value=70 unit=kg; w vital loinc:29463-7 0.5 value=73 unit=kg', vital loinc:29463-7 0 value=80 unit=kg",
  })
  void anyOtherFindingOpensTheAlertAndSupersedesLaterDecisions(
      String ruleId, String chart, String finding) {
    Device tablet = openChart(chart);
    tablet.dismissAlert("a", ruleId);
    tablet.recordFinding("a", finding);
    tablet.dismissAlert("a", ruleId);

    assertThat(tablet.syncActions()).containsExactly("APPLIED", "APPLIED", "SUPERSEDED");
    assertThat(getDisposition(tablet, ruleId)).isEqualTo(Disposition.OPEN);
  }

  @ParameterizedTest
  @CsvSource({
    "statement rx:723 3 negated, statement rx:723 0, 1",
    "statement rx:723 3 negated, statement rx:723 0, 9",
    "allergy rx:723 3 negated, allergy rx:723 0, 1",
    "allergy rx:723 3 negated, allergy rx:723 0, 9",
    "allergy sct:91936005 3 negated, allergy rx:723 0, 1",
    "allergy rx:7980 3 negated, allergy rx:723 0, 9",
    "statement rx:7980 3 negated, statement rx:723 0, 9"
  })
  void aFindingAgainstCitedContradictionOpensTheAlert(
      String negation, String finding, int batchSize) {
    Device tablet = openChart(ALLERGY_ALERT);
    tablet.recordFinding("a", negation);
    var _ = tablet.syncActions();
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", finding);

    assertThat(tablet.syncActions(batchSize)).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.OPEN);
  }

  @ParameterizedTest
  @CsvSource({
    "statement rx:723 3 negated, statement rx:723 0, 1",
    "statement rx:723 3 negated, statement rx:723 0, 9",
    "allergy rx:723 3 negated, allergy rx:723 0, 9"
  })
  void aDecisionAfterAFindingAgainstCitedContradictionStands(
      String negation, String finding, int batchSize) {
    Device tablet = openChart(ALLERGY_ALERT + "; n " + negation);
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", finding);
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", finding);

    assertThat(tablet.syncActions(batchSize)).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);

    visits
        .scenario
        .ledger
        .getRules()
        .activateBundle(Principal.ROOT, RuleBundles.readBundledSource() + "# Edited\n");
    var _ = tablet.syncActions();
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);
  }

  @ParameterizedTest
  @CsvSource({
    "statement rx:723 0, statement rx:723 3 negated, 1, OPEN",
    "statement rx:723 0, statement rx:723 3 negated, 9, OPEN",
    "allergy rx:723 0, allergy rx:723 0 negated, 1, OPEN",
    "allergy rx:723 0, allergy rx:723 0 negated, 9, OPEN",
    "allergy rx:723 0 negated, allergy rx:723 0, 1, DISMISSED",
    "allergy rx:723 0 negated, allergy rx:723 0, 9, DISMISSED"
  })
  void anAffirmationIsARepeatOnlyIfTheEarlierOneFollowedTheContradiction(
      String first, String second, int batchSize, Disposition expected) {
    Device tablet = openChart(ALLERGY_ALERT);
    tablet.recordFinding("a", first);
    tablet.recordFinding("a", second);
    var _ = tablet.syncActions(batchSize);
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", first.replace(" negated", ""));

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, OPEN",
    "true, false, OPEN",
    "false, true, DISMISSED",
    "false, false, DISMISSED"
  })
  void anAffirmationAnswersOnlyAContradictionThatItsPackageHad(
      boolean isRecordedOffline, boolean isFromColleague, Disposition expected) {
    Device tablet = openChart(ALLERGY_ALERT);
    String negation = "allergy rx:723 0 negated";
    if (isFromColleague) {
      Device other = visits.addDevice("other");
      other.assignClinician("colleague");
      visits.scenario.ledger.getSetup().grantUnscheduledAccess(other.principal, "a", "cover");
      var _ = other.syncActions();
      other.recordFinding("a", negation);
      assertThat(other.syncActions()).containsExactly("APPLIED");
    } else {
      visits.scenario.ingestFacts("a", "n " + negation);
    }
    if (!isRecordedOffline) {
      var _ = tablet.syncActions();
    }
    tablet.recordFinding("a", "allergy rx:723 0");
    var _ = tablet.syncActions();
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", "allergy rx:723 0");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, OPEN",
    "true, false, OPEN",
    "false, true, DISMISSED",
    "false, false, DISMISSED"
  })
  void anAffirmationDoesNotAnswerAContradictionThatALaterMergeAdds(
      boolean affirmsBeforeMerge, boolean isFinding, Disposition expected) {
    visits.scenario.enrollMember("b");
    Device tablet = openChart(ALLERGY_ALERT);
    String negation = "allergy rx:723 0 negated";
    if (isFinding) {
      tablet.recordFinding("b", negation);
    } else {
      visits.scenario.ingestFacts("b", "n " + negation);
    }
    var _ = tablet.syncActions();
    if (!affirmsBeforeMerge) {
      visits.mergeMembers("b", "a");
      var _ = tablet.syncActions();
    }
    tablet.recordFinding("a", "allergy rx:723 0");
    var _ = tablet.syncActions();
    if (affirmsBeforeMerge) {
      visits.mergeMembers("b", "a");
      var _ = tablet.syncActions();
    }
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", "allergy rx:723 0");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(expected);
  }

  @Test
  void aDecisionSurvivesAConfirmationBesideTheNegationOfAnotherClass() {
    Device tablet =
        openChart("w order rx:855332 9; i order rx:310965 9; n statement rx:310965 3 negated");
    tablet.dismissAlert("a", "anticoagulant-nsaid");
    tablet.recordFinding("a", "statement rx:855332 0");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "anticoagulant-nsaid")).isEqualTo(Disposition.DISMISSED);
  }

  @Test
  void aDecisionSurvivesTheConfirmationOfATopicalDrug() {
    Device tablet = openChart("a allergy rx:3355 9; o order rx:855633 9");
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", "statement rx:3355 0 qualifier=topical");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);
  }

  @Test
  void theUpgradeOpensAnAlertWhoseContradictionWasReversed() {
    visits = new VisitScenario(new ScenarioLedger(4, RuleBundles.readBundledSource()), "a");
    Device tablet = openChart(ALLERGY_ALERT + "; n statement rx:723 3 negated");
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", "statement rx:723 0");
    var _ = tablet.syncActions();
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);

    visits.scenario.cluster.getLog().raiseEngineVersion(5);
    var _ = tablet.syncActions();

    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.OPEN);
  }

  @Test
  void anotherCliniciansConfirmationOnTheSameDeviceCarriesNothing() {
    Device tablet = openChart(ALLERGY_ALERT);
    Action dismissal = tablet.dismissAlert("a", "drug-allergy");
    var _ = tablet.syncActions();
    visits.scenario.ledger.getSetup().putVisits(Principal.ROOT, List.of(createVisit("second")));
    tablet.assignClinician("second");
    var _ = tablet.syncActions();
    tablet.recordFinding("a", "statement rx:723 0");
    tablet.actions.add(dismissal.toBuilder().setSequence(3).build());

    assertThat(tablet.syncActions()).containsExactly("APPLIED", "SUPERSEDED");
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.OPEN);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 9", "false, 1", "false, 9"})
  void aRetractionDoesNotReviveTheHeldVersion(boolean decidesLast, int batchSize) {
    Device tablet = openChart("w order rx:855332 9; n order rx:197805 9");
    Action steroid = tablet.recordFinding("a", STEROID);
    if (!decidesLast) {
      tablet.dismissAlert("a", "anticoagulant-nsaid");
    }
    tablet.retractFinding("a", steroid.getObservation());
    if (decidesLast) {
      tablet.dismissAlert("a", "anticoagulant-nsaid");
    }

    assertThat(tablet.syncActions(batchSize))
        .containsExactlyInAnyOrder("APPLIED", "SUPERSEDED", "APPLIED");
    assertThat(getDisposition(tablet, "anticoagulant-nsaid")).isEqualTo(Disposition.OPEN);
  }

  @Test
  void aFindingSupersedesNoneOfManyEarlierDecisions() {
    Device tablet = openChart("w order rx:855332 9; n order rx:197805 9");
    for (int count = 0; count < 20; count++) {
      tablet.recordFinding("a", "allergy rx:7980 " + count);
      tablet.dismissAlert("a", "anticoagulant-nsaid");
    }
    tablet.recordFinding("a", STEROID);

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "anticoagulant-nsaid")).isEqualTo(Disposition.OPEN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 99})
  void aVisitThatConfirmsEachDrugAndThenDecidesHasNoConflict(int batchSize) {
    List<String> drugCodes = List.of("855332", "197805", "860975", "314076", "308182", "198051");
    Device tablet =
        openChart(
            "a allergy rx:7980 9; e lab loinc:33914-3 1 value=24 unit=mL/min; "
                + "k lab loinc:2823-3 1 value=6.1 unit=mmol/L; "
                + drugCodes.stream()
                    .map(
                        "o%1$s order rx:%1$s 90; d%1$s fill rx:%1$s 20 supply=30 source=pharmacy"
                            ::formatted)
                    .collect(Collectors.joining("; ")));
    List<String> ruleIds =
        Lists.transform(
            tablet.packages.get("a").advice().recommendations(), item -> item.id().ruleId());
    drugCodes.forEach(code -> tablet.recordFinding("a", "statement rx:" + code + " 0 to=-30"));
    tablet.recordFinding("a", "allergy rx:7980 0");
    tablet.recordFinding("a", "vital loinc:8867-4 0 value=70 unit=/min");
    ruleIds.forEach(ruleId -> tablet.dismissAlert("a", ruleId));

    assertThat(ruleIds).hasSizeGreaterThanOrEqualTo(5);
    assertThat(tablet.syncActions(batchSize)).containsOnly("APPLIED");
    assertThat(ruleIds)
        .map(ruleId -> getDisposition(tablet, ruleId))
        .containsOnly(Disposition.DISMISSED);
    assertThat(visits.scenario.listOpenReviews()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({LISINOPRIL_ALLERGY + ", OPEN", "statement rx:723 0, DISMISSED"})
  void theUpgradeOpensAnAlertThatInheritedAnotherDecision(String finding, Disposition expected) {
    visits = new VisitScenario(new ScenarioLedger(4, RuleBundles.readBundledSource()), "a");
    Device tablet = openChart(ALLERGY_ALERT);
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", finding);
    var _ = tablet.syncActions();
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);

    visits.scenario.cluster.getLog().raiseEngineVersion(5);
    var _ = tablet.syncActions();

    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(expected);
  }

  @Test
  void aCliniciansStopEndsTheirOwnStatementButNoOrder() {
    Device tablet = openChart("w order rx:855332 9");
    tablet.recordFinding("a", "statement rx:5640 3 to=-27");
    Action stop = tablet.recordFinding("a", "statement rx:5640 0 negated");
    tablet.recordFinding("a", "statement rx:855332 0 negated");
    var _ = tablet.syncActions();
    assertThat(tablet.findAlert("a", "anticoagulant-nsaid")).isEmpty();

    tablet.retractFinding("a", stop.getObservation());
    var _ = tablet.syncActions();
    assertThat(tablet.findAlert("a", "anticoagulant-nsaid")).isPresent();
  }

  @Test
  void takingAStoppedDrugOpensItsRefillGap() {
    Device tablet =
        openChart(
            "a fill rx:314231 150 supply=30; b fill rx:314231 60 supply=30; s statement rx:314231 3 qualifier=stopped to=-20");
    assertThat(visits.scenario.formatStanding("a", "refill-gap")).contains("-s");
    tablet.dismissAlert("a", "refill-gap");
    tablet.recordFinding("a", "statement rx:314231 0");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "refill-gap"))
        .as("disposition after the answer")
        .isEqualTo(Disposition.OPEN);

    tablet.dismissAlert("a", "refill-gap");
    tablet.recordFinding("a", "statement rx:314231 0");
    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "refill-gap"))
        .as("disposition after a repeated answer")
        .isEqualTo(Disposition.DISMISSED);
  }

  @Test
  void takingADrugThatAClinicAffirmsKeepsItsRefillGapDismissed() {
    Device tablet =
        openChart(
            "a fill rx:314231 150 supply=30; b fill rx:314231 60 supply=30; s statement rx:314231 3");
    tablet.dismissAlert("a", "refill-gap");
    tablet.recordFinding("a", "statement rx:314231 0");

    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "refill-gap")).isEqualTo(Disposition.DISMISSED);
  }

  @Test
  void notTakingTheGastroprotectionOpensTheBleedingAlert() {
    Device tablet = openChart("w order rx:855332 5; n order rx:310965 5; ppi order rx:7646 5");
    tablet.dismissAlert("a", "anticoagulant-nsaid");
    tablet.recordFinding("a", "statement rx:7646 0 negated");
    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "anticoagulant-nsaid")).isEqualTo(Disposition.OPEN);

    tablet.dismissAlert("a", "anticoagulant-nsaid");
    tablet.recordFinding("a", "statement rx:855332 0");
    assertThat(tablet.syncActions()).containsOnly("APPLIED");
    assertThat(getDisposition(tablet, "anticoagulant-nsaid")).isEqualTo(Disposition.DISMISSED);
  }

  @Test
  void theUpgradeOpensAnAlertWhoseContradictionAMergeAdded() {
    visits = new VisitScenario(new ScenarioLedger(4, RuleBundles.readBundledSource()), "a");
    visits.scenario.enrollMember("b");
    Device tablet = openChart(ALLERGY_ALERT);
    visits.scenario.ingestFacts("b", "n allergy rx:723 0 negated");
    var _ = tablet.syncActions();
    tablet.recordFinding("a", "allergy rx:723 0");
    var _ = tablet.syncActions();
    visits.mergeMembers("b", "a");
    var _ = tablet.syncActions();
    tablet.dismissAlert("a", "drug-allergy");
    tablet.recordFinding("a", "allergy rx:723 0");
    assertThat(tablet.syncActions()).containsOnly("APPLIED");

    visits.scenario.cluster.getLog().raiseEngineVersion(5);
    var _ = tablet.syncActions();
    assertThat(getDisposition(tablet, "drug-allergy")).isEqualTo(Disposition.DISMISSED);
    visits.scenario.cluster.getLog().raiseEngineVersion(6);
    var _ = tablet.syncActions();

    assertThat(getDisposition(tablet, "drug-allergy"))
        .as("disposition after the upgrade")
        .isEqualTo(Disposition.OPEN);
  }

  private Device openChart(String facts) {
    visits.scenario.ingestFacts("a", facts);
    return visits.addDevice("tablet");
  }

  private Visit createVisit(String clinicianId) {
    return Visit.newBuilder()
        .setVisitId(clinicianId)
        .setMemberId("a")
        .setClinicianId(clinicianId)
        .setStart(visits.scenario.getTime())
        .build();
  }

  private static Disposition getDisposition(Device tablet, String ruleId) {
    return tablet.findAlert("a", ruleId).orElseThrow().disposition();
  }
}
