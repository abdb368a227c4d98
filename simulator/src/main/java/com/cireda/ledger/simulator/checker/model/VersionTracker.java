package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Chart;
import com.cireda.ledger.simulator.checker.rules.Conclusion;
import com.cireda.ledger.simulator.checker.rules.Confirmation;
import com.cireda.ledger.simulator.checker.rules.Fact;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.rules.Truth;
import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The states that one member's recommendation for one rule could be in.
 *
 * <p>Background recomputation may run at any time, and each run can issue a version, so this is a
 * nondeterministic automaton: every change of input adds the evaluated successors, a sync replaces
 * the states by their successors, and each reply removes the states that contradict it. A reply
 * that leaves no state is a violation.
 *
 * <p>Each finding is evaluated as if it had a request of its own. The findings of one request may
 * share a version number.
 */
public final class VersionTracker {
  private static final State INACTIVE = new State(null, false, null);
  private static final State UNCONSTRAINED = new State(null, true, Continuation.UNKNOWN);

  private final Rule rule;
  private final Map<Input, Rule.Evaluation> evaluations = new HashMap<>();
  private Map<State, VersionRange> states;
  private final Set<Truth> possibleTruths = EnumSet.noneOf(Truth.class);
  private long nextChangeTime = Micros.NEVER;

  /** The situation of the last evaluation if it changed no state, and those states. */
  private @Nullable Situation stableSituation;

  private Map<State, VersionRange> stableStates = Map.of();

  /** For each evaluation of the last situation, the facts that could change its result. */
  private final List<Predicate<Fact>> dependencies = new ArrayList<>();

  /** The time of the last finding, and the lowest version number before its request's findings. */
  private long findingTime = Micros.MIN;

  private int versionBeforeFindings;

  /** Whether a confirmation has reopened the recommendation since the last decision. */
  private Truth wasReopened = Truth.FALSE;

  /** Whether the current finding does so, in each successor state. */
  private final Set<Truth> reopenings = EnumSet.noneOf(Truth.class);

  /** An active version's conclusion, no active version, or no knowledge of either. */
  private record State(
      @Nullable Conclusion conclusion,
      boolean isUnconstrained,
      @Nullable Continuation continuation) {
    @Override
    public String toString() {
      return isUnconstrained
          ? "anything"
          : Objects.toString(conclusion, "inactive")
              + (continuation == null ? "" : " in " + continuation);
    }
  }

  /** One evaluation with one of the possible inputs. */
  private record Step(
      Situation situation,
      Chart chart,
      Set<String> behindKinds,
      boolean isNewIdentity,
      @Nullable FindingStep finding,
      BiConsumer<State, VersionRange> collector) {}

  private record Input(
      Chart chart, boolean isBehind, Set<Evidence> retained, boolean readsUnclassified) {}

  /** Starts with no version, or in any state if evaluations before the history could have fired. */
  public VersionTracker(Rule rule, boolean mayHaveFired) {
    this.rule = rule;
    states =
        mayHaveFired
            ? Map.of(UNCONSTRAINED, new VersionRange(0, VersionRange.UNBOUNDED))
            : Map.of(INACTIVE, new VersionRange(0, 0));
  }

  /** Accounts for an evaluation in {@code situation} that certainly or only possibly ran. */
  public void recordEvaluation(Situation situation, boolean isCertain) {
    if (!isStableIn(situation)) {
      Map<State, VersionRange> previous = states;
      advanceVersion(situation, isCertain, false, null);
      stableSituation = isCertain && states.equals(previous) ? situation : null;
      stableStates = states;
    }
  }

  /**
   * Accounts for {@code finding}, which changes the last situation evaluated, {@code before}, to
   * {@code after}.
   */
  public void recordFinding(Situation before, Situation after, FindingStep finding) {
    if (dependencies.stream().noneMatch(dependsOn -> dependsOn.test(finding.fact()))) {
      stableSituation = isStableIn(before) ? after : null;
      return;
    }
    recordEvaluation(before, true);
    if (findingTime != after.time()) {
      findingTime = after.time();
      versionBeforeFindings = getRange().min();
    }
    reopenings.clear();
    advanceVersion(after, true, false, finding);
    wasReopened = wasReopened.or(combineAlternatives(reopenings));
    stableSituation = null;
  }

  /**
   * Accounts for the possible activation of a new version of the rule, which replaces an active
   * version.
   */
  public void recordPossibleActivation() {
    Map<State, VersionRange> next = new HashMap<>(states);
    states.forEach((state, range) -> {
      if (state.conclusion != null) {
        next.merge(
            new State(state.conclusion, false, null),
            new VersionRange(range.min() + 1, range.max() + 1),
            VersionRange::union);
      } else if (state.isUnconstrained) {
        next.put(state, new VersionRange(range.min(), range.max() + 1));
      }
    });
    states = next;
  }

  public void recordDecision() {
    wasReopened = Truth.FALSE;
  }

  /**
   * Whether the last decision, which {@code deviceId} made on an earlier {@code version}, is that
   * of the active one.
   */
  public Truth keepsDecision(String deviceId, int version) {
    return combineAlternatives(
            states.keySet().stream()
                .map(state -> Continuation.coversVersion(state.continuation, deviceId, version))
                .collect(Collectors.toSet()))
        .and(wasReopened.not());
  }

  private static Truth combineAlternatives(Set<Truth> alternatives) {
    return alternatives.size() > 1
        ? Truth.UNKNOWN
        : Iterables.getOnlyElement(alternatives, Truth.FALSE);
  }

  /**
   * Whether an evaluation would repeat one that changed nothing, as nearly all of a long run do.
   */
  private boolean isStableIn(Situation situation) {
    return stableSituation != null
        && situation.time() < nextChangeTime
        && stableSituation.charts().equals(situation.charts())
        && stableSituation.behindKindAlternatives().equals(situation.behindKindAlternatives())
        && states.equals(stableStates);
  }

  /** Accounts for the evaluation at an identity change, which never keeps the active version. */
  public void evaluateNewIdentity(Situation situation) {
    stableSituation = null;
    advanceVersion(situation, true, true, null);
  }

  private void advanceVersion(
      Situation situation,
      boolean isCertain,
      boolean isNewIdentity,
      @Nullable FindingStep finding) {
    evaluations.keySet().removeIf(input -> !situation.charts().contains(input.chart));
    possibleTruths.clear();
    dependencies.clear();
    nextChangeTime = Micros.NEVER;
    Map<State, VersionRange> next = isCertain ? new HashMap<>() : new HashMap<>(states);
    BiConsumer<State, VersionRange> collector =
        (state, range) -> next.merge(state, range, VersionRange::union);
    if (situation.charts().isEmpty()) {
      possibleTruths.addAll(EnumSet.allOf(Truth.class));
      dependencies.add(_ -> true);
      reopenings.add(Truth.UNKNOWN);
      collector.accept(
          UNCONSTRAINED,
          new VersionRange(
              finding == null ? getRange().min() : versionBeforeFindings, VersionRange.UNBOUNDED));
    }
    for (Chart chart : situation.charts()) {
      for (Set<String> behindKinds : situation.behindKindAlternatives()) {
        var step = new Step(situation, chart, behindKinds, isNewIdentity, finding, collector);
        states.forEach((state, range) ->
            listRetainedAlternatives(step, state)
                .forEach(retained -> addSuccessors(step, state, range, retained)));
      }
    }
    states = next;
  }

  /** Returns whether the recommendation could be inactive, and then assumes that it is. */
  public boolean observeInactive() {
    if (states.size() == 1 && states.containsKey(INACTIVE)) {
      return true;
    }
    Optional<VersionRange> range = findRange(state -> state.conclusion == null);
    states = Map.of(INACTIVE, range.orElse(getRange()));
    return range.isPresent();
  }

  /**
   * Returns whether {@code version} could be active with a conclusion that {@code matcher} accepts,
   * and then assumes that it is.
   */
  public boolean observeActive(int version, Predicate<Conclusion> matcher) {
    if (states.size() == 1) {
      var only = states.entrySet().iterator().next();
      Conclusion conclusion = only.getKey().conclusion;
      if (conclusion != null
          && only.getValue().equals(new VersionRange(version, version))
          && matcher.test(conclusion)) {
        return true;
      }
    }
    Map<State, VersionRange> matching = new HashMap<>();
    var exact = new VersionRange(version, version);
    states.forEach((state, range) -> {
      if (range.contains(version)
          && (state.conclusion == null ? state.isUnconstrained : matcher.test(state.conclusion))) {
        matching.put(state, exact);
      }
    });
    states = matching.isEmpty() ? Map.of(UNCONSTRAINED, exact) : matching;
    return !matching.isEmpty();
  }

  /** Replaces an unconstrained state by the conclusion that a reply showed in full. */
  public void adoptConclusion(Conclusion conclusion) {
    if (states.containsKey(UNCONSTRAINED)) {
      states = Map.of(new State(conclusion, false, Continuation.UNKNOWN), getRange());
    }
  }

  /**
   * Returns whether {@code deviceId} could decide {@code version}, which is active or continued by
   * its confirmations, and then assumes that it could.
   */
  public boolean observeDecidable(String deviceId, int version) {
    Map<State, VersionRange> matching = new HashMap<>();
    states.forEach((state, range) -> {
      if (range.max() >= version
          && Continuation.coversVersion(state.continuation, deviceId, version) != Truth.FALSE) {
        matching.put(state, new VersionRange(Math.max(range.min(), version), range.max()));
      } else if (range.contains(version) && !state.equals(INACTIVE)) {
        matching.put(state, new VersionRange(version, version));
      }
    });
    states =
        matching.isEmpty()
            ? Map.of(UNCONSTRAINED, new VersionRange(version, VersionRange.UNBOUNDED))
            : matching;
    return !matching.isEmpty();
  }

  /**
   * Returns whether a version could be active that replaces {@code version} for {@code deviceId},
   * and assumes so if it could.
   */
  public boolean observeSuperseded(String deviceId, int version) {
    Map<State, VersionRange> matching = new HashMap<>();
    states.forEach((state, range) -> {
      if (range.max() > version
          && !state.equals(INACTIVE)
          && Continuation.coversVersion(state.continuation, deviceId, version) != Truth.TRUE) {
        matching.put(state, new VersionRange(Math.max(range.min(), version + 1), range.max()));
      }
    });
    states =
        matching.isEmpty()
            ? Map.of(UNCONSTRAINED, new VersionRange(version + 1, VersionRange.UNBOUNDED))
            : matching;
    return !matching.isEmpty();
  }

  public VersionRange getRange() {
    return findRange(_ -> true).orElseThrow();
  }

  /** Returns the rule's possible results in the last situation evaluated. */
  public Set<Truth> getPossibleTruths() {
    return possibleTruths;
  }

  /** Returns when time alone can next change a result of the last situation evaluated. */
  public long getNextChangeTime() {
    return nextChangeTime;
  }

  /** Returns the current states, whose text describes them in a violation. */
  public Object getStates() {
    return states;
  }

  private Optional<VersionRange> findRange(Predicate<State> predicate) {
    return states.entrySet().stream()
        .filter(entry -> predicate.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .reduce(VersionRange::union);
  }

  private static Set<Set<Evidence>> listRetainedAlternatives(Step step, State state) {
    var alternatives = new LinkedHashSet<Set<Evidence>>();
    for (Set<Evidence> supporting : listSupportingAlternatives(state)) {
      for (Set<Evidence> contradicting : listContradictingAlternatives(step, state)) {
        Set<Evidence> retained = new HashSet<>(supporting);
        retained.addAll(contradicting);
        alternatives.add(retained);
      }
    }
    return alternatives;
  }

  /** A late pharmacy retains a cited fill, but not the fill that is a cited diagnosis's variant. */
  private static List<Set<Evidence>> listContradictingAlternatives(Step step, State state) {
    Conclusion current = state.conclusion;
    if (current == null || !step.behindKinds.contains("pharmacy")) {
      return List.of(Set.of());
    }
    Set<Evidence> cited = new HashSet<>(current.contradicting());
    cited.removeAll(current.supporting());
    Set<Evidence> withoutOtherTypes = new HashSet<>(cited);
    step.chart.getFacts().stream()
        .filter(fact -> !fact.isDispense())
        .forEach(fact -> withoutOtherTypes.remove(fact.toEvidence()));
    return List.of(cited, withoutOtherTypes);
  }

  /** Which variant of a revision stays supporting is unspecified, and it need not be the fill. */
  private static List<Set<Evidence>> listSupportingAlternatives(State state) {
    Conclusion current = state.conclusion;
    if (current == null || current.variantsHash() == 0) {
      return List.of(current == null ? Set.of() : current.supporting());
    }
    Set<Evidence> withoutVariants = new HashSet<>(current.supporting());
    withoutVariants.removeAll(current.contradicting());
    return List.of(current.supporting(), withoutVariants);
  }

  private void addSuccessors(Step step, State state, VersionRange range, Set<Evidence> retained) {
    for (Rule.Evaluation evaluation :
        evaluateRule(step, retained, /* isInHand= */ false).listPermittedResults()) {
      applyEvaluation(step, state, range, retained, evaluation);
    }
  }

  private void applyEvaluation(
      Step step,
      State state,
      VersionRange range,
      Set<Evidence> retained,
      Rule.Evaluation evaluation) {
    Conclusion current = state.conclusion;
    Conclusion next = evaluation.conclusion();
    possibleTruths.add(evaluation.truth());
    if (next != null && evaluation.hasUnknownRecord()) {
      possibleTruths.add(Truth.UNKNOWN);
    }
    if (state.isUnconstrained
        && step.behindKinds.contains("pharmacy")
        && !Objects.equals(
            next,
            evaluateRule(step, Fact.collectEvidence(step.chart.getFacts()), /* isInHand= */ false)
                .conclusion())) {
      // The result depends on expired fills in evidence that no reply has shown.
      possibleTruths.add(Truth.TRUE);
      step.collector.accept(UNCONSTRAINED, new VersionRange(range.min(), range.max() + 1));
    } else if (next != null) {
      addVersion(step, state, range, next);
    } else if (evaluation.truth() != Truth.UNKNOWN || step.isNewIdentity) {
      withdrawVersion(step, range);
    } else if (current == null) {
      // A version that no reply has shown may get new evidence.
      step.collector.accept(
          state, state.isUnconstrained ? new VersionRange(range.min(), range.max() + 1) : range);
    } else {
      for (Rule.Evaluation inHand :
          evaluateRule(step, retained, /* isInHand= */ true).listPermittedResults()) {
        Conclusion revised =
            inHand.conclusion() == null
                ? reviseConclusion(current, step, retained)
                : inHand.conclusion();
        if (revised == null) {
          withdrawVersion(step, range);
        } else {
          addVersion(step, state, range, revised);
        }
      }
    }
  }

  /** A version that a finding of the same request issued may never have got its number. */
  private void withdrawVersion(Step step, VersionRange range) {
    step.collector.accept(
        INACTIVE,
        step.finding == null ? range : new VersionRange(versionBeforeFindings, range.max()));
  }

  private void addVersion(Step step, State state, VersionRange range, Conclusion next) {
    Conclusion current = state.conclusion;
    if (next.equals(current) && !step.isNewIdentity) {
      reopenings.add(Truth.FALSE);
      step.collector.accept(state, range);
      return;
    }
    boolean mayBeSame =
        !step.isNewIdentity
            && (current == null ? state.isUnconstrained : current.hasSameRevisions(next));
    FindingStep finding = step.finding;
    int lowest = finding == null ? range.min() : versionBeforeFindings;
    var nextRange = new VersionRange(mayBeSame ? Math.max(1, lowest) : lowest + 1, range.max() + 1);
    Confirmation confirmation =
        finding == null || current == null
            ? Confirmation.NONE
            : finding.compareConclusions(current, next);
    reopenings.add(state.isUnconstrained ? Truth.UNKNOWN : confirmation.reopensVersion());
    if (finding != null && confirmation.continuesVersion() != Truth.FALSE) {
      Continuation continuation =
          Continuation.extendSeries(state.continuation, finding.deviceId(), range);
      step.collector.accept(new State(next, false, continuation), nextRange);
    }
    if (confirmation.continuesVersion() != Truth.TRUE) {
      step.collector.accept(
          new State(
              next, false, mayBeSame && state.continuation != null ? Continuation.UNKNOWN : null),
          nextRange);
    }
  }

  /** Returns what stands while the outcome is unknown. It never cites a replaced revision. */
  private @Nullable Conclusion reviseConclusion(
      Conclusion current, Step step, Set<Evidence> retained) {
    Rule.Evaluation revised =
        rule.evaluateStanding(
            step.chart, step.situation.time(), step.behindKinds, retained, current);
    nextChangeTime = Math.min(nextChangeTime, revised.nextChangeTime());
    dependencies.add(revised.dependsOn());
    return revised.conclusion();
  }

  /** With {@code isInHand}, late sources and unclassified records are assumed to hide nothing. */
  private Rule.Evaluation evaluateRule(Step step, Set<Evidence> retained, boolean isInHand) {
    Set<String> behindKinds = isInHand ? Set.of() : step.behindKinds;
    var input =
        new Input(
            step.chart,
            rule.isBehind(behindKinds),
            isInHand || step.behindKinds.contains("pharmacy") ? retained : Set.of(),
            !isInHand);
    Rule.Evaluation evaluation = evaluations.get(input);
    if (evaluation == null || evaluation.nextChangeTime() <= step.situation.time()) {
      evaluation =
          rule.evaluate(step.chart, step.situation.time(), behindKinds, input.retained, !isInHand);
      evaluations.put(input, evaluation);
    }
    nextChangeTime = Math.min(nextChangeTime, evaluation.nextChangeTime());
    dependencies.add(evaluation.dependsOn());
    return evaluation;
  }
}
