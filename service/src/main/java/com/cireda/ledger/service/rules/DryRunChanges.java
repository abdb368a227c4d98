package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.evaluation.DryRun;
import com.cireda.ledger.engine.event.FlatDecision;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Decision;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.RecommendationView;
import com.cireda.ledger.service.view.RuleChange;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Compares a member's standing results with those of an evaluation in {@code environment}. */
public record DryRunChanges(Snapshot snapshot, Environment environment) {
  public Timeline createTimeline(StoredChart chart) {
    return Timeline.of(
        Triggers.narrowChart(chart, snapshot.asOf(), environment, List.of()).loadWithinLimits(),
        snapshot.asOf(),
        environment.engineVersion());
  }

  /** {@code state} is that of {@code member}, and {@code timeline} that of {@code nextMember}. */
  public List<RuleChange> listChanges(
      Member member, Member nextMember, MemberState state, Timeline timeline) {
    return omitSuspendedFailure(
        snapshot, member.getMemberId(), () -> computeChanges(member, nextMember, state, timeline));
  }

  /**
   * A suspended member that {@code computation} fails for would stay suspended, so has no change.
   */
  static List<RuleChange> omitSuspendedFailure(
      Snapshot snapshot, String memberId, Supplier<List<RuleChange>> computation) {
    try {
      return computation.get();
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      if (e instanceof LedgerException
          || !snapshot.catalog().getSuspensions().isSuspended(memberId, snapshot.asOf())) {
        throw e;
      }
      return List.of();
    }
  }

  private List<RuleChange> computeChanges(
      Member member, Member nextMember, MemberState state, Timeline timeline) {
    String memberId = member.getMemberId();
    List<RecommendationState> affected =
        state.getRecommendationsList().stream().filter(item -> !item.hasWithdrawal()).toList();
    MemberState before =
        state.toBuilder().clearRecommendations().addAllRecommendations(affected).build();
    var versions =
        new HashMap<>(snapshot.readVersions(AdviceAssembler.listStandingIds(memberId, before)));
    Function<RecommendationState, RecommendationVersion> getVersion =
        item -> Objects.requireNonNull(versions.get(VersionId.of(memberId, item)));
    EvaluationResult result =
        DryRun.evaluateMember(
            environment, snapshot.asOf(), nextMember, before, timeline, getVersion);
    result.getVersionsList().forEach(version -> versions.put(VersionId.of(version), version));

    Function<RecommendationState, RecommendationVersion> getFinding =
        getVersion.andThen(
            version -> version.toBuilder().clearSupporting().clearContradicting().build());
    var changes = new ArrayList<RuleChange>();
    Set<String> flaggedBefore = listFlaggedRuleIds(snapshot.getEnvironment(), member, state);
    Set<String> flaggedAfter = listFlaggedRuleIds(environment, nextMember, result.getState());
    var ruleIds = new LinkedHashSet<String>();
    result.getState().getRecommendationsList().stream()
        .filter(next -> !affected.contains(next))
        .forEach(next -> ruleIds.add(next.getRuleId()));
    Set<String> flagChangedIds = Sets.symmetricDifference(flaggedBefore, flaggedAfter);
    ruleIds.addAll(flagChangedIds);
    for (String ruleId : ruleIds) {
      RecommendationState standing = Recommendations.findStanding(before, ruleId);
      RecommendationState next = Recommendations.findStanding(result.getState(), ruleId);
      Decision decision = standing == null ? Decision.getDefaultInstance() : standing.getDecision();
      var flagChange =
          flaggedAfter.contains(ruleId)
              ? RuleChange.FlagChange.ADDED
              : RuleChange.FlagChange.REMOVED;
      changes.add(
          new RuleChange(
              memberId,
              ruleId,
              standing == null ? null : getFinding.apply(standing),
              next == null ? null : getFinding.apply(next),
              RecommendationView.Disposition.of(FlatDecision.of(decision), snapshot.asOf()),
              flagChangedIds.contains(ruleId) ? flagChange : null));
    }
    return changes;
  }

  private Set<String> listFlaggedRuleIds(Environment inForce, Member member, MemberState state) {
    Freshness freshness = Freshness.of(inForce, member.getIdentifiersList(), snapshot.asOf());
    return inForce.rules().getRules().stream()
        .filter(rule ->
            rule.neededKinds().stream().anyMatch(freshness::isBehind)
                || UnknownRecordTable.isIndeterminate(state.getEvaluation(), rule.id()))
        .map(Rule::id)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
