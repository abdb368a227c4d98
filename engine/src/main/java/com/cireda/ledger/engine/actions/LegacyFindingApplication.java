package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.RuleChart;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Verdict;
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
  FlatState applyInOrder(DecidedFindings findings, MemberStore.Head head, RuleChart chart) {
    List<FlatCitation> citations = findings.citations();
    Verdict[] verdicts = findings.verdicts();
    FlatState state = FlatState.of(head.state());
    Revalidation earlier = createRevalidation(state);
    var laterIndexes = new ArrayList<Integer>();
    var changedRuleIds = new HashSet<String>();
    boolean needsPreview = false;
    int previewCount = 0;
    for (int index = 0; index < citations.size(); index++) {
      List<Fact> facts = findings.factsByIndex().get(index);
      if (facts != null) {
        chart.addFindings(createBlock(facts));
        needsPreview |=
            facts.stream()
                .anyMatch(fact ->
                    DecidedFindings.isRetraction(fact)
                        || context.environment().rules().isRelevant(fact));
      } else if (!citations.get(index).isFinding()) {
        if (needsPreview && ++previewCount <= MAX_PREVIEW_COUNT) {
          changedRuleIds.addAll(listChangedRuleIds(head.state(), evaluateMember(head, chart)));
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
    if (findings.factsByIndex().isEmpty()) {
      return state;
    }
    raiseUnderminedDecisions(findings);
    FlatState next =
        FlatState.of(writeState(new MemberStore.Head(head.member(), state.toMessage()), chart));
    Revalidation later = createRevalidation(next);
    laterIndexes.forEach(index -> verdicts[index] = later.decideVerdict(citations.get(index)));
    return next;
  }

  private MemberState writeState(MemberStore.Head head, RuleChart chart) {
    EvaluationResult result = evaluateMember(head, chart);
    raiseUnderminedActions(head, result, chart);
    Set<String> changedRuleIds = listChangedRuleIds(head.state(), result);
    Map<String, String> confirmers =
        result.getVersionsList().stream()
            .map(RecommendationVersion::getRuleId)
            .filter(ruleId -> !changedRuleIds.contains(ruleId))
            .collect(Collectors.toMap(ruleId -> ruleId, _ -> ""));
    return writeEvaluation(head, result, confirmers, _ -> true);
  }

  private EvaluationResult evaluateMember(MemberStore.Head head, RuleChart chart) {
    return createEvaluation(head, chart).evaluateAll();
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
          || !rows.readVersion(before).getSummary().equals(issued.getSummary())) {
        ruleIds.add(issued.getRuleId());
      }
    }
    return ruleIds;
  }
}
