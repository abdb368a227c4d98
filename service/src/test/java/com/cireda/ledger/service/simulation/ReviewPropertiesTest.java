package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.outbound.FeedCursor;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.reviews.ReviewIndexer;
import com.cireda.ledger.service.reviews.ReviewService;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.FeedEvent;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.QueueItem;
import com.cireda.ledger.service.view.ReviewView;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corrections and resolutions, while merges and splits move the cited facts among members. */
class ReviewPropertiesTest {
  private static final List<String> MEMBER_IDS = List.of("a", "m", "y", "z");
  private static final Identifier CITED_IDENTIFIER =
      Identifier.newBuilder().setSourceId("clinic").setPatientId("m").build();

  /** {@code reviewStep} is the step that opened the review that the notice names. */
  private record Notice(long sequence, ReviewItem.Cause cause, int reviewStep) {}

  private record Step(List<Notice> notices, Multiset<Notice> events) {}

  private ScenarioLedger scenario;

  /**
   * An action is in the queue, once, exactly if its device has a notice after its resolution.
   * Engine version 4 stores each cause with its notice and event, and so is the reference for the
   * derived ones.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "4, false", "5, true", "6, true"})
  void actionHasOneOpenReviewWithItsLatestCause(long seed, boolean correctsDuringResolutions)
      throws IOException {
    scenario = new ScenarioLedger(4, BundleUpgradeTest.readRules("0.4.0"));
    List<Step> expected = runSteps(seed, correctsDuringResolutions);
    scenario = new ScenarioLedger();

    assertThat(runSteps(seed, correctsDuringResolutions)).containsExactlyElementsOf(expected);
  }

  private List<Step> runSteps(long seed, boolean correctsDuringResolutions) {
    ReviewService reviews = scenario.ledger.getReviews();
    var stepsByStartTime = new TreeMap<Long, Integer>();
    var steps = new ArrayList<Step>();
    var random = new Random(seed);
    var indexer = new ReviewIndexer(scenario.cluster.connectGateway(_ -> {}));
    var noticesBySequence = new TreeMap<Long, ExplainedReview>();
    var pages = new ArrayList<Page<QueueItem>>();
    MEMBER_IDS.forEach(scenario::enrollMember);
    scenario.ingestFacts("m", "e lab loinc:33914-3 2 value=24; d fill rx:860975 5");
    for (int step = 2; step < 90; step++) {
      long startTime = scenario.getTime();
      stepsByStartTime.put(startTime, step);
      int choice = random.nextInt(10);
      if (choice < 3) {
        moveCitedFacts(random, "change" + step);
      } else if (choice < 7 && !noticesBySequence.isEmpty()) {
        Long sequence =
            List.copyOf(noticesBySequence.keySet()).get(random.nextInt(noticesBySequence.size()));
        int revision = step;
        var isCorrectionDue = new AtomicBoolean(correctsDuringResolutions && random.nextBoolean());
        Runnable beforeSubmit =
            () -> {
              if (isCorrectionDue.getAndSet(false)) {
                correctResult(revision);
                scenario.syncDevice("tablet", List.of(), scenario.getTime());
              }
            };
        new Ledger(scenario.cluster.connectGateway(_ -> {}, beforeSubmit))
            .getReviews()
            .resolveReview(
                ROOT,
                noticesBySequence.remove(sequence).review().reviewId(),
                "Called.",
                OptionalLong.of(startTime));
      } else {
        if (step < 10 || choice == 9) {
          scenario.syncDevice("tablet", scenario.createAcceptances("tablet"), startTime);
        }
        correctResult(step);
      }
      scenario.syncDevice("tablet", List.of(), scenario.getTime());
      long unindexedCount = reviews.countOpenReviews(ROOT);
      scenario
          .cluster
          .getNodes()
          .forEach(node -> node.advanceCatalog(scenario.cluster.getLastPosition().index()));
      indexer.indexNewItems();
      steps.add(new Step(new ArrayList<>(), HashMultiset.create()));
      for (ExplainedReview notice : scenario.syncDevice("tablet", List.of(), startTime).notices()) {
        noticesBySequence.put(getSequence(notice), notice);
        steps.getLast().notices().add(createNotice(notice.review(), stepsByStartTime));
      }
      for (FeedEvent event : scenario.listUnderminedEvents(FeedCursor.ofTime(startTime + 1), 3)) {
        ReviewView review = ((FeedEvent.Reviewed) event.content()).review();
        steps.getLast().events().add(createNotice(review, stepsByStartTime));
      }

      Map<Long, Long> updateTimes = collectUpdateTimes(scenario.listOpenReviews());
      assertThat(updateTimes)
          .as("step %d", step)
          .isEqualTo(collectUpdateTimes(noticesBySequence.values()));
      assertThat(reviews.countOpenReviews(ROOT))
          .isEqualTo(unindexedCount)
          .isEqualTo(noticesBySequence.size());
      pages.add(listReviews(scenario.getTime()));
    }
    pages.forEach(page -> assertThat(listReviews(page.asOf())).isEqualTo(page));
    assertThat(scenario.cluster.getNodes().stream().map(SimulatedNode::dumpRows).distinct().count())
        .as("distinct replica contents")
        .isOne();
    return steps;
  }

  private static Notice createNotice(
      ReviewView review, NavigableMap<Long, Integer> stepsByStartTime) {
    long raisedAt = Long.parseLong(review.reviewId().split("\\.", 2)[0], 16);
    return new Notice(
        review.action().action().getSequence(),
        review.cause(),
        stepsByStartTime.lowerEntry(raisedAt).getValue());
  }

  private void correctResult(int revision) {
    scenario.ingestFacts(
        "m", "e lab loinc:33914-3 2 value=24.%d1 revision=%d".formatted(revision, revision));
  }

  /** Merges their member into another, or splits them to a merged member or its survivor. */
  private void moveCitedFacts(Random random, String changeId) {
    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(ROOT, OptionalLong.empty());
    var members = new ArrayList<>(MEMBER_IDS.stream().map(snapshot::getMember).toList());
    Collections.shuffle(members, random);
    Member holder =
        members.stream()
            .filter(member -> member.getIdentifiersList().contains(CITED_IDENTIFIER))
            .findAny()
            .orElseThrow();
    members.remove(holder);
    Member survivor = members.getFirst();
    while (!survivor.getMergedInto().isEmpty()) {
      survivor = snapshot.getMember(survivor.getMergedInto());
    }
    var change =
        IdentityChange.newBuilder()
            .setChangeId(changeId)
            .setFromMemberId(holder.getMemberId())
            .setIntoMemberId(
                (survivor.equals(holder) ? members.getFirst() : survivor).getMemberId());
    if (!members.getFirst().getMergedInto().isEmpty()) {
      change.setKind(IdentityChange.Kind.SPLIT).addIdentifiers(CITED_IDENTIFIER);
    }
    scenario.ledger.getIdentity().commitChange(ROOT, change.build());
  }

  private Page<QueueItem> listReviews(long asOf) {
    return scenario
        .ledger
        .getReviews()
        .listReviews(ROOT, "", false, new PageRequest(OptionalLong.of(asOf), "", 200));
  }

  /** Throws if an action has two reviews. */
  private static Map<Long, Long> collectUpdateTimes(Collection<ExplainedReview> items) {
    return items.stream()
        .collect(
            Collectors.toMap(ReviewPropertiesTest::getSequence, item -> item.review().updatedAt()));
  }

  private static long getSequence(ExplainedReview item) {
    return item.review().action().action().getSequence();
  }
}
