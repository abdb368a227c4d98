package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The terms of docs/rules.md for one evaluation. Every comparison with the evaluation time goes
 * through {@link #hasReached}, which records when the result can next change.
 */
final class Terms {
  private final Chart chart;
  private final long now;
  private final boolean isBehind;
  private final Set<Evidence> retainedDispenses;
  private long nextChangeTime = Micros.NEVER;

  /**
   * Creates the terms as of {@code now}.
   *
   * @param isBehind whether a kind that the rule needs is behind
   * @param retainedDispenses the records that count in {@link #selectActiveMedications} even when
   *     expired
   */
  Terms(Chart chart, long now, boolean isBehind, Set<Evidence> retainedDispenses) {
    this.chart = chart;
    this.now = now;
    this.isBehind = isBehind;
    this.retainedDispenses = retainedDispenses;
  }

  long getNextChangeTime() {
    return nextChangeTime;
  }

  boolean hasReached(long time) {
    if (time > now) {
      nextChangeTime = Math.min(nextChangeTime, time);
    }
    return time <= now;
  }

  boolean hasReachedAge(int years) {
    LocalDate birthday = chart.getBirthDate().plusYears(years);
    // plusYears moves 29 February to the 28th, when the year is not yet complete.
    boolean isEarly = Period.between(chart.getBirthDate(), birthday).getYears() < years;
    return hasReached((birthday.toEpochDay() + (isEarly ? 1 : 0)) * DAY);
  }

  /** Returns {@code value}, which rests on absence and so is unknown while a source is behind. */
  Truth concludeFromAbsence(boolean value) {
    return isBehind ? Truth.UNKNOWN : Truth.of(value);
  }

  Truth containsAny(List<Fact> facts) {
    return facts.isEmpty() ? concludeFromAbsence(false) : Truth.TRUE;
  }

  Truth compareResults(List<Fact> results, DoublePredicate threshold) {
    return results.stream()
        .map(fact -> Quantity.compareToThreshold(fact, threshold))
        .reduce(Truth::or)
        .orElse(concludeFromAbsence(false));
  }

  List<Fact> selectFacts(ValueSet set, Predicate<Fact> predicate) {
    return filterFacts(
        chart.getFacts(set),
        fact -> !fact.negated() && predicate.test(fact) && hasReached(fact.validFrom()));
  }

  List<Fact> selectWithinDays(int days, List<Fact> facts) {
    return filterFacts(facts, fact -> isWithin(days, fact));
  }

  boolean isActive(Fact fact) {
    return !hasReached(fact.validTo());
  }

  List<Fact> selectActiveMedications(ValueSet set) {
    return selectMedicationsActiveDaysAgo(set, 0);
  }

  List<Fact> selectMedicationsActiveDaysAgo(ValueSet set, int days) {
    return selectTaken(
        filterFacts(chart.getFacts(set), fact -> !fact.qualifiers().contains("topical")),
        days * DAY);
  }

  List<Fact> selectActiveMedicationsOfAnyRoute(List<Fact> drugClass) {
    return selectTaken(drugClass, 0);
  }

  List<Fact> getFacts(ValueSet set) {
    return chart.getFacts(set);
  }

  /** Returns the facts with a code outside opioid that an allergy and a current drug share. */
  List<Fact> selectSharedCodeClass() {
    List<Fact> drugClass = new ArrayList<>();
    for (Fact allergy :
        selectAllergies(filterFacts(chart.getFacts(), fact -> fact.type().equals("allergy")))) {
      List<Fact> sameCode =
          filterFacts(chart.getFacts(), fact -> fact.getCodeKey().equals(allergy.getCodeKey()));
      if (!ValueSet.findAll(allergy).contains(ValueSet.OPIOID)
          && !selectActiveMedicationsOfAnyRoute(sameCode).isEmpty()) {
        drugClass.addAll(sameCode);
      }
    }
    return drugClass;
  }

  List<Fact> selectNegatedSince(ValueSet set, List<Fact> taking) {
    return selectNegatedSince(getFacts(set), taking);
  }

  List<Fact> selectNegatedSince(List<Fact> candidates, List<Fact> taking) {
    long start = taking.stream().mapToLong(Fact::validFrom).min().orElse(Micros.NEVER);
    return selectNegated(candidates, fact -> fact.isMedication() && fact.validFrom() >= start);
  }

  List<Fact> selectDiagnoses(ValueSet set) {
    return selectPerSourceAndCode(
        selectFacts(
            set,
            fact ->
                (fact.type().equals("condition") && isActive(fact))
                    || (fact.type().equals("claim") && isWithin(365, fact))),
        fact -> -fact.validFrom());
  }

  List<Fact> selectAllergies(List<Fact> candidates) {
    return filterFacts(
        candidates,
        fact ->
            !fact.negated()
                && isAllergyOrCondition(fact)
                && hasReached(fact.validFrom())
                && isActive(fact));
  }

  List<Fact> selectNegated(List<Fact> candidates) {
    return selectNegated(candidates, Terms::isAllergyOrCondition);
  }

  List<Fact> selectNegated(ValueSet set) {
    return selectNegated(getFacts(set));
  }

  List<Fact> selectResults(ValueSet set) {
    return selectFacts(
        set,
        fact ->
            (fact.type().equals("lab") || fact.type().equals("vital"))
                && !fact.qualifiers().contains("pending"));
  }

  List<Fact> selectEvents(ValueSet set) {
    return selectFacts(
        set, fact -> List.of("procedure", "encounter", "claim", "condition").contains(fact.type()));
  }

  boolean isInHospice() {
    return !selectWithinDays(365, selectEvents(ValueSet.HOSPICE)).isEmpty();
  }

  static List<Fact> selectLatest(List<Fact> facts) {
    return selectMaximal(facts, Fact::validFrom);
  }

  static List<Fact> selectMaximal(List<Fact> facts, ToLongFunction<Fact> key) {
    if (facts.size() < 2) {
      return facts;
    }
    long maximum = facts.stream().mapToLong(key).max().orElseThrow();
    return filterFacts(facts, fact -> key.applyAsLong(fact) == maximum);
  }

  /** Returns the facts that precede {@code reference} by at most {@code duration}. */
  static List<Fact> selectPreceding(List<Fact> facts, Fact reference, long duration) {
    return filterFacts(
        facts,
        fact ->
            fact.validFrom() < reference.validFrom()
                && fact.validFrom() >= reference.validFrom() - duration);
  }

  static List<Fact> subtractFacts(List<Fact> facts, List<Fact> excluded) {
    return filterFacts(facts, fact -> !excluded.contains(fact));
  }

  static List<Fact> filterFacts(List<Fact> facts, Predicate<Fact> predicate) {
    List<Fact> selected = new ArrayList<>();
    for (Fact fact : facts) {
      if (predicate.test(fact)) {
        selected.add(fact);
      }
    }
    return selected;
  }

  private List<Fact> selectTaken(List<Fact> candidates, long timeShift) {
    return selectPerSourceAndCode(
        filterFacts(
            candidates,
            fact ->
                fact.isMedication()
                    && !fact.negated()
                    && hasReached(fact.validFrom() + timeShift)
                    && (!hasReached(getEndOfUse(fact) + timeShift) || isRetained(fact))),
        Fact::validFrom);
  }

  private static long getEndOfUse(Fact drug) {
    if (!drug.isDispense()) {
      return drug.validTo();
    }
    return drug.getSupplyEnd() + (ValueSet.findAll(drug).contains(ValueSet.OPIOID) ? 0 : 30 * DAY);
  }

  private boolean isRetained(Fact drug) {
    return drug.isDispense() && retainedDispenses.stream().anyMatch(drug::isRevisionOf);
  }

  private boolean isWithin(int days, Fact fact) {
    return !hasReached(fact.validFrom() + days * DAY);
  }

  private List<Fact> selectNegated(List<Fact> candidates, Predicate<Fact> predicate) {
    return filterFacts(
        candidates, fact -> fact.negated() && predicate.test(fact) && hasReached(fact.validFrom()));
  }

  private static boolean isAllergyOrCondition(Fact fact) {
    return fact.type().equals("allergy") || fact.type().equals("condition");
  }

  private static List<Fact> selectPerSourceAndCode(List<Fact> facts, ToLongFunction<Fact> key) {
    if (facts.size() < 2) {
      return facts;
    }
    return facts.stream()
        .collect(Collectors.groupingBy(fact -> fact.sourceId() + "|" + fact.getCodeKey()))
        .values()
        .stream()
        .flatMap(group -> selectMaximal(group, key).stream())
        .toList();
  }
}
