package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ReviewItem.Cause;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.ReviewView;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of conflicts is flat unless its actions are large, or its entry raises other items. */
class ConflictRowTest {
  private final ScenarioLedger scenario = new ScenarioLedger();
  private Action conflicting;

  @BeforeEach
  void decideOnAnotherDevice() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "d order rx:860975 30; e lab loinc:33914-3 5 value=24");
    conflicting = scenario.createAcceptances("second").getFirst();
    scenario.syncDevice("first", scenario.createAcceptances("first"), Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 5000})
  void eachConflictIsListedAsItsDeviceSentIt(int noteLength) {
    Action rejected = conflicting.toBuilder().setRecommendationVersion(9).build();
    Action noted = conflicting.toBuilder().setNote("n".repeat(noteLength)).build();

    List<ActionView> results =
        scenario
            .syncDevice("second", List.of(noted, rejected, conflicting), Long.MAX_VALUE)
            .results();

    assertThat(listReviews())
        .map(ReviewView::action)
        .map(view -> tuple(view.action().toBuilder().setMemberId("m").build(), view.verdict()))
        .containsExactly(
            tuple(results.getFirst().action(), results.getFirst().verdict()),
            tuple(results.getLast().action(), results.getLast().verdict()));
  }

  @Test
  void aConflictAndARetractionOfOneEntryAreBothListed() {
    scenario.ingestFacts("m", "e lab loinc:33914-3 5 retracted revision=2");

    long syncTime =
        scenario.syncDevice("second", List.of(conflicting), Long.MAX_VALUE).systemTime();

    assertThat(listReviews())
        .map(review -> tuple(review.cause(), review.action().deviceId(), review.systemTime()))
        .containsExactlyInAnyOrder(
            tuple(Cause.CONFLICT, "second", syncTime), tuple(Cause.RETRACTION, "first", syncTime));
  }

  private List<ReviewView> listReviews() {
    return scenario.listOpenReviews().stream().map(ExplainedReview::review).toList();
  }
}
