package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.RecordFilters;
import com.cireda.ledger.engine.chart.RuleChart;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.StandingEvidence;
import com.cireda.ledger.engine.reviews.UnreadEvidence;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Cause;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Continuation;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.EvaluationResult;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Severity;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.Withdrawal;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of one member: turns its rules' outcomes into versions and withdrawals. A rule
 * keeps its last outcome unless its {@link RuleDependencies} show a change. It writes nothing.
 */
public final class MemberEvaluation {
  /** The causes whose effect on a rule follows from its dependencies. */
  private static final Set<Cause> TRACKED_CAUSES = Set.of(Cause.FACTS, Cause.TIME);

  private static final int EXPECTED_BYTES_PER_RULE = 24;

  private final Function<RecommendationState, RecommendationVersion> versionReader;
  private final BooleanSupplier unreadEvidenceFinder;
  private final Environment environment;
  private final Freshness freshness;
  private final MemberStore.Head head;
  private final Member member;
  private final RuleChart chart;
  private final Set<Cause> causes;
  private final List<Rule> rules;
  private final Set<Identifier> truncatedIdentifiers = new HashSet<>();

  /** The standing versions that are not repeated, even if their content is unchanged. */
  private final Set<String> supersededRuleIds = new HashSet<>();

  /** By rule index, those of the last outcome, or null if there is none that can be kept. */
  private final @Nullable RuleDependencies[] dependencies;

  /** The rules that may read a fact which their last outcome lacks. */
  private final BitSet outdatedRules = new BitSet();

  /** By rule index, its last evaluation, or null if that is the member's stored one. */
  private final @Nullable RuleEvaluation[] evaluations;

  /** Whether a rule's evaluation follows its last one, as if that had been written. */
  private final boolean chainsEvaluations;

  private RuleEvaluation.@Nullable Input input;

  /** A standing version cites no fact that arrived after this system time. */
  private long lastCitableTime;

  /** A rule that reads none of these repeats its standing version. */
  private long changedSetBits = SetBits.ALL;

  private long validUntil = Long.MAX_VALUE;

  MemberEvaluation(
      Environment environment,
      Freshness freshness,
      MemberStore store,
      MemberStore.Head head,
      RuleChart chart,
      Set<Cause> causes) {
    this(
        environment,
        freshness,
        state -> store.getVersion(head.member().getMemberId(), state),
        () -> UnreadEvidence.isCited(store.getReader(), head, chart.getTimeline(), environment),
        head,
        chart,
        causes);
  }

  public MemberEvaluation(
      Environment environment,
      Freshness freshness,
      Function<RecommendationState, RecommendationVersion> versionReader,
      BooleanSupplier unreadEvidenceFinder,
      MemberStore.Head head,
      RuleChart chart,
      Set<Cause> causes) {
    this.versionReader = versionReader;
    this.unreadEvidenceFinder = unreadEvidenceFinder;
    this.chart = chart;
    this.causes = causes;
    this.environment = environment;
    this.freshness = freshness;
    this.head = head;
    member = head.member();
    rules = environment.rules().getRules();
    dependencies = new RuleDependencies[rules.size()];
    evaluations = new RuleEvaluation[rules.size()];
    chainsEvaluations = environment.isEnabled(EngineFeature.BLIND_FINDINGS);
    lastCitableTime = head.state().getEvaluation().getSystemTime();
    for (Identifier identifier : member.getIdentifiersList()) {
      if (environment.isEnabled(EngineFeature.TRUNCATED_CHARTS)
          && ChartLimits.isTruncated(
              chart.getTimeline(), identifier.getSourceId(), identifier.getPatientId())) {
        truncatedIdentifiers.add(identifier);
      }
    }
  }

  /** Evaluates every rule. */
  public EvaluationResult evaluateAll() {
    return evaluateChanges(Evaluation::getDefaultInstance);
  }

  /**
   * Evaluates the rules that new facts or the time affect. {@code storedReader} returns the
   * member's row of {@code Table.EVALUATIONS}.
   */
  EvaluationResult evaluateChanges(Supplier<Evaluation> storedReader) {
    if (environment.isEnabled(EngineFeature.STEPWISE_FINDINGS) && causes.contains(Cause.RULES)) {
      head.state().getRecommendationsList().stream()
          .filter(this::hasOutgrownDecision)
          .forEach(state -> supersededRuleIds.add(state.getRuleId()));
    }
    long newSetBits = computeNewSetBits();
    if (newSetBits != SetBits.ALL) {
      changedSetBits = causes.contains(Cause.TIME) ? SetBits.ALL : newSetBits;
      loadDependencies(storedReader);
      var _ = markAffectedRules(newSetBits);
    }
    return buildResult(head.state());
  }

  /**
   * Prepares for {@link #addFindings}. The member must be up to date, although the current entry
   * may have evaluated it. {@code storedReader} is that of {@link #evaluateChanges}.
   */
  public void beginFindings(Supplier<Evaluation> storedReader) {
    lastCitableTime = Long.MAX_VALUE;
    loadDependencies(storedReader);
  }

  /** Extends the chart, and returns whether a rule may read {@code setBits}, those of the block. */
  public boolean addFindings(ChartBlock block, long setBits) {
    chart.addFindings(block);
    input = null;
    return markAffectedRules(setBits);
  }

  /** Evaluates one rule on the findings so far. Returns null if none of them affects it. */
  public @Nullable RuleEvaluation previewRule(String ruleId) {
    int index = findRuleIndex(ruleId);
    if (index < 0) {
      return null;
    }
    return outdatedRules.get(index) ? evaluateRule(index) : evaluations[index];
  }

  /**
   * Evaluates the rules that the last findings affect. An unknown outcome keeps whichever version
   * stands, so each step can matter to the result.
   */
  public void evaluateOutdatedRules() {
    while (chainsEvaluations && !outdatedRules.isEmpty()) {
      var _ = evaluateRule(outdatedRules.nextSetBit(0));
    }
  }

  /** Gives an affected rule a new version, even if later findings restore the standing one. */
  public void supersedeVersion(String ruleId) {
    if (!chainsEvaluations) {
      supersededRuleIds.add(ruleId);
      outdatedRules.set(findRuleIndex(ruleId));
    }
  }

  /** {@code previous} is the member's state, with any decisions since this object's creation. */
  public EvaluationResult buildResult(MemberState previous) {
    var result = EvaluationResult.newBuilder();
    MemberState.Builder next = previous.toBuilder().setIdentityVersion(member.getIdentityVersion());
    var evaluation =
        Evaluation.newBuilder()
            .setRulesActivatedAt(environment.rulesActivatedAt())
            .setBehindKinds(freshness.behindKindBits())
            .setRelevantFactCount(chart.getRelevantFactCount());
    var retainedRuleIds = new HashSet<String>();
    for (int index = 0; index < rules.size(); index++) {
      String ruleId = rules.get(index).id();
      RuleEvaluation rule =
          dependencies[index] == null || outdatedRules.get(index)
              ? evaluateRule(index)
              : evaluations[index];
      if (rule == null) {
        UnknownRecordTable.copyRule(previous.getEvaluation(), ruleId, evaluation);
        retainedRuleIds.add(ruleId);
        continue;
      }
      rule.addUnknowns(evaluation);
      if (rule.stands()) {
        retainedRuleIds.add(ruleId);
      }
      if (rule.getNewVersion() != null) {
        result.addVersions(issueVersion(rule.getNewVersion(), previous, next));
      }
    }
    withdrawAllExcept(retainedRuleIds, next);
    setDependencies(evaluation);
    setRecordFields(evaluation);
    return result.setState(next.setEvaluation(evaluation)).build();
  }

  /** Returns the system time before which the same inputs give the last result. */
  long getValidUntil() {
    return validUntil;
  }

  private int findRuleIndex(String ruleId) {
    int index = rules.size() - 1;
    while (index >= 0 && !rules.get(index).id().equals(ruleId)) {
      index--;
    }
    return index;
  }

  /** Returns the bits of the new records if no other fact has changed, and otherwise all bits. */
  private long computeNewSetBits() {
    Evaluation last = head.state().getEvaluation();
    return causes.isEmpty()
            || !TRACKED_CAUSES.containsAll(causes)
            || last.getReadSetBits() == 0
            || !truncatedIdentifiers.isEmpty()
            || last.getBehindKinds() != freshness.behindKindBits()
            || freshness.isBehind(Source.Kind.PHARMACY)
        ? SetBits.ALL
        : chart.computeNewSetBits(last, environment.rules());
  }

  private void loadDependencies(Supplier<Evaluation> storedReader) {
    Evaluation last = head.state().getEvaluation();
    if (!environment.isEnabled(EngineFeature.RULE_DEPENDENCIES)
        || Triggers.needsAllRecords(last, environment)
        || !truncatedIdentifiers.isEmpty()
        || last.getBehindKinds() != freshness.behindKindBits()) {
      return;
    }
    var stored =
        new WireReader(ByteSpan.of(storedReader.get().getRuleDependencies().toByteArray()));
    for (int index = 0; index < rules.size() && !stored.isAtEnd(); index++) {
      RuleDependencies item = RuleDependencies.readFrom(stored);
      dependencies[index] = item.dueAt() > freshness.systemTime() ? item : null;
    }
  }

  private boolean markAffectedRules(long setBits) {
    boolean isAnyAffected = false;
    for (int index = 0; setBits != 0 && index < rules.size(); index++) {
      RuleDependencies last = dependencies[index];
      if (last == null || (last.readSetBits() & setBits) != 0) {
        outdatedRules.set(index);
        isAnyAffected = true;
      }
    }
    return isAnyAffected;
  }

  private RuleEvaluation evaluateRule(int index) {
    RuleEvaluation last = chainsEvaluations ? evaluations[index] : null;
    RuleEvaluation evaluation =
        RuleEvaluation.evaluateRule(
            getInput(),
            index,
            supersededRuleIds.contains(rules.get(index).id()),
            last == null ? null : last.getNewVersion());
    evaluations[index] = evaluation;
    dependencies[index] = evaluation.getDependencies();
    outdatedRules.clear(index);
    return evaluation;
  }

  private @Nullable RecommendationVersion findStandingVersion(String ruleId) {
    RuleEvaluation last = chainsEvaluations ? evaluations[findRuleIndex(ruleId)] : null;
    if (last != null && (!last.stands() || last.getNewVersion() != null)) {
      return last.getNewVersion();
    }
    RecommendationState state = Recommendations.findStanding(head.state(), ruleId);
    return state == null ? null : versionReader.apply(state);
  }

  private RuleEvaluation.Input getInput() {
    if (input == null) {
      input =
          new RuleEvaluation.Input(
              environment,
              freshness,
              head,
              this::findStandingVersion,
              chart.getTimeline(),
              StandingEvidence.putRecords(chart.getFacts(), listUnloadedEvidence()),
              lastCitableTime,
              changedSetBits);
    }
    return input;
  }

  private void setDependencies(Evaluation.Builder evaluation) {
    RuleDependencies union = RuleDependencies.NONE;
    var encoded = new WireWriter(EXPECTED_BYTES_PER_RULE * rules.size());
    for (RuleDependencies item : dependencies) {
      union = union.unionWith(Objects.requireNonNull(item));
      item.writeTo(encoded);
    }
    validUntil = Math.min(validUntil, union.dueAt());
    boolean isPerRule = environment.isEnabled(EngineFeature.RULE_DEPENDENCIES);
    long dueAt = isPerRule ? union.dueAt() : validUntil;
    if (dueAt != Long.MAX_VALUE) {
      evaluation.setDueAt(dueAt);
    }
    if (environment.isEnabled(EngineFeature.READ_SETS)) {
      evaluation
          .setReadSetBits(
              rules.isEmpty() ? getInput().evaluateBundle().readSetBits() : union.readSetBits())
          .setCitedRecordBits(union.citedRecordBits());
    }
    if (isPerRule) {
      evaluation.setRuleDependencies(encoded.toSpan().toByteString());
    }
  }

  private void setRecordFields(Evaluation.Builder evaluation) {
    List<Fact> unloadedFacts = listUnloadedEvidence();
    if (!unloadedFacts.isEmpty()) {
      RecordFilters.setRelevantRecords(
          evaluation, StandingEvidence.putRecords(chart.getFacts(), unloadedFacts));
      evaluation.setHasUnreadEvidence(true);
      return;
    }
    if (environment.isEnabled(EngineFeature.READ_SETS)) {
      chart.setRecordFilters(evaluation);
    }
    if (environment.isEnabled(EngineFeature.UNREAD_EVIDENCE) && mayHaveUnreadEvidence()) {
      evaluation.setHasUnreadEvidence(unreadEvidenceFinder.getAsBoolean());
    }
  }

  /** Engine version 4 kept a decision across any finding that left the summary unchanged. */
  private boolean hasOutgrownDecision(RecommendationState state) {
    int decidedVersion = state.getDecision().getVersion();
    Continuation continuation =
        Recommendations.findContinuation(head.state(), state.getRuleId(), state.getVersion());
    // Only later engine versions name the clinician.
    return (continuation == null || continuation.getClinicianId().isEmpty())
        && !state.hasWithdrawal()
        && state.hasDecision()
        && decidedVersion != state.getVersion()
        && Confirmations.hasNewSupport(
            versionReader.apply(state.toBuilder().setVersion(decidedVersion).build()),
            versionReader.apply(state),
            environment.rules(),
            continuation != null
                && environment.isEnabled(EngineFeature.UNANSWERED_EARLIER_CONTRADICTIONS));
  }

  /** A cited fact that is past the limits of a streamed chart has not been replaced. */
  private List<Fact> listUnloadedEvidence() {
    if (truncatedIdentifiers.isEmpty()) {
      return List.of();
    }
    return head.state().getRecommendationsList().stream()
        .filter(state -> !state.hasWithdrawal())
        .map(versionReader)
        .flatMap(version ->
            Stream.concat(
                version.getSupportingList().stream(), version.getContradictingList().stream()))
        .filter(fact ->
            Timeline.isFrom(fact, truncatedIdentifiers)
                && environment.rules().isRelevant(fact)
                && StandingEvidence.isUnloaded(fact, chart.getTimeline()))
        .distinct()
        .toList();
  }

  /** A record leaves the value sets by an activation, or by a correction of its code. */
  private boolean mayHaveUnreadEvidence() {
    Evaluation last = head.state().getEvaluation();
    Timeline timeline = chart.getTimeline();
    return (head.state().hasEvaluation() && Triggers.needsAllRecords(last, environment))
        || (timeline.mayHaveReplacedSince(last.getSystemTime())
            && timeline.getRecords().values().stream()
                .anyMatch(history ->
                    history.getRevisions().size() > 1
                        && history.isReplacedSince(last.getSystemTime())
                        && !history.listEffective().stream()
                            .allMatch(environment.rules()::isRelevant)));
  }

  /** Numbers {@code content}, and makes it the standing version in {@code next}. */
  private RecommendationVersion issueVersion(
      RecommendationVersion content, MemberState previous, MemberState.Builder next) {
    var state =
        RecommendationState.newBuilder()
            .setRuleId(content.getRuleId())
            .setSeverity(content.getSeverity())
            .setVersion(1);
    int index = Recommendations.findIndex(next, content.getRuleId());
    if (index < 0) {
      next.addRecommendations(state);
    } else {
      RecommendationState replaced = next.getRecommendations(index);
      if (replaced.hasDecision()) {
        state.setPreviousDecision(replaced.getDecision());
      } else if (replaced.hasPreviousDecision()) {
        state.setPreviousDecision(replaced.getPreviousDecision());
      }
      next.setRecommendations(index, state.setVersion(replaced.getVersion() + 1));
    }
    RecommendationVersion waiting = findWaitingVersion(content, previous);
    return content.toBuilder()
        .setMemberId(member.getMemberId())
        .setVersion(state.getVersion())
        .setFirstWaitingVersion(Recommendations.getFirstWaitingVersion(waiting))
        .setWaitingSince(Recommendations.getWaitingSince(waiting))
        .addAllCodeNames(
            NamedEvidence.listCodeNames(
                content.getSupportingList(), content.getContradictingList(), environment.rules()))
        .addAllCauses(causes)
        .build();
  }

  /** Returns the version whose wait {@code content} continues, or the default. */
  private RecommendationVersion findWaitingVersion(
      RecommendationVersion content, MemberState previous) {
    RecommendationState replaced = Recommendations.findStanding(previous, content.getRuleId());
    if (environment.isEnabled(EngineFeature.CONTINUED_WAITS)
        && content.getSeverity() == Severity.CRITICAL
        && replaced != null) {
      if (Recommendations.isOpenCritical(replaced, freshness.systemTime())) {
        return versionReader.apply(replaced);
      }
      if (replaced.getDecision().getDeferUntil() > freshness.systemTime()) {
        validUntil = Math.min(validUntil, replaced.getDecision().getDeferUntil());
      }
    }
    return RecommendationVersion.getDefaultInstance();
  }

  private void withdrawAllExcept(Set<String> retainedRuleIds, MemberState.Builder next) {
    for (int i = 0; i < next.getRecommendationsCount(); i++) {
      RecommendationState state = next.getRecommendations(i);
      if (!state.hasWithdrawal() && !retainedRuleIds.contains(state.getRuleId())) {
        var withdrawal = Withdrawal.newBuilder().addAllCauses(causes);
        next.setRecommendations(i, state.toBuilder().setWithdrawal(withdrawal));
      }
    }
  }
}
