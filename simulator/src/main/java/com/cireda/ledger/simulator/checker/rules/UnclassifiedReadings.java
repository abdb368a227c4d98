package com.cireda.ledger.simulator.checker.rules;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replaces the code of an unclassified record by ones that exclude a rule or raise its severity. A
 * code that changes the conclusion proves that a firing rule belongs under {@code cannotAssess}.
 */
public final class UnclassifiedReadings {
  private static final String ICD = "http://hl7.org/fhir/sid/icd-10-cm";

  private record Reading(String typePattern, String system, String code) {}

  private static final List<Reading> READINGS =
      List.of(
          // Prednisone, hospice care, a bleed, palliative care and dialysis.
          new Reading("medication.*", "http://www.nlm.nih.gov/research/umls/rxnorm", "312615"),
          new Reading("procedure|claim", "http://www.ama-assn.org/go/cpt", "Q5006"),
          new Reading("condition|claim", ICD, "K92.2"),
          new Reading("condition|claim", ICD, "Z51.5"),
          new Reading("condition|claim", ICD, "Z99.2"));

  private record Input(Rule rule, Chart chart) {}

  private record Result(boolean requiresFlag, long nextChangeTime) {}

  private final Map<Input, Result> results = new HashMap<>();

  /**
   * Whether, on each of {@code charts}, {@code rule} is unknown, or fires while some reading clears
   * it or makes it critical. {@code now} must not decrease between calls.
   */
  public boolean requiresFlag(Rule rule, List<Chart> charts, long now) {
    results.keySet().removeIf(input -> !charts.contains(input.chart));
    results.values().removeIf(result -> result.nextChangeTime <= now);
    return charts.stream()
        .map(chart ->
            results.computeIfAbsent(
                new Input(rule, chart), _ -> evaluateReadings(rule, chart, now)))
        .allMatch(Result::requiresFlag);
  }

  private static Result evaluateReadings(Rule rule, Chart chart, long now) {
    Rule.Evaluation evaluation = rule.evaluate(chart, now, Set.of(), Set.of(), true);
    Conclusion original = evaluation.conclusion();
    long nextChangeTime = evaluation.nextChangeTime();
    if (original == null) {
      return new Result(evaluation.truth() == Truth.UNKNOWN, nextChangeTime);
    }
    for (Fact fact : chart.getUnclassifiedFacts()) {
      for (Reading reading : READINGS) {
        if (fact.type().matches(reading.typePattern)) {
          Chart recoded = chart.replaceFact(fact, fact.withCoding(reading.system, reading.code));
          Rule.Evaluation result = rule.evaluate(recoded, now, Set.of(), Set.of(), true);
          nextChangeTime = Math.min(nextChangeTime, result.nextChangeTime());
          if (result.truth() == Truth.FALSE
              || (result.conclusion() != null
                  && !result.conclusion().severity().equals(original.severity()))) {
            return new Result(true, nextChangeTime);
          }
        }
      }
    }
    return new Result(false, nextChangeTime);
  }
}
