package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;

import com.cireda.ledger.simulator.checker.wire.Evidence;
import com.cireda.ledger.simulator.checker.wire.Micros;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The terms of docs/rules.md for one evaluation. Every comparison with the evaluation time goes
 * through {@link #hasReached}, which records when the result can next change.
 */
final class Terms {
  static final long LONGEST_SUPPLY = 100 * DAY;
  private static final int ORDER_EXPIRY_DAYS = 3650;

  private final Chart chart;
  private final List<Fact> unclassifiedFacts;
  private final long now;
  private final boolean isBehind;
  private final Set<Evidence> retainedDispenses;
  private long nextChangeTime = Micros.NEVER;
  private boolean hasUnknownRecord;
  private boolean hasLateSource;
  private final Set<ValueSet> readSets = EnumSet.noneOf(ValueSet.class);
  private Set<Evidence> nonExpiring = Set.of();

  /**
   * Creates the terms as of {@code now}.
   *
   * @param isBehind whether a kind that the rule needs is behind
   * @param retainedDispenses the records that count in {@link #selectActiveMedications} even when
   *     expired
   */
  Terms(
      Chart chart,
      List<Fact> unclassifiedFacts,
      long now,
      boolean isBehind,
      Set<Evidence> retainedDispenses) {
    this.chart = chart;
    this.unclassifiedFacts = unclassifiedFacts;
    this.now = now;
    this.isBehind = isBehind;
    this.retainedDispenses = retainedDispenses;
  }

  /** In a revision on the facts in hand, records that a needed kind is really behind. */
  void setLateSource(boolean isLate) {
    hasLateSource = isLate;
  }

  /** Whether a gap in {@code fills} would be a new conclusion from a late source's silence. */
  boolean isNewAbsence(List<Fact> fills) {
    return hasLateSource && fills.stream().noneMatch(this::isRetained);
  }

  /**
   * Records that an unclassified record could be among {@code facts}, an exclusion or a risk
   * factor.
   */
  void markPossible(List<Fact> facts, Predicate<Fact> mayCount) {
    hasUnknownRecord |= facts.isEmpty() && !selectUnclassified(mayCount).isEmpty();
  }

  void suspendExpiry(Set<Evidence> evidence) {
    nonExpiring = evidence;
  }

  boolean isNonExpiring(Fact fact) {
    return !nonExpiring.isEmpty() && nonExpiring.contains(fact.toEvidence());
  }

  boolean isUnexpired(Fact fact, long expiryTime) {
    return isNonExpiring(fact) || !hasReached(expiryTime);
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

  /**
   * Returns unknown if {@code isUnknown}, because of a record in the chart, and otherwise false.
   */
  Truth markUnknown(boolean isUnknown) {
    hasUnknownRecord |= isUnknown;
    return isUnknown ? Truth.UNKNOWN : Truth.FALSE;
  }

  boolean hasUnknownRecord() {
    return hasUnknownRecord;
  }

  /** As {@link #containsAny}, but an unclassified diagnosis that {@code mayCount} could be one. */
  Truth containsDiagnosis(List<Fact> diagnoses, Predicate<Fact> mayCount) {
    return containsAny(diagnoses)
        .or(markUnknown(diagnoses.isEmpty() && hasUnclassifiedDiagnosis(mayCount)));
  }

  boolean hasUnclassifiedDiagnosis(Predicate<Fact> predicate) {
    return !selectUnclassified(
            fact -> List.of("condition", "claim").contains(fact.type()) && predicate.test(fact))
        .isEmpty();
  }

  Truth isTaking(ValueSet set) {
    return wasTaking(set, 0);
  }

  Truth wasTaking(ValueSet set, int daysAgo) {
    if (!selectMedicationsActiveDaysAgo(set, daysAgo).isEmpty()) {
      return Truth.TRUE;
    }
    // Any current fact of the set itself is now an unconfirmed order, or a tablet said to be
    // topical.
    boolean mayTake =
        Stream.concat(getFacts(set).stream(), unclassifiedFacts.stream())
            .anyMatch(fact ->
                (!fact.qualifiers().contains("topical")
                        || !ValueSet.isUnclassified(fact)
                        || set.hasTransdermalDrug())
                    && (mayBeCurrent(fact, set == ValueSet.OPIOID, daysAgo * DAY)
                        || mayPrecedeStop(fact, daysAgo * DAY)));
    return concludeFromAbsence(false).or(markUnknown(mayTake));
  }

  /** For a rule that looks back, a stop without a date may have been taken until its arrival. */
  private boolean mayPrecedeStop(Fact fact, long timeShift) {
    return timeShift > 0
        && fact.negated()
        && (fact.type().equals("medicationOrder")
            || (fact.isMedication() && fact.qualifiers().contains("stopped")))
        && hasReached(fact.validFrom() + timeShift)
        && !hasReached(Math.min(fact.validTo(), chart.getArrivalTime(fact)) + timeShift);
  }

  /** Whether {@code fact} is a medication in use, counting unconfirmed orders. */
  boolean isCurrent(Fact fact, boolean isOpioid, long timeShift) {
    long endOfUse =
        fact.isDispense() ? fact.getSupplyEnd() + (isOpioid ? 0 : 30 * DAY) : fact.validTo();
    return fact.isMedication()
        && !fact.negated()
        && hasReached(fact.validFrom() + timeShift)
        && (!fact.qualifiers().contains("stopped")
            || fact.validTo() == Micros.NEVER
            || isUnexpired(fact, fact.validTo() + timeShift))
        && (isUnexpired(fact, endOfUse + timeShift) || isRetained(fact))
        && !isEndedByAuthor(fact, timeShift);
  }

  /** Whether {@code fact} is a finding of "taking" that its clinician's "not taking" has ended. */
  private boolean isEndedByAuthor(Fact fact, long timeShift) {
    return fact.isFinding()
        && !isNonExpiring(fact)
        && chart.getStops().stream()
            .anyMatch(stop ->
                stop.code().equals(fact.code())
                    && stop.system().equals(fact.system())
                    && stop.author().equals(fact.author())
                    && stop.validFrom() >= fact.validFrom()
                    && fact.wasRecordedBefore(stop)
                    && hasReached(stop.validFrom() + timeShift)
                    && !hasReached(stop.validTo() + timeShift));
  }

  /** As {@link #isCurrent}, but also true for a fill that may have had a long supply. */
  boolean mayBeCurrent(Fact fact, boolean isOpioid, long timeShift) {
    return isCurrent(fact, isOpioid, timeShift)
        || (fact.hasUnknownSupply()
            && !fact.negated()
            && hasReached(fact.validFrom() + timeShift)
            && !hasReached(
                fact.validFrom() + LONGEST_SUPPLY + (isOpioid ? 0 : 30 * DAY) + timeShift)
            && chart.getFacts().stream().noneMatch(other -> endsSupply(other, fact, timeShift)));
  }

  /** A workload must give one drug one code, because the checker knows no ingredients. */
  private boolean endsSupply(Fact other, Fact fill, long timeShift) {
    if (!other.isMedication()
        || !other.getCodeKey().equals(fill.getCodeKey())
        || other.qualifiers().contains("topical") != fill.qualifiers().contains("topical")
        || !hasReached(other.validFrom() + timeShift)) {
      return false;
    }
    long filledAt = fill.validFromDay() == null ? fill.validFrom() : fill.validFromEnd() - 1;
    boolean hasEnded = other.validTo() != Micros.NEVER && hasReached(other.validTo() + timeShift);
    return (other.validFrom() > filledAt && (other.negated() ? !hasEnded : other.isDispense()))
        || (hasEnded && other.qualifiers().contains("stopped") && other.validToStart() > filledAt);
  }

  /** Whether a fill among {@code drugs} is current only if it had a long supply. */
  boolean hasDoubtfulFill(List<Fact> drugs, boolean isOpioid) {
    return drugs.stream()
        .anyMatch(fact -> mayBeCurrent(fact, isOpioid, 0) && !isCurrent(fact, isOpioid, 0));
  }

  List<Fact> selectUnclassified(Predicate<Fact> predicate) {
    return filterFacts(
        unclassifiedFacts,
        fact -> !fact.negated() && predicate.test(fact) && hasReached(fact.validFrom()));
  }

  /** Returns the set's tests without a value, and the unclassified tests that could be in it. */
  List<Fact> selectUnknownTests(ValueSet set) {
    List<Fact> tests = selectFacts(set, fact -> isFinishedTest(fact) && !hasValue(fact, set));
    tests.addAll(
        selectUnclassified(fact -> isFinishedTest(fact) && Quantity.mayBelongTo(fact, set)));
    return tests;
  }

  List<Fact> getAllFacts() {
    return chart.getFacts();
  }

  List<Fact> selectFacts(ValueSet set, Predicate<Fact> predicate) {
    return filterFacts(
        getFacts(set),
        fact -> !fact.negated() && predicate.test(fact) && hasReached(fact.validFrom()));
  }

  List<Fact> selectWithinDays(int days, List<Fact> facts) {
    return filterFacts(facts, fact -> isWithin(days, fact));
  }

  boolean isActive(Fact fact) {
    return isUnexpired(fact, fact.validTo());
  }

  boolean isCurrentDiagnosis(Fact fact) {
    return fact.expiresLikeClaim()
        ? isWithin(365, fact)
        : fact.type().equals("condition") && isActive(fact);
  }

  List<Fact> selectActiveMedications(ValueSet set) {
    return selectMedicationsActiveDaysAgo(set, 0);
  }

  List<Fact> selectMedicationsActiveDaysAgo(ValueSet set, int days) {
    return selectTaken(
        filterFacts(getFacts(set), fact -> !fact.qualifiers().contains("topical")), days * DAY);
  }

  List<Fact> selectActiveMedicationsOfAnyRoute(List<Fact> drugClass) {
    return selectTaken(drugClass, 0);
  }

  List<Fact> getFacts(ValueSet set) {
    readSets.add(set);
    return chart.getFacts(set);
  }

  /** Whether the evaluation so far could have read {@code fact}. */
  boolean mayHaveRead(Fact fact) {
    return ValueSet.isUnclassified(fact)
        || !Collections.disjoint(readSets, ValueSet.findAll(fact))
        || (readSets.contains(ValueSet.PENICILLIN_ALLERGY)
            && (fact.isMedication() || fact.type().equals("allergy")));
  }

  /** Returns the facts with a code outside opioid that an allergy and a current drug share. */
  List<Fact> selectSharedCodeClass() {
    List<Fact> drugClass = new ArrayList<>();
    for (Fact allergy :
        selectAllergies(filterFacts(chart.getFacts(), fact -> fact.type().equals("allergy")))) {
      List<Fact> sameCode =
          filterFacts(
              chart.getFacts(),
              fact ->
                  (fact.isMedication() || fact.type().equals("allergy"))
                      && fact.getCodeKey().equals(allergy.getCodeKey()));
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
    return selectNegated(
        candidates,
        fact ->
            fact.isMedication()
                && taking.stream().anyMatch(drug -> mayFollowAll(fact, List.of(drug))));
  }

  List<Fact> selectDiagnoses(ValueSet set) {
    return selectPerSourceAndCode(
        selectFacts(set, this::isCurrentDiagnosis), fact -> -fact.validFrom());
  }

  List<Fact> selectAllergies(List<Fact> candidates) {
    return filterFacts(
        candidates,
        fact ->
            !fact.negated()
                && hasReached(fact.validFrom())
                && (fact.type().equals("claim") || (isAllergyOrCondition(fact) && isActive(fact))));
  }

  List<Fact> selectNegated(List<Fact> candidates) {
    return selectNegated(candidates, Terms::isAllergyOrCondition);
  }

  List<Fact> selectNegated(ValueSet set) {
    return selectNegated(getFacts(set));
  }

  List<Fact> selectResults(ValueSet set) {
    return selectFacts(set, fact -> isFinishedTest(fact) && hasValue(fact, set));
  }

  private static boolean hasValue(Fact test, ValueSet set) {
    return test.number() != null && !Quantity.isImpossible(test, set);
  }

  private static boolean isFinishedTest(Fact fact) {
    return fact.isTest() && !fact.qualifiers().contains("pending");
  }

  List<Fact> selectEvents(ValueSet set) {
    return selectFacts(set, Fact::isEvent);
  }

  List<Fact> selectPalliativeCare() {
    List<Fact> care = selectOverlapping(365, ValueSet.PALLIATIVE_CARE);
    markPossible(care, this::mayBePalliativeCare);
    return selectLatest(care);
  }

  /** Whether the member had the care of {@code set} within {@code days} days. */
  boolean hasRecentCare(int days, ValueSet set) {
    return selectOverlapping(days, set).stream()
        .anyMatch(event -> event.validTo() != Micros.NEVER || isWithin(365, event));
  }

  boolean hasRecentPalliativeCare() {
    boolean hasCare = hasRecentCare(365, ValueSet.PALLIATIVE_CARE);
    if (!hasCare) {
      markPossible(List.of(), this::mayBePalliativeCare);
    }
    return hasCare;
  }

  private boolean mayBePalliativeCare(Fact fact) {
    return fact.isEvent() && !fact.type().equals("encounter") && overlaps(365, fact);
  }

  List<Fact> selectOverlapping(int days, ValueSet set) {
    return filterFacts(selectEvents(set), event -> overlaps(days, event));
  }

  /** Whether the period of {@code event} includes an instant of the last {@code days} days. */
  boolean overlaps(int days, Fact event) {
    boolean isRecent =
        event.validTo() == Micros.NEVER
            ? (event.type().equals("condition") && !event.isEncounterDiagnosis())
                || event.qualifiers().contains("ongoing")
            : !event.qualifiers().contains("unknownEnd")
                && isUnexpired(event, event.validTo() + days * DAY);
    return isRecent || isWithin(days, event);
  }

  boolean isRecentDiagnosis(Fact fact) {
    return List.of("condition", "claim").contains(fact.type()) && overlaps(365, fact);
  }

  static List<Fact> selectLatest(List<Fact> facts) {
    List<Fact> newest = selectMaximal(facts, Fact::validFrom);
    return filterFacts(facts, fact -> mayFollowAll(fact, newest));
  }

  static boolean mayFollowAll(Fact fact, List<Fact> others) {
    return others.stream().allMatch(other -> Lag.between(other, fact).max() >= 0);
  }

  static List<Fact> selectMaximal(List<Fact> facts, ToLongFunction<Fact> key) {
    if (facts.size() < 2) {
      return facts;
    }
    long maximum = facts.stream().mapToLong(key).max().orElseThrow();
    return filterFacts(facts, fact -> key.applyAsLong(fact) == maximum);
  }

  /** Returns the facts that precede the newest of {@code latest} by at most {@code duration}. */
  static List<Fact> selectPrecedingLatest(List<Fact> facts, List<Fact> latest, long duration) {
    List<Fact> newest = selectMaximal(latest, Fact::validFrom);
    return filterFacts(
        facts,
        fact ->
            newest.stream()
                .map(last -> Lag.between(fact, last).nominal())
                .anyMatch(lag -> lag > 0 && lag <= duration));
  }

  /** As {@link #selectPrecedingLatest}, for any instant that a date can mean. */
  static List<Fact> selectPossiblyPreceding(List<Fact> facts, List<Fact> latest, long duration) {
    return filterFacts(
        facts,
        fact ->
            latest.stream()
                .map(last -> Lag.between(fact, last))
                .anyMatch(lag -> lag.max() > 0 && lag.min() <= duration));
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
                isCurrent(fact, ValueSet.findAll(fact).contains(ValueSet.OPIOID), timeShift)
                    && !isUnconfirmedOrder(fact, timeShift)),
        Fact::validFrom);
  }

  private boolean isUnconfirmedOrder(Fact fact, long timeShift) {
    return fact.type().equals("medicationOrder")
        && fact.validTo() == Micros.NEVER
        && !isUnexpired(fact, fact.validFrom() + ORDER_EXPIRY_DAYS * DAY + timeShift);
  }

  private boolean isRetained(Fact drug) {
    return drug.isDispense() && retainedDispenses.stream().anyMatch(drug::isRevisionOf);
  }

  boolean isWithin(int days, Fact fact) {
    return isUnexpired(fact, fact.validFrom() + days * DAY);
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
