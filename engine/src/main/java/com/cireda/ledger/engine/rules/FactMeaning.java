package com.cireda.ledger.engine.rules;

import com.cireda.ledger.model.Fact;
import java.util.List;

/**
 * How a bundle's rules read a fact.
 *
 * @param isListed whether a value set has one of its codes
 * @param isAllergy whether they read it as an allergy, or its display suggests one
 * @param mayBeDiagnosis whether a value set of diagnoses has it, or its code is unknown
 */
public record FactMeaning(boolean isListed, boolean isAllergy, boolean mayBeDiagnosis) {
  static final FactMeaning UNLISTED = new FactMeaning(false, false, false);

  static FactMeaning of(Fact fact, Classifier classifier, List<ValueSet> valueSets) {
    Classification classification = classifier.classifyFact(fact);
    boolean isUnknown = classification.status() == Classification.Status.UNCLASSIFIED;
    if (!isUnknown && classification.sets().isEmpty()) {
      return UNLISTED;
    }
    String display = isUnknown ? Keywords.normalizeText(fact.getDisplay()) : "";
    boolean isAllergy = false;
    boolean mayBeDiagnosis = isUnknown;
    for (ValueSet set : valueSets) {
      boolean isMember = classification.sets().get(set.index());
      isAllergy |=
          classifier.usage().getSets(Fact.Type.ALLERGY).get(set.index())
              && (isMember
                  || classification.suggestedSets().get(set.index())
                  || (isUnknown && set.isSuggestedBy(display, "")));
      mayBeDiagnosis |= isMember && set.listsDiagnoses();
    }
    // A drug's own code on a claim means that it was given.
    boolean isGivenDrug =
        fact.getType() == Fact.Type.CLAIM && !classification.ingredients().isEmpty();
    return new FactMeaning(
        !classification.sets().isEmpty(), isAllergy && !isGivenDrug, mayBeDiagnosis);
  }
}
