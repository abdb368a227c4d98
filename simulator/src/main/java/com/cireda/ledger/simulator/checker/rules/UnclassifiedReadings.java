package com.cireda.ledger.simulator.checker.rules;

import java.util.List;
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

  private UnclassifiedReadings() {}

  /**
   * Whether {@code rule} fires on {@code chart}, and some reading clears it or makes it critical.
   */
  public static boolean changesConclusion(Rule rule, Chart chart, long now) {
    Conclusion original = rule.evaluate(chart, now, Set.of(), Set.of(), true).conclusion();
    if (original == null) {
      return false;
    }
    for (Fact fact : chart.getUnclassifiedFacts()) {
      for (Reading reading : READINGS) {
        if (fact.type().matches(reading.typePattern)) {
          Chart recoded = chart.replaceFact(fact, fact.withCoding(reading.system, reading.code));
          Rule.Evaluation result = rule.evaluate(recoded, now, Set.of(), Set.of(), true);
          if (result.truth() == Truth.FALSE
              || (result.conclusion() != null
                  && !result.conclusion().severity().equals(original.severity()))) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
