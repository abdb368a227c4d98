package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.ActionBatch;
import com.cireda.ledger.core.model.Cause;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Continuation;
import com.cireda.ledger.core.model.DecidedAction;
import com.cireda.ledger.core.model.EvaluationResult;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.ReviewItem;
import com.cireda.ledger.core.model.ReviewItems;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.timeline.Findings;
import com.cireda.ledger.core.timeline.RecordKey;
import com.cireda.ledger.core.timeline.Timeline;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Applies one sync's actions on one member if they include findings. The findings enter the chart
 * together, and one evaluation follows. A decision is judged after that evaluation if the findings
 * before it change its recommendation's conclusion, and otherwise before it.
 */
final class FindingApplication {
  /** Bounds the time of one entry. Later decisions are judged after all findings. */
  private static final int MAX_PREVIEW_COUNT = 16;

  /** The member's next state, and a verdict per citation. */
  record Result(FlatState state, List<Verdict> verdicts) {}

  private final MemberStore store;
  private final ChartStore charts;
  private final Evaluator evaluator;
  private final Catalog catalog;
  private final ApplyContext context;
  private final ByteSpan deviceId;
  private final FlatMemberSync sync;
  private final String memberId;

  /** In sequence order, like the indexes of the next two fields. */
  private final List<FlatCitation> citations;

  private final Verdict[] verdicts;
  private final NavigableMap<Integer, Fact> factsByIndex = new TreeMap<>();

  /** The store does not show this entry's writes. */
  private final Map<VersionId, RecommendationVersion> writtenVersions = new HashMap<>();

  FindingApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      ByteSpan deviceId,
      FlatMemberSync sync) {
    this.store = store;
    this.evaluator =
        evaluator.withVersionListener(
            version -> writtenVersions.put(VersionId.of(version), version));
    charts = evaluator.getCharts();
    this.catalog = catalog;
    this.context = context;
    this.deviceId = deviceId;
    this.sync = sync;
    memberId = Keys.decodeId(sync.memberKey());
    citations = sync.citations().reversed();
    verdicts = new Verdict[citations.size()];
  }

  /** The member must be enrolled. */
  Result applyActions() {
    Member member = Objects.requireNonNull(store.getHead(memberId)).member();
    var head = new MemberStore.Head(member, evaluator.refreshState(memberId, context));
    var state = new AtomicReference<FlatState>();
    charts.visitTimeline(
        memberId, context.environment(), timeline -> state.set(applyInOrder(head, timeline)));
    return new Result(Objects.requireNonNull(state.get()), Arrays.asList(verdicts).reversed());
  }

  private FlatState applyInOrder(MemberStore.Head head, Timeline timeline) {
    FlatState state = FlatState.of(head.state());
    Revalidation earlier = createRevalidation(state);
    storeFindings(earlier, state, timeline);
    var laterIndexes = new ArrayList<Integer>();
    var changedRuleIds = new HashSet<String>();
    boolean needsPreview = false;
    int previewCount = 0;
    for (int index = 0; index < citations.size(); index++) {
      Fact fact = factsByIndex.get(index);
      if (fact != null) {
        timeline.addBlock(
            ChartBlock.newBuilder().setSystemTime(context.systemTime()).addFacts(fact).build(),
            _ -> true);
        needsPreview |=
            fact.getStatus() != Fact.Status.ACTIVE
                || context.environment().rules().isRelevant(fact);
      } else if (!citations.get(index).isFinding()) {
        if (needsPreview && ++previewCount <= MAX_PREVIEW_COUNT) {
          changedRuleIds.addAll(listChangedRuleIds(head.state(), evaluateMember(head, timeline)));
        }
        needsPreview = false;
        if (previewCount > MAX_PREVIEW_COUNT
            || changedRuleIds.contains(citations.get(index).ruleId())) {
          laterIndexes.add(index);
        } else {
          verdicts[index] = earlier.decideVerdict(citations.get(index));
        }
      }
    }
    if (factsByIndex.isEmpty()) {
      return state;
    }
    raiseUnderminedDecisions();
    FlatState next =
        FlatState.of(
            writeEvaluation(new MemberStore.Head(head.member(), state.toMessage()), timeline));
    Revalidation later = createRevalidation(next);
    laterIndexes.forEach(index -> verdicts[index] = later.decideVerdict(citations.get(index)));
    return next;
  }

  private Revalidation createRevalidation(FlatState state) {
    return new Revalidation(
        deviceId,
        context.systemTime(),
        state,
        store.readHead(sync.memberKey()).latest(),
        time -> store.readEvent(sync.memberKey(), time));
  }

  /**
   * Decides the findings, and appends the applied ones to the stored chart but not to {@code
   * timeline}.
   */
  private void storeFindings(Revalidation revalidation, FlatState state, Timeline timeline) {
    var effective = new ArrayList<>(Findings.listEffective(timeline.getRecords().values()));
    Iterator<DecidedAction> findings =
        Iterators.filter(
            unpackActions(Collections.nCopies(verdicts.length, Verdict.getDefaultInstance()))
                .iterator(),
            decided ->
                Findings.isFinding(decided.getAction())
                    && decided.getAction().getInvalidCause().isEmpty());
    for (int index = 0; index < citations.size(); index++) {
      if (citations.get(index).isFinding()) {
        Action action = findings.next().getAction();
        verdicts[index] = revalidation.decideVerdict(citations.get(index));
        if (verdicts[index].getReason() == Verdict.Reason.APPLIED) {
          addFact(index, action, effective, state.getIdentityVersion());
        }
      }
    }
    if (!factsByIndex.isEmpty()) {
      Iterator<Fact> stored =
          charts
              .appendMoved(
                  memberId,
                  ChartBlock.newBuilder().addAllFacts(factsByIndex.values()).build(),
                  context)
              .getFactsList()
              .iterator();
      factsByIndex.replaceAll((_, _) -> stored.next());
    }
  }

  private void addFact(int index, Action action, List<Fact> effective, int identityVersion) {
    String clinicianId =
        catalog
            .getCredentials()
            .getAssignments(deviceId.decodeText(), context.systemTime())
            .getClinicianId(citations.get(index).packageTime());
    if (action.getKind() == Action.Kind.OBSERVE) {
      effective.add(
          Findings.createFact(action, deviceId.decodeText(), clinicianId, context.systemTime())
              .setPatientId(memberId)
              .setSystemTime(context.systemTime())
              .build());
      factsByIndex.put(index, effective.getLast());
      return;
    }
    Fact retracted = Findings.findRetracted(effective, action.getObservation(), clinicianId);
    if (retracted == null) {
      verdicts[index] = Verdict.newBuilder().setReason(Verdict.Reason.UNKNOWN_OBSERVATION).build();
    } else if (effective.stream()
        .map(Fact::getQuarantineId)
        .anyMatch(Findings.formatDisputeId(retracted.getRecordId())::equals)) {
      // A reviewer may be moving it to another chart at this moment.
      verdicts[index] =
          Verdict.newBuilder()
              .setReason(Verdict.Reason.IDENTITY_CHANGED)
              .setIdentityVersion(identityVersion)
              .build();
    } else {
      effective.remove(retracted);
      factsByIndex.put(
          index,
          Findings.createRetraction(retracted)
              .setAuthor(clinicianId)
              .setSystemTime(context.systemTime())
              .build());
    }
  }

  /** Other reviews come from stored events, which lack this sync's decisions. */
  private void raiseUnderminedDecisions() {
    var undermined = new ArrayList<Verdict>();
    for (int index = 0; index < citations.size(); index++) {
      undermined.addFirst(
          isUndermined(index)
              ? Verdict.getDefaultInstance()
              : Verdict.newBuilder().setReason(Verdict.Reason.INVALID).build());
    }
    for (DecidedAction action : unpackActions(undermined)) {
      context
          .reviews()
          .addItems(
              ReviewItems.newBuilder()
                  .setMemberId(memberId)
                  .addItems(
                      ReviewItem.newBuilder()
                          .setCause(ReviewItem.Cause.RETRACTION)
                          .setDeviceId(deviceId.decodeText())
                          .setActionTime(context.systemTime())
                          .setAction(action))
                  .build());
    }
  }

  private boolean isUndermined(int index) {
    FlatCitation citation = citations.get(index);
    if (citation.isFinding() || !Verdict.getDefaultInstance().equals(verdicts[index])) {
      return false;
    }
    List<RecordKey> retractedKeys =
        factsByIndex.tailMap(index).values().stream()
            .filter(fact -> fact.getStatus() != Fact.Status.ACTIVE)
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

  /** Lists the actions whose citation is applied according to {@code selection}. */
  private List<DecidedAction> unpackActions(List<Verdict> selection) {
    var event =
        MemberEvent.newBuilder()
            .addAllVerdicts(selection)
            .setActions(ActionBatch.newBuilder().setPacked(sync.packedActions().toByteString()));
    return ActionBatches.unpackActions(
        memberId, event, verdict -> verdict.getReason() == Verdict.Reason.APPLIED);
  }

  private EvaluationResult evaluateMember(MemberStore.Head current, Timeline timeline) {
    MemberStore.Head head = backdateEvaluation(current);
    Environment environment = context.environment();
    return new MemberEvaluation(
            environment,
            context.getFreshness(head.member()),
            this::readVersion,
            () -> store.citesUnreadEvidence(head, timeline, environment),
            head,
            timeline,
            Set.of(Cause.FACTS))
        .run(timeline.listEffective(environment.rules()::isRelevant));
  }

  /** The findings must count as new, even if this entry has evaluated the member without them. */
  private MemberStore.Head backdateEvaluation(MemberStore.Head head) {
    MemberState.Builder state = head.state().toBuilder();
    state
        .getEvaluationBuilder()
        .setSystemTime(Math.min(state.getEvaluation().getSystemTime(), context.systemTime() - 1));
    return new MemberStore.Head(head.member(), state.build());
  }

  /** Returns the new state, in which this device's decisions follow their unchanged conclusions. */
  private MemberState writeEvaluation(MemberStore.Head head, Timeline timeline) {
    EvaluationResult result = evaluateMember(head, timeline);
    context.reviews().addAfterRetractions(backdateEvaluation(head), result.getState(), timeline);
    Set<String> changedRuleIds = listChangedRuleIds(head.state(), result);
    MemberState.Builder next =
        evaluator.writeEvaluation(head.member(), result, context).toBuilder().clearContinuations();
    for (RecommendationState.Builder item : next.getRecommendationsBuilderList()) {
      RecommendationState before = Recommendations.findStanding(head.state(), item.getRuleId());
      if (before == null || changedRuleIds.contains(item.getRuleId())) {
        continue;
      }
      Continuation earlier =
          Recommendations.findContinuation(head.state(), item.getRuleId(), before.getVersion());
      if (item.getVersion() != before.getVersion()) {
        String device = deviceId.decodeText();
        next.addContinuationsBuilder()
            .setRuleId(item.getRuleId())
            .setDeviceId(device)
            .setVersion(item.getVersion())
            .setFirstVersion(
                earlier != null && earlier.getDeviceId().equals(device)
                    ? earlier.getFirstVersion()
                    : before.getVersion());
        if (before.getDecision().getDeviceId().equals(device)) {
          int version = item.getVersion();
          item.clear().mergeFrom(before).setVersion(version);
          ((FeedIndexer) context.writer()).putStanding(memberId, item.build());
        }
      } else if (earlier != null) {
        next.addContinuations(earlier);
      }
    }
    return next.build();
  }

  /**
   * Lists the standing recommendations that {@code result} withdraws, or gives another conclusion.
   */
  private Set<String> listChangedRuleIds(MemberState state, EvaluationResult result) {
    var ruleIds = new HashSet<String>();
    result.getState().getRecommendationsList().stream()
        .filter(RecommendationState::hasWithdrawal)
        .forEach(item -> ruleIds.add(item.getRuleId()));
    for (RecommendationVersion issued : result.getVersionsList()) {
      RecommendationState before = Recommendations.findStanding(state, issued.getRuleId());
      if (before == null
          || before.getSeverity() != issued.getSeverity()
          || !readVersion(before).getSummary().equals(issued.getSummary())) {
        ruleIds.add(issued.getRuleId());
      }
    }
    return ruleIds;
  }

  private RecommendationVersion readVersion(RecommendationState state) {
    RecommendationVersion written = writtenVersions.get(VersionId.of(memberId, state));
    return written != null ? written : store.getVersion(memberId, state);
  }
}
