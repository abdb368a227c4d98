package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.Classification.NO_SETS;
import static com.cireda.ledger.engine.rules.Classification.uniteSets;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.Classification.Status;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.engine.terminology.LocalCodes;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.DrugTable.Composition;
import com.cireda.ledger.model.Fact;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds the value sets of a fact from all its codings.
 *
 * @param unrelatedIndex the codes that the bundle declares irrelevant to every rule
 * @param suggestibleSets the value sets with keywords, or with a unit that other tests rarely have
 * @param engineVersion that of the bundle's activation; versions 1 and 2 evaluate alike
 */
record Classifier(
    BundleFormat format,
    CodeIndex codeIndex,
    CodeIndex unrelatedIndex,
    List<ValueSet> suggestibleSets,
    SetUsage usage,
    CodeNames codeNames,
    Vocabulary vocabulary,
    int engineVersion,
    ClassificationCache cache) {
  /** Set by a source on an allergy to a food or to something in the environment. */
  private static final String NON_DRUG_QUALIFIER = "nonDrug";

  /** Set on a drug whose codings each name another ingredient. */
  private static final String MIXTURE_QUALIFIER = "mixture";

  static Classifier of(
      BundleFormat format,
      List<ValueSet> usedSets,
      List<ValueSet> unrelatedSets,
      SetUsage usage,
      CodeNames codeNames) {
    return new Classifier(
        format,
        new CodeIndex(usedSets),
        new CodeIndex(unrelatedSets),
        usedSets.stream()
            .filter(set ->
                !set.displayFilter().keywords().isEmpty()
                    || set.units().stream().anyMatch(ValueSet.Unit::isDistinctive))
            .toList(),
        usage,
        codeNames,
        Vocabulary.EMPTY,
        EngineFeature.LATEST_VERSION,
        new ClassificationCache());
  }

  Classifier withVocabulary(Vocabulary newVocabulary) {
    return createCopy(newVocabulary, engineVersion);
  }

  Classifier withEngineVersion(int newEngineVersion) {
    return createCopy(vocabulary, newEngineVersion);
  }

  private Classifier createCopy(Vocabulary newVocabulary, int newEngineVersion) {
    return new Classifier(
        format,
        codeIndex,
        unrelatedIndex,
        suggestibleSets,
        usage,
        codeNames,
        newVocabulary,
        newEngineVersion,
        new ClassificationCache());
  }

  Classification classifyFact(Fact fact) {
    if (!format.usesTerminology()) {
      return classifyLiterally(fact);
    }
    LocalCodes localCodes = vocabulary.findLocalCodes(fact);
    if (fact.getQualifiersCount() > 0
        || (EngineFeature.DISPLAY_CLASSIFICATION.isEnabledIn(engineVersion)
            && fact.getOtherCodingsCount() > 0
            && !Keywords.hasLetter(fact.getDisplay()))
        || hasEffectiveOtherCoding(fact, localCodes != null)) {
      return resolveCodings(fact, fact.getOtherCodingsCount());
    }
    Classification first = cache.find(fact, localCodes);
    if (first == null) {
      first = resolveCodings(fact, 0);
      cache.put(fact, localCodes, first);
    }
    return first;
  }

  /**
   * Format 1 has no drug table, so it cannot tell an unlisted drug from a listed one's other
   * products.
   */
  private Classification classifyLiterally(Fact fact) {
    BitSet sets = codeIndex.findSets(fact.getSystem(), ValueSet.normalizeCode(fact.getCode()));
    boolean isKnown = isKnownWithoutListing(fact, new Code(fact.getSystem(), fact.getCode()));
    for (Coding other : fact.getOtherCodingsList()) {
      String code = ValueSet.normalizeCode(other.getCode());
      sets = uniteSets(sets, codeIndex.findSets(other.getSystem(), code));
      isKnown |= isKnownWithoutListing(fact, new Code(other.getSystem(), other.getCode()));
    }
    Status status =
        !EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)
                || isKnown
                || isListedFor(fact, sets)
            ? Status.CLASSIFIED
            : Status.UNCLASSIFIED;
    return new Classification(
        status,
        sets,
        NO_SETS,
        NO_SETS,
        NO_SETS,
        List.of(),
        /* hasTopicalForm= */ false,
        fact.getUnit());
  }

  /** A list of allergens says nothing about a medication, nor a list of services about a result. */
  private boolean isListedFor(Fact fact, BitSet sets) {
    return !EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)
        ? !sets.isEmpty()
        : sets.intersects(usage.getSets(fact.getType()));
  }

  /** Value sets list their LOINC and diagnosis codes, so another such code is another concept. */
  private static boolean isKnownWithoutListing(Fact fact, Code code) {
    if (IndexedFact.isResult(fact.getType())) {
      return code.isValidLoinc();
    }
    return !ValueSet.isDrugOrAllergy(fact)
        && (Code.isStandardSystem(code.system())
            || (fact.getType() != Fact.Type.CONDITION && code.isUnrelatedService()));
  }

  /** Returns false if they are all local codes that neither a map nor the bundle can name. */
  private boolean hasEffectiveOtherCoding(Fact fact, boolean hasCodeMap) {
    for (int index = 0; index < fact.getOtherCodingsCount(); index++) {
      String system = Code.normalizeSystem(fact.getOtherCodings(index).getSystem());
      if (hasCodeMap
          || Code.isStandardSystem(system)
          || codeIndex.listsSystem(system)
          || unrelatedIndex.listsSystem(system)) {
        return true;
      }
    }
    return false;
  }

  private Classification resolveCodings(Fact fact, int otherCodingCount) {
    var accumulator = new Accumulator(fact);
    accumulator.addCoding(fact.getSystem(), fact.getCode());
    for (int index = 0; index < otherCodingCount; index++) {
      Coding other = fact.getOtherCodings(index);
      accumulator.addCoding(other.getSystem(), other.getCode());
    }
    return accumulator.toClassification();
  }

  /** Combines the codings of one fact. */
  private final class Accumulator {
    private final Fact fact;
    private final String unitName;
    private Status status = Status.UNCLASSIFIED;
    private BitSet sets = NO_SETS;
    private BitSet topicalSets = NO_SETS;
    private BitSet systemicFormSets = NO_SETS;
    private List<Integer> ingredients = List.of();
    private boolean hasTopicalForm;

    /** Whether the fact has a code of a system that no list covers completely. */
    private boolean hasOpenEndedCode;

    private boolean hasUnknownCoding;

    /** Whether a coding is known by more than its absence from the lists of such a system. */
    private boolean hasConclusiveCoding;

    Accumulator(Fact fact) {
      this.fact = fact;
      unitName = Units.normalizeName(fact.getUnit());
    }

    void addCoding(String system, String text) {
      Code code = vocabulary.translateCode(fact, system, text);
      BitSet listedSets = codeIndex.findSets(code.system(), code.code());
      Composition composition = vocabulary.terminology().findComposition(code);
      sets = uniteSets(sets, listedSets);
      if (composition != null) {
        addComposition(composition);
      }
      boolean isMapped = vocabulary.hasMapping(fact, system, text);
      // Only the mapping of a code to itself states that the value sets rightly omit it.
      boolean isOpenEnded =
          code.system().equals(IndexedFact.isResult(fact.getType()) ? Code.LOINC : Code.SNOMED)
              && (!isMapped
                  || (EngineFeature.TRANSLATED_CODES.isEnabledIn(engineVersion)
                      && !code.equals(Code.normalize(system, text))))
              && !isIgnored(code);
      hasOpenEndedCode |= isOpenEnded;
      if ((composition != null
              && (!EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)
                  || !IndexedFact.isResult(fact.getType())))
          || isListedFor(fact, listedSets)
          || (isKnownWithoutListing(fact, code) && !isDoubtful(code))) {
        status = Status.CLASSIFIED;
        hasConclusiveCoding |= !isOpenEnded || isMapped || !listedSets.isEmpty();
      } else if (!isIgnored(code)) {
        hasUnknownCoding = true;
      } else if (status == Status.UNCLASSIFIED) {
        status = Status.IGNORED;
      }
    }

    Classification toClassification() {
      if (EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)
          && hasUnknownCoding
          && fact.getQualifiersList().contains(MIXTURE_QUALIFIER)) {
        status = Status.UNCLASSIFIED;
      }
      if (EngineFeature.DISPLAY_CLASSIFICATION.isEnabledIn(engineVersion) && lacksNeededDisplay()) {
        status = Status.UNCLASSIFIED;
      }
      if (topicalSets.intersects(systemicFormSets)) {
        topicalSets = (BitSet) topicalSets.clone();
        topicalSets.andNot(systemicFormSets);
      }
      return new Classification(
              status,
              sets,
              topicalSets,
              systemicFormSets,
              NO_SETS,
              ingredients,
              hasTopicalForm,
              unitName)
          .withSuggestedSets(findSuggestedSets());
    }

    /** Only its display shows that an unlisted SNOMED CT code is unrelated to the value sets. */
    private boolean lacksNeededDisplay() {
      return status == Status.CLASSIFIED
          && !hasConclusiveCoding
          && !IndexedFact.isResult(fact.getType())
          && !ValueSet.isDrugOrAllergy(fact)
          && listDisplays().stream().noneMatch(Keywords::hasLetter);
    }

    /** A local coding's display counts from engine version 4, if there is no other. */
    private List<String> listDisplays() {
      var displays = new ArrayList<>(List.of(fact.getDisplay()));
      for (Coding other : fact.getOtherCodingsList()) {
        if (Code.isStandardSystem(
            !EngineFeature.TRANSLATED_CODES.isEnabledIn(engineVersion)
                ? Code.normalizeSystem(other.getSystem())
                : vocabulary.translateCode(fact, other.getSystem(), other.getCode()).system())) {
          displays.add(other.getDisplay());
        }
      }
      return !EngineFeature.DISPLAY_CLASSIFICATION.isEnabledIn(engineVersion)
              || IndexedFact.isResult(fact.getType())
              || displays.stream().anyMatch(Keywords::hasLetter)
          ? displays
          : fact.getOtherCodingsList().stream().map(Coding::getDisplay).toList();
    }

    private BitSet findSuggestedSets() {
      // A result is one test, whereas a diagnosis can belong to several sets.
      if (!EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)
          || status != Status.CLASSIFIED
          || !hasOpenEndedCode
          || ValueSet.isDrugOrAllergy(fact)
          || (IndexedFact.isResult(fact.getType()) && isListedFor(fact, sets))) {
        return NO_SETS;
      }
      List<String> displays = listDisplays();
      String text = displays.stream().map(Keywords::normalizeText).collect(Collectors.joining());
      boolean readsClauses =
          EngineFeature.DISPLAY_CLASSIFICATION.isEnabledIn(engineVersion)
              && !IndexedFact.isResult(fact.getType());
      BitSet selectedSets = usage.getSets(fact.getType());
      var suggested = new BitSet();
      for (ValueSet set : suggestibleSets) {
        if (selectedSets.get(set.index())
            && !sets.get(set.index())
            && (set.isSuggestedBy(text, unitName)
                || (readsClauses
                    && displays.stream().anyMatch(set.displayFilter()::matchesClause)))) {
          suggested.set(set.index());
        }
      }
      return suggested;
    }

    private void addComposition(Composition composition) {
      BitSet systemic = codeIndex.findIngredientSets(composition.getSystemicIngredientsList());
      BitSet topical = codeIndex.findIngredientSets(composition.getTopicalIngredientsList());
      sets = uniteSets(sets, uniteSets(systemic, topical));
      topicalSets = uniteSets(topicalSets, topical);
      // A coding of the bare ingredient does not contradict another coding's topical form.
      if (composition.getHasDoseForm()) {
        systemicFormSets = uniteSets(systemicFormSets, systemic);
      }
      addIngredients(composition.getSystemicIngredientsList());
      addIngredients(composition.getTopicalIngredientsList());
      hasTopicalForm |= composition.getTopicalIngredientsCount() > 0;
    }

    private void addIngredients(List<Integer> added) {
      if (ingredients.isEmpty()) {
        ingredients = added;
      } else if (!added.isEmpty()) {
        ingredients = new ArrayList<>(ingredients);
        ingredients.addAll(added);
      }
    }

    private boolean isDoubtful(Code code) {
      if (!EngineFeature.UNKNOWN_CODES.isEnabledIn(engineVersion)) {
        return IndexedFact.isResult(fact.getType())
            && suggestibleSets.stream().anyMatch(set -> set.hasDistinctiveUnit(unitName));
      }
      return code.isMalformedDiagnosis();
    }

    private boolean isIgnored(Code code) {
      return code.equals(LocalCodes.IGNORED)
          || !unrelatedIndex.findSets(code.system(), code.code()).isEmpty()
          || (fact.getType() == Fact.Type.ALLERGY
              && fact.getQualifiersList().contains(NON_DRUG_QUALIFIER));
    }
  }
}
