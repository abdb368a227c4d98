package com.cireda.ledger.core.patient.matching;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.commons.text.similarity.HammingDistance;

/** A patient's spelling that is one typing error from a member's given name. */
public record GivenNameError(String name, String spelling) {
  public static Optional<GivenNameError> find(PersonName member, PersonName patient) {
    if (member.words().isEmpty() || patient.words().contains(member.words().getFirst())) {
      return Optional.empty();
    }
    String name = member.words().getFirst();
    List<String> words = patient.words();
    return words.stream()
        .filter(word -> !GivenNames.areEquivalent(name, word))
        .filter(word -> WordAgreement.compareFamilyNames(name, word) == WordAgreement.VARIANT)
        .findFirst()
        .map(word -> new GivenNameError(name, word));
  }

  /**
   * Returns whether the spelling may be a twin's own name.
   *
   * @param isUsed whether another member has a given name
   */
  public boolean mayBeOtherName(Predicate<String> isUsed) {
    Predicate<String> isEstablished = isUsed.or(GivenNames::isListed);
    return isEstablished.test(spelling) || (isTypicalOfTwins() && !isEstablished.test(name));
  }

  /** Twins' names differ in one letter, or in a last one, but not in a doubled or moved one. */
  private boolean isTypicalOfTwins() {
    if (name.length() != spelling.length()) {
      return name.startsWith(spelling) || spelling.startsWith(name);
    }
    return new HammingDistance().apply(name, spelling) == 1;
  }
}
