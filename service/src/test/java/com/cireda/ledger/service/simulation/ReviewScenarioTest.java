package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.evaluation.InheritanceRead;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.view.ExplainedReview;
import com.cireda.ledger.service.view.Explanation;
import com.cireda.ledger.service.view.ReviewView;
import com.cireda.ledger.service.view.SyncReply;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reviews, notices and explanations of actions on {@code metformin-renal}. */
class ReviewScenarioTest {
  private static final String EGFR = "e lab loinc:33914-3 2 ";

  private final ScenarioLedger scenario = new ScenarioLedger();

  @BeforeEach
  void createAlert() {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", EGFR + "value=24; d fill rx:860975 5");
  }

  @Test
  void laterCauseUpdatesTheOpenReviewAndReopensAResolvedOne() {
    acceptAlerts();
    for (String correction : List.of("value=26 revision=2", "value=27 revision=3")) {
      assertThat(sendAndReadNotices("m", EGFR + correction)).hasSize(1);
    }

    ExplainedReview open = Iterables.getOnlyElement(scenario.listOpenReviews());
    assertThat(open.explanation().changes())
        .map(change -> change.after().getValue())
        .containsExactly(27.0);
    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isOne();

    scenario
        .ledger
        .getReviews()
        .resolveReview(ROOT, open.review().reviewId(), "Called.", OptionalLong.empty());
    assertThat(sendAndReadNotices("m", EGFR + "retracted revision=4")).hasSize(1);
    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractionRaisesAReviewAfterTheRulesStoppedReadingTheFact(boolean mergesFirst) {
    acceptAlerts();
    var codeMap = CodeMap.newBuilder();
    codeMap.addMappingsBuilder().setSystem("LOINC").setCode("33914-3");
    scenario.ledger.getTerminology(null).putCodeMap(ROOT, "clinic", codeMap.build());
    assertThat(scenario.formatStanding("m", "metformin-renal")).isEqualTo("none");
    if (mergesFirst) {
      mergeMember();
    }

    var _ = sendAndReadNotices("m", EGFR + "retracted revision=2");

    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @Test
  void actionHasOneOpenReviewAfterItsFactsMovedToAnotherMember() {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");
    mergeMember();
    var _ = sendAndReadNotices("m", EGFR + "retracted revision=3");

    assertThat(Iterables.getOnlyElement(scenario.listOpenReviews()).explanation().changes())
        .singleElement()
        .matches(change -> change.after() == null);
    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isOne();
  }

  @Test
  void resolutionOfAReviewThatChangedAfterItWasReadIsRefused() {
    acceptAlerts();
    String reviewId =
        sendAndReadNotices("m", EGFR + "value=26 revision=2").getFirst().review().reviewId();
    var seenAt = OptionalLong.of(scenario.getTime());
    var _ = sendAndReadNotices("m", EGFR + "retracted revision=3");
    var reviews = scenario.ledger.getReviews();

    assertThatThrownBy(() -> reviews.resolveReview(ROOT, reviewId, "Harmless.", seenAt))
        .hasMessageContaining("gained a cause");
    assertThat(scenario.listOpenReviews()).hasSize(1);

    reviews.resolveReview(ROOT, reviewId, "Called.", OptionalLong.of(scenario.getTime()));
    assertThat(scenario.listOpenReviews()).isEmpty();
  }

  @Test
  void resolutionWithoutAsOfClosesNoUnseenCause() {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");
    for (String revision : List.of("value=27 revision=3", "retracted revision=4")) {
      String outdatedId = readOpenReview().reviewId();
      var _ = sendAndReadNotices("m", EGFR + revision);

      assertThatThrownBy(() -> resolveWithoutAsOf(scenario.ledger, outdatedId))
          .hasMessageContaining("gained a cause");
    }
    String currentId = readOpenReview().reviewId();

    long resolvedAt = resolveWithoutAsOf(scenario.ledger, currentId);

    assertThat(scenario.listOpenReviews()).isEmpty();
    assertThat(resolveWithoutAsOf(scenario.ledger, currentId)).isEqualTo(resolvedAt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void causeBetweenTheCheckAndTheCommitOfAResolutionOpensAReview(boolean mergesFirst) {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");
    if (mergesFirst) {
      mergeMember();
    }

    resolveDuring(() -> sendAndReadNotices("m", EGFR + "value=27 revision=3"));

    assertThat(scenario.listOpenReviews()).hasSize(1);
    var _ = sendAndReadNotices("m", EGFR + "retracted revision=4");
    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isOne();
    resolveWithoutAsOf(scenario.ledger, readOpenReview().reviewId());
    assertThat(scenario.listOpenReviews()).isEmpty();
  }

  @Test
  void resolutionIsCheckedAgainIfTheFactsMoveBeforeItsCommit() {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");

    assertThatThrownBy(() ->
            resolveDuring(() -> {
              mergeMember();
              var _ = sendAndReadNotices("m", EGFR + "retracted revision=3");
            }))
        .hasMessageContaining("gained a cause");
  }

  @Test
  void actionHasOneOpenReviewAfterItsFactsPassedManyMembers() {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");
    for (int index = 0; index < 40; index++) {
      mergeMember(index == 0 ? "m" : "survivor" + index, "survivor" + (index + 1));
    }

    ExplainedReview notice =
        Iterables.getOnlyElement(sendAndReadNotices("m", EGFR + "retracted revision=3"));

    assertThat(readOpenReview().updatedAt()).isEqualTo(notice.review().updatedAt());
    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isOne();
  }

  @Test
  void laggingReplicaInheritsNoActionFromAfterTheMerge() {
    acceptAlerts();
    mergeMember();
    SimulatedLog.Entry merge = scenario.cluster.getLog().listEntries().getLast();
    SimulatedNode node = scenario.cluster.pickNode();
    node.advanceCatalog(merge.position().index());
    List<Read> imports =
        merge.slices().values().stream()
            .flatMap(slice ->
                Partition.listImports(node.getCatalog(), merge.position().systemTime(), slice)
                    .stream())
            .filter(InheritanceRead.class::isInstance)
            .toList();
    List<List<Row>> expected = scenario.cluster.readReplicas(merge.position().index(), imports);
    splitMember("survivor", "m", "clinic");

    acceptAlerts();

    assertThat(scenario.cluster.readReplicas(scenario.cluster.getLastPosition().index(), imports))
        .isNotEmpty()
        .usingRecursiveComparison()
        .isEqualTo(expected);
  }

  /** Each of {@code merges} is a member and its survivor. The split moves the facts to t. */
  @ParameterizedTest
  @ValueSource(strings = {"tm", "mt", "ms st", "ms ts", "ts ms"})
  void retractionOpensAReviewAfterMergesRepairedASplit(String merges) {
    acceptAlerts();
    scenario.enrollMember("s");
    splitMember("m", "t", "clinic");
    for (String pair : merges.split(" ", -1)) {
      commitMerge(pair.substring(0, 1), pair.substring(1));
    }
    resolveWithoutAsOf(scenario.ledger, readOpenReview().reviewId());

    assertThat(sendAndReadNotices("m", EGFR + "retracted revision=2")).hasSize(1);
    assertThat(scenario.listOpenReviews()).hasSize(1);
  }

  @Test
  void openReviewShowsALaterSplit() {
    acceptAlerts();
    var _ = sendAndReadNotices("m", EGFR + "value=26 revision=2");
    splitMember("m", "other", "home");
    var _ = sendAndReadNotices("m", EGFR + "value=27 revision=3");

    assertThat(scenario.listOpenReviews())
        .map(item -> item.review().cause())
        .containsExactly(ReviewItem.Cause.SPLIT);
  }

  @Test
  void longNotesDisplaceNoOtherAction() {
    long acceptedAt = acceptAlerts();
    Action verbose =
        scenario.createAcceptances("other").getFirst().toBuilder()
            .setNote("n".repeat(16_000))
            .build();
    scenario.syncDevice("other", Collections.nCopies(300, verbose), 0);
    scenario.ingestFacts("m", EGFR + "retracted revision=2");

    assertThat(scenario.syncDevice("tablet", List.of(), acceptedAt).notices()).hasSize(1);
    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isEqualTo(301);
  }

  @Test
  void repeatedMergesCountNoActionAsOmitted() {
    Action action =
        scenario.createAcceptances("tablet").getFirst().toBuilder()
            .setNote("n".repeat(200))
            .build();
    scenario.syncDevice("tablet", Collections.nCopies(900, action), 0);
    scenario.enrollMember("survivor");
    commitMerge("m", "survivor");
    for (int round = 0; round < 20; round++) {
      splitMember("survivor", "m", "lab", "pharmacy", "clinic", "claims", "adt", "home");
      commitMerge("m", "survivor");
    }

    scenario.ingestFacts("m", EGFR + "retracted revision=2");

    assertThat(scenario.syncDevice("tablet", List.of(), scenario.getTime()).notices()).isNotEmpty();
    assertThat(scenario.listOpenReviews()).allMatch(review -> review.review().omittedCount() == 0);
  }

  @Test
  void noticesPastOneReplyArriveWithTheNextSync() {
    long afterTime = undermineActions(510);

    SyncReply first = scenario.syncDevice("tablet", List.of(), afterTime);
    SyncReply second = scenario.syncDevice("tablet", List.of(), first.systemTime());

    assertThat(first.notices()).hasSize(500);
    assertThat(Iterables.concat(first.notices(), second.notices()))
        .map(notice -> notice.review().reviewId())
        .doesNotHaveDuplicates()
        .hasSize(510);
    assertThat(scenario.syncDevice("tablet", List.of(), second.systemTime()).notices()).isEmpty();
  }

  @Test
  void syncFailsIfTheEntryWithItsRemainingNoticesIsVoid() {
    long afterTime = undermineActions(510);
    SimulatedLog log = scenario.cluster.getLog();
    log.setGatewayCondition(proposal -> proposal.countSlices() > 0);

    assertThatThrownBy(() -> scenario.syncDevice("tablet", List.of(), afterTime))
        .hasMessageContaining("not ready");

    log.setGatewayCondition(_ -> true);
    SyncReply resent = scenario.syncDevice("tablet", List.of(), afterTime);
    assertThat(resent.notices()).hasSize(500);
    assertThat(scenario.syncDevice("tablet", List.of(), resent.systemTime()).notices()).hasSize(10);
  }

  /** Returns a system time before the first notice. */
  private long undermineActions(int actionCount) {
    for (int revision = 2; revision < 2 + actionCount; revision++) {
      acceptAlerts();
      scenario.ingestFacts("m", "d fill rx:860975 5 revision=" + revision);
    }
    long afterTime = scenario.getTime();
    scenario.ingestFacts("m", EGFR + "retracted revision=2");
    return afterTime;
  }

  @Test
  void countIncludesEveryUnindexedConflict() {
    List<Action> outdated = scenario.createAcceptances("tablet");
    scenario.ingestFacts("m", EGFR + "retracted revision=2");
    for (int syncCount = 0; syncCount < 100; syncCount++) {
      scenario.syncDevice("tablet", outdated, 0);
    }

    assertThat(scenario.ledger.getReviews().countOpenReviews(ROOT)).isEqualTo(100);
  }

  /** The rule reads no result that is older than a year. */
  @Test
  @KnownIssue(value = "RD45", failure = "records that explain the withdrawal")
  void withdrawalIsNotExplainedByAnOldResultOfItsBatch() {
    List<Action> outdated = scenario.createAcceptances("tablet");
    scenario.ingestFacts("m", "f lab loinc:33914-3 1 value=80; o lab loinc:33914-3 900 value=70");

    assertThat(scenario.syncDevice("tablet", outdated, 0).explanations().get(1L).changes())
        .as("records that explain the withdrawal")
        .map(change -> change.after().getRecordId())
        .containsExactly("f");
  }

  @Test
  void withdrawalIsExplainedOnlyByFactsOfItsRule() {
    List<Action> outdated = scenario.createAcceptances("tablet");
    scenario.ingestFacts("m", "f lab loinc:33914-3 1 value=80; k lab loinc:2823-3 1 value=4");

    assertThat(scenario.syncDevice("tablet", outdated, 0).explanations().get(1L).changes())
        .map(change -> change.after().getRecordId())
        .containsExactly("f");
  }

  @Test
  void reviewsListTheChangesThatASyncPastItsReadLimitLeftUnknown() {
    var outdated = new ArrayList<Action>();
    for (int revision = 2; revision < 82; revision += 2) {
      outdated.addAll(scenario.createAcceptances("tablet"));
      scenario.ingestFacts("m", EGFR + "value=24 revision=" + revision);
    }
    scenario.ingestFacts("m", EGFR + "retracted revision=100");
    // Each action cites another version, so each explanation reads this chart of 4.8 MB.
    scenario.ingestFacts(
        "m",
        IntStream.range(0, 300)
            .mapToObj(index -> "r" + index + " procedure cpt:99213 1 display=" + "d".repeat(16_000))
            .collect(Collectors.joining("; ")));

    Map<Long, Explanation> explanations = scenario.syncDevice("tablet", outdated, 0).explanations();

    assertThat(explanations.get(1L).areChangesUnknown()).isFalse();
    assertThat(explanations.get(40L).areChangesUnknown()).isTrue();
    assertThat(explanations.values())
        .allMatch(
            explanation -> explanation.areChangesUnknown() == explanation.changes().isEmpty());
    assertThat(scenario.listOpenReviews())
        .hasSize(40)
        .allMatch(review -> review.explanation().changes().size() == 1);
  }

  private ReviewView readOpenReview() {
    return Iterables.getOnlyElement(scenario.listOpenReviews()).review();
  }

  private static long resolveWithoutAsOf(Ledger ledger, String reviewId) {
    return ledger.getReviews().resolveReview(ROOT, reviewId, "Called.", OptionalLong.empty());
  }

  /** Resolves the open review, and runs {@code concurrentWrite} before its first proposal. */
  private void resolveDuring(Runnable concurrentWrite) {
    String reviewId = readOpenReview().reviewId();
    var hasRun = new AtomicBoolean();
    Runnable beforeSubmit =
        () -> {
          if (!hasRun.getAndSet(true)) {
            concurrentWrite.run();
          }
        };
    resolveWithoutAsOf(
        new Ledger(scenario.cluster.connectGateway(_ -> {}, beforeSubmit)), reviewId);
  }

  private void mergeMember() {
    mergeMember("m", "survivor");
  }

  private void mergeMember(String memberId, String survivorId) {
    scenario.enrollMember(survivorId);
    commitMerge(memberId, survivorId);
  }

  private void commitMerge(String memberId, String survivorId) {
    scenario
        .ledger
        .getIdentity()
        .commitChange(
            ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge-" + scenario.getTime())
                .setFromMemberId(memberId)
                .setIntoMemberId(survivorId)
                .build());
  }

  private void splitMember(String memberId, String targetId, String... movedSourceIds) {
    var split =
        IdentityChange.newBuilder()
            .setChangeId("split-" + scenario.getTime())
            .setKind(IdentityChange.Kind.SPLIT)
            .setFromMemberId(memberId)
            .setIntoMemberId(targetId);
    for (String sourceId : movedSourceIds) {
      split.addIdentifiersBuilder().setSourceId(sourceId).setPatientId("m");
    }
    scenario.ledger.getIdentity().commitChange(ROOT, split.build());
  }

  private long acceptAlerts() {
    return scenario
        .syncDevice("tablet", scenario.createAcceptances("tablet"), scenario.getTime())
        .systemTime();
  }

  private List<ExplainedReview> sendAndReadNotices(String patientId, String facts) {
    long afterTime = scenario.getTime();
    scenario.ingestFacts(patientId, facts);
    return scenario.syncDevice("tablet", List.of(), afterTime).notices();
  }
}
