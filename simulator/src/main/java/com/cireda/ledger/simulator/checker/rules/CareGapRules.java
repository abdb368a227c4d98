package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.rules.Outcome.createFinding;
import static com.cireda.ledger.simulator.checker.rules.Terms.filterFacts;
import static com.cireda.ledger.simulator.checker.rules.Terms.selectLatest;
import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;

import com.cireda.ledger.simulator.checker.wire.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The rules that fire on the absence of a fact. */
final class CareGapRules {
  private CareGapRules() {}

  static Outcome evaluateInrOverdue(Terms terms) {
    List<Fact> drugs = terms.selectActiveMedications(ValueSet.WARFARIN);
    LatestResults latest = LatestResults.of(terms, ValueSet.INR);
    return new Outcome(
        terms
            .isTaking(ValueSet.WARFARIN)
            .and(terms.wasTaking(ValueSet.WARFARIN, 56))
            .and(latest.selectWithinDays(56).containsAny().not()),
        () ->
            createFinding(
                "warning",
                List.of(drugs, latest.results()),
                List.of(
                    terms.selectWithinDays(56, terms.selectEvents(ValueSet.INR_SERVICE)),
                    terms.selectOverlapping(56, ValueSet.INPATIENT_STAY),
                    terms.selectNegatedSince(ValueSet.WARFARIN, drugs))));
  }

  static Outcome evaluateHba1cOverdue(Terms terms) {
    List<Fact> diagnoses = terms.selectDiagnoses(ValueSet.DIABETES);
    LatestResults latest = LatestResults.of(terms, ValueSet.HBA1C);
    Truth overdueWhileUncontrolled =
        latest
            .selectWithinDays(90)
            .containsAny()
            .not()
            .and(latest.meetsThreshold(value -> value >= 8));
    return new Outcome(
        terms
            .containsDiagnosis(diagnoses, terms::isCurrentDiagnosis)
            .and(latest.selectWithinDays(180).containsAny().not().or(overdueWhileUncontrolled)),
        () ->
            createFinding(
                "info",
                List.of(diagnoses, latest.results()),
                List.of(
                    terms.selectWithinDays(90, terms.selectEvents(ValueSet.HBA1C_SERVICE)),
                    terms.selectWithinDays(
                        90,
                        terms.selectFacts(
                            ValueSet.HBA1C,
                            fact ->
                                fact.type().equals("lab")
                                    && fact.qualifiers().contains("pending"))),
                    terms.selectNegated(ValueSet.DIABETES))));
  }

  static Outcome evaluateStatinGap(Terms terms) {
    List<Fact> diagnoses = terms.selectDiagnoses(ValueSet.DIABETES);
    terms.markPossible(
        List.of(),
        fact ->
            terms.isRecentDiagnosis(fact)
                || (fact.type().equals("allergy") && terms.isActive(fact)));
    boolean isEligible =
        terms.hasReachedAge(40)
            && !terms.hasReachedAge(76)
            && !terms.hasRecentPalliativeCare()
            && terms.selectAllergies(terms.getFacts(ValueSet.STATIN)).isEmpty()
            && terms.selectOverlapping(365, ValueSet.DIALYSIS).isEmpty();
    return new Outcome(
        Truth.of(isEligible)
            .and(terms.containsDiagnosis(diagnoses, terms::isCurrentDiagnosis))
            .and(terms.isTaking(ValueSet.STATIN).not()),
        () ->
            createFinding(
                "info",
                List.of(
                    diagnoses,
                    Quantity.selectMeeting(
                        terms.selectWithinDays(
                            365, selectLatest(terms.selectResults(ValueSet.LDL))),
                        value -> value >= 70)),
                List.of(terms.selectNegated(ValueSet.DIABETES), terms.selectPalliativeCare())));
  }

  static Outcome evaluateRefillGap(Terms terms) {
    Truth anyGap = Truth.FALSE;
    int unknownFillCount =
        terms.selectWithinDays(180, terms.selectUnclassified(Fact::isDispense)).size();
    Map<ValueSet, List<Fact>> fillsByClass = new EnumMap<>(ValueSet.class);
    List<ValueSet> classesWithGap = new ArrayList<>();
    List<ValueSet> citedClasses = new ArrayList<>();
    for (ValueSet drugClass :
        List.of(ValueSet.STATIN, ValueSet.ACE_INHIBITOR_OR_ARB, ValueSet.DIABETES_DRUG)) {
      List<Fact> fills =
          terms.selectWithinDays(180, terms.selectFacts(drugClass, Fact::isDispense));
      Truth gap =
          unknownFillCount > 0 && unknownFillCount + fills.size() > 1
              ? terms.markUnknown(true)
              : detectGap(terms, fills);
      if (gap == Truth.TRUE && terms.isNewAbsence(fills)) {
        gap = Truth.UNKNOWN;
      }
      anyGap = anyGap.or(gap);
      fillsByClass.put(drugClass, fills);
      if (gap == Truth.TRUE) {

        classesWithGap.add(drugClass);
      } else if (fills.stream().anyMatch(terms::isNonExpiring)) {
        citedClasses.add(drugClass);
      }
    }
    List<Fact> statements = new ArrayList<>();
    List<List<Fact>> supporting = new ArrayList<>();
    for (ValueSet drugClass : classesWithGap.isEmpty() ? citedClasses : classesWithGap) {
      supporting.add(fillsByClass.getOrDefault(drugClass, List.of()));
      statements.addAll(
          terms.selectFacts(
              drugClass,
              fact -> fact.type().equals("medicationStatement") && terms.isActive(fact)));
    }
    return new Outcome(
        anyGap,
        () ->
            createFinding(
                "info",
                supporting,
                List.of(terms.selectOverlapping(180, ValueSet.INPATIENT_STAY), statements)));
  }

  static Outcome evaluateDischarge(Terms terms) {
    List<Fact> stays =
        terms.selectFacts(ValueSet.INPATIENT_STAY, fact -> fact.type().equals("encounter"));
    Predicate<Fact> hasEndedRecently =
        fact ->
            terms.hasReached(fact.validToStart())
                && terms.isUnexpired(fact, fact.validToStart() + 30 * DAY);
    List<Fact> lastEnded =
        Terms.selectMaximal(
            filterFacts(stays, fact -> terms.hasReached(fact.validToStart())), Fact::validToStart);
    List<Fact> discharges = filterFacts(lastEnded, hasEndedRecently);
    long dischargeTime = discharges.isEmpty() ? Micros.NEVER : discharges.getFirst().validToStart();
    Predicate<Fact> isAfterDischarge =
        fact ->
            fact.validFrom() >= dischargeTime
                || (!fact.hasYearOrMonthPrecision() && fact.validFromEnd() > dischargeTime);
    List<Fact> reconciliations =
        filterFacts(terms.selectEvents(ValueSet.RECONCILIATION), isAfterDischarge);
    boolean mayHaveLaterDischarge =
        !terms
            .selectUnclassified(fact ->
                fact.type().equals("encounter")
                    && hasEndedRecently.test(fact)
                    && (discharges.isEmpty() || fact.validToStart() >= dischargeTime))
            .isEmpty();
    boolean mayBeReconciled =
        !terms
            .selectUnclassified(fact ->
                List.of("procedure", "claim").contains(fact.type()) && isAfterDischarge.test(fact))
            .isEmpty();
    return new Outcome(
        mayHaveLaterDischarge
            ? terms.markUnknown(true)
            : terms
                .containsAny(discharges)
                .and(
                    terms
                        .containsAny(reconciliations)
                        .or(terms.markUnknown(mayBeReconciled))
                        .not()),
        () ->
            createFinding(
                "warning",
                List.of(discharges),
                List.of(filterFacts(Terms.subtractFacts(stays, discharges), isAfterDischarge))));
  }

  private static Truth detectGap(Terms terms, List<Fact> fills) {
    ToLongFunction<Fact> getSupply = fill -> Math.max(0, fill.getSupplyEnd() - fill.validFrom());
    Truth gap = detectGap(terms, fills, getSupply);
    return gap == Truth.FALSE
            || fills.stream().noneMatch(Fact::hasUnknownSupply)
            || gap
                == detectGap(
                    terms,
                    fills,
                    fill ->
                        fill.hasUnknownSupply()
                            ? Terms.LONGEST_SUPPLY
                            : getSupply.applyAsLong(fill))
        ? gap
        : terms.markUnknown(true);
  }

  private static Truth detectGap(Terms terms, List<Fact> fills, ToLongFunction<Fact> getSupply) {
    ToLongFunction<Fact> getTime = fill -> findCountedTime(fill, fills);
    NavigableMap<Long, List<Fact>> fillsByDay = new TreeMap<>();
    fills.forEach(fill ->
        fillsByDay
            .computeIfAbsent(Math.floorDiv(getTime.applyAsLong(fill), DAY), _ -> new ArrayList<>())
            .add(fill));
    if (fillsByDay.size() < 2) {
      return terms.concludeFromAbsence(false);
    }
    long firstFillTime = getEarliestTime(fills, getTime);
    long supplyEnd = firstFillTime;
    long totalSupply = 0;
    for (List<Fact> sameDay : fillsByDay.values()) {
      long supply = sameDay.stream().mapToLong(getSupply).max().orElseThrow();
      supplyEnd = Math.max(supplyEnd, getEarliestTime(sameDay, getTime)) + supply;
      totalSupply += supply;
    }
    // Coverage rises until supplyEnd and falls afterwards, so it is at least 80% in one interval.
    long uncovered = supplyEnd - firstFillTime - totalSupply;
    boolean isCovered =
        terms.hasReached(firstFillTime + 5 * uncovered)
            && !terms.hasReached(firstFillTime + totalSupply * 5 / 4 + 1);
    return isCovered ? Truth.FALSE : terms.concludeFromAbsence(true);
  }

  /** A fill within the day of a date-only one counts at that date's earliest start. */
  private static long findCountedTime(Fact fill, List<Fact> fills) {
    return fills.stream()
        .filter(dated ->
            dated.validFromDay() != null
                && dated.validFrom() <= fill.validFrom()
                && fill.validFrom() < dated.validFrom() + DAY)
        .max(Comparator.comparingLong(Fact::validFrom))
        .map(dated ->
            getEarliestTime(
                Terms.filterFacts(
                    fills, other -> Objects.equals(other.validFromDay(), dated.validFromDay())),
                Fact::validFrom))
        .orElse(fill.validFrom());
  }

  private static long getEarliestTime(List<Fact> facts, ToLongFunction<Fact> getTime) {
    return facts.stream().mapToLong(getTime).min().orElseThrow();
  }
}
