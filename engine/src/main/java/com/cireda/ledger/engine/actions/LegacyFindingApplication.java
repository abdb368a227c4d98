package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The order of engine version 4: one evaluation follows all findings. A decision is judged after it
 * if the findings before the decision change the summary or severity, and otherwise before it.
 */
final class LegacyFindingApplication extends FindingApplication {
  /** Bounds the time of one entry. Later decisions are judged after all findings. */
  private static final int MAX_PREVIEW_COUNT = 16;

  LegacyFindingApplication(
      MemberStore store,
      Evaluator evaluator,
      Catalog catalog,
      ApplyContext context,
      String deviceId,
      FlatMemberSync sync) {
    super(store, evaluator, catalog, context, deviceId, sync);
  }

  @Override
  FlatState applyInOrder(MemberStore.Head head, Timeline timeline) {
    FlatState state = FlatState.of(head.state());
    Revalidation earlier = createRevalidation(state);
    var laterIndexes = new ArrayList<Integer>();
    var changedRuleIds = new HashSet<String>();
    boolean needsPreview = false;
    int previewCount = 0;
    for (int index = 0; index < citations.size(); index++) {
      List<Fact> facts = factsByIndex.get(index);
      if (facts != null) {
        needsPreview |= addFacts(facts, timeline);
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
        FlatState.of(writeState(new MemberStore.Head(head.member(), state.toMessage()), timeline));
    Revalidation later = createRevalidation(next);
    laterIndexes.forEach(index -> verdicts[index] = later.decideVerdict(citations.get(index)));
    return next;
  }

  private MemberState writeState(MemberStore.Head head, Timeline timeline) {
    EvaluationResult result = evaluateMember(head, timeline);
    raiseUnderminedActions(head, result, timeline);
    Set<String> changedRuleIds = listChangedRuleIds(head.state(), result);
    Map<String, String> confirmers =
        result.getVersionsList().stream()
            .map(RecommendationVersion::getRuleId)
            .filter(ruleId -> !changedRuleIds.contains(ruleId))
            .collect(Collectors.toMap(ruleId -> ruleId, _ -> ""));
    return writeEvaluation(head, result, confirmers, _ -> true);
  }

  private EvaluationResult evaluateMember(MemberStore.Head head, Timeline timeline) {
    return createEvaluation(head, timeline).run(listRelevantFacts(timeline));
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
}
