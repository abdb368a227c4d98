package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;
import static com.cireda.ledger.simulator.checker.wire.Micros.HOUR;

import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Moves year and month dates between their extremes. An outcome is monotonic in most dates, so only
 * the facts that a rule orders, or tests against two windows, are moved.
 */
final class InteriorReadings {
  /**
   * Puts an instant and its neighbors past a window's edge, so that they set no immediate timer.
   */
  private static final long EDGE_MARGIN_MICROS = 1000;

  private static final List<Long> WEIGHT_OFFSETS =
      List.of(0L, 36 * HOUR, -36 * HOUR, 180 * HOUR, -180 * HOUR);

  /** The facts in whose dates an outcome is not monotonic, and the windows that apply to them. */
  private record Scope(Predicate<Fact> typeFilter, List<ValueSet> sets, List<Integer> windowDays) {
    boolean containsFact(Fact fact) {
      return typeFilter.test(fact)
          && (ValueSet.isUnclassified(fact) || !Collections.disjoint(sets, ValueSet.findAll(fact)));
    }
  }

  private final Rule rule;
  private final Chart chart;
  private final long now;
  private final Scope scope;

  InteriorReadings(Rule rule, Chart chart, long now) {
    this.rule = rule;
    this.chart = chart;
    this.now = now;
    scope =
        switch (rule) {
          case METFORMIN_RENAL -> new Scope(Fact::isTest, List.of(ValueSet.EGFR), List.of(365));
          case HYPERKALEMIA_RAAS ->
              new Scope(Fact::isTest, List.of(ValueSet.POTASSIUM), List.of(30));
          case HBA1C_OVERDUE -> new Scope(Fact::isTest, List.of(ValueSet.HBA1C), List.of(90, 180));
          case HEART_FAILURE_WEIGHT ->
              new Scope(Fact::isTest, List.of(ValueSet.WEIGHT), List.of(7));
          case INR_OVERDUE ->
              new Scope(Fact::isMedication, List.of(ValueSet.WARFARIN), List.of(56));
          case REFILL_GAP ->
              new Scope(
                  Fact::isDispense,
                  List.of(ValueSet.STATIN, ValueSet.ACE_INHIBITOR_OR_ARB, ValueSet.DIABETES_DRUG),
                  List.of(180));
          default -> new Scope(_ -> false, List.of(), List.of());
        };
  }

  /**
   * Whether a node may list the rule although {@link #visitReadings} finds one outcome: ten {@code
   * recent} dates can exceed the node's limit, and this search is incomplete for several weights or
   * fills, whose dates a rule compares with each other.
   */
  boolean mayExceedLimit(List<Fact> recent) {
    int movableCount = Terms.filterFacts(recent, scope::containsFact).size();
    return recent.size() >= 10
        || (rule == Rule.HEART_FAILURE_WEIGHT && movableCount >= 3)
        || (rule == Rule.REFILL_GAP && movableCount >= 4);
  }

  /** Moves the dates of {@code recent} alone and together, until {@code visitor} returns false. */
  void visitReadings(List<Fact> recent, Predicate<Chart> visitor) {
    List<Fact> movable = Terms.filterFacts(recent, scope::containsFact);
    List<Long> references =
        chart.getFacts().stream().filter(scope::containsFact).map(Fact::validFrom).toList();
    for (Fact fact : movable) {
      if (!visitAtExtremes(recent, List.of(fact), references, visitor)) {
        return;
      }
    }
    if (rule == Rule.REFILL_GAP
        && !(visitPackedFills(chart, scope.sets(), movable, visitor)
            && visitSharedDays(movable, visitor))) {
      return;
    }
    boolean isWeight = rule == Rule.HEART_FAILURE_WEIGHT;
    if (movable.size() > 1 && movable.size() <= (isWeight ? 3 : 4)) {
      List<Long> jointReferences =
          switch (rule) {
            case HEART_FAILURE_WEIGHT -> listLatestWeightTimes();
            case REFILL_GAP -> movable.size() < 4 ? references : List.of();
            default -> List.of();
          };
      var _ = visitAtExtremes(recent, movable, jointReferences, visitor);
    }
  }

  /** The rule is clear only if all of {@code drugClasses} are covered in one reading. */
  private static boolean visitPackedFills(
      Chart reading, List<ValueSet> drugClasses, List<Fact> movable, Predicate<Chart> visitor) {
    if (drugClasses.isEmpty()) {
      return visitor.test(reading);
    }
    List<ValueSet> remaining = drugClasses.subList(1, drugClasses.size());
    return PackedFills.streamReadings(reading, drugClasses.getFirst(), movable)
        .allMatch(packed -> visitPackedFills(packed, remaining, movable, visitor));
  }

  /** Fills have their lowest coverage on one day, where they count once. */
  private boolean visitSharedDays(List<Fact> movable, Predicate<Chart> visitor) {
    long today = Math.floorDiv(now, DAY) * DAY;
    return movable.size() < 2
        || LongStream.range(0, scope.windowDays().getFirst())
            .mapToObj(age -> PackedFills.gatherFills(chart, movable, today - age * DAY))
            .distinct()
            .allMatch(visitor);
  }

  private List<Long> listLatestWeightTimes() {
    return chart.getFacts(ValueSet.WEIGHT).stream()
        .map(Fact::validFrom)
        .filter(time -> time <= now && time > now - 7 * DAY)
        .toList();
  }

  /** Varies {@code moved}, with the rest of {@code recent} at their first and last instants. */
  private boolean visitAtExtremes(
      List<Fact> recent, List<Fact> moved, List<Long> references, Predicate<Chart> visitor) {
    return Stream.of(chart, chart.moveToLatestStarts(Terms.subtractFacts(recent, moved)))
        .distinct()
        .allMatch(reading -> visitCombinations(reading, moved, 0, references, visitor));
  }

  private boolean visitCombinations(
      Chart reading, List<Fact> moved, int index, List<Long> references, Predicate<Chart> visitor) {
    if (index == moved.size()) {
      return visitor.test(reading);
    }
    Fact fact = moved.get(index);
    return listInstants(fact, references, moved.size() == 1).stream()
        .allMatch(instant ->
            visitCombinations(
                reading.replaceFact(fact, fact.withValidFrom(instant)),
                moved,
                index + 1,
                Stream.concat(references.stream(), Stream.of(instant)).toList(),
                visitor));
  }

  private NavigableSet<Long> listInstants(Fact fact, List<Long> references, boolean isAlone) {
    long first = fact.validFrom();
    long last = chart.getLatestStart(fact);
    NavigableSet<Long> instants = new TreeSet<>(List.of(first, last));
    long nextMidnight = (Math.floorDiv(now, DAY) + 1) * DAY;
    for (int days : scope.windowDays()) {
      instants.addAll(List.of(now - days * DAY - EDGE_MARGIN_MICROS, nextMidnight - days * DAY));
    }
    for (long reference : references) {
      for (long offset : rule == Rule.HEART_FAILURE_WEIGHT ? WEIGHT_OFFSETS : List.of(0L)) {
        for (long dayOffset : isAlone ? List.of(-DAY, 0L, DAY) : List.of(0L)) {
          long edge = reference + offset + dayOffset;
          instants.addAll(List.of(edge - 1, edge, edge + 1));
        }
      }
    }
    if (rule == Rule.REFILL_GAP) {
      // The fills of one day count once, so the day before the last differs from it.
      instants.add(last - DAY);
      // At the start of another's day, a fill adds no supply but makes that one count earlier.
      references.forEach(reference -> instants.add(Math.floorDiv(reference, DAY) * DAY));
      for (long instant = first; isAlone && instant < last; instant += 7 * DAY) {
        instants.add(instant);
      }
    }
    if (fact.validTo() != first) {
      // A fill that is stated to end at its start has the default supply; this one would have none.
      instants.remove(fact.validTo());
    }
    return instants.subSet(first, true, last, true);
  }
}
