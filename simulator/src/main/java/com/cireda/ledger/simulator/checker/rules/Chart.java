package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Demographics;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The input of the rules: a member's effective facts, indexed by value set. Immutable. */
public final class Chart {
  private final Map<ValueSet, List<Fact>> factsBySet = new EnumMap<>(ValueSet.class);
  private final List<Fact> facts;
  private final List<Fact> unclassifiedFacts;
  private final LocalDate birthDate;
  private final long deceasedAt;
  private final @Nullable Chart lateAlternative;

  /** Indexes the keys of {@code arrivalTimes}, whose values are system times. */
  public Chart(Demographics member, Map<Fact, Long> arrivalTimes) {
    this(member, List.copyOf(arrivalTimes.keySet()), createLateAlternative(member, arrivalTimes));
  }

  private Chart(Demographics member, List<Fact> facts, @Nullable Chart lateAlternative) {
    this.facts = facts;
    unclassifiedFacts = Terms.filterFacts(facts, ValueSet::isUnclassified);
    this.lateAlternative = lateAlternative;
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

  private static @Nullable Chart createLateAlternative(
      Demographics member, Map<Fact, Long> arrivalTimes) {
    if (arrivalTimes.keySet().stream().noneMatch(Fact::hasYearOrMonthPrecision)) {
      return null;
    }
    List<Fact> facts = new ArrayList<>();
    arrivalTimes.forEach((fact, arrivalTime) ->
        facts.add(
            fact.hasYearOrMonthPrecision()
                ? fact.withValidFrom(
                    Math.max(fact.validFrom(), Math.min(fact.validFromEnd() - 1, arrivalTime)))
                : fact));
    return new Chart(member, facts, null);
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

  LocalDate getBirthDate() {
    return birthDate;
  }

  long getDeceasedAt() {
    return deceasedAt;
  }

  /** Returns this chart with year and month dates at their last instant, if it has any. */
  @Nullable Chart getLateAlternative() {
    return lateAlternative;
  }
}
