package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Confirmations;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each decision the verdict that it would get if every action had a request of its own. Each
 * finding is previewed by an evaluation, which is written only before a decision whose verdict it
 * changes, and after the last action.
 */
final class StepwiseFindingApplication extends FindingApplication {
  /**
   * Bounds the previews of one entry times the chart's records. Past it, the remaining findings
   * count as one, which precedes the remaining decisions.
   */
  private static final int MAX_PREVIEWED_RECORD_COUNT = 1 << 21;

  private static final int MIN_PREVIEW_COUNT = 16;

  /** Bounds the writes that only tell {@code WITHDRAWN} from {@code SUPERSEDED}. */
  private static final int MAX_STATUS_WRITE_COUNT = 16;

  private final Directory directory;

  /** The standing versions that a preview has replaced other than by a confirmation. */
  private final Set<String> supersededRuleIds = new HashSet<>();

  /** By rule id, the clinician whose findings have confirmed its standing version. */
  private final Map<String, String> confirmers = new HashMap<>();

  /**
   * Of those rules, the ones whose decision the findings end, because they reverse a contradiction.
   */
  private final Set<String> reopenedRuleIds = new HashSet<>();

  /** By rule id, the last previewed version that differs from the written one. */
  private final Map<String, RecommendationVersion> previewedVersions = new HashMap<>();

  /** The rules whose standing version a package may show, or continues one that it may show. */
  private final Set<String> citableRuleIds = new HashSet<>();

  /** By rule id, the clinician of the last decision that this sync applied. */
  private final Map<String, String> deciders = new HashMap<>();

  /** Null unless it reflects every action so far. */
  private @Nullable EvaluationResult preview;

  private MemberState previewedState = MemberState.getDefaultInstance();
  private int statusWriteCount;

  StepwiseFindingApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync) {
    super(store, evaluator, catalog, context, deviceId, sync);
    directory = catalog.getDirectory();
  }

  @Override
  FlatState applyInOrder(MemberStore.Head head, Timeline timeline) {
    Member member = head.member();
    FlatState state = FlatState.of(head.state());
    previewedState = head.state();
    head.state().getRecommendationsList().stream()
        .filter(item -> !item.hasWithdrawal())
        .forEach(item -> citableRuleIds.add(item.getRuleId()));
    int lastDecisionIndex = citations.size() - 1;
    while (lastDecisionIndex >= 0 && citations.get(lastDecisionIndex).isFinding()) {
      lastDecisionIndex--;
    }
    int remainingPreviewCount =
        Math.max(
            MIN_PREVIEW_COUNT, MAX_PREVIEWED_RECORD_COUNT / (timeline.getRecords().size() + 1));
    var unpreviewed = new ArrayList<Fact>();
    var laterIndexes = new ArrayList<Integer>();
    for (int index = 0; index <= citations.size(); index++) {
      List<Fact> facts = factsByIndex.get(index);
      if (facts != null && addFacts(facts, timeline)) {
        preview = null;
        if (index > lastDecisionIndex && supersededRuleIds.containsAll(citableRuleIds)) {
          continue;
        }
        if (remainingPreviewCount-- > 0) {
          previewFacts(facts, new MemberStore.Head(member, state.toMessage()), timeline);
        } else {
          unpreviewed.addAll(facts);
        }
      } else if (index < citations.size() && !citations.get(index).isFinding()) {
        if (unpreviewed.isEmpty()) {
          state = applyDecision(index, member, state, timeline);
        } else {
          laterIndexes.add(index);
        }
      }
    }
    if (!unpreviewed.isEmpty()) {
      previewFacts(unpreviewed, new MemberStore.Head(member, state.toMessage()), timeline);
    }
    for (int index : laterIndexes) {
      state = applyDecision(index, member, state, timeline);
    }
    if (factsByIndex.isEmpty()) {
      return state;
    }
    var last = new MemberStore.Head(member, state.toMessage());
    raiseUnderminedDecisions();
    raiseUnderminedActions(head, evaluateMember(last, timeline), timeline);
    return writeState(last, timeline);
  }

  private EvaluationResult evaluateMember(MemberStore.Head head, Timeline timeline) {
    if (preview == null) {
      preview =
          createEvaluation(head, timeline)
              .runAfterFindings(listRelevantFacts(timeline), supersededRuleIds);
    }
    return preview;
  }

  /** Records what {@code facts}, the last ones of {@code timeline}, do to each citable version. */
  private void previewFacts(List<Fact> facts, MemberStore.Head head, Timeline timeline) {
    EvaluationResult result = evaluateMember(head, timeline);
    previewedState = result.getState();
    Map<String, RecommendationVersion> issuedVersions =
        Maps.uniqueIndex(result.getVersionsList(), RecommendationVersion::getRuleId);
    boolean hasRetraction = facts.stream().anyMatch(FindingApplication::isRetraction);
    for (String ruleId : List.copyOf(Sets.difference(citableRuleIds, supersededRuleIds))) {
      RecommendationVersion issued = issuedVersions.get(ruleId);
      if (issued == null) {
        boolean isWithdrawn = Recommendations.findStanding(previewedState, ruleId) == null;
        if (isWithdrawn || previewedVersions.containsKey(ruleId)) {
          supersedeVersion(ruleId);
          preview = isWithdrawn ? preview : null;
        }
        continue;
      }
      RecommendationVersion earlier = previewedVersions.put(ruleId, issued);
      if (earlier == null) {
        earlier =
            readVersion(Objects.requireNonNull(Recommendations.findStanding(head.state(), ruleId)));
      } else if (Confirmations.hasSameContent(earlier, issued)) {
        continue;
      }
      String clinicianId =
          hasRetraction
              ? null
              : Confirmations.findConfirmer(earlier, issued, context.environment().rules());
      if (clinicianId != null && confirmers.getOrDefault(ruleId, clinicianId).equals(clinicianId)) {
        confirmers.put(ruleId, clinicianId);
        if (Confirmations.reversesContradiction(
            earlier, issued, context.environment().rules(), directory)) {
          reopenedRuleIds.add(ruleId);
        }
      } else {
        supersedeVersion(ruleId);
      }
    }
  }

  private void supersedeVersion(String ruleId) {
    supersededRuleIds.add(ruleId);
    confirmers.remove(ruleId);
  }

  /** Returns the state after the decision, which may be {@code state}, modified. */
  private FlatState applyDecision(int index, Member member, FlatState state, Timeline timeline) {
    FlatCitation citation = citations.get(index);
    String ruleId = citation.ruleId();
    String clinicianId = authors.assignments().getClinicianId(citation.packageTime());
    int stateIndex = state.findIndex(ruleId);
    boolean hasOtherStatus =
        (stateIndex >= 0 && state.recommendations().get(stateIndex).withdrawal() == null)
            == (Recommendations.findStanding(previewedState, ruleId) == null);
    boolean needsWrite =
        supersededRuleIds.contains(ruleId)
            || reopenedRuleIds.contains(ruleId)
            || !confirmers.getOrDefault(ruleId, clinicianId).equals(clinicianId)
            || (hasOtherStatus && statusWriteCount++ < MAX_STATUS_WRITE_COUNT);
    FlatState next =
        needsWrite ? writeState(new MemberStore.Head(member, state.toMessage()), timeline) : state;
    verdicts[index] = createRevalidation(next).decideVerdict(citation);
    if (verdicts[index].getReason() == Verdict.Reason.APPLIED) {
      deciders.put(ruleId, clinicianId);
      preview = null;
    }
    return next;
  }

  private FlatState writeState(MemberStore.Head head, Timeline timeline) {
    MemberState next =
        writeEvaluation(
            head,
            evaluateMember(head, timeline),
            confirmers,
            before ->
                !reopenedRuleIds.contains(before.getRuleId())
                    && findDecider(before).equals(confirmers.get(before.getRuleId())));
    citableRuleIds.removeAll(supersededRuleIds);
    supersededRuleIds.clear();
    confirmers.clear();
    reopenedRuleIds.clear();
    previewedVersions.clear();
    preview = null;
    return FlatState.of(next);
  }

  /** Returns the clinician of this device's decision on {@code standing}. */
  private String findDecider(RecommendationState standing) {
    String ruleId = standing.getRuleId();
    if (deciders.containsKey(ruleId)) {
      return deciders.get(ruleId);
    }
    // The device may have been reassigned between the decision's package and its upload.
    String packageId =
        store.readActions(memberId, standing.getDecision().getSystemTime()).stream()
            .filter(decided -> decided.getVerdict().getReason() == Verdict.Reason.APPLIED)
            .map(DecidedAction::getAction)
            .filter(action ->
                !Findings.isFinding(action)
                    && action
                        .getRecommendationId()
                        .equals(Recommendations.formatId(memberId, ruleId)))
            .toList()
            .getLast()
            .getPackageId();
    return authors.assignments().getClinicianId(PackageIds.parseSystemTime(packageId));
  }
}
