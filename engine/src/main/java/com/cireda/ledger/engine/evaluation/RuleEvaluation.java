package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.member.MemberStore;
import com.cireda.ledger.engine.reviews.StandingEvidence;
import com.cireda.ledger.engine.rules.Assessment;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.rules.StandingFindings;
import com.cireda.ledger.engine.rules.UnknownRecordTable;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.UnknownRecords;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rule's outcome for one member, compared with its standing version. No decision on that
 * version changes it.
 */
public final class RuleEvaluation {
  private static final int MAX_EVIDENCE_BYTES = 128 << 10;

  /** What the rules of one evaluation share. */
  static final class Input {
    private final Environment environment;
    private final Freshness freshness;
    private final MemberStore.Head head;
    private final Function<String, @Nullable RecommendationVersion> standingFinder;
    private final Timeline timeline;
    private final List<Fact> facts;
    private final long lastCitableTime;
    private final long changedSetBits;
    private @Nullable IntFunction<Assessment> ruleEvaluator;

    /**
     * @param standingFinder returns the standing version of a rule id
     * @param lastCitableTime a standing version cites no fact that arrived later
     * @param changedSetBits a rule that reads none of these repeats its standing version
     */
    Input(
        Environment environment,
        Freshness freshness,
        MemberStore.Head head,
        Function<String, @Nullable RecommendationVersion> standingFinder,
        Timeline timeline,
        List<Fact> facts,
        long lastCitableTime,
        long changedSetBits) {
      this.environment = environment;
      this.freshness = freshness;
      this.head = head;
      this.standingFinder = standingFinder;
      this.timeline = timeline;
      this.facts = facts;
      this.lastCitableTime = lastCitableTime;
      this.changedSetBits = changedSetBits;
    }

    Assessment evaluateBundle() {
      return environment.rules().evaluate(createRuleInput(facts, Set.of()));
    }

    private Assessment assessRule(int ruleIndex) {
      if (ruleEvaluator == null) {
        List<Fact> marked = UnlinkedMarkers.addMarkers(facts, head.member(), environment);
        ruleEvaluator =
            environment.rules().prepareRules(createRuleInput(marked, freshness.getBehindKinds()));
      }
      return ruleEvaluator.apply(ruleIndex);
    }

    private RuleInput createRuleInput(List<Fact> inputFacts, Set<Source.Kind> behindKinds) {
      // A silent pharmacy hides refills, whatever behindKinds assumes about other absence.
      boolean retainsFills = freshness.isBehind(Source.Kind.PHARMACY);
      return RuleInput.of(
          head.member(),
          inputFacts,
          freshness.systemTime(),
          behindKinds,
          retainsFills ? this::listRetainedEvidence : _ -> List.of());
    }

    /** Lists the cited facts among which a fill does not run out while a pharmacy is behind. */
    private List<Fact> listRetainedEvidence(String ruleId) {
      RecommendationVersion version = standingFinder.apply(ruleId);
      if (version == null) {
        return List.of();
      }
      if (!environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE)) {
        return version.getSupportingList();
      }
      return StandingEvidence.listRetainable(StandingEvidence.resolveVariants(version, timeline));
    }
  }

  private final Input shared;
  private final Environment environment;
  private final Freshness freshness;
  private final Member member;
  private final Timeline timeline;
  private final int ruleIndex;
  private final Rule rule;

  /** Whether the standing version is not repeated, even if its content is unchanged. */
  private final boolean isSuperseded;

  private RuleDependencies dependencies = RuleDependencies.NONE;
  private List<UnknownRecords.Item> unknownRecords = List.of();
  private boolean isIndeterminate;
  private boolean stands;
  private @Nullable RecommendationVersion newVersion;

  private RuleEvaluation(Input shared, int ruleIndex, boolean isSuperseded) {
    this.shared = shared;
    this.ruleIndex = ruleIndex;
    this.isSuperseded = isSuperseded;
    environment = shared.environment;
    freshness = shared.freshness;
    member = shared.head.member();
    timeline = shared.timeline;
    rule = environment.rules().getRules().get(ruleIndex);
  }

  /** {@code unwritten} is the standing version if that is the result of an earlier preview. */
  static RuleEvaluation evaluateRule(
      Input shared,
      int ruleIndex,
      boolean isSuperseded,
      @Nullable RecommendationVersion unwritten) {
    var evaluation = new RuleEvaluation(shared, ruleIndex, isSuperseded);
    Assessment assessment = shared.assessRule(ruleIndex);
    evaluation.recordDependencies(assessment);
    if (evaluation.member.getMergedInto().isEmpty()) {
      evaluation.applyOutcome(assessment.outcomes().getFirst());
    }
    if (evaluation.stands && evaluation.newVersion == null) {
      evaluation.newVersion = unwritten;
    }
    return evaluation;
  }

  /** Whether the member has a recommendation of this rule afterwards. */
  public boolean stands() {
    return stands;
  }

  /** Returns the conclusion and the evidence of a version that replaces any standing one. */
  public @Nullable RecommendationVersion getNewVersion() {
    return newVersion;
  }

  RuleDependencies getDependencies() {
    return dependencies;
  }

  void addUnknowns(Evaluation.Builder evaluation) {
    if (!unknownRecords.isEmpty()) {
      UnknownRecordTable.addRecords(evaluation.getUnknownBuilder(), rule.id(), unknownRecords);
    }
    if (isIndeterminate) {
      evaluation.addIndeterminateRuleIds(rule.id());
    }
  }

  private void applyOutcome(RuleOutcome outcome) {
    unknownRecords = UnlinkedMarkers.removeMarkers(outcome.unknownRecords());
    switch (outcome) {
      case RuleOutcome.Fires fires -> {
        isIndeterminate =
            fires.indeterminate() || unknownRecords.size() < outcome.unknownRecords().size();
        stands = true;
        if ((dependencies.readSetBits() & shared.changedSetBits) != 0) {
          issueIfChanged(fires);
        }
      }
      case RuleOutcome.Unknown(boolean indeterminate, _) -> {
        isIndeterminate = indeterminate;
        RecommendationVersion standing =
            shared.head.state().getIdentityVersion() == member.getIdentityVersion()
                ? shared.standingFinder.apply(rule.id())
                : null;
        stands =
            standing != null
                && (environment.isEnabled(EngineFeature.REVISED_STANDING_EVIDENCE)
                    ? reviseStanding(standing)
                    : isStillFounded(standing));
      }
      case RuleOutcome.Clear _ -> {}
    }
  }

  /**
   * Returns whether a standing recommendation stays although its rule's outcome is unknown, and
   * brings its evidence up to date. It ends only if a supporting fact or the rule was replaced, and
   * the facts in hand no longer fire the rule.
   */
  private boolean reviseStanding(RecommendationVersion standing) {
    boolean isLegacy = !environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE);
    RuleOutcome.Fires stored = StandingEvidence.toFinding(standing);
    RuleOutcome.Fires finding =
        isLegacy ? stored : StandingEvidence.resolveVariants(standing, timeline);
    RuleInput input = createStandingInput(finding);
    Assessment inHand = environment.rules().evaluateFactsInHand(ruleIndex, input, finding);
    recordDependencies(inHand);
    if (!(inHand.outcomes().getFirst() instanceof RuleOutcome.Fires)) {
      boolean isSameRule = isLegacy || standing.getRuleVersion() == rule.version();
      RuleOutcome.Fires confirmed =
          isSameRule ? finding : confirmFinding(finding, standing.getSystemTime());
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
          && !isSuperseded
          && inHand.outcomes().getFirst() instanceof RuleOutcome.Fires fires
          && addUnreadVariants(fires).equals(stored)) {
        return true;
      }
    }
    if (inHand.outcomes().getFirst() instanceof RuleOutcome.Fires fires) {
      issueIfChanged(
          !environment.isEnabled(EngineFeature.STABLE_FINDINGS)
              ? fires
              : StandingFindings.stabilizeFinding(
                  environment.rules(),
                  ruleIndex,
                  finding,
                  fires,
                  this::createStandingInput,
                  this::recordDependencies));
      return true;
    }
    return false;
  }

  private RuleInput createStandingInput(RuleOutcome.Fires finding) {
    boolean isLegacy = !environment.isEnabled(EngineFeature.UPDATED_STANDING_EVIDENCE);
    // Supporting fills count as they do while a pharmacy is behind, so falling behind changes no
    // version.
    List<Fact> retained =
        !isLegacy && freshness.isBehind(Source.Kind.PHARMACY)
            ? StandingEvidence.listRetainable(finding)
            : finding.supporting();
    return RuleInput.of(
        member,
        shared.facts,
        freshness.systemTime(),
        isLegacy ? Set.of() : freshness.getBehindKinds(),
        _ -> retained);
  }

  /**
   * Returns {@code finding} with the conclusion that the active version of its rule draws from its
   * evidence at {@code issuedAt}, or null if that version does not fire.
   */
  private RuleOutcome.@Nullable Fires confirmFinding(RuleOutcome.Fires finding, long issuedAt) {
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
  private boolean isStillFounded(RecommendationVersion standing) {
    boolean corrected = false;
    for (Fact fact : standing.getSupportingList()) {
      RecordHistory history = timeline.getRecords().get(RecordKey.of(fact));
      if (history == null || history.isWithdrawn()) {
        return false;
      }
      corrected |= !history.isEffective(fact);
    }
    return !corrected
        || shared.evaluateBundle().outcomes().get(ruleIndex) instanceof RuleOutcome.Fires;
  }

  private void recordDependencies(Assessment assessment) {
    dependencies = dependencies.unionWith(RuleDependencies.of(assessment));
  }

  private void issueIfChanged(RuleOutcome.Fires finding) {
    RuleOutcome.Fires fires = addUnreadVariants(finding);
    List<Fact> supporting = limitEvidence(fires.supporting());
    List<Fact> contradicting = limitEvidence(fires.contradicting());
    int supportingOmittedCount = fires.supporting().size() - supporting.size();
    int contradictingOmittedCount = fires.contradicting().size() - contradicting.size();
    boolean isReplaced = isSuperseded || hasNewFact(supporting) || hasNewFact(contradicting);
    RecommendationVersion standing = isReplaced ? null : shared.standingFinder.apply(rule.id());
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
    newVersion =
        RecommendationVersion.newBuilder()
            .setRuleId(rule.id())
            .setRuleVersion(rule.version())
            .setIdentityVersion(member.getIdentityVersion())
            .setSeverity(fires.severity())
            .setSummary(fires.summary())
            .addAllSupporting(supporting)
            .setSupportingOmittedCount(supportingOmittedCount)
            .addAllContradicting(contradicting)
            .setContradictingOmittedCount(contradictingOmittedCount)
            .build();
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
      if (fact.getSystemTime() > shared.lastCitableTime) {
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

  /** Facts that a recommendation gained while its rule was unknown are listed in another order. */
  private boolean isSameEvidence(List<Fact> stored, List<Fact> current) {
    return stored.equals(current)
        || (environment.isEnabled(EngineFeature.UNORDERED_EVIDENCE)
            && stored.size() == current.size()
            && EvidenceSet.haveSameFacts(stored, current));
  }
}
