package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;

/** How far back an expression reads the facts that a selector returns. */
sealed interface Horizon {
  /** Any fact may matter. */
  record Unbounded() implements Horizon {}

  /** A fact matters until {@code micros} after its period. */
  record Window(long micros) implements Horizon {
    boolean hasPassed(IndexedFact fact, long time) {
      return !TimeFilters.isOngoing(fact) && findLastStatedTime(fact) <= time - micros;
    }
  }

  /** A medication matters until {@code micros} after its supply or course. */
  record Supply(long micros) implements Horizon {
    boolean hasPassed(IndexedFact drug, long time, BundleFormat format) {
      boolean hasEnded =
          drug.fact().getType() == Fact.Type.MEDICATION_DISPENSE
              ? drug.start() + Math.max(drug.getSupplyMicros(format), Supplies.LONGEST_USUAL_MICROS)
                  <= time - micros
              : drug.fact().hasValidTo();
      return hasEnded && findLastStatedTime(drug) <= time - micros;
    }
  }

  /** A fact matters unless it starts over {@code micros} before the latest of {@code anchor}. */
  record BeforeLatest(Selection anchor, long micros) implements Horizon {}

  /**
   * A selector that does not read the clock, applied to a value set.
   *
   * @param typeName the argument of {@code ofType}, or empty
   */
  record Selection(ValueSet valueSet, String function, String typeName) {
    FactList selectFacts(EvaluationContext context) {
      FactList codes = context.getFacts(valueSet);
      return switch (function) {
        case "results" -> Selectors.selectResults(codes);
        case "events" -> Selectors.selectEvents(codes);
        default -> Selectors.selectType(codes, typeName);
      };
    }

    /** Comparing the value sets' contents would cost more than a selection. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Selection selection
          && valueSet.index() == selection.valueSet.index()
          && function.equals(selection.function)
          && typeName.equals(selection.typeName);
    }

    @Override
    public int hashCode() {
      return valueSet.index();
    }
  }

  private static long findLastStatedTime(IndexedFact fact) {
    return fact.fact().hasValidTo() ? Math.max(fact.start(), fact.end()) : fact.start();
  }
}
