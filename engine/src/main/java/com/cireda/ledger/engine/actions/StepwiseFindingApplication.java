package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.chart.RuleChart;
import com.cireda.ledger.engine.evaluation.ApplyContext;
import com.cireda.ledger.engine.evaluation.Evaluator;
import com.cireda.ledger.engine.evaluation.MemberEvaluation;
import com.cireda.ledger.engine.event.FlatCitation;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Gives each decision the verdict that it would get if every action had a request of its own. After
 * a finding, the rules that read it are previewed. The member's evaluation is written only before a
 * decision whose verdict it changes, and after the last action.
 */
final class StepwiseFindingApplication extends FindingApplication {
  /**
   * Bounds the previewed findings of one entry times the chart's relevant facts. Past it, the
   * remaining findings count as one, which precedes the remaining decisions.
   */
  private static final int MAX_PREVIEWED_FACT_COUNT = 1 << 21;

  private static final int MIN_PREVIEW_COUNT = 16;

  /** Bounds the writes that only tell {@code WITHDRAWN} from {@code SUPERSEDED}. */
  private static final int MAX_STATUS_WRITE_COUNT = 16;

  private final Directory directory;

  /** By rule id, the clinician of the last decision that this sync applied. */
  private final Map<String, String> deciders = new HashMap<>();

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
  FlatState applyInOrder(DecidedFindings findings, MemberStore.Head head, RuleChart chart) {
    List<FlatCitation> citations = findings.citations();
    var standingRuleIds = new HashSet<String>();
    for (RecommendationState item : head.state().getRecommendationsList()) {
      if (!item.hasWithdrawal()) {
        standingRuleIds.add(item.getRuleId());
      }
    }
    UnwrittenChanges changes = beginChanges(head, chart, standingRuleIds);
    int remainingPreviewCount = computePreviewLimit(chart);
    var unpreviewed = new ArrayList<Fact>();
    var laterIndexes = new ArrayList<Integer>();
    for (int index = 0; index <= citations.size(); index++) {
      List<Fact> facts = findings.factsByIndex().get(index);
      if (facts != null) {
        if (!changes.addFindings(createBlock(facts), computeSetBits(facts))) {
          continue;
        }
        if (remainingPreviewCount-- > 0) {
          changes.previewFindings(facts);
        } else {
          unpreviewed.addAll(facts);
        }
      } else if (index < citations.size() && !citations.get(index).isFinding()) {
        if (unpreviewed.isEmpty()) {
          changes = applyDecision(findings, index, changes, chart);
        } else {
          laterIndexes.add(index);
        }
      }
    }
    if (!unpreviewed.isEmpty()) {
      changes.previewFindings(unpreviewed);
    }
    for (int index : laterIndexes) {
      changes = applyDecision(findings, index, changes, chart);
    }
    boolean isWritten =
        context.environment().isEnabled(EngineFeature.BLIND_FINDINGS)
            && !changes.hasFindings()
            && !findings.hasRetraction();
    if (isWritten || findings.factsByIndex().isEmpty()) {
      return changes.getState();
    }
    raiseUnderminedDecisions(findings);
    return FlatState.of(
        writeChanges(changes, result -> raiseUnderminedActions(head, result, chart)).state());
  }

  private int computePreviewLimit(RuleChart chart) {
    int factCount =
        context.environment().isEnabled(EngineFeature.BLIND_FINDINGS)
            ? chart.getRelevantFactCount()
            : chart.getTimeline().getRecords().size();
    return Math.max(MIN_PREVIEW_COUNT, MAX_PREVIEWED_FACT_COUNT / (factCount + 1));
  }

  /** A retraction has no code. Before engine version 6, any relevant fact affected every rule. */
  private long computeSetBits(List<Fact> facts) {
    RuleBundle rules = context.environment().rules();
    boolean isExact = context.environment().isEnabled(EngineFeature.BLIND_FINDINGS);
    long bits = 0;
    for (Fact fact : facts) {
      if (DecidedFindings.isRetraction(fact)) {
        return SetBits.ALL;
      }
      if (rules.isRelevant(fact)) {
        bits |= isExact ? rules.computeSetBits(fact) : SetBits.ALL;
      }
    }
    return bits;
  }

  private UnwrittenChanges beginChanges(
      MemberStore.Head head, RuleChart chart, Set<String> citableRuleIds) {
    MemberEvaluation evaluation = createEvaluation(head, chart);
    evaluation.beginFindings(rows::readEvaluation);
    return new UnwrittenChanges(
        head, evaluation, citableRuleIds, rows, context.environment(), directory);
  }

  /** Returns {@code changes}, or their successor if the decision needs them to be written. */
  private UnwrittenChanges applyDecision(
      DecidedFindings findings, int index, UnwrittenChanges changes, RuleChart chart) {
    FlatCitation citation = findings.citations().get(index);
    String ruleId = citation.ruleId();
    String clinicianId = authors.assignments().getClinicianId(citation.packageTime());
    boolean needsWrite =
        changes.affectsDecision(ruleId, clinicianId)
            || (changes.changesStatus(ruleId) && statusWriteCount++ < MAX_STATUS_WRITE_COUNT);
    UnwrittenChanges next =
        needsWrite
            ? beginChanges(writeChanges(changes, _ -> {}), chart, changes.getCitableRuleIds())
            : changes;
    Verdict verdict = createRevalidation(next.getState()).decideVerdict(citation);
    findings.verdicts()[index] = verdict;
    if (verdict.getReason() == Verdict.Reason.APPLIED) {
      deciders.put(ruleId, clinicianId);
    }
    return next;
  }

  /** {@code reviewer} sees the result before it is written. */
  private MemberStore.Head writeChanges(
      UnwrittenChanges changes, Consumer<EvaluationResult> reviewer) {
    MemberStore.Head head = changes.toHead();
    EvaluationResult result = changes.buildResult(head.state());
    reviewer.accept(result);
    MemberState state =
        writeEvaluation(
            head,
            result,
            changes.getConfirmers(),
            before ->
                !changes.isReopened(before.getRuleId())
                    && findDecider(before).equals(changes.getConfirmers().get(before.getRuleId())));
    return new MemberStore.Head(head.member(), state);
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
