package com.cireda.ledger.core.simulation;

import static com.cireda.ledger.core.service.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.api.Ledger;
import com.cireda.ledger.core.view.ExplainedReview;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cited result is corrected again and again. */
class RepeatedCorrectionTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private int revision;

  RepeatedCorrectionTest() {
    scenario.enrollMember("a");
    scenario.ingestFacts("a", "o order rx:860975 9");
    var _ = correctResult(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionCostsTheSameAfterManyEarlierOnes(boolean withdrawsAlert) {
    var rowCounts = new ArrayList<Long>();
    var readCounts = new ArrayList<Long>();
    for (int round = 0; round < 40; round++) {
      acceptAlert();
      long earlierRowCount = countRows();
      long earlierReadCount = countReads();
      if (withdrawsAlert) {
        var _ = correctResult(90);
      }
      var _ = correctResult(20);
      rowCounts.add(countRows() - earlierRowCount);
      readCounts.add(countReads() - earlierReadCount);
    }

    assertThat(rowCounts.getLast()).as("written rows").isLessThan(2 * rowCounts.get(4));
    assertThat(readCounts.getLast()).as("reads").isLessThan(2 * readCounts.get(4));
    assertThat(scenario.listOpenReviews()).hasSize(40);
  }

  @Test
  void anOpenReviewShowsEachCorrectionAndTheFirstThreeGiveNotices() {
    acceptAlert();
    var noticeCounts = new ArrayList<Integer>();
    var reviewIds = new ArrayList<String>();
    for (int value = 21; value < 27; value++) {
      noticeCounts.add(correctResult(value).size());
      ExplainedReview item = Iterables.getOnlyElement(scenario.listOpenReviews());
      reviewIds.add(item.review().reviewId());
      assertThat(item.explanation().changes())
          .map(change -> (int) change.after().getRevision())
          .containsExactly(revision);
    }

    assertThat(noticeCounts).containsExactly(1, 1, 1, 0, 0, 0);
    assertThat(reviewIds).doesNotHaveDuplicates();
    assertThatThrownBy(() -> resolveReview(scenario.ledger, reviewIds.get(4)))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.REVIEW_CHANGED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e lab loinc:33914-3 1 value=90 unit=mL/min revision=99",
        "e lab loinc:33914-3 1 retracted revision=99",
        "o order rx:860975 9 retracted revision=2"
      })
  void aWithdrawalAfterManyCorrectionsGivesANotice(String change) {
    var _ = openCorrectedReview();

    assertThat(ingestAndListNotices(change)).hasSize(1);
  }

  @Test
  void aCorrectionAfterTheResolutionOpensANewReview() {
    resolveReview(scenario.ledger, openCorrectedReview());

    assertThat(correctResult(28)).hasSize(1);
    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @Test
  void aCorrectionDuringTheResolutionOpensANewReview() {
    String reviewId = openCorrectedReview();

    resolveReview(
        new Ledger(scenario.cluster.connectGateway(_ -> {}, () -> correctResult(28))), reviewId);

    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  /** Returns the id of a review that has had five corrections. */
  private String openCorrectedReview() {
    acceptAlert();
    IntStream.range(21, 26).forEach(this::correctResult);
    return Iterables.getOnlyElement(scenario.listOpenReviews()).review().reviewId();
  }

  private static void resolveReview(Ledger ledger, String reviewId) {
    ledger.getReviews().resolveReview(ROOT, reviewId, "called", OptionalLong.empty());
  }

  private void acceptAlert() {
    List<Action> actions = scenario.createAcceptances("tablet");
    assertThat(scenario.syncDevice("tablet", actions, scenario.getTime()).results()).hasSize(1);
  }

  private List<ExplainedReview> correctResult(int wholeValue) {
    revision++;
    return ingestAndListNotices(
        "e lab loinc:33914-3 1 value=%d.%02d unit=mL/min revision=%d"
            .formatted(wholeValue, revision, revision));
  }

  private List<ExplainedReview> ingestAndListNotices(String fact) {
    long startTime = scenario.getTime();
    scenario.ingestFacts("a", fact);
    return scenario.syncDevice("tablet", List.of(), startTime).notices();
  }

  /** Makes every node apply the whole log. */
  private long countRows() {
    long rowCount = 0;
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.advanceCatalog(scenario.cluster.getLastPosition().index());
      rowCount += node.dumpRows().size();
    }
    return rowCount;
  }

  private long countReads() {
    return scenario.cluster.getNodes().stream()
        .mapToLong(SimulatedNode::getPartitionReadCount)
        .sum();
  }
}
