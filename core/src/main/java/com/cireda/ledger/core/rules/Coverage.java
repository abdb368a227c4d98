package com.cireda.ledger.core.rules;

import java.util.List;

/** The proportion of time that a series of fills covers, with early refills carried forward. */
final class Coverage {
  private Coverage() {}

  /** Returns a {@link Boolean} or one of {@link Truth}'s unknowns. */
  static Object isBelow(FactList list, long percent) {
    if (percent < 1 || percent > 99) {
      throw new IllegalArgumentException("percent is outside 1 to 99: " + percent);
    }
    List<IndexedFact> fills = list.facts();
    List<Candidate> candidates = list.candidates();
    // Another fill can close a gap or open one, unless it would be the only fill.
    if (!candidates.isEmpty()
        && (fills.size() + candidates.size() > 1 || candidates.getFirst().isWildcard())) {
      return list.context().createUnknown(candidates);
    }
    if (fills.isEmpty() || getDay(fills.getFirst()) == getDay(fills.getLast())) {
      return list.withFacts(List.of()).withCandidates(List.of()).exists();
    }
    long first = fills.getFirst().start();
    long supplyEnd = first;
    long uncovered = 0;
    for (int index = 0; index < fills.size(); ) {
      // A pharmacy and a payer both report one fill, so a day's fills count once.
      IndexedFact fill = fills.get(index);
      long supply = 0;
      for (; index < fills.size() && getDay(fills.get(index)) == getDay(fill); index++) {
        supply = Math.max(supply, fills.get(index).getSupplyMicros(list.context().getFormat()));
      }
      uncovered += Math.max(0, fill.start() - supplyEnd);
      supplyEnd = Math.addExact(Math.max(supplyEnd, fill.start()), supply);
    }
    // Coverage rises until supplyEnd and falls after it, so it meets percent in one interval.
    long covered = supplyEnd - first - uncovered;
    long meetsFrom = first + Math.ceilDiv(Math.multiplyExact(uncovered, 100), 100 - percent);
    long meetsThrough = first + Math.multiplyExact(covered, 100) / percent;
    return meetsFrom > supplyEnd
        || list.context().isBefore(meetsFrom)
        || !list.context().isBefore(meetsThrough + 1);
  }

  private static long getDay(IndexedFact fill) {
    return Math.floorDiv(fill.start(), TimeFilters.DAY_MICROS);
  }
}
