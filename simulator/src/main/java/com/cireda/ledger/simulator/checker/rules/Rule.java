package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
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
   * @param atSearchLimit the result of a node that stops searching the partial dates; null if they
   *     are too few for that
   * @param dependsOn whether the result could differ with or without a fact
   */
  public record Evaluation(
      Truth truth,
      @Nullable Conclusion conclusion,
      boolean hasUnknownRecord,
      long nextChangeTime,
      @Nullable Evaluation atSearchLimit,
      Predicate<Fact> dependsOn) {
    public List<Evaluation> listPermittedResults() {
      return atSearchLimit == null ? List.of(this) : List.of(this, atSearchLimit);
    }
  }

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

  /**
   * Evaluates the rule at {@code now}. The dispenses in {@code retained} do not expire. Without
   * {@code readsUnclassified}, a late source only prevents new conclusions from absence.
   */
  public Evaluation evaluate(
      Chart chart,
      long now,
      Set<String> behindKinds,
      Set<Evidence> retained,
      boolean readsUnclassified) {
    boolean isBehind = isBehind(behindKinds);
    Function<Chart, Terms> termsFactory =
        reading -> {
          List<Fact> unclassified = readsUnclassified ? reading.getUnclassifiedFacts() : List.of();
          var terms =
              new Terms(reading, unclassified, now, readsUnclassified && isBehind, retained);
          terms.setLateSource(isBehind);
          return terms;
        };
    return new PartialDateSearch(chart, termsFactory, logic)
        .evaluateReadings(new InteriorReadings(this, chart, now));
  }

  /**
   * Returns what replaces {@code standing}, whose supporting facts do not expire, when the rule is
   * unknown and the facts in hand do not fire it.
   */
  public Evaluation evaluateStanding(
      Chart chart, long now, Set<String> behindKinds, Set<Evidence> retained, Conclusion standing) {
    Set<Evidence> supporting = standing.supporting();
    var terms = new Terms(chart, List.of(), now, false, retained);
    terms.setLateSource(isBehind(behindKinds));
    terms.suspendExpiry(supporting);
    Outcome outcome = logic.apply(terms);
    Outcome.Finding finding = outcome.finding().get();
    Conclusion revised = finding.toConclusion(chart);
    if (outcome.truth() != Truth.TRUE) {
      Set<Fact> contradicting = new HashSet<>(finding.contradicting());
      contradicting.removeIf(terms::isNonExpiring);
      contradicting.addAll(
          Terms.filterFacts(
              chart.getFacts(), fact -> standing.contradicting().contains(fact.toEvidence())));
      Set<Fact> support = new HashSet<>(Terms.filterFacts(chart.getFacts(), terms::isNonExpiring));
      if (finding.supporting().stream().anyMatch(terms::isNonExpiring)) {
        finding.supporting().stream()
            .filter(fact -> !standing.contradicting().contains(fact.toEvidence()))
            .forEach(support::add);
      }
      revised =
          new Outcome.Finding(standing.severity(), support, contradicting).toConclusion(chart);
      if (!revised.supporting().containsAll(supporting)) {
        revised = null;
      }
    }
    return new Evaluation(
        Truth.of(revised != null), revised, false, terms.getNextChangeTime(), null, _ -> true);
  }
}
