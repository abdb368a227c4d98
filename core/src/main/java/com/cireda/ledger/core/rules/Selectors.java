package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.model.Fact;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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

  private record Code(String system, String code) {
    static Code of(IndexedFact fact) {
      return new Code(fact.fact().getSystem(), ValueSet.normalizeCode(fact.fact().getCode()));
    }
  }

  private record SourceCode(String sourceId, Code code) {}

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
    if (codes.isEmpty()) {
      return codes;
    }
    EvaluationContext context = codes.context();
    return selectFirstPerSourceAndCode(
        selectAffirmed(codes, IndexedFact::isMedication),
        /* newestFirst= */ true,
        fact -> {
          if ((!includesTopical && fact.hasQualifier("topical"))
              || context.isBefore(fact.start() + shift)) {
            return false;
          }
          if (fact.fact().getType() == Fact.Type.MEDICATION_DISPENSE) {
            return context.isRetainedFill(fact)
                || context.isBefore(fact.start() + fact.getSupplyMicros() + grace + shift);
          }
          return !fact.fact().hasValidTo() || context.isBefore(fact.end() + shift);
        });
  }

  static FactList selectDiagnoses(FactList codes) {
    return selectFirstPerSourceAndCode(
        selectAffirmed(codes, type -> type == Fact.Type.CONDITION || type == Fact.Type.CLAIM),
        /* newestFirst= */ false,
        fact ->
            codes
                .context()
                .isBefore(
                    fact.fact().getType() == Fact.Type.CLAIM
                        ? fact.start() + CLAIM_DIAGNOSIS_MICROS
                        : fact.end()));
  }

  static FactList selectAllergies(FactList codes) {
    return TimeFilters.selectActive(selectAffirmed(codes, Selectors::isAllergyOrCondition));
  }

  static FactList selectResults(FactList codes) {
    return selectAffirmed(codes, type -> type == Fact.Type.LAB || type == Fact.Type.VITAL)
        .filter(fact -> !fact.hasQualifier("pending"));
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
    return codes.filter(
        fact -> fact.fact().getNegated() && IndexedFact.isMedication(fact.fact().getType()));
  }

  static FactList selectNegated(FactList codes) {
    return codes.filter(
        fact -> fact.fact().getNegated() && isAllergyOrCondition(fact.fact().getType()));
  }

  static FactList selectSharingCode(FactList codes, FactList reference) {
    if (reference.isEmpty()) {
      return reference;
    }
    var referenceCodes = new HashSet<Code>();
    reference.facts().forEach(fact -> referenceCodes.add(Code.of(fact)));
    return codes.filter(
        fact -> !fact.fact().getCode().isEmpty() && referenceCodes.contains(Code.of(fact)));
  }

  private static FactList selectAffirmed(FactList codes, Predicate<Fact.Type> typeFilter) {
    return codes.filter(
        fact -> !fact.fact().getNegated() && typeFilter.test(fact.fact().getType()));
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
      var key = new SourceCode(fact.fact().getSourceId(), Code.of(fact));
      Long selectedStart = selectedStarts.get(key);
      if ((selectedStart == null || selectedStart == fact.start()) && isCurrent.test(fact)) {
        selectedStarts.put(key, fact.start());
        selected.add(fact);
      }
    }
    return list.withFacts(newestFirst ? selected.reversed() : selected);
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
