package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.UnknownRecords.Item.Reason;
import com.cireda.ledger.core.terminology.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects facts of a value set by what they state, as docs/rules.md defines each term. */
final class Selectors {
  private static final long CLAIM_DIAGNOSIS_MICROS = 365 * TimeFilters.DAY_MICROS;
  private static final Map<String, Fact.Type> TYPES_BY_NAME =
      Stream.of(Fact.Type.values())
          .filter(type -> type != Fact.Type.TYPE_UNSPECIFIED && type != Fact.Type.UNRECOGNIZED)
          .collect(Collectors.toUnmodifiableMap(Selectors::formatType, type -> type));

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
    FactList current =
        selectFirstPerSourceAndCode(
            selectAffirmed(codes, IndexedFact::isMedication),
            /* newestFirst= */ true,
            fact -> {
              if ((!includesTopical && isTopical(fact, codes.valueSet()))
                  || context.isBefore(fact.start() + shift)) {
                return false;
              }
              if (fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE) {
                long supply = fact.getSupplyMicros(context.getFormat());
                return context.isRetainedFill(fact)
                    || context.isBefore(fact.start() + supply + grace + shift);
              }
              return !fact.fact().hasValidTo() || context.isUnexpired(fact, fact.end() + shift);
            });
    return separateUnconfirmedOrders(current, shift);
  }

  private static boolean isTopical(IndexedFact drug, ValueSet valueSet) {
    return drug.hasQualifier("topical")
        || drug.classification().topicalSets().get(valueSet.index());
  }

  /** Sources rarely end an order, so an old one proves neither use nor its end. */
  private static FactList separateUnconfirmedOrders(FactList current, long shift) {
    long expiry = current.context().getFormat().orderExpiryDays() * TimeFilters.DAY_MICROS;
    if (expiry == 0) {
      return current;
    }
    FactList unconfirmed =
        current.filterFacts(fact ->
            fact.fact().getType() == Fact.Type.MEDICATION_ORDER
                && !fact.fact().hasValidTo()
                && !current.context().isUnexpired(fact, fact.start() + expiry + shift));
    return unconfirmed.isEmpty()
        ? current
        : current
            .except(unconfirmed)
            .addCandidates(
                unconfirmed.facts().stream()
                    .map(order ->
                        new Candidate(order, Reason.UNCONFIRMED_ORDER, Candidate.Mode.FILTERED))
                    .toList());
  }

  static FactList selectDiagnoses(FactList codes) {
    return selectFirstPerSourceAndCode(
        selectAffirmed(codes, type -> type == Fact.Type.CONDITION || type == Fact.Type.CLAIM),
        /* newestFirst= */ false,
        fact ->
            codes
                .context()
                .isUnexpired(
                    fact,
                    fact.fact().getType() == Fact.Type.CLAIM
                        ? fact.start() + CLAIM_DIAGNOSIS_MICROS
                        : fact.end()));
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
                : codes.context().isUnexpired(fact, fact.end()));
  }

  static FactList selectResults(FactList codes) {
    return ValueFilters.selectUsableResults(
        selectAffirmed(codes, IndexedFact::isResult)
            .filterMemoized(() -> "notPending", fact -> !fact.hasQualifier("pending")));
  }

  static FactList selectEvents(FactList codes) {
    return selectAffirmed(
        codes,
        type ->
            switch (type) {
              case PROCEDURE, ENCOUNTER, CLAIM, CONDITION -> true;
              default -> false;
            });
  }

  static FactList selectNegatedMedications(FactList codes) {
    return selectStatements(codes, IndexedFact::isMedication, /* negated= */ true);
  }

  static FactList selectNegated(FactList codes) {
    return selectStatements(codes, Selectors::isAllergyOrCondition, /* negated= */ true);
  }

  private static FactList selectAffirmed(FactList codes, Predicate<Fact.Type> typeFilter) {
    return selectStatements(codes, typeFilter, /* negated= */ false);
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
    var selectedStarts = new HashMap<SourceCode, Long>();
    List<IndexedFact> selected = new ArrayList<>();
    for (IndexedFact fact : newestFirst ? list.facts().reversed() : list.facts()) {
      var key = new SourceCode(fact.fact().getSourceId(), fact.getCode());
      Long selectedStart = selectedStarts.get(key);
      if ((selectedStart == null || selectedStart == fact.start()) && isCurrent.test(fact)) {
        selectedStarts.put(key, fact.start());
        selected.add(fact);
      }
    }
    return list.withFacts(newestFirst ? selected.reversed() : selected).filterCandidates(isCurrent);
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
