package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Fact;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The bounds of a fill's supply, if its source states none. */
public final class Supplies {
  /** Rules take such a fill to last at least this long. */
  public static final long SHORTEST_USUAL_DAYS = 30;

  /** Medicare drug plans cover fills of up to 100 days. */
  public static final long LONGEST_USUAL_DAYS = 100;

  static final long LONGEST_USUAL_MICROS = LONGEST_USUAL_DAYS * TimeFilters.DAY_MICROS;

  /** {@code substance} is a set of ingredients, or else a code. */
  private record Drug(Object substance, boolean isTopical) {
    static Drug of(IndexedFact fact) {
      Classification classification = fact.classification();
      return new Drug(
          classification.ingredients().isEmpty()
              ? fact.getCode().toString() + fact.fact().getDisplay()
              : Set.copyOf(classification.ingredients()),
          classification.hasTopicalForm() || fact.hasQualifier("topical"));
    }
  }

  private Supplies() {}

  static boolean isUnknown(IndexedFact fact, EvaluationContext context) {
    return fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE
        && !fact.hasStatedSupply(context.getFormat())
        && !fact.isSuppliedUntilEnd(context.getFormat())
        && context.isEnabled(EngineFeature.UNKNOWN_SUPPLIES);
  }

  /**
   * Returns a test for the fills among {@code codes} that state no supply and, {@code shift} ago,
   * were past the shortest usual one with its {@code grace}, but may have lasted. A later fill,
   * stop or negation of the drug ends that doubt.
   */
  static Predicate<IndexedFact> createDoubtFilter(FactList codes, long grace, long shift) {
    EvaluationContext context = codes.context();
    Supplier<Map<Drug, Long>> lastTimes = Suppliers.memoize(() -> indexLastTimes(codes, shift));
    return fill -> {
      if (!isUnknown(fill, context)) {
        return false;
      }
      long shortest = SHORTEST_USUAL_DAYS * TimeFilters.DAY_MICROS;
      // One deadline for all readings of a partial date keeps their search short.
      return !context.isBefore(FactTime.ofStart(fill).plus(shortest + grace + shift))
          && context.isBefore(fill.toNarrowest().start() + LONGEST_USUAL_MICROS + grace + shift)
          && lastTimes.get().getOrDefault(Drug.of(fill), Long.MIN_VALUE)
              <= getLastStart(fill.fact());
    };
  }

  /**
   * Returns the time of each drug's last fill, stop or negation. A date counts from its first
   * instant, so that the order of two facts is the same in every reading of their dates.
   */
  private static Map<Drug, Long> indexLastTimes(FactList codes, long shift) {
    EvaluationContext context = codes.context();
    var lastTimes = new HashMap<Drug, Long>();
    for (IndexedFact indexed :
        Iterables.concat(codes.facts(), Lists.transform(codes.candidates(), Candidate::fact))) {
      Fact fact = indexed.fact();
      if (!IndexedFact.isMedication(fact.getType())
          || context.isBefore(FactTime.ofStart(indexed).plus(shift))) {
        continue;
      }
      FactTime end = FactTime.ofEnd(indexed).plus(shift);
      if (fact.getNegated()
          ? !fact.hasValidTo() || context.isBefore(end)
          : fact.getType() == Fact.Type.MEDICATION_DISPENSE) {
        lastTimes.merge(Drug.of(indexed), fact.getValidFrom(), Math::max);
      }
      if (fact.hasValidTo() && indexed.hasQualifier("stopped") && !context.isBefore(end)) {
        long stoppedAt = fact.getValidTo() - getLengthMicros(fact.getValidToDate());
        lastTimes.merge(Drug.of(indexed), stoppedAt, Math::max);
      }
    }
    return lastTimes;
  }

  private static long getLastStart(Fact fact) {
    return fact.getValidFrom() + Math.max(0, getLengthMicros(fact.getValidFromDate()) - 1);
  }

  private static long getLengthMicros(String date) {
    return DateBound.countDays(date) * TimeFilters.DAY_MICROS;
  }
}
