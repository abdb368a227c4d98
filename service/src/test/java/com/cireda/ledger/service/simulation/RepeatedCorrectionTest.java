package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.SyncReply;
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
        var _ = ingestAndListNotices(formatCorrection(90), Long.MAX_VALUE);
      }
      // The notices, one per earlier action, are not requested.
      var _ = ingestAndListNotices(formatCorrection(20), Long.MAX_VALUE);
      rowCounts.add(countRows() - earlierRowCount);
      readCounts.add(countReads() - earlierReadCount);
    }

    assertThat(rowCounts.getLast()).as("written rows").isLessThan(2 * rowCounts.get(4));
    assertThat(readCounts.getLast()).as("reads").isLessThan(2 * readCounts.get(4));
    assertThat(scenario.listOpenReviews()).hasSize(40);
  }

  @Test
  void anOpenReviewAndANoticeShowEachCorrection() {
    acceptAlert();
    var reviewIds = new ArrayList<String>();
    for (int value = 21; value < 27; value++) {
      ExplainedReview notice = Iterables.getOnlyElement(correctResult(value));
      ExplainedReview item = Iterables.getOnlyElement(scenario.listOpenReviews());
      reviewIds.add(item.review().reviewId());
      assertThat(item.explanation().changes())
          .map(change -> (int) change.after().getRevision())
          .containsExactly(revision);
      assertThat(notice.explanation()).isEqualTo(item.explanation());
    }

    assertThat(reviewIds).doesNotHaveDuplicates();
    assertThatThrownBy(() -> resolveReview(scenario.ledger, reviewIds.get(4)))
        .hasFieldOrPropertyWithValue("code", LedgerException.Code.REVIEW_CHANGED);
  }

  @Test
  void aDeviceGetsEachNoticeOverSeveralSyncs() {
    long startTime = scenario.getTime();
    int roundCount = 34;
    for (int round = 0; round < roundCount; round++) {
      acceptAlert();
      var _ = correctResult(20);
    }
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.advanceCatalog(scenario.cluster.getLastPosition().index()));
    new ReviewIndexer(scenario.cluster.connectGateway(_ -> {})).indexNewItems();

    SyncReply first = scenario.syncDevice("tablet", List.of(), startTime);
    SyncReply second = scenario.syncDevice("tablet", List.of(), first.systemTime());

    assertThat(first.notices()).hasSize(500);
    assertThat(Iterables.concat(first.notices(), second.notices()))
        .map(notice ->
            tuple(notice.review().action().action().getSequence(), notice.review().systemTime()))
        .doesNotHaveDuplicates()
        .hasSize(roundCount * (roundCount + 1) / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void eachCorrectionGivesANoticeAndAnEventForEachAction(int pageLimit) {
    acceptAlert();
    var _ = correctResult(20);
    acceptAlert();
    IntStream.range(21, 24).forEach(this::correctResult);
    FeedCursor cursor = FeedCursor.ofTime(scenario.getTime() + 1);

    for (int value = 24; value < 27; value++) {
      assertThat(correctResult(value))
          .map(notice -> (int) notice.explanation().changes().getFirst().after().getRevision())
          .containsExactly(revision, revision);
    }

    List<FeedEvent> events = scenario.listUnderminedEvents(cursor, pageLimit);
    assertThat(events).map(FeedEvent::eventId).doesNotHaveDuplicates();
    assertThat(events)
        .map(event -> event.findAction().action().getSequence())
        .containsExactly(2L, 1L, 2L, 1L, 2L, 1L);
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

    assertThat(ingestAndListNotices(change, scenario.getTime())).hasSize(1);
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
    return ingestAndListNotices(formatCorrection(wholeValue), scenario.getTime());
  }

  private String formatCorrection(int wholeValue) {
    revision++;
    return "e lab loinc:33914-3 1 value=%d.%02d unit=mL/min revision=%d"
        .formatted(wholeValue, revision, revision);
  }

  private List<ExplainedReview> ingestAndListNotices(String fact, long noticesAfter) {
    scenario.ingestFacts("a", fact);
    return scenario.syncDevice("tablet", List.of(), noticesAfter).notices();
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
