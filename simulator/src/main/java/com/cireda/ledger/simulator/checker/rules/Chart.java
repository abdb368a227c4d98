package com.cireda.ledger.simulator.checker.rules;

import com.cireda.ledger.simulator.checker.wire.Demographics;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input of the rules: a member's effective facts, indexed by value set. Immutable. */
public final class Chart {
  private final Map<ValueSet, List<Fact>> factsBySet = new EnumMap<>(ValueSet.class);
  private final List<Fact> facts;
  private final List<Fact> unclassifiedFacts;

  /** The findings of "not taking". */
  private final List<Fact> stops;

  /** False if no two facts are of one record. */
  private final boolean hasVariants;

  private final LocalDate birthDate;
  private final long deceasedAt;
  private final ToLongFunction<Fact> arrivalTimes;

  /** Indexes the keys of {@code arrivalTimes}, whose values are system times. */
  public Chart(Demographics member, Map<Fact, Long> arrivalTimes) {
    facts = List.copyOf(arrivalTimes.keySet());
    unclassifiedFacts = Terms.filterFacts(facts, ValueSet::isUnclassified);
    stops = Terms.filterFacts(facts, Chart::isStop);
    hasVariants = facts.stream().map(Fact::recordId).distinct().count() < facts.size();
    this.arrivalTimes =
        fact ->
            fact.isFinding() ? fact.validFrom() : Objects.requireNonNull(arrivalTimes.get(fact));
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

  /** Shares with {@code base} the lists of the value sets that the change does not affect. */
  private Chart(
      Chart base, @Nullable Fact removed, @Nullable Fact added, ToLongFunction<Fact> arrivalTimes) {
    birthDate = base.birthDate;
    deceasedAt = base.deceasedAt;
    this.arrivalTimes = arrivalTimes;
    hasVariants = base.hasVariants;
    facts = replaceItem(base.facts, removed, added, _ -> true);
    unclassifiedFacts =
        replaceItem(base.unclassifiedFacts, removed, added, ValueSet::isUnclassified);
    stops = replaceItem(base.stops, removed, added, Chart::isStop);
    factsBySet.putAll(base.factsBySet);
    for (Fact changed :
        Stream.concat(Stream.ofNullable(removed), Stream.ofNullable(added)).toList()) {
      for (ValueSet set : ValueSet.findAll(changed)) {
        factsBySet.put(
            set,
            replaceItem(
                base.getFacts(set), removed, added, fact -> ValueSet.findAll(fact).contains(set)));
      }
    }
  }

  private static List<Fact> replaceItem(
      List<Fact> facts, @Nullable Fact removed, @Nullable Fact added, Predicate<Fact> isMember) {
    List<Fact> copy = new ArrayList<>(facts);
    if (removed != null) {
      copy.remove(removed);
    }
    if (added != null && isMember.test(added)) {
      copy.add(added);
    }
    return copy;
  }

  private static boolean isStop(Fact fact) {
    return fact.negated() && fact.isFinding() && fact.isMedication();
  }

  public Chart addFinding(Fact finding) {
    return new Chart(this, null, finding, arrivalTimes);
  }

  public Chart removeFinding(Fact finding) {
    return new Chart(this, finding, null, arrivalTimes);
  }

  List<Fact> listVariants(Fact fact) {
    return hasVariants ? Terms.filterFacts(facts, fact::isVariantOf) : List.of();
  }

  List<Fact> getStops() {
    return stops;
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
    return new Chart(
        this,
        original,
        replacement,
        fact -> getArrivalTime(fact.equals(replacement) ? original : fact));
  }

  /** Returns the last instant that the year or month of {@code fact} can mean. */
  long getLatestStart(Fact fact) {
    return Math.clamp(getArrivalTime(fact), fact.validFrom(), fact.validFromEnd() - 1);
  }

  Chart moveToLatestStarts(List<Fact> partiallyDated) {
    Chart moved = this;
    for (Fact fact : partiallyDated) {
      moved = moved.replaceFact(fact, fact.withValidFrom(getLatestStart(fact)));
    }
    return moved;
  }

  long getArrivalTime(Fact fact) {
    return arrivalTimes.applyAsLong(fact);
  }

  LocalDate getBirthDate() {
    return birthDate;
  }

  long getDeceasedAt() {
    return deceasedAt;
  }

  /**
   * Returns this chart with each combination of {@code partiallyDated} at their last instant. Past
   * four of them, those of the same value sets move together.
   */
  List<Chart> listAlternatives(List<Fact> partiallyDated) {
    Function<Fact, Object> getGroup = partiallyDated.size() <= 4 ? fact -> fact : ValueSet::findAll;
    List<Chart> readings = new ArrayList<>(List.of(this));
    for (List<Fact> group :
        partiallyDated.stream().collect(Collectors.groupingBy(getGroup)).values()) {
      readings.addAll(readings.stream().map(reading -> reading.moveToLatestStarts(group)).toList());
    }
    return readings.subList(1, readings.size()).reversed();
  }
}
