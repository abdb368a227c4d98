package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.terminology.Code;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A clinician's "not taking" ends their own earlier "taking" of the same code. */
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
    Supplier<Map<Key, IndexedFact>> lastStops =
        Suppliers.memoize(() -> {
          var stops = new HashMap<Key, IndexedFact>();
          for (IndexedFact fact :
              Iterables.concat(
                  codes.facts(), Lists.transform(codes.candidates(), Candidate::fact))) {
            if (isStatedByClinician(fact)
                && fact.fact().getNegated()
                && !context.isBefore(FactTime.ofStart(fact).plus(shift))) {
              stops.merge(createKey(fact), fact, Comparators::max);
            }
          }
          return stops;
        });
    return fact ->
        context.getEngineVersion() >= 5
            && isStatedByClinician(fact)
            // A standing recommendation keeps its support, which the stop then contradicts.
            && !context.isNonExpiring(fact)
            && lastStops.get().getOrDefault(createKey(fact), fact).compareTo(fact) > 0;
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
        Code.isPlaceholder(code.code()) ? fact.fact().getDisplay().toLowerCase(Locale.ROOT) : "");
  }
}
