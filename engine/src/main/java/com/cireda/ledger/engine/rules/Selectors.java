package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.UnknownRecords.Item.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects facts of a value set by what they state, as docs/rules.md defines each term. */
final class Selectors {
  static final long CLAIM_DIAGNOSIS_MICROS = 365 * TimeFilters.DAY_MICROS;
  private static final Map<String, Fact.Type> TYPES_BY_NAME =
      Stream.of(Fact.Type.values())
          .filter(type -> type != Fact.Type.TYPE_UNSPECIFIED && type != Fact.Type.UNRECOGNIZED)
          .collect(Collectors.toUnmodifiableMap(Selectors::formatType, type -> type));

  /** The RxCUIs of the ingredients whose every form for the skin is systemic. */
  private static final Set<Integer> TRANSDERMAL_INGREDIENTS =
      Set.of(
          784649, // asenapine
          1819, // buprenorphine
          2599, // clonidine
          4337, // fentanyl
          26237, // granisetron
          6901, // methylphenidate
          7407, // nicotine
          4917, // nitroglycerin
          32675, // oxybutynin
          183379, // rivastigmine
          616739, // rotigotine
          9601, // scopolamine
          9639); // selegiline

  private record SourceCode(String sourceId, Code code) {}

  private record StatementKey(int typeBits, boolean negated) {
    static StatementKey of(Predicate<Fact.Type> typeFilter, boolean negated) {
      int typeBits = 0;
      for (Fact.Type type : TYPES_BY_NAME.values()) {
        typeBits |= typeFilter.test(type) ? 1 << type.getNumber() : 0;
      }
      return new StatementKey(typeBits, negated);
    }
  }

  private Selectors() {}

  static boolean isTypeName(String name) {
    return TYPES_BY_NAME.containsKey(name);
  }

  /**
   * Lists the types whose affirmed facts {@code function} selects. {@code typeName} is the argument
   * of {@code ofType}.
   */
  static List<Fact.Type> listSelectedTypes(String function, String typeName) {
    Predicate<Fact.Type> isSelected =
        switch (function) {
          case "ofType" -> type -> formatType(type).equals(typeName);
          case "taking", "takingDaysAgo", "takingByAnyRoute" -> IndexedFact::isMedication;
          case "diagnoses" -> Selectors::isDiagnosis;
          case "allergies" -> type -> isDiagnosis(type) || type == Fact.Type.ALLERGY;
          case "results" -> IndexedFact::isResult;
          case "events" -> Selectors::isEvent;
          default -> _ -> false;
        };
    return TYPES_BY_NAME.values().stream().filter(isSelected).toList();
  }

  static FactList selectType(FactList codes, String typeName) {
    Fact.Type expectedType = TYPES_BY_NAME.get(typeName);
    if (expectedType == null) {
      throw new IllegalArgumentException("unknown observation type " + typeName);
    }
    return selectAffirmed(codes, type -> type == expectedType);
  }

  static FactList selectTaking(FactList codes, long graceDays, long daysAgo) {
    return selectCurrentMedications(codes, graceDays, daysAgo, /* includesTopical= */ false);
  }

  static FactList selectTakingByAnyRoute(FactList codes, long graceDays) {
    return selectCurrentMedications(codes, graceDays, 0, /* includesTopical= */ true);
  }

  private static FactList selectCurrentMedications(
      FactList codes, long graceDays, long daysAgo, boolean includesTopical) {
    long grace = TimeFilters.convertDaysToMicros(graceDays);
    long shift = TimeFilters.convertDaysToMicros(daysAgo);
    if (codes.isCertainlyEmpty()) {
      return codes;
    }
    EvaluationContext context = codes.context();
    FactList drugs = selectAffirmed(codes, IndexedFact::isMedication);
    boolean readsGaps = context.isEnabled(EngineFeature.UNCONFIRMED_ORDERS);
    if (readsGaps) {
      drugs = convertToCandidates(drugs, Reason.UNCONFIRMED_ORDER, CourseGaps::isUncertain);
    }
    Predicate<IndexedFact> isEndedByAuthor = AuthorStops.createFilter(codes, shift);
    Predicate<IndexedFact> hasBegun =
        fact ->
            (includesTopical || !isTopical(fact, codes))
                && !context.isBefore(FactTime.ofStart(fact).plus(shift))
                && !(readsGaps && CourseGaps.isInGap(fact, shift, context));
    Predicate<IndexedFact> mayStillLast = Supplies.createDoubtFilter(codes, grace, shift);
    FactList current =
        selectFirstPerSourceAndCode(
            includesTopical ? drugs : separateContradictedRoutes(drugs),
            /* newestFirst= */ true,
            fact -> {
              if (!hasBegun.test(fact)) {
                return false;
              }
              if (fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE) {
                return !hasStopped(fact, shift, context)
                    && (context.isRetainedFill(fact)
                        || context.isBefore(findSupplyEnd(fact, context).plus(grace + shift))
                        || (context.isNonExpiring(fact) && Supplies.isUnknown(fact, context)));
              }
              return !isEndedByAuthor.test(fact)
                  && (!fact.fact().hasValidTo()
                      || context.isUnexpired(FactTime.ofEnd(fact).plus(shift)));
            });
    FactList doubtfulFills =
        drugs
            .filter(fact ->
                mayStillLast.test(fact) && hasBegun.test(fact) && !hasStopped(fact, shift, context))
            .except(current);
    return addUndatedStops(
        addUnconfirmed(separateUnconfirmedOrders(current, shift), doubtfulFills), codes, shift);
  }

  private static boolean hasStopped(IndexedFact fill, long shift, EvaluationContext context) {
    return context.isEnabled(EngineFeature.STOPPED_FILLS)
        && fill.fact().hasValidTo()
        && fill.hasQualifier("stopped")
        && !context.isUnexpired(FactTime.ofEnd(fill).plus(shift));
  }

  private static FactTime findSupplyEnd(IndexedFact fill, EvaluationContext context) {
    FactTime supplyEnd = FactTime.ofStart(fill).plus(fill.getSupplyMicros(context.getFormat()));
    DateSearch search = context.getDateSearch();
    if (search == null || !fill.isSuppliedUntilEnd(context.getFormat())) {
      return supplyEnd;
    }
    // In format 1, the later of the start and the end ends the supply.
    search.recordOrder(Stream.of(FactTime.ofEnd(fill)), FactTime.ofStart(fill));
    return supplyEnd.toMicros() == fill.end() ? FactTime.ofEnd(fill) : supplyEnd;
  }

  /** A course that was stopped at an unknown time may have lasted until the stop was saved. */
  private static FactList addUndatedStops(FactList current, FactList codes, long shift) {
    EvaluationContext context = codes.context();
    if (shift == 0 || !context.isEnabled(EngineFeature.UNCERTAIN_STOPS)) {
      return current;
    }
    Predicate<IndexedFact> mayBeCurrent =
        drug ->
            (drug.fact().getType() == Fact.Type.MEDICATION_ORDER || drug.hasQualifier("stopped"))
                && !isTopical(drug, codes)
                && !context.isBefore(FactTime.ofStart(drug).plus(shift))
                && precedesEndAndArrival(drug, shift, context);
    FactList stops =
        selectStatements(codes, IndexedFact::isMedication, /* negated= */ true)
            .filter(mayBeCurrent);
    return addUnconfirmed(current, stops);
  }

  private static FactList addUnconfirmed(FactList current, FactList drugs) {
    return drugs.isCertainlyEmpty()
        ? current
        : current.addCandidates(
            Stream.concat(
                    drugs.facts().stream()
                        .map(drug ->
                            new Candidate(drug, Reason.UNCONFIRMED_ORDER, Candidate.Mode.FILTERED)),
                    drugs.candidates().stream().filter(candidate -> !candidate.isWildcard()))
                .toList());
  }

  private static boolean precedesEndAndArrival(
      IndexedFact drug, long shift, EvaluationContext context) {
    long arrival = drug.fact().getSystemTime();
    return (context.getDateSearch() != null && drug.fact().hasValidTo())
        ? context.isBefore(arrival + shift) && context.isBefore(FactTime.ofEnd(drug).plus(shift))
        : context.isBefore(Math.min(drug.end(), arrival) + shift);
  }

  /** Either the code or the route of a tablet that is said to be topical is wrong. */
  private static FactList separateContradictedRoutes(FactList drugs) {
    return convertToCandidates(
        drugs,
        Reason.UNCLASSIFIED_CODE,
        drug ->
            drug.hasQualifier("topical")
                && !isTopical(drug, drugs)
                && !mayBeTransdermal(drug, drugs.valueSet()));
  }

  private static boolean mayBeTransdermal(IndexedFact drug, ValueSet valueSet) {
    List<Integer> ingredients = drug.classification().ingredients();
    return valueSet.ingredients().stream()
        .anyMatch(rxcui ->
            TRANSDERMAL_INGREDIENTS.contains(rxcui)
                && (ingredients.contains(rxcui) || drug.hasUnknownCode()));
  }

  /** Sources also give the route "topical" to a transdermal patch, which is systemic. */
  private static boolean isTopical(IndexedFact drug, FactList codes) {
    Classification classification = drug.classification();
    if (classification.topicalSets().get(codes.valueSet().index())) {
      return true;
    }
    if (!drug.hasQualifier("topical")) {
      return false;
    }

    // The sets of format 1 list products, and do not tell whether one may be a patch.
    boolean hasUnknownForm =
        drug.hasUnknownCode() && !codes.context().getFormat().usesTerminology();
    return !codes.context().isEnabled(EngineFeature.TOPICAL_FORMS)
        || (!hasUnknownForm
            && !classification.systemicFormSets().get(codes.valueSet().index())
            && !mayBeTransdermal(drug, codes.valueSet()));
  }

  /** Sources rarely end an order, so an old one proves neither use nor its end. */
  private static FactList separateUnconfirmedOrders(FactList current, long shift) {
    long expiry = current.context().getFormat().orderExpiryDays() * TimeFilters.DAY_MICROS;
    if (expiry == 0) {
      return current;
    }
    return convertToCandidates(
        current,
        Reason.UNCONFIRMED_ORDER,
        fact ->
            fact.fact().getType() == Fact.Type.MEDICATION_ORDER
                && !fact.fact().hasValidTo()
                && !current.context().isUnexpired(FactTime.ofStart(fact).plus(expiry + shift)));
  }

  private static FactList convertToCandidates(
      FactList list, Reason reason, Predicate<IndexedFact> isUncertain) {
    FactList uncertain = list.filterFacts(isUncertain);
    return uncertain.isEmpty()
        ? list
        : list.except(uncertain)
            .addCandidates(
                uncertain.facts().stream()
                    .map(fact -> new Candidate(fact, reason, Candidate.Mode.FILTERED))
                    .toList());
  }

  static FactList selectDiagnoses(FactList codes) {
    return selectFirstPerSourceAndCode(
        selectAffirmed(codes, Selectors::isDiagnosis),
        /* newestFirst= */ false,
        fact ->
            codes
                .context()
                .isUnexpired(
                    fact.fact().getType() == Fact.Type.CLAIM
                            || EncounterDiagnoses.expiresLikeClaim(
                                fact.fact(), codes.context().getEngineVersion())
                        ? FactTime.ofStart(fact).plus(CLAIM_DIAGNOSIS_MICROS)
                        : FactTime.ofEnd(fact)));
  }

  /** From format 2 a claim's allergy status counts too, and does not end with the service. */
  static FactList selectAllergies(FactList codes) {
    boolean readsClaims = codes.context().getFormat().usesTerminology();
    return selectAffirmed(
            codes, type -> isAllergyOrCondition(type) || (readsClaims && type == Fact.Type.CLAIM))
        .filter(fact ->
            fact.fact().getType() == Fact.Type.CLAIM
                // A drug's own code on a claim means that it was given.
                ? fact.classification().ingredients().isEmpty()
                : codes.context().isUnexpired(FactTime.ofEnd(fact)));
  }

  static FactList selectResults(FactList codes) {
    return ValueFilters.selectUsableResults(
        selectAffirmed(codes, IndexedFact::isResult)
            .filterMemoized(() -> "notPending", fact -> !fact.hasQualifier("pending")));
  }

  static FactList selectEvents(FactList codes) {
    return selectAffirmed(codes, Selectors::isEvent);
  }

  static FactList selectNegatedMedications(FactList codes) {
    FactList negated = selectStatements(codes, IndexedFact::isMedication, /* negated= */ true);
    EvaluationContext context = codes.context();
    if (!context.isEnabled(EngineFeature.UNCERTAIN_STOPS)) {
      return negated;
    }
    // A dated stop negates the drug from its end on.
    List<IndexedFact> stops =
        selectAffirmed(codes, IndexedFact::isMedication)
            .filterMemoized(() -> "stopped", drug -> drug.hasQualifier("stopped"))
            .facts()
            .stream()
            .filter(drug -> !context.isUnexpired(FactTime.ofEnd(drug)))
            .map(drug -> drug.withPeriod(drug.end(), Long.MAX_VALUE))
            .toList();
    return negated.union(negated.withFacts(stops));
  }

  static FactList selectNegated(FactList codes) {
    return selectStatements(codes, Selectors::isAllergyOrCondition, /* negated= */ true);
  }

  private static FactList selectAffirmed(FactList codes, Predicate<Fact.Type> typeFilter) {
    FactList affirmed = selectStatements(codes, typeFilter, /* negated= */ false);
    return codes.context().isEnabled(EngineFeature.DIFFERENTIAL_DIAGNOSES)
            && typeFilter.test(Fact.Type.CONDITION)
        ? affirmed.filterMemoized(
            () -> "notDifferential", fact -> !fact.hasQualifier("differential"))
        : affirmed;
  }

  private static FactList selectStatements(
      FactList codes, Predicate<Fact.Type> typeFilter, boolean negated) {
    boolean readsDrugs =
        typeFilter.test(Fact.Type.MEDICATION_ORDER)
            || typeFilter.test(Fact.Type.MEDICATION_DISPENSE)
            || typeFilter.test(Fact.Type.MEDICATION_STATEMENT);
    FactList selected =
        codes
            .withFacts(DrugsAndAllergies.unwrapFacts(codes.facts(), readsDrugs))
            .filterMemoized(
                () -> StatementKey.of(typeFilter, negated),
                fact -> fact.fact().getNegated() == negated && fact.mayHaveType(typeFilter));
    // The type is the one filter that also applies to a wildcard.
    return selected.candidates().isEmpty()
        ? selected
        : selected.withCandidates(
            FactList.selectItems(
                selected.candidates(), item -> item.fact().mayHaveType(typeFilter)));
  }

  /**
   * Keeps the first current facts of each source and code, so that a repeated claim or an expired
   * earlier fill changes no evidence. Facts behind a kept one are not tested, and set no timer.
   */
  private static FactList selectFirstPerSourceAndCode(
      FactList list, boolean newestFirst, Predicate<IndexedFact> isCurrent) {
    if (list.facts().size() < 2) {
      return list.filter(isCurrent);
    }
    DateSearch search = list.context().getDateSearch();
    var firstByKey = new HashMap<SourceCode, IndexedFact>();
    List<IndexedFact> selected = new ArrayList<>();
    for (IndexedFact fact : newestFirst ? list.facts().reversed() : list.facts()) {
      var key = new SourceCode(fact.fact().getSourceId(), fact.getCode());
      IndexedFact first = firstByKey.get(key);
      if (first != null && search != null) {
        FactTime start = FactTime.ofStart(fact);
        search.recordOrder(Stream.of(start, start.plus(-1)), FactTime.ofStart(first));
      }
      if ((first == null || first.start() == fact.start()) && isCurrent.test(fact)) {
        firstByKey.putIfAbsent(key, fact);
        selected.add(fact);
      }
    }
    return list.withFacts(newestFirst ? selected.reversed() : selected).filterCandidates(isCurrent);
  }

  private static boolean isDiagnosis(Fact.Type type) {
    return type == Fact.Type.CONDITION || type == Fact.Type.CLAIM;
  }

  private static boolean isEvent(Fact.Type type) {
    return isDiagnosis(type) || type == Fact.Type.PROCEDURE || type == Fact.Type.ENCOUNTER;
  }

  private static boolean isAllergyOrCondition(Fact.Type type) {
    return type == Fact.Type.ALLERGY || type == Fact.Type.CONDITION;
  }

  private static String formatType(Fact.Type type) {
    String[] words = type.name().toLowerCase(Locale.ROOT).split("_", 2);
    return words.length == 1
        ? words[0]
        : words[0] + Character.toUpperCase(words[1].charAt(0)) + words[1].substring(1);
  }
}
