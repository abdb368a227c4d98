package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bundled rules, with the source kinds that each needs. */
public enum Rule {
  METFORMIN_RENAL(SafetyRules::evaluateMetforminRenal, "lab", "pharmacy", "clinic"),
  HYPERKALEMIA_RAAS(SafetyRules::evaluateHyperkalemia, "lab", "pharmacy", "clinic"),
  ANTICOAGULANT_NSAID(SafetyRules::evaluateAnticoagulantNsaid, "pharmacy", "clinic", "home"),
  INR_OVERDUE(CareGapRules::evaluateInrOverdue, "lab", "pharmacy", "claims"),
  OPIOID_BENZODIAZEPINE(SafetyRules::evaluateOpioidBenzodiazepine, "pharmacy", "clinic"),
  FALL_RISK_MEDICATION(SafetyRules::evaluateFallRisk, "pharmacy", "clinic", "claims"),
  HBA1C_OVERDUE(CareGapRules::evaluateHba1cOverdue, "lab", "clinic", "claims"),
  STATIN_GAP(CareGapRules::evaluateStatinGap, "pharmacy", "clinic", "claims"),
  REFILL_GAP(CareGapRules::evaluateRefillGap, "pharmacy", "claims", "adt"),
  HEART_FAILURE_WEIGHT(SafetyRules::evaluateWeightGain, "home", "clinic"),
  DISCHARGE_RECONCILIATION(CareGapRules::evaluateDischarge, "adt", "clinic", "claims"),
  DRUG_ALLERGY(SafetyRules::evaluateDrugAllergy, "clinic", "pharmacy");

  private static final Map<String, Rule> BY_ID =
      Arrays.stream(values()).collect(Collectors.toMap(Rule::getId, rule -> rule));

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method.
  private final Function<Terms, Outcome> logic;

  @SuppressWarnings("ImmutableEnumChecker") // Created by Set.of.
  private final Set<String> neededKinds;

  private final String id = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /**
   * A result that holds until {@code nextChangeTime} unless facts or freshness change.
   *
   * @param conclusion present exactly if {@code truth} is true
   * @param hasUnknownRecord whether a record that was not understood could change the conclusion
   */
  public record Evaluation(
      Truth truth,
      @Nullable Conclusion conclusion,
      boolean hasUnknownRecord,
      long nextChangeTime) {}

  Rule(Function<Terms, Outcome> logic, String... neededKinds) {
    this.logic = logic;

    this.neededKinds = Set.of(neededKinds);
  }

  /** Returns the rule of {@code recommendationId}, which has the form {@code MEMBERID:RULEID}. */
  public static Rule parseRecommendationId(String recommendationId) {
    return Objects.requireNonNull(
        BY_ID.get(recommendationId.substring(recommendationId.lastIndexOf(':') + 1)),
        () -> "recommendationId " + recommendationId + " names no bundled rule");
  }

  public String getId() {
    return id;
  }

  public Set<String> getNeededKinds() {
    return neededKinds;
  }

  public boolean isBehind(Set<String> behindKinds) {
    return !Collections.disjoint(neededKinds, behindKinds);
  }

  /** Evaluates the rule at {@code now}. The dispenses in {@code retained} do not expire. */
  public Evaluation evaluate(
      Chart chart,
      long now,
      Set<String> behindKinds,
      Set<Evidence> retained,
      boolean readsUnclassified) {
    List<Fact> unclassified = readsUnclassified ? chart.getUnclassifiedFacts() : List.of();
    var terms = new Terms(chart, unclassified, now, isBehind(behindKinds), retained);
    Outcome outcome = terms.hasReached(chart.getDeceasedAt()) ? Outcome.CLEAR : logic.apply(terms);
    long nextChangeTime = terms.getNextChangeTime();
    Chart lateAlternative = chart.getLateAlternative();
    if (lateAlternative != null) {
      Evaluation late = evaluate(lateAlternative, now, behindKinds, retained, readsUnclassified);
      nextChangeTime = Math.min(nextChangeTime, late.nextChangeTime());
      if (late.truth() != outcome.truth()) {
        outcome = new Outcome(Truth.UNKNOWN, null);
      }
    }
    Outcome.Finding finding = outcome.finding();
    return new Evaluation(
        outcome.truth(),
        finding == null ? null : finding.toConclusion(chart),
        terms.hasUnknownRecord(),
        nextChangeTime);
  }
}
