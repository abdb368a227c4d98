package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.ReviewResolution;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FindingTest {
  private static final String ALLERGY = "allergy rx:7980 0";
  private static final String STEROID = "statement rx:8640 0";

  private final ScenarioLedger scenario = new ScenarioLedger();

  FindingTest() {
    scenario.enrollMember("a");
    scenario.enrollMember("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFindingThatRaisesTheSeveritySupersedesOnlyLaterDecisions(boolean isOneSync) {
    scenario.ingestFacts("a", "w order rx:855332 9; n order rx:197805 9");
    Action acceptance = scenario.createAcceptances("tablet").getFirst();

    assertThat(
            sendActions(
                isOneSync,
                List.of(
                    createFinding("a", ALLERGY),
                    acceptance,
                    createFinding("a", STEROID),
                    acceptance)))
        .containsExactly("APPLIED", "APPLIED", "APPLIED", "SUPERSEDED");

    RecommendationView standing = scenario.readAdvice("a").recommendations().getFirst();
    assertThat(standing.version().getSeverity()).isEqualTo(Severity.CRITICAL);
    assertThat(standing.disposition()).isEqualTo(RecommendationView.Disposition.OPEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRetractionWithdrawsTheAlertAndUnderminesItsDecision(boolean isOneSync) {
    Action finding = createFinding("a", ALLERGY);
    // The member is pending, so the finding's entry evaluates twice.
    scenario.ingestFacts("a", "p order rx:308182 1; w order rx:855332 9; n order rx:197805 9");
    assertThat(
            scenario
                .syncDevice("tablet", List.of(finding), 0)
                .packages()
                .getFirst()
                .advice()
                .recommendations())
        .hasSize(2);
    var actions = new ArrayList<>(scenario.createAcceptances("tablet"));
    actions.addAll(
        Collections.nCopies(2, finding.toBuilder().setKind(Action.Kind.RETRACT).build()));

    assertThat(sendActions(isOneSync, actions))
        .containsExactly("APPLIED", "APPLIED", "APPLIED", "UNKNOWN_OBSERVATION");

    assertThat(scenario.formatStanding("a", "drug-allergy")).isEqualTo("none");
    assertThat(scenario.listOpenReviews())
        .map(item -> item.review().action().action().getRecommendationId())
        .containsExactly("a:drug-allergy");
  }

  @Test
  void aFindingAcrossASplitReachesAChartOnlyThroughItsReview() {
    mergeMembers();
    Action finding = createFinding("a", ALLERGY);
    splitMembers();

    assertThat(sendActions(true, List.of(finding))).containsExactly("IDENTITY_CHANGED");
    assertThat(listFindings()).isEmpty();
    assertThatThrownBy(() -> resolveReview(ReviewResolution.newBuilder()))
        .hasMessageContaining("fileUnder or discard");

    resolveReview(ReviewResolution.newBuilder().setFileUnder("b"));
    assertThat(listFindings()).containsExactly("b tablet/1");

    assertThat(sendActions(true, List.of(finding.toBuilder().setKind(Action.Kind.RETRACT).build())))
        .containsExactly("IDENTITY_CHANGED");
    resolveReview(ReviewResolution.newBuilder().setFileUnder("b"));
    assertThat(listFindings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", ""})
  void aSplitDisputesOnlyTheFindingsOfTheMergedPeriodAndFlagsBoth(String ownerId) {
    scenario.ingestFacts("a", "pa order rx:308182 1");
    scenario.ingestFacts("b", "pb order rx:308182 1");
    sendActions(true, List.of(createFinding("a", STEROID), createFinding("b", STEROID)));
    mergeMembers();
    sendActions(true, List.of(createFinding("a", ALLERGY)));
    assertThat(listFindings()).containsExactly("a tablet/1", "a tablet/2", "a tablet/3");

    splitMembers();
    mergeMembers();
    splitMembers();

    assertThat(listFindings()).containsExactly("a tablet/1", "a tablet/3", "b tablet/2");
    assertThat(List.of("a", "b"))
        .allSatisfy(id ->
            assertThat(scenario.readAdvice(id).cannotAssess())
                .map(Advice.CannotAssess::ruleId)
                .contains("drug-allergy"));
    assertThat(scenario.syncDevice("tablet", List.of(), 0).notices()).isNotEmpty();

    resolveReview(
        ReviewResolution.newBuilder().setFileUnder(ownerId).setDiscard(ownerId.isEmpty()));

    assertThat(listFindings())
        .filteredOn(text -> text.endsWith("/3"))
        .isEqualTo(ownerId.isEmpty() ? List.of() : List.of(ownerId + " tablet/3"));
    for (String id : List.of("a", "b")) {
      assertThat(scenario.formatStanding(id, "drug-allergy").equals("none"))
          .as(id)
          .isEqualTo(!id.equals(ownerId));
      assertThat(scenario.readAdvice(id).cannotAssess()).isEmpty();
    }
  }

  private Action createFinding(String memberId, String notation) {
    PackageView shown =
        scenario.syncDevice("tablet", List.of(), 0).packages().stream()
            .filter(view -> view.advice().member().getMemberId().equals(memberId))
            .findFirst()
            .orElseThrow();
    return Action.newBuilder()
        .setKind(Action.Kind.OBSERVE)
        .setMemberId(memberId)
        .setPackageId(shown.issued().getPackageId())
        .setOccurredAt(scenario.getTime())
        .setObservation(VisitScenario.parseFinding(notation))
        .build();
  }

  private List<String> sendActions(boolean isOneSync, List<Action> actions) {
    return Lists.partition(actions, isOneSync ? actions.size() : 1).stream()
        .flatMap(batch -> scenario.syncDevice("tablet", batch, 0).results().stream())
        .map(result -> result.verdict().getReason().name())
        .toList();
  }

  private List<String> listFindings() {
    var effective = new ReadService.FactFilter(false, OptionalLong.empty());
    return Stream.of("a", "b")
        .flatMap(id ->
            scenario
                .ledger
                .getReads()
                .listFacts(Principal.ROOT, id, effective, ScenarioLedger.FIRST_PAGE)
                .items()
                .stream()
                .filter(view -> view.fact().getAuthor().equals("nurse"))
                .map(view -> id + " " + view.fact().getRecordId()))
        .toList();
  }

  /** Resolves the only open review, and resends that request. */
  private void resolveReview(ReviewResolution.Builder choice) {
    String reviewId = Iterables.getOnlyElement(scenario.listOpenReviews()).review().reviewId();
    for (int attempt = 0; attempt < 2; attempt++) {
      scenario
          .ledger
          .getReviews()
          .resolveReview(
              Principal.ROOT,
              reviewId,
              choice.setNote("asked the nurse").build(),
              OptionalLong.empty());
    }
  }

  private void mergeMembers() {
    applyChange(IdentityChange.newBuilder().setFromMemberId("b").setIntoMemberId("a"));
  }

  private void splitMembers() {
    var split =
        IdentityChange.newBuilder()
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId("a")
            .setIntoMemberId("b");
    scenario.readAdvice("a").member().getIdentifiersList().stream()
        .filter(id -> id.getPatientId().equals("b"))
        .forEach(split::addIdentifiers);
    applyChange(split);
  }

  private void applyChange(IdentityChange.Builder change) {
    scenario
        .ledger
        .getIdentity()
        .commitChange(Principal.ROOT, change.setChangeId("c" + scenario.getTime()).build());
  }
}
