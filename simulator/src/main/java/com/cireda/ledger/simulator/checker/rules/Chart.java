package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Demographics;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The input of the rules: a member's effective facts, indexed by value set. Immutable. */
public final class Chart {
  private final Map<ValueSet, List<Fact>> factsBySet = new EnumMap<>(ValueSet.class);
  private final List<Fact> facts;
  private final List<Fact> unclassifiedFacts;
  private final LocalDate birthDate;
  private final long deceasedAt;
  private final Demographics member;
  private final Map<Fact, Long> arrivalTimes;

  /** Indexes the keys of {@code arrivalTimes}, whose values are system times. */
  public Chart(Demographics member, Map<Fact, Long> arrivalTimes) {
    this.member = member;
    facts = List.copyOf(arrivalTimes.keySet());
    unclassifiedFacts = Terms.filterFacts(facts, ValueSet::isUnclassified);
    this.arrivalTimes = arrivalTimes;
    birthDate = LocalDate.parse(member.birthDate());
    deceasedAt =
        member.deceasedAt() == null
            ? Micros.NEVER
            : Fact.parseTime(member.deceasedAt(), ZoneOffset.UTC, 0);
    for (Fact fact : facts) {
      for (ValueSet set : ValueSet.findAll(fact)) {
        factsBySet.computeIfAbsent(set, _ -> new ArrayList<>()).add(fact);
      }
    }
  }

  public List<Fact> getFacts() {
    return facts;
  }

  List<Fact> getFacts(ValueSet set) {
    return factsBySet.getOrDefault(set, List.of());
  }

  List<Fact> getUnclassifiedFacts() {
    return unclassifiedFacts;
  }

  Chart replaceFact(Fact original, Fact replacement) {
    var replaced = new HashMap<>(arrivalTimes);
    replaced.remove(original);
    replaced.put(replacement, getArrivalTime(original));
    return new Chart(member, replaced);
  }

  long getArrivalTime(Fact fact) {
    return Objects.requireNonNull(arrivalTimes.get(fact));
  }

  LocalDate getBirthDate() {
    return birthDate;
  }

  long getDeceasedAt() {
    return deceasedAt;
  }

  /**
   * Returns this chart with each combination of the year and month dates that pass {@code isRead}
   * at their last instant. Past four of them, those of the same value sets move together.
   */
  List<Chart> listAlternatives(Predicate<Fact> isRead) {
    List<Fact> imprecise =
        Terms.filterFacts(facts, fact -> fact.hasYearOrMonthPrecision() && isRead.test(fact));
    Function<Fact, Object> getGroup = imprecise.size() <= 4 ? fact -> fact : ValueSet::findAll;
    List<Map<Fact, Long>> readings = new ArrayList<>(List.of(arrivalTimes));
    for (List<Fact> group : imprecise.stream().collect(Collectors.groupingBy(getGroup)).values()) {
      for (Map<Fact, Long> reading : List.copyOf(readings)) {
        Map<Fact, Long> late = new HashMap<>(reading);
        for (Fact fact : group) {
          long arrivalTime = Objects.requireNonNull(late.remove(fact));
          late.put(
              fact.withValidFrom(
                  Math.clamp(arrivalTime, fact.validFrom(), fact.validFromEnd() - 1)),
              arrivalTime);
        }
        readings.add(late);
      }
    }
    return readings.stream().skip(1).map(reading -> new Chart(member, reading)).toList().reversed();
  }
}
