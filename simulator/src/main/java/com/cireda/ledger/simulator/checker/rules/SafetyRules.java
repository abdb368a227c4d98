package com.cireda.ledger.simulator.checker.rules;

import static com.cireda.ledger.simulator.checker.rules.Outcome.createFinding;
import static com.cireda.ledger.simulator.checker.rules.Quantity.selectMeeting;
import static com.cireda.ledger.simulator.checker.rules.Terms.filterFacts;
import static com.cireda.ledger.simulator.checker.rules.Terms.selectLatest;
import static com.cireda.ledger.simulator.checker.rules.Terms.subtractFacts;
import static com.cireda.ledger.simulator.checker.wire.Micros.DAY;
import static com.cireda.ledger.simulator.checker.wire.Micros.HOUR;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;

/** The rules that fire on the presence of facts. */
final class SafetyRules {
  private static final Map<ValueSet, ValueSet> ALLERGIES_BY_DRUG_CLASS =
      Map.of(
          ValueSet.PENICILLIN, ValueSet.PENICILLIN_ALLERGY,
          ValueSet.SULFONAMIDE, ValueSet.SULFONAMIDE_ALLERGY,
          ValueSet.NSAID_OR_ASPIRIN, ValueSet.NSAID_OR_ASPIRIN_ALLERGY,
          ValueSet.OPIOID, ValueSet.OPIOID_ALLERGY,
          ValueSet.STATIN, ValueSet.STATIN,
          ValueSet.ACE_INHIBITOR, ValueSet.ACE_INHIBITOR);

  private SafetyRules() {}

  static Outcome evaluateMetforminRenal(Terms terms) {
    List<Fact> drugs = terms.selectActiveMedications(ValueSet.METFORMIN);
    List<Fact> results = terms.selectResults(ValueSet.EGFR);
    LatestResults recent = LatestResults.of(terms, ValueSet.EGFR).selectWithinDays(365);
    List<Fact> latest = recent.results();
    return new Outcome(
        terms.isTaking(ValueSet.METFORMIN).and(recent.meetsThreshold(value -> value < 45)),
        () -> {
          List<Fact> critical = recent.selectMeeting(value -> value < 30);
          List<Fact> low =
              critical.isEmpty() ? selectMeeting(latest, value -> value < 45) : critical;
          return createFinding(
              critical.isEmpty() ? "warning" : "critical",
              List.of(drugs, low, terms.selectDiagnoses(ValueSet.ADVANCED_KIDNEY_DISEASE)),
              List.of(
                  subtractFacts(latest, low),
                  selectMeeting(
                      Terms.selectPrecedingLatest(results, latest, 90 * DAY), value -> value >= 45),
                  terms.selectNegatedSince(ValueSet.METFORMIN, drugs)));
        });
  }

  static Outcome evaluateHyperkalemia(Terms terms) {
    List<Fact> drugs = terms.selectActiveMedications(ValueSet.RAAS_INHIBITOR);
    List<Fact> results = terms.selectResults(ValueSet.POTASSIUM);
    LatestResults recent = LatestResults.of(terms, ValueSet.POTASSIUM).selectWithinDays(30);
    List<Fact> latest = recent.results();
    return new Outcome(
        terms.isTaking(ValueSet.RAAS_INHIBITOR).and(recent.meetsThreshold(value -> value > 5.5)),
        () -> {
          List<Fact> critical = recent.selectMeeting(value -> value >= 6);
          List<Fact> high =
              critical.isEmpty() ? selectMeeting(latest, value -> value > 5.5) : critical;
          return createFinding(
              critical.isEmpty() ? "warning" : "critical",
              List.of(
                  drugs,
                  high,
                  selectMeeting(
                      terms.selectWithinDays(365, selectLatest(terms.selectResults(ValueSet.EGFR))),
                      value -> value < 45)),
              List.of(
                  subtractFacts(latest, high),
                  filterFacts(latest, fact -> fact.qualifiers().contains("hemolyzed")),
                  selectMeeting(
                      Terms.selectPrecedingLatest(results, latest, DAY), value -> value <= 5.5),
                  terms.selectNegatedSince(ValueSet.RAAS_INHIBITOR, drugs)));
        });
  }

  static Outcome evaluateAnticoagulantNsaid(Terms terms) {
    List<Fact> anticoagulants = terms.selectActiveMedications(ValueSet.ANTICOAGULANT);
    List<Fact> nsaids = terms.selectActiveMedications(ValueSet.NSAID);
    return new Outcome(
        terms.isTaking(ValueSet.ANTICOAGULANT).and(terms.isTaking(ValueSet.NSAID)),
        () -> {
          List<Fact> diagnoses = terms.selectDiagnoses(ValueSet.BLEEDING);
          List<Fact> bleeds =
              diagnoses.isEmpty()
                  ? selectLatest(terms.selectOverlapping(365, ValueSet.BLEEDING))
                  : diagnoses;
          List<Fact> steroids = terms.selectActiveMedications(ValueSet.CORTICOSTEROID);
          List<Fact> inhibitors = terms.selectActiveMedications(ValueSet.PROTON_PUMP_INHIBITOR);
          if (!terms.hasReachedAge(66) && steroids.isEmpty()) {
            var _ =
                terms.markUnknown(
                    bleeds.isEmpty()
                        && terms.hasDoubtfulFill(
                            filterFacts(
                                terms.getFacts(ValueSet.CORTICOSTEROID),
                                fact -> !fact.qualifiers().contains("topical")),
                            false));
            terms.markPossible(
                bleeds,
                fact -> terms.isRecentDiagnosis(fact) || terms.mayBeCurrent(fact, false, 0));
          }
          return createFinding(
              terms.hasReachedAge(66) || !bleeds.isEmpty() || !steroids.isEmpty()
                  ? "critical"
                  : "warning",
              List.of(
                  anticoagulants,
                  nsaids,
                  bleeds,
                  steroids,
                  terms.selectNegatedSince(ValueSet.PROTON_PUMP_INHIBITOR, inhibitors)),
              List.of(
                  inhibitors,
                  terms.selectNegatedSince(ValueSet.ANTICOAGULANT, anticoagulants),
                  terms.selectNegatedSince(ValueSet.NSAID, nsaids)));
        });
  }

  static Outcome evaluateOpioidBenzodiazepine(Terms terms) {
    List<Fact> opioids = terms.selectActiveMedications(ValueSet.OPIOID);
    terms.markPossible(
        List.of(),
        fact -> List.of("procedure", "claim").contains(fact.type()) && terms.overlaps(90, fact));
    List<Fact> benzodiazepines = terms.selectActiveMedications(ValueSet.BENZODIAZEPINE);
    return new Outcome(
        Truth.of(terms.hasReachedAge(18) && !terms.hasRecentCare(90, ValueSet.HOSPICE))
            .and(terms.isTaking(ValueSet.OPIOID))
            .and(terms.isTaking(ValueSet.BENZODIAZEPINE)),
        () ->
            createFinding(
                "critical",
                List.of(
                    opioids,
                    benzodiazepines,
                    terms.selectActiveMedications(ValueSet.OTHER_DEPRESSANT)),
                List.of(
                    terms.selectDiagnoses(ValueSet.CANCER_OR_SICKLE_CELL),
                    terms.selectPalliativeCare(),
                    terms.selectNegatedSince(ValueSet.OPIOID, opioids),
                    terms.selectNegatedSince(ValueSet.BENZODIAZEPINE, benzodiazepines))));
  }

  static Outcome evaluateFallRisk(Terms terms) {
    List<Fact> falls = terms.selectWithinDays(365, terms.selectEvents(ValueSet.FALL));
    List<Fact> drugs = terms.selectActiveMedications(ValueSet.FALL_RISK_DRUG);
    return new Outcome(
        Truth.of(terms.hasReachedAge(65) && !terms.hasRecentPalliativeCare())
            .and(terms.containsDiagnosis(falls, fact -> terms.isWithin(365, fact)))
            .and(terms.isTaking(ValueSet.FALL_RISK_DRUG)),
        () ->
            createFinding(
                "warning",
                List.of(drugs, selectLatest(falls)),
                List.of(
                    terms.selectDiagnoses(ValueSet.SEIZURE_OR_PSYCHOSIS),
                    terms.selectPalliativeCare(),
                    terms.selectNegatedSince(ValueSet.FALL_RISK_DRUG, drugs))));
  }

  static Outcome evaluateWeightGain(Terms terms) {
    List<Fact> diagnoses = terms.selectDiagnoses(ValueSet.HEART_FAILURE);
    List<Fact> weights = terms.selectResults(ValueSet.WEIGHT);
    LatestResults recent = LatestResults.of(terms, ValueSet.WEIGHT).selectWithinDays(7);
    List<Fact> latest = recent.results();
    List<Fact> earlier = Terms.selectPrecedingLatest(weights, latest, 180 * HOUR);
    List<Fact> highest =
        Terms.selectMaximal(
            filterFacts(latest, SafetyRules::isExact),
            fact -> Math.round(Quantity.convertUnit(fact, ValueSet.WEIGHT) * 1e6));
    List<Fact> baselines =
        highest.isEmpty()
            ? List.of()
            : filterFacts(
                earlier, fact -> isExact(fact) && isGain(fact, highest.getFirst(), latest));
    boolean mayHaveGained =
        !recent.unknownTests().isEmpty()
            || (highest.isEmpty()
                ? !latest.isEmpty()
                : mayHideGain(terms, latest, highest.getFirst()));
    Truth gain =
        (earlier.isEmpty() ? terms.containsAny(earlier) : Truth.of(!baselines.isEmpty()))
            .or(terms.markUnknown(mayHaveGained));
    return new Outcome(
        terms.containsDiagnosis(diagnoses, terms::isCurrentDiagnosis).and(gain),
        () ->
            createFinding(
                "warning",
                List.of(diagnoses, highest, baselines),
                List.of(
                    subtractFacts(latest, highest), terms.selectNegated(ValueSet.HEART_FAILURE))));
  }

  static Outcome evaluateDrugAllergy(Terms terms) {
    List<Fact> supporting = new ArrayList<>();
    List<Fact> contradicting = new ArrayList<>();
    BiConsumer<List<Fact>, List<Fact>> matcher =
        (drugClass, allergyClass) -> {
          List<Fact> allergies = terms.selectAllergies(allergyClass);
          List<Fact> drugs =
              allergies.isEmpty() ? List.of() : terms.selectActiveMedicationsOfAnyRoute(drugClass);
          if (!drugs.isEmpty()) {
            supporting.addAll(allergies);
            supporting.addAll(drugs);
            contradicting.addAll(terms.selectNegated(allergyClass));
            contradicting.addAll(terms.selectNegatedSince(drugClass, drugs));
          }
        };
    ALLERGIES_BY_DRUG_CLASS.forEach((drugSet, allergySet) ->
        matcher.accept(terms.getFacts(drugSet), terms.getFacts(allergySet)));
    List<Fact> sharedCodeClass = terms.selectSharedCodeClass();
    matcher.accept(sharedCodeClass, sharedCodeClass);
    return new Outcome(
        terms
            .containsAny(supporting)
            .or(terms.markUnknown(mayMatchUnknownRecord(terms) || mayMatchDoubtfulFill(terms))),
        () -> createFinding("critical", List.of(supporting), List.of(contradicting)));
  }

  private static boolean mayMatchDoubtfulFill(Terms terms) {
    return filterFacts(terms.getAllFacts(), Fact::hasUnknownSupply).stream()
        .anyMatch(fill -> {
          List<ValueSet> sets = ValueSet.findAll(fill);
          var allergens =
              filterFacts(
                  terms.getAllFacts(),
                  fact ->
                      fact.type().equals("allergy") && fact.getCodeKey().equals(fill.getCodeKey()));
          ALLERGIES_BY_DRUG_CLASS.forEach((drugSet, allergySet) -> {
            if (sets.contains(drugSet)) {
              allergens.addAll(terms.getFacts(allergySet));
            }
          });
          return !terms.selectAllergies(allergens).isEmpty()
              && terms.selectActiveMedicationsOfAnyRoute(List.of(fill)).isEmpty()
              && terms.mayBeCurrent(fill, sets.contains(ValueSet.OPIOID), 0);
        });
  }

  /** An unclassified allergy could be to any drug, and an unclassified drug could be any. */
  private static boolean mayMatchUnknownRecord(Terms terms) {
    List<Fact> unclassified = terms.selectUnclassified(_ -> true);
    if (unclassified.isEmpty()) {
      return false;
    }
    List<Fact> allFacts = terms.getAllFacts();
    BiPredicate<List<Fact>, Boolean> mayTakeAllergen =
        (allergens, isOpioid) ->
            !terms.selectAllergies(allergens).isEmpty()
                && unclassified.stream().anyMatch(fact -> terms.mayBeCurrent(fact, isOpioid, 0));
    // A condition may state an allergy to the classes that have a diagnosis code for it.
    boolean mayMatchCondition =
        terms.hasUnclassifiedDiagnosis(fact -> fact.type().equals("claim") || terms.isActive(fact))
            && (unclassified.stream().anyMatch(fact -> terms.mayBeCurrent(fact, false, 0))
                || Stream.of(
                        ValueSet.PENICILLIN,
                        ValueSet.SULFONAMIDE,
                        ValueSet.NSAID_OR_ASPIRIN,
                        ValueSet.OPIOID)
                    .anyMatch(set ->
                        terms.getFacts(set).stream()
                            .anyMatch(
                                fact -> terms.mayBeCurrent(fact, set == ValueSet.OPIOID, 0))));
    return mayMatchCondition
        || (!terms
                .selectAllergies(filterFacts(unclassified, fact -> fact.type().equals("allergy")))
                .isEmpty()
            && allFacts.stream()
                .anyMatch(fact ->
                    terms.mayBeCurrent(fact, ValueSet.findAll(fact).contains(ValueSet.OPIOID), 0)))
        || mayTakeAllergen.test(filterFacts(allFacts, fact -> fact.type().equals("allergy")), false)
        || ALLERGIES_BY_DRUG_CLASS.entrySet().stream()
            .anyMatch(entry ->
                mayTakeAllergen.test(
                    terms.getFacts(entry.getValue()), entry.getKey() == ValueSet.OPIOID));
  }

  /**
   * Whether a weight that is inexact, unknown or without a time could be the highest, or a
   * baseline.
   */
  private static boolean mayHideGain(Terms terms, List<Fact> latest, Fact highest) {
    double peak = Quantity.convertUnit(highest, ValueSet.WEIGHT);
    BiPredicate<Fact, DoublePredicate> mayMeet =
        (fact, threshold) ->
            Quantity.compareToThreshold(fact, ValueSet.WEIGHT, threshold) != Truth.FALSE;
    List<Fact> baselines =
        new ArrayList<>(
            Terms.selectPossiblyPreceding(
                terms.selectUnknownTests(ValueSet.WEIGHT), latest, 180 * HOUR));
    baselines.addAll(
        Terms.selectPossiblyPreceding(terms.selectResults(ValueSet.WEIGHT), latest, 180 * HOUR));
    return latest.stream()
            .anyMatch(fact -> !isExact(fact) && mayMeet.test(fact, value -> value >= peak))
        || baselines.stream()
            .anyMatch(fact ->
                mayMeet.test(
                    fact,
                    value ->
                        Quantity.roundValue(peak - value)
                            >= getGainLimit(
                                Terms.selectPossiblyPreceding(List.of(fact), latest, 36 * HOUR))));
  }

  private static boolean isExact(Fact weight) {
    return weight.comparator().equals("=")
        && !Double.isNaN(Quantity.convertUnit(weight, ValueSet.WEIGHT));
  }

  private static boolean isGain(Fact earlier, Fact later, List<Fact> latest) {
    double pounds =
        Quantity.roundValue(
            Quantity.convertUnit(later, ValueSet.WEIGHT)
                - Quantity.convertUnit(earlier, ValueSet.WEIGHT));
    return pounds >= getGainLimit(Terms.selectPrecedingLatest(List.of(earlier), latest, 36 * HOUR));
  }

  private static int getGainLimit(List<Fact> baselineWithinADay) {
    return baselineWithinADay.isEmpty() ? 5 : 3;
  }
}
