package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Fact;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A clinician's "not taking" ends their "taking" that both started and was recorded earlier, until
 * any end of its own.
 */
final class AuthorStops {
  /** {@code display} is empty unless {@code code} is a placeholder. */
  private record Key(String author, Code code, String display) {}

  private AuthorStops() {}

  /**
   * Returns a test for the findings among {@code codes} that had been ended {@code shift} ago.
   * Before engine version 5, a negation only contradicted them.
   */
  static Predicate<IndexedFact> createFilter(FactList codes, long shift) {
    EvaluationContext context = codes.context();
    Supplier<ListMultimap<Key, IndexedFact>> stopsByKey =
        Suppliers.memoize(() -> {
          ListMultimap<Key, IndexedFact> stops = ArrayListMultimap.create();
          for (IndexedFact fact :
              Iterables.concat(
                  codes.facts(), Lists.transform(codes.candidates(), Candidate::fact))) {
            if (isStatedByClinician(fact)
                && fact.fact().getNegated()
                && !context.isBefore(FactTime.ofStart(fact).plus(shift))
                && (!fact.fact().hasValidTo()
                    || context.isBefore(FactTime.ofEnd(fact).plus(shift)))) {
              stops.put(createKey(fact), fact);
            }
          }
          return stops;
        });
    return fact ->
        context.isEnabled(EngineFeature.AUTHOR_STOPS)
            && isStatedByClinician(fact)
            // A standing recommendation keeps its support, which the stop then contradicts.
            && !context.isNonExpiring(fact)
            && !hasEnded(fact, shift, context)
            && stopsByKey.get().get(createKey(fact)).reversed().stream()
                .anyMatch(stop ->
                    stop.start() >= fact.start()
                        && Findings.wasRecordedBefore(fact.fact(), stop.fact()));
  }

  /** Such a statement needs no stop, whose deadlines would then depend on an expired fact. */
  private static boolean hasEnded(IndexedFact fact, long shift, EvaluationContext context) {
    return context.isEnabled(EngineFeature.FACT_HORIZONS)
        && !fact.hasImpreciseDate()
        && fact.end() <= context.getNow() - shift;
  }

  private static boolean isStatedByClinician(IndexedFact fact) {
    return fact.fact().hasOrigin()
        && fact.fact().getType() == Fact.Type.MEDICATION_STATEMENT
        && !fact.fact().getAuthor().isEmpty();
  }

  private static Key createKey(IndexedFact fact) {
    Code code = fact.getCode();
    return new Key(
        fact.fact().getAuthor(),
        code,
        Code.normalize(code.system(), code.code()).isPlaceholder()
            ? fact.fact().getDisplay().toLowerCase(Locale.ROOT)
            : "");
  }
}
