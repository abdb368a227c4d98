package com.cireda.ledger.core.rules;

import com.cireda.ledger.core.terminology.Code;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The codes and ingredients of some facts, which tell whether another has the same substance. */
final class SharedCodes {
  private final Set<Code> codes = new HashSet<>();
  private final Set<Integer> ingredients = new HashSet<>();
  private boolean hasUnknownCode;

  private SharedCodes() {}

  /** Keeps the facts that have a code or an ingredient in common with one of {@code reference}. */
  static FactList selectSharingCode(FactList list, FactList reference) {
    if (reference.isCertainlyEmpty()) {
      return reference;
    }
    var shared = new SharedCodes();
    reference.facts().forEach(shared::addFact);
    if (!list.context().hasUnknownCode() && reference.candidates().isEmpty()) {
      reference.facts().forEach(fact -> list.context().recordRead(SetBits.ofSubstances(fact)));
      return list.withFacts(DrugsAndAllergies.unwrapFacts(list.facts(), /* readsDrugs= */ false))
          .filter(shared::isSharedBy);
    }
    FactList certain = list.filterFacts(shared::isSharedBy);
    reference.candidates().forEach(candidate -> shared.addFact(candidate.fact()));
    List<Candidate> others =
        list.except(certain).facts().stream().map(IndexedFact::toCandidate).toList();
    return certain.addCandidates(others).filterCandidates(shared::mayBeSharedBy);
  }

  private void addFact(IndexedFact fact) {
    codes.add(fact.getCode());
    ingredients.addAll(fact.classification().ingredients());
    hasUnknownCode |= fact.hasUnknownCode();
  }

  private boolean isSharedBy(IndexedFact fact) {
    for (Integer ingredient : fact.classification().ingredients()) {
      if (ingredients.contains(ingredient)) {
        return true;
      }
    }
    return !fact.fact().getCode().isEmpty() && codes.contains(fact.getCode());
  }

  private boolean mayBeSharedBy(IndexedFact fact) {
    return hasUnknownCode || fact.hasUnknownCode() || isSharedBy(fact);
  }
}
