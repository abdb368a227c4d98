package com.cireda.ledger.core.rules;

import static com.cireda.ledger.core.rules.Classification.NO_SETS;
import static com.cireda.ledger.core.rules.Classification.uniteSets;

import com.cireda.ledger.core.model.Coding;
import com.cireda.ledger.core.model.DrugTable.Composition;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.rules.Classification.Status;
import com.cireda.ledger.core.terminology.Code;
import com.cireda.ledger.core.terminology.LocalCodes;
import com.cireda.ledger.core.terminology.Vocabulary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the value sets of a fact from all its codings.
 *
 * @param unrelatedIndex the codes that the bundle declares irrelevant to every rule
 * @param distinctiveSets the value sets with a unit that other tests rarely have
 * @param engineVersion that of the bundle's activation; versions 1 and 2 evaluate alike
 */
record Classifier(
    BundleFormat format,
    CodeIndex codeIndex,
    CodeIndex unrelatedIndex,
    List<ValueSet> distinctiveSets,
    CodeNames codeNames,
    Vocabulary vocabulary,
    int engineVersion,
    ClassificationCache cache) {
  /** Set by a source on an allergy to a food or to something in the environment. */
  private static final String NON_DRUG_QUALIFIER = "nonDrug";

  static Classifier of(
      BundleFormat format,
      List<ValueSet> usedSets,
      List<ValueSet> unrelatedSets,
      CodeNames codeNames) {
    return new Classifier(
        format,
        new CodeIndex(usedSets),
        new CodeIndex(unrelatedSets),
        usedSets.stream()
            .filter(set -> set.units().stream().anyMatch(ValueSet.Unit::isDistinctive))
            .toList(),
        codeNames,
        Vocabulary.EMPTY,
        RuleBundle.LATEST_ENGINE_VERSION,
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
        distinctiveSets,
        codeNames,
        newVocabulary,
        newEngineVersion,
        new ClassificationCache());
  }

  Classification classifyFact(Fact fact) {
    if (!format.usesTerminology()) {
      BitSet sets = codeIndex.findSets(fact.getSystem(), ValueSet.normalizeCode(fact.getCode()));
      for (Coding other : fact.getOtherCodingsList()) {
        String code = ValueSet.normalizeCode(other.getCode());
        sets = uniteSets(sets, codeIndex.findSets(other.getSystem(), code));
      }
      return new Classification(Status.CLASSIFIED, sets, NO_SETS, List.of(), fact.getUnit());
    }
    LocalCodes localCodes = vocabulary.localCodesBySource().get(fact.getSourceId());
    if (fact.getQualifiersCount() > 0 || hasEffectiveOtherCoding(fact, localCodes != null)) {
      return resolveCodings(fact, fact.getOtherCodingsCount());
    }
    Classification first = cache.find(fact, localCodes);
    if (first == null) {
      first = resolveCodings(fact, 0);
      cache.put(fact, localCodes, first);
    }
    return first;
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

    Accumulator(Fact fact) {
      this.fact = fact;
      unitName = Units.normalizeName(fact.getUnit());
    }

    void addCoding(String system, String text) {
      Code code = vocabulary.translateCode(fact.getSourceId(), system, text);
      BitSet listedSets = codeIndex.findSets(code.system(), code.code());
      Composition composition = vocabulary.terminology().findComposition(code);
      sets = uniteSets(sets, listedSets);
      if (composition != null) {
        addComposition(composition);
      }
      if (status == Status.CLASSIFIED
          || composition != null
          || !listedSets.isEmpty()
          || isKnownWithoutListing(code)) {
        status = Status.CLASSIFIED;
      } else if (status == Status.UNCLASSIFIED && isIgnored(code)) {
        status = Status.IGNORED;
      }
    }

    Classification toClassification() {
      if (topicalSets.intersects(systemicFormSets)) {
        topicalSets = (BitSet) topicalSets.clone();
        topicalSets.andNot(systemicFormSets);
      }
      return new Classification(status, sets, topicalSets, ingredients, unitName);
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
    }

    private void addIngredients(List<Integer> added) {
      if (ingredients.isEmpty()) {
        ingredients = added;
      } else if (!added.isEmpty()) {
        ingredients = new ArrayList<>(ingredients);
        ingredients.addAll(added);
      }
    }

    /** Value sets list their LOINC and diagnosis codes, so another such code is another concept. */
    private boolean isKnownWithoutListing(Code code) {
      if (IndexedFact.isResult(fact.getType())) {
        return code.isValidLoinc() && !hasDistinctiveUnit();
      }
      return !ValueSet.isDrugOrAllergy(fact)
          && (Code.isStandardSystem(code.system())
              || (fact.getType() != Fact.Type.CONDITION && code.isUnrelatedService()));
    }

    private boolean hasDistinctiveUnit() {
      for (ValueSet set : distinctiveSets) {
        ValueSet.Unit unit = Units.findUnit(set.units(), unitName);
        if (unit != null && unit.isDistinctive()) {
          return true;
        }
      }
      return false;
    }

    private boolean isIgnored(Code code) {
      return code.equals(LocalCodes.IGNORED)
          || !unrelatedIndex.findSets(code.system(), code.code()).isEmpty()
          || (fact.getType() == Fact.Type.ALLERGY
              && fact.getQualifiersList().contains(NON_DRUG_QUALIFIER));
    }
  }
}
