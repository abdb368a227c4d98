package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.chart.RecordFilters;
import com.cireda.ledger.engine.chart.Triggers;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.StandingEvidence;
import com.cireda.ledger.engine.reviews.UnreadEvidence;
import com.cireda.ledger.engine.rules.Assessment;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.rules.StandingFindings;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Cause;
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
import com.cireda.ledger.model.UnknownRecords;
import com.cireda.ledger.model.Withdrawal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of one member: turns rule outcomes into versions and withdrawals. It writes
 * nothing.
 */
public final class MemberEvaluation {
  private static final int MAX_EVIDENCE_BYTES = 128 << 10;

  private final Function<RecommendationState, RecommendationVersion> versionReader;
  private final BooleanSupplier unreadEvidenceFinder;
  private final Environment environment;
  private final Freshness freshness;
  private final Member member;
  private final MemberState previous;
  private final Timeline timeline;
  private final Set<Cause> causes;
  private final Set<Identifier> truncatedIdentifiers = new HashSet<>();
  private final MemberState.Builder next;
  private final EvaluationResult.Builder result = EvaluationResult.newBuilder();

  /** The standing versions that are not repeated, even if their content is unchanged. */
  private final Set<String> supersededRuleIds = new HashSet<>();

  /** Whether a standing version may cite facts that are newer than the last evaluation. */
  private boolean comparesAllVersions;

  private long validUntil = Long.MAX_VALUE;
  private long readSetBits;
  private long citedRecordBits;

  MemberEvaluation(
      Environment environment,
      Freshness freshness,
      MemberStore store,
      MemberStore.Head head,
      Timeline timeline,
      Set<Cause> causes) {
    this(
        environment,
        freshness,
        state -> store.getVersion(head.member().getMemberId(), state),
        () -> UnreadEvidence.isCited(store.getReader(), head, timeline, environment),
        head,
        timeline,
        causes);
  }

  public MemberEvaluation(
      Environment environment,
      Freshness freshness,
      Function<RecommendationState, RecommendationVersion> versionReader,
      BooleanSupplier unreadEvidenceFinder,
      MemberStore.Head head,
      Timeline timeline,
      Set<Cause> causes) {
    this.versionReader = versionReader;
    this.unreadEvidenceFinder = unreadEvidenceFinder;
    this.timeline = timeline;
    this.causes = causes;
    this.environment = environment;
    this.freshness = freshness;
    member = head.member();
    for (Identifier identifier : member.getIdentifiersList()) {
      if (environment.isEnabled(EngineFeature.TRUNCATED_CHARTS)
          && ChartLimits.isTruncated(
              timeline, identifier.getSourceId(), identifier.getPatientId())) {
        truncatedIdentifiers.add(identifier);
      }
    }
    previous = head.state();
    next = previous.toBuilder().setIdentityVersion(member.getIdentityVersion());
  }

  /** As {@link #run}, within an entry that may have evaluated some of its findings already. */
  public EvaluationResult runAfterFindings(List<Fact> loadedFacts, Set<String> supersededIds) {
    supersededRuleIds.addAll(supersededIds);
    comparesAllVersions = true;
    return run(loadedFacts);
  }

  public EvaluationResult run(List<Fact> loadedFacts) {
    if (environment.isEnabled(EngineFeature.STEPWISE_FINDINGS) && causes.contains(Cause.RULES)) {
      previous.getRecommendationsList().stream()
          .filter(this::hasOutgrownDecision)
          .forEach(state -> supersededRuleIds.add(state.getRuleId()));
    }
    List<Fact> unloadedFacts = listUnloadedEvidence();
    List<Fact> relevantFacts = StandingEvidence.putRecords(loadedFacts, unloadedFacts);
    RuleBundle bundle = environment.rules();
    Assessment assessment =
        evaluateRules(
            UnlinkedMarkers.addMarkers(relevantFacts, member, environment),
            freshness.getBehindKinds());
    var evaluation =
        Evaluation.newBuilder()
            .setRulesActivatedAt(environment.rulesActivatedAt())
            .setBehindKinds(freshness.behindKindBits())
            .setRelevantFactCount(loadedFacts.size());
    long changedSetBits = computeChangedSetBits(relevantFacts);
    var retainedRuleIds = new HashSet<String>();
    List<Rule> rules = member.getMergedInto().isEmpty() ? bundle.getRules() : List.of();
    for (int i = 0; i < rules.size(); i++) {
      Rule rule = rules.get(i);
      RuleOutcome outcome = assessment.outcomes().get(i);
      List<UnknownRecords.Item> records = UnlinkedMarkers.removeMarkers(outcome.unknownRecords());
      if (!records.isEmpty()) {
        UnknownRecordTable.addRecords(evaluation.getUnknownBuilder(), rule.id(), records);
      }
      switch (outcome) {
        case RuleOutcome.Fires fires -> {
          if (fires.indeterminate() || records.size() < outcome.unknownRecords().size()) {
            evaluation.addIndeterminateRuleIds(rule.id());
          }
          // A rule whose input is unchanged repeats its version, which need not be read.
          if ((assessment.readSetBitsByRule().get(i) & changedSetBits) != 0) {
            issueIfChanged(rule, fires);
          }
          retainedRuleIds.add(rule.id());
        }
        case RuleOutcome.Unknown(boolean indeterminate, _) -> {
          if (indeterminate) {
            evaluation.addIndeterminateRuleIds(rule.id());
          }
          if (previous.getIdentityVersion() == member.getIdentityVersion()
              && (!environment.isEnabled(EngineFeature.REVISED_STANDING_EVIDENCE)
                  ? isStillFounded(i, relevantFacts)
                  : reviseStanding(i, relevantFacts))) {
            retainedRuleIds.add(rule.id());
          }
        }
        case RuleOutcome.Clear _ -> {}
      }
    }
    withdrawAllExcept(retainedRuleIds);
    long dueAt =
        !environment.isEnabled(EngineFeature.REVISED_STANDING_EVIDENCE)
            ? assessment.nextChangeAt()
            : validUntil;
    if (dueAt != Long.MAX_VALUE) {
      evaluation.setDueAt(dueAt);
    }
    if (environment.isEnabled(EngineFeature.READ_SETS)) {
      evaluation.setReadSetBits(readSetBits).setCitedRecordBits(citedRecordBits);
      RecordFilters.setRelevantRecords(evaluation, relevantFacts);
    }
    if (!unloadedFacts.isEmpty()) {
      evaluation.setHasUnreadEvidence(true);
    } else if (environment.isEnabled(EngineFeature.UNREAD_EVIDENCE) && mayHaveUnreadEvidence()) {
      evaluation.setHasUnreadEvidence(unreadEvidenceFinder.getAsBoolean());
    }
    return result.setState(next.setEvaluation(evaluation)).build();
  }

  /** Engine version 4 kept a decision across any finding that left the summary unchanged. */
  private boolean hasOutgrownDecision(RecommendationState state) {
    int decidedVersion = state.getDecision().getVersion();
    Continuation continuation =
        Recommendations.findContinuation(previous, state.getRuleId(), state.getVersion());
    // Only later engine versions name the clinician.
    return (continuation == null || continuation.getClinicianId().isEmpty())
        && !state.hasWithdrawal()
        && state.hasDecision()
        && decidedVersion != state.getVersion()
        && Confirmations.hasNewSupport(
            versionReader.apply(state.toBuilder().setVersion(decidedVersion).build()),
            versionReader.apply(state),
            environment.rules());
  }

  /** A cited fact that is past the limits of a streamed chart has not been replaced. */
  private List<Fact> listUnloadedEvidence() {
    if (truncatedIdentifiers.isEmpty()) {
      return List.of();
    }
    return previous.getRecommendationsList().stream()
        .filter(state -> !state.hasWithdrawal())
        .map(versionReader)
        .flatMap(version ->
            Stream.concat(
                version.getSupportingList().stream(), version.getContradictingList().stream()))
        .filter(fact ->
            Timeline.isFrom(fact, truncatedIdentifiers)
                && environment.rules().isRelevant(fact)
                && StandingEvidence.isUnloaded(fact, timeline))
        .distinct()
        .toList();
  }

  /** A record leaves the value sets by an activation, or by a correction of its code. */
  private boolean mayHaveUnreadEvidence() {
    Evaluation last = previous.getEvaluation();
    return (previous.hasEvaluation() && Triggers.needsAllRecords(last, environment))
        || (timeline.mayHaveReplacedSince(last.getSystemTime())
            && timeline.getRecords().values().stream()
                .anyMatch(history ->
                    history.getRevisions().size() > 1
                        && history.isReplacedSince(last.getSystemTime())
                        && !history.listEffective().stream()
                            .allMatch(environment.rules()::isRelevant)));
  }

  /** Returns the system time before which the same inputs give the result of {@link #run}. */
  long getValidUntil() {
    return validUntil;
  }

  /** Returns the bits of the new records if nothing else has changed, and otherwise all bits. */
  private long computeChangedSetBits(List<Fact> relevantFacts) {
    Evaluation last = previous.getEvaluation();
    if (comparesAllVersions
        || !causes.equals(Set.of(Cause.FACTS))
        || last.getReadSetBits() == 0
        || !truncatedIdentifiers.isEmpty()
        || last.getBehindKinds() != freshness.behindKindBits()
        || freshness.isBehind(Source.Kind.PHARMACY)
        || timeline.mayHaveReplacedSince(last.getSystemTime())) {
      return SetBits.ALL;
    }
    long bits = 0;
    int earlierCount = relevantFacts.size();
    while (earlierCount > 0
        && relevantFacts.get(earlierCount - 1).getSystemTime() > last.getSystemTime()) {
      bits |= environment.rules().computeSetBits(relevantFacts.get(--earlierCount));
    }
    return earlierCount == last.getRelevantFactCount() ? bits : SetBits.ALL;
  }

  private @Nullable RecommendationVersion findStandingVersion(String ruleId) {
    RecommendationState state = Recommendations.findStanding(previous, ruleId);
    return state == null ? null : versionReader.apply(state);
  }

  /** Returns the version whose wait a new one with {@code severity} continues, or the default. */
  private RecommendationVersion findWaitingVersion(String ruleId, Severity severity) {
    RecommendationState replaced = Recommendations.findStanding(previous, ruleId);
    if (environment.isEnabled(EngineFeature.CONTINUED_WAITS)
        && severity == Severity.CRITICAL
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

  private List<Fact> listStandingSupport(String ruleId) {
    RecommendationVersion version = findStandingVersion(ruleId);
    return version == null ? List.of() : version.getSupportingList();
  }

  /** Lists the cited facts among which a fill does not run out while a pharmacy is behind. */
  private List<Fact> listRetainedEvidence(String ruleId) {
    RecommendationVersion version = findStandingVersion(ruleId);
    if (version == null) {
      return List.of();
    }
    if (!environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE)) {
      return version.getSupportingList();
    }
    return StandingEvidence.listRetainable(StandingEvidence.resolveVariants(version, timeline));
  }

  /**
   * Returns whether a standing recommendation stays although its rule's outcome is unknown, and
   * brings its evidence up to date. It ends only if a supporting fact or the rule was replaced, and
   * the facts in hand no longer fire the rule.
   */
  private boolean reviseStanding(int ruleIndex, List<Fact> relevantFacts) {
    Rule rule = environment.rules().getRules().get(ruleIndex);
    RecommendationVersion standing = findStandingVersion(rule.id());
    if (standing == null) {
      return false;
    }
    boolean isLegacy = !environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE);
    RuleOutcome.Fires stored = StandingEvidence.toFinding(standing);
    RuleOutcome.Fires finding =
        isLegacy ? stored : StandingEvidence.resolveVariants(standing, timeline);
    RuleInput input = createStandingInput(finding, relevantFacts);
    Assessment inHand = environment.rules().evaluateFactsInHand(ruleIndex, input, finding);
    recordDependencies(inHand);
    if (!(inHand.outcomes().getFirst() instanceof RuleOutcome.Fires)) {
      boolean isSameRule = isLegacy || standing.getRuleVersion() == rule.version();
      RuleOutcome.Fires confirmed =
          isSameRule ? finding : confirmFinding(ruleIndex, finding, standing.getSystemTime());
      inHand =
          environment
              .rules()
              .evaluateStanding(
                  ruleIndex,
                  input,
                  Objects.requireNonNullElse(confirmed, finding),
                  confirmed != null);
      recordDependencies(inHand);
      if (isSameRule
          && !supersededRuleIds.contains(rule.id())
          && inHand.outcomes().getFirst() instanceof RuleOutcome.Fires fires
          && addUnreadVariants(fires).equals(stored)) {
        return true;
      }
    }
    if (inHand.outcomes().getFirst() instanceof RuleOutcome.Fires fires) {
      issueIfChanged(
          rule,
          !environment.isEnabled(EngineFeature.STABLE_FINDINGS)
              ? fires
              : StandingFindings.stabilizeFinding(
                  environment.rules(),
                  ruleIndex,
                  finding,
                  fires,
                  revised -> createStandingInput(revised, relevantFacts),
                  this::recordDependencies));
      return true;
    }
    return false;
  }

  private RuleInput createStandingInput(RuleOutcome.Fires finding, List<Fact> relevantFacts) {
    boolean isLegacy = !environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE);
    // Supporting fills count as they do while a pharmacy is behind, so falling behind changes no
    // version.
    List<Fact> retained =
        !isLegacy && freshness.isBehind(Source.Kind.PHARMACY)
            ? StandingEvidence.listRetainable(finding)
            : finding.supporting();
    return RuleInput.of(
        member,
        relevantFacts,
        freshness.systemTime(),
        isLegacy ? Set.of() : freshness.getBehindKinds(),
        _ -> retained);
  }

  /**
   * Returns {@code finding} with the conclusion that the active version of its rule draws from its
   * evidence at {@code issuedAt}, or null if that version does not fire.
   */
  private RuleOutcome.@Nullable Fires confirmFinding(
      int ruleIndex, RuleOutcome.Fires finding, long issuedAt) {
    List<Fact> cited =
        Stream.concat(finding.supporting().stream(), finding.contradicting().stream())
            .filter(environment.rules()::isRelevant)
            .distinct()
            .toList();
    var input =
        new RuleInput(
            member.getDemographics(), cited, issuedAt, Set.of(), _ -> finding.supporting());
    return environment.rules().evaluateFactsInHand(ruleIndex, input, finding).outcomes().getFirst()
            instanceof RuleOutcome.Fires fires
        ? fires.withEvidence(finding.supporting(), finding.contradicting())
        : null;
  }

  /** Decides as {@link #reviseStanding} for engine version 1, which kept the version unchanged. */
  private boolean isStillFounded(int ruleIndex, List<Fact> relevantFacts) {
    boolean corrected = false;
    for (Fact fact : listStandingSupport(environment.rules().getRules().get(ruleIndex).id())) {
      RecordHistory history = timeline.getRecords().get(RecordKey.of(fact));
      if (history == null || history.isWithdrawn()) {
        return false;
      }
      corrected |= !history.isEffective(fact);
    }
    return !corrected
        || evaluateRules(relevantFacts, Set.of()).outcomes().get(ruleIndex)
            instanceof RuleOutcome.Fires;
  }

  private Assessment evaluateRules(List<Fact> relevantFacts, Set<Source.Kind> behindKinds) {
    Assessment assessment = environment.rules().evaluate(createInput(relevantFacts, behindKinds));
    recordDependencies(assessment);
    return assessment;
  }

  private void recordDependencies(Assessment assessment) {
    validUntil = Math.min(validUntil, assessment.nextChangeAt());
    readSetBits |= assessment.readSetBits();
    for (RuleOutcome outcome : assessment.outcomes()) {
      if (outcome instanceof RuleOutcome.Fires fires) {
        citedRecordBits |= RecordFilters.computeRecordBits(fires.supporting());
      }
    }
  }

  private RuleInput createInput(List<Fact> relevantFacts, Set<Source.Kind> behindKinds) {
    // A silent pharmacy hides refills, whatever behindKinds assumes about other absence.
    boolean retainsFills = freshness.isBehind(Source.Kind.PHARMACY);
    return RuleInput.of(
        member,
        relevantFacts,
        freshness.systemTime(),
        behindKinds,
        retainsFills ? this::listRetainedEvidence : _ -> List.of());
  }

  /** Every sync of a member reads its versions, so their size is limited. */
  private List<Fact> limitEvidence(List<Fact> facts) {
    int count = 0;
    for (long byteCount = 0; count < facts.size() && byteCount < MAX_EVIDENCE_BYTES; count++) {
      byteCount += facts.get(count).getSerializedSize();
    }
    return !environment.isEnabled(EngineFeature.LIMITED_EVIDENCE) ? facts : facts.subList(0, count);
  }

  /** A finding that cites a fact from after the last evaluation differs from every version. */
  private boolean hasNewFact(List<Fact> facts) {
    for (Fact fact : facts) {
      if (fact.getSystemTime() > previous.getEvaluation().getSystemTime()) {
        return true;
      }
    }
    return false;
  }

  private RuleOutcome.Fires addUnreadVariants(RuleOutcome.Fires finding) {
    return !environment.isEnabled(EngineFeature.UNREAD_EVIDENCE)
        ? finding
        : StandingEvidence.addUnreadVariants(finding, timeline, environment.rules());
  }

  private void issueIfChanged(Rule rule, RuleOutcome.Fires finding) {
    RuleOutcome.Fires fires = addUnreadVariants(finding);
    List<Fact> supporting = limitEvidence(fires.supporting());
    List<Fact> contradicting = limitEvidence(fires.contradicting());
    int supportingOmittedCount = fires.supporting().size() - supporting.size();
    int contradictingOmittedCount = fires.contradicting().size() - contradicting.size();
    boolean isReplaced =
        supersededRuleIds.contains(rule.id())
            || (!comparesAllVersions && (hasNewFact(supporting) || hasNewFact(contradicting)));
    RecommendationVersion standing = isReplaced ? null : findStandingVersion(rule.id());
    if (standing != null
        && standing.getRuleVersion() == rule.version()
        && standing.getIdentityVersion() == member.getIdentityVersion()
        && standing.getSeverity() == fires.severity()
        && standing.getSummary().equals(fires.summary())
        && isSameEvidence(standing.getSupportingList(), supporting)
        && standing.getSupportingOmittedCount() == supportingOmittedCount
        && isSameEvidence(standing.getContradictingList(), contradicting)
        && standing.getContradictingOmittedCount() == contradictingOmittedCount) {
      return;
    }
    var state =
        RecommendationState.newBuilder()
            .setRuleId(rule.id())
            .setSeverity(fires.severity())
            .setVersion(1);
    RecommendationVersion waiting = findWaitingVersion(rule.id(), fires.severity());
    int index = Recommendations.findIndex(next, rule.id());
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
    result
        .addVersionsBuilder()
        .setMemberId(member.getMemberId())
        .setRuleId(rule.id())
        .setVersion(state.getVersion())
        .setFirstWaitingVersion(Recommendations.getFirstWaitingVersion(waiting))
        .setWaitingSince(Recommendations.getWaitingSince(waiting))
        .setRuleVersion(rule.version())
        .setIdentityVersion(member.getIdentityVersion())
        .setSeverity(fires.severity())
        .setSummary(fires.summary())
        .addAllSupporting(supporting)
        .setSupportingOmittedCount(supportingOmittedCount)
        .addAllContradicting(contradicting)
        .setContradictingOmittedCount(contradictingOmittedCount)
        .addAllCodeNames(
            NamedEvidence.listCodeNames(supporting, contradicting, environment.rules()))
        .addAllCauses(causes);
  }

  /** Facts that a recommendation gained while its rule was unknown are listed in another order. */
  private boolean isSameEvidence(List<Fact> stored, List<Fact> current) {
    return stored.equals(current)
        || (environment.isEnabled(EngineFeature.UNORDERED_EVIDENCE)
            && stored.size() == current.size()
            && new HashSet<>(stored).equals(new HashSet<>(current)));
  }

  private void withdrawAllExcept(Set<String> retainedRuleIds) {
    for (int i = 0; i < next.getRecommendationsCount(); i++) {
      RecommendationState state = next.getRecommendations(i);
      if (!state.hasWithdrawal() && !retainedRuleIds.contains(state.getRuleId())) {
        var withdrawal = Withdrawal.newBuilder().addAllCauses(causes);
        next.setRecommendations(i, state.toBuilder().setWithdrawal(withdrawal));
      }
    }
  }
}
