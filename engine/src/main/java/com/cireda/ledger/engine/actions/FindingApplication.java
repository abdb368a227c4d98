package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.evaluation.MemberEvaluation;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.UnreadEvidence;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.engine.writes.FeedIndexer;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.ReviewItems;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Applies one sync's actions on one member if they include findings. The findings are decided and
 * stored first. A subclass orders their evaluations against the decisions.
 */
abstract sealed class FindingApplication
    permits StepwiseFindingApplication, LegacyFindingApplication {
  /** The member's next state, and a verdict per citation. */
  record Result(FlatState state, List<Verdict> verdicts) {}

  final MemberStore store;
  final ApplyContext context;
  final DeviceAuthors authors;
  final String deviceId;
  final String memberId;

  /** In sequence order, like the indexes of the next two fields. */
  final List<FlatCitation> citations;

  final Verdict[] verdicts;

  /** A referred finding has the index of the member's next finding, or the citations' count. */
  final NavigableMap<Integer, List<Fact>> factsByIndex = new TreeMap<>();

  private final Evaluator evaluator;
  private final FlatMemberSync sync;

  /** The store does not show this entry's writes. */
  private final Map<VersionId, RecommendationVersion> writtenVersions = new HashMap<>();

  FindingApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync) {
    this.store = store;
    this.evaluator =
        evaluator.withVersionListener(
            version -> writtenVersions.put(VersionId.of(version), version));
    this.context = context;
    this.deviceId = deviceId;
    this.sync = sync;
    authors = DeviceAuthors.of(catalog, deviceId, context.systemTime());
    memberId = Keys.decodeId(sync.memberKey());
    citations = sync.citations().reversed();
    verdicts = new Verdict[citations.size()];
  }

  /**
   * Adds {@link #factsByIndex} to {@code timeline}, gives each decision its verdict, and returns
   * the member's next state.
   */
  abstract FlatState applyInOrder(MemberStore.Head head, Timeline timeline);

  /** The member must be enrolled. */
  Result applyActions() {
    Member member = Objects.requireNonNull(store.getHead(memberId)).member();
    var head = new MemberStore.Head(member, evaluator.refreshState(memberId, context));
    var state = new AtomicReference<FlatState>();
    evaluator
        .getCharts()
        .visitTimeline(
            memberId,
            context.environment(),
            timeline -> {
              decideFindings(head, timeline);
              storeFacts();
              state.set(applyInOrder(head, timeline));
            });
    return new Result(Objects.requireNonNull(state.get()), Arrays.asList(verdicts).reversed());
  }

  Revalidation createRevalidation(FlatState state) {
    return new Revalidation(
        ByteSpan.ofText(deviceId),
        context,
        state,
        store.readHead(sync.memberKey()).latest(),
        time -> store.readEvent(sync.memberKey(), time),
        authors.assignments()::getClinicianId);
  }

  private void decideFindings(MemberStore.Head head, Timeline timeline) {
    Revalidation revalidation = createRevalidation(FlatState.of(head.state()));
    var recorder =
        new FindingRecorder(authors, context, deviceId, sync, timeline.getRecords().values());
    Iterator<DecidedAction> findings =
        sync.unpackFindings(Collections.nCopies(verdicts.length, Verdict.getDefaultInstance()))
            .iterator();
    var referred = new ArrayDeque<>(sync.referredFindings());
    for (int index = 0; index < citations.size(); index++) {
      if (!citations.get(index).isFinding()) {
        continue;
      }
      Action action = findings.next().getAction();
      while (!referred.isEmpty() && referred.getFirst().getSequence() < action.getSequence()) {
        recorder.markAction(referred.removeFirst());
      }
      // The gateway refers a retraction to its own member if its finding was filed under another.
      boolean isMoved =
          !referred.isEmpty() && referred.getFirst().getSequence() == action.getSequence();
      if (isMoved) {
        referred.removeFirst();
      }
      verdicts[index] = revalidation.decideVerdict(citations.get(index));
      if (verdicts[index].getReason() == Verdict.Reason.APPLIED) {
        verdicts[index] =
            isMoved
                ? FindingRecorder.IN_DOUBT
                : recorder.applyAction(action, head.state().getIdentityVersion());
      }
      // The gateway refers the findings of a merged member to its survivor.
      if (recorder.awaitsReview(action, verdicts[index])
          && head.member().getMergedInto().isEmpty()) {
        recorder.markAction(action);
      }
      factsByIndex.put(index, recorder.drainFacts());
    }
    referred.forEach(recorder::markAction);
    factsByIndex.put(citations.size(), recorder.drainFacts());
    factsByIndex.values().removeIf(List::isEmpty);
  }

  /** Appends the facts to the stored chart, and replaces each by its stored form. */
  private void storeFacts() {
    if (!factsByIndex.isEmpty()) {
      ChartBlock block =
          ChartBlock.newBuilder().addAllFacts(Iterables.concat(factsByIndex.values())).build();
      Iterator<Fact> stored =
          evaluator.getCharts().appendMoved(memberId, block, context).getFactsList().iterator();
      factsByIndex.replaceAll(
          (_, facts) -> ImmutableList.copyOf(Iterators.limit(stored, facts.size())));
    }
  }

  /** Extends {@code timeline}, and returns whether {@code facts} can change an evaluation. */
  boolean addFacts(List<Fact> facts, Timeline timeline) {
    timeline.addBlock(
        ChartBlock.newBuilder().setSystemTime(context.systemTime()).addAllFacts(facts).build(),
        _ -> true);
    return facts.stream()
        .anyMatch(fact -> isRetraction(fact) || context.environment().rules().isRelevant(fact));
  }

  static boolean isRetraction(Fact fact) {
    return fact.getStatus() != Fact.Status.ACTIVE;
  }

  /** Other reviews come from stored events, which lack this sync's decisions. */
  void raiseUnderminedDecisions() {
    var undermined = new ArrayList<Verdict>();
    for (int index = 0; index < citations.size(); index++) {
      undermined.addFirst(
          isUndermined(index)
              ? Verdict.getDefaultInstance()
              : Verdict.newBuilder().setReason(Verdict.Reason.INVALID).build());
    }
    for (DecidedAction action : sync.unpackActions(undermined)) {
      if (action.getVerdict().getReason() == Verdict.Reason.APPLIED) {
        context
            .reviews()
            .addItems(
                ReviewItems.newBuilder()
                    .setMemberId(memberId)
                    .addItems(
                        ReviewItem.newBuilder()
                            .setCause(ReviewItem.Cause.RETRACTION)
                            .setDeviceId(deviceId)
                            .setActionTime(context.systemTime())
                            .setAction(action))
                    .build());
      }
    }
  }

  private boolean isUndermined(int index) {
    FlatCitation citation = citations.get(index);
    if (citation.isFinding() || !Verdict.getDefaultInstance().equals(verdicts[index])) {
      return false;
    }
    List<RecordKey> retractedKeys =
        factsByIndex.tailMap(index).values().stream()
            .flatMap(List::stream)
            .filter(FindingApplication::isRetraction)
            .map(RecordKey::of)
            .toList();
    return !retractedKeys.isEmpty()
        && readVersion(
                RecommendationState.newBuilder()
                    .setRuleId(citation.ruleId())
                    .setVersion(citation.version())
                    .build())
            .getSupportingList()
            .stream()
            .map(RecordKey::of)
            .anyMatch(retractedKeys::contains);
  }

  MemberEvaluation createEvaluation(MemberStore.Head current, Timeline timeline) {
    MemberStore.Head head = backdateEvaluation(current);
    Environment environment = context.environment();
    return new MemberEvaluation(
        environment,
        context.getFreshness(head.member()),
        this::readVersion,
        () -> UnreadEvidence.isCited(store.getReader(), head, timeline, environment),
        head,
        timeline,
        Set.of(Cause.FACTS));
  }

  List<Fact> listRelevantFacts(Timeline timeline) {
    return timeline.listEffective(context.environment().rules()::isRelevant);
  }

  /** Raises the stored actions that this sync's retractions undermine. */
  void raiseUnderminedActions(MemberStore.Head before, EvaluationResult result, Timeline timeline) {
    context.reviews().addAfterRetractions(backdateEvaluation(before), result.getState(), timeline);
  }

  /** The findings must count as new, even if this entry has evaluated the member without them. */
  private MemberStore.Head backdateEvaluation(MemberStore.Head head) {
    MemberState.Builder state = head.state().toBuilder();
    state
        .getEvaluationBuilder()
        .setSystemTime(Math.min(state.getEvaluation().getSystemTime(), context.systemTime() - 1));
    return new MemberStore.Head(head.member(), state.build());
  }

  /**
   * Writes {@code result} and returns the new state.
   *
   * @param confirmers by rule id, the clinician for whom its new version continues the standing one
   * @param keepsDecision whether this device's decision on a continued version applies to the next
   */
  MemberState writeEvaluation(
      MemberStore.Head head,
      EvaluationResult result,
      Map<String, String> confirmers,
      Predicate<RecommendationState> keepsDecision) {
    MemberState.Builder next =
        evaluator.writeEvaluation(head.member(), result, context).toBuilder().clearContinuations();
    for (RecommendationState.Builder item : next.getRecommendationsBuilderList()) {
      RecommendationState before = Recommendations.findStanding(head.state(), item.getRuleId());
      if (before == null || item.hasWithdrawal()) {
        continue;
      }
      Continuation earlier =
          Recommendations.findContinuation(head.state(), item.getRuleId(), before.getVersion());
      String clinicianId = confirmers.get(item.getRuleId());
      if (item.getVersion() == before.getVersion()) {
        Optional.ofNullable(earlier).ifPresent(next::addContinuations);
      } else if (clinicianId != null) {
        next.addContinuationsBuilder()
            .setRuleId(item.getRuleId())
            .setDeviceId(deviceId)
            .setClinicianId(clinicianId)
            .setVersion(item.getVersion())
            .setFirstVersion(
                earlier != null
                        && earlier.getDeviceId().equals(deviceId)
                        && earlier.getClinicianId().equals(clinicianId)
                    ? earlier.getFirstVersion()
                    : before.getVersion());
        if (before.getDecision().getDeviceId().equals(deviceId) && keepsDecision.test(before)) {
          int version = item.getVersion();
          item.clear().mergeFrom(before).setVersion(version);
          ((FeedIndexer) context.writer()).putStanding(memberId, item.build());
        }
      }
    }
    return next.build();
  }

  RecommendationVersion readVersion(RecommendationState state) {
    RecommendationVersion written = writtenVersions.get(VersionId.of(memberId, state));
    return written != null ? written : store.getVersion(memberId, state);
  }
}
