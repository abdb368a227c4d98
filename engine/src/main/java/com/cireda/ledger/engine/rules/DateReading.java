package com.cireda.ledger.engine.rules;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link DateBound} that one evaluation gives to each date with only a year or a month.
 *
 * @param bound that of the birth date
 * @param narrowedFacts selects by arrival order; null if all facts have {@code bound}
 * @param search if not null, selects the dates of all facts instead
 */
record DateReading(
    DateBound bound, @Nullable LongPredicate narrowedFacts, @Nullable DateSearch search) {
  static final DateReading WIDEST = new DateReading(DateBound.WIDEST, null, null);
  static final DateReading NARROWEST = new DateReading(DateBound.NARROWEST, null, null);

  /** Each further group doubles the number of evaluations. */
  private static final int MAX_GROUP_COUNT = 4;

  /**
   * Lists the combinations of bounds, other than the two uniform ones, that engine version 3
   * evaluates. If there are too many {@code facts}, those of the same value sets share a bound.
   */
  static List<DateReading> listMixedReadings(
      List<IndexedFact> facts, boolean hasImpreciseBirthDate) {
    var groupIndexes = new HashMap<Object, Integer>();
    var groupBitsByFact = new HashMap<Long, Integer>();
    int allBits = 0;
    for (IndexedFact fact : facts) {
      Object group =
          facts.size() <= MAX_GROUP_COUNT ? fact.arrivalOrder() : fact.classification().sets();
      int bit =
          1 << groupIndexes.computeIfAbsent(group, _ -> groupIndexes.size() % MAX_GROUP_COUNT);
      groupBitsByFact.put(fact.arrivalOrder(), bit);
      allBits |= bit;
    }
    var readings = new ArrayList<DateReading>();
    for (int bits = 0; bits <= allBits; bits++) {
      int narrowedBits = bits;
      LongPredicate narrowed =
          order -> (groupBitsByFact.getOrDefault(order, 0) & narrowedBits) != 0;
      if (bits != 0 && (bits != allBits || hasImpreciseBirthDate)) {
        readings.add(new DateReading(DateBound.WIDEST, narrowed, null));
      }
      if (bits != allBits && hasImpreciseBirthDate) {
        readings.add(new DateReading(DateBound.NARROWEST, narrowed, null));
      }
    }
    return readings;
  }
}
