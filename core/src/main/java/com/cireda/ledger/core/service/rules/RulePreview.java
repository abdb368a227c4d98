package com.cireda.ledger.core.service.rules;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.model.Decision;
import com.cireda.ledger.core.model.EvaluationResult;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.DryRun;
import com.cireda.ledger.core.partition.FlatDecision;
import com.cireda.ledger.core.partition.Recommendations;
import com.cireda.ledger.core.partition.Triggers;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.rules.Rule;
import com.cireda.ledger.core.rules.RuleBundle;
import com.cireda.ledger.core.rules.UnknownRecordTable;
import com.cireda.ledger.core.service.AdviceAssembler;
import com.cireda.ledger.core.service.PageRequest;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.timeline.StoredChart;
import com.cireda.ledger.core.timeline.Timeline;
import com.cireda.ledger.core.view.Page;
import com.cireda.ledger.core.view.RecommendationView;
import com.cireda.ledger.core.view.RuleChange;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Compares members' standing recommendations and {@code cannotAssess} with those that an activation
 * would leave.
 */
final class RulePreview {
  private static final int BATCH_MEMBER_COUNT = 500;

  /** A larger chart is read alone. */
  private static final int BATCH_CHART_HEAP_BYTES = 256 << 10;

  /** Bounds one request; the page's cursor continues with the next member. */
  private static final int MAX_BATCH_COUNT = 20;

  private final Snapshot snapshot;
  private final Set<String> unchangedRuleIds;

  private final Environment candidateEnvironment;

  RulePreview(Snapshot snapshot, RuleBundle candidate) {
    this.snapshot = snapshot;
    Environment active = snapshot.getEnvironment();
    unchangedRuleIds =
        candidate.getRules().stream()
            .filter(active.rules().getRules()::contains)
            .map(Rule::id)
            .collect(Collectors.toSet());
    candidateEnvironment =
        new Environment(active.sources(), candidate, snapshot.asOf(), active.engineVersion());
  }

  /** A page ends with a whole member. */
  Page<RuleChange> readPage(PageRequest page) {
    var changes = new ArrayList<RuleChange>();
    String cursor = page.cursor();
    for (int batch = 0; batch < MAX_BATCH_COUNT; batch++) {
      // Concurrent previews take turns by the batch.
      snapshot.cluster().releaseMemory();
      List<Member> members =
          snapshot
              .catalog()
              .getDirectory()
              .listMembers("", cursor, snapshot.asOf(), BATCH_MEMBER_COUNT);
      if (members.isEmpty()) {
        return new Page<>(snapshot.asOf(), changes, null);
      }
      List<String> memberIds = members.stream().map(Member::getMemberId).toList();
      Iterator<List<Row>> states =
          snapshot.streamRows(memberIds.stream().map(snapshot::planStateRead).toList());
      Iterator<List<Row>> answers =
          snapshot
              .readRows(
                  memberIds.stream()
                      .map(id -> snapshot.planChartRead(id, BATCH_CHART_HEAP_BYTES))
                      .toList())
              .iterator();
      for (Member member : members) {
        if (changes.size() >= page.limit()) {
          return new Page<>(snapshot.asOf(), changes, cursor);
        }
        cursor = member.getMemberId();
        MemberState state = Snapshot.parseState(states.next());
        changes.addAll(
            snapshot.decodeChart(
                cursor, answers.next(), chart -> listCausedChanges(member, state, chart)));
      }
    }
    return new Page<>(snapshot.asOf(), changes, cursor);
  }

  /**
   * Every rule is evaluated, because any value set can classify a code for all of them. What a
   * pending evaluation would do to an unchanged rule in any case is omitted.
   */
  private List<RuleChange> listCausedChanges(Member member, MemberState state, StoredChart chart) {
    List<RuleChange> changes = listChanges(candidateEnvironment, member, state, chart);
    if (changes.stream().noneMatch(change -> unchangedRuleIds.contains(change.ruleId()))) {
      return changes;
    }
    List<RuleChange> pending = listChanges(snapshot.getEnvironment(), member, state, chart);
    return changes.stream()
        .filter(change -> !unchangedRuleIds.contains(change.ruleId()) || !pending.contains(change))
        .toList();
  }

  private List<RuleChange> listChanges(
      Environment environment, Member member, MemberState state, StoredChart chart) {
    Timeline timeline =
        Timeline.of(
            Triggers.narrowChart(chart, snapshot.asOf(), environment, List.of()).loadWithinLimits(),
            snapshot.asOf(),
            environment.engineVersion());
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
        DryRun.evaluateMember(environment, snapshot.asOf(), member, before, timeline, getVersion);
    result.getVersionsList().forEach(version -> versions.put(VersionId.of(version), version));

    Function<RecommendationState, RecommendationVersion> getFinding =
        getVersion.andThen(
            version -> version.toBuilder().clearSupporting().clearContradicting().build());
    var changes = new ArrayList<RuleChange>();
    Set<String> flaggedBefore = listFlaggedRuleIds(snapshot.getEnvironment(), member, state);
    Set<String> flaggedAfter = listFlaggedRuleIds(environment, member, result.getState());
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
