package com.cireda.ledger.engine.rules;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.terminology.Code;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The codes and ingredients of some facts, which tell whether another has the same substance. */
final class SharedCodes {
  /** Matches any position that is not between two digits. */
  private static final String OUTSIDE_NUMBER = "(?!(?<=\\d)\\d)";

  private final SetMultimap<Code, String> displaysByCode = HashMultimap.create();
  private final Set<Integer> ingredients = new HashSet<>();
  private final boolean comparesDisplays;
  private boolean hasUnknownCode;

  private SharedCodes(boolean comparesDisplays) {
    this.comparesDisplays = comparesDisplays;
  }

  /** Keeps the facts that have a code or an ingredient in common with one of {@code reference}. */
  static FactList selectSharingCode(FactList list, FactList reference) {
    if (reference.isCertainlyEmpty()) {
      return reference;
    }
    var shared = new SharedCodes(list.context().isEnabled(EngineFeature.SHARED_CODE_DISPLAYS));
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
    displaysByCode.put(fact.getCode(), getDisplay(fact));
    ingredients.addAll(fact.classification().ingredients());
    hasUnknownCode |= fact.hasUnknownCode();
  }

  private boolean isSharedBy(IndexedFact fact) {
    for (Integer ingredient : fact.classification().ingredients()) {
      if (ingredients.contains(ingredient)) {
        return true;
      }
    }
    Code code = fact.getCode();
    return !fact.fact().getCode().isEmpty()
        && displaysByCode.get(code).stream()
            .anyMatch(display -> namesOneSubstance(code, display, getDisplay(fact)));
  }

  /** A placeholder needs displays that agree, and a code without a system none that disagree. */
  private boolean namesOneSubstance(Code code, String firstDisplay, String secondDisplay) {
    boolean isPlaceholder = Code.normalize(code.system(), code.code()).isPlaceholder();
    if (!comparesDisplays || !(isPlaceholder || code.lacksSystem())) {
      return true;
    }
    return isPlaceholder
        ? containsName(firstDisplay, secondDisplay) || containsName(secondDisplay, firstDisplay)
        : firstDisplay.contains(secondDisplay) || secondDisplay.contains(firstDisplay);
  }

  /** Whether {@code name} is no placeholder itself, and {@code display} has it as whole words. */
  private static boolean containsName(String display, String name) {
    return !name.isEmpty()
        && !Code.isPlaceholder(name)
        && display.contains(name)
        && Pattern.compile(
                "(?<!\\p{L})"
                    + OUTSIDE_NUMBER
                    + Pattern.quote(name)
                    + OUTSIDE_NUMBER
                    + "(?!\\p{L})")
            .matcher(display)
            .find();
  }

  private static String getDisplay(IndexedFact fact) {
    return fact.fact().getDisplay().toLowerCase(Locale.ROOT);
  }

  private boolean mayBeSharedBy(IndexedFact fact) {
    return hasUnknownCode || fact.hasUnknownCode() || isSharedBy(fact);
  }
}
