package com.cireda.ledger.engine.patient.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.text.similarity.HammingDistance;

/** A patient's spelling that is one typing error from a member's given name. */
public record GivenNameError(String name, String spelling) {
  /** Names such as Woo and Soo are one letter from many others. */
  private static final int MAX_SYLLABLE_LENGTH = 3;

  /** Unless the member's name is surely in the usual order, any word may be the given name. */
  public static List<GivenNameError> listErrors(PersonName member, PersonName patient) {
    List<String> names = member.hasUsualOrder() ? member.words().subList(0, 1) : member.words();
    var errors = new ArrayList<GivenNameError>();
    for (String name : names) {
      for (String word : patient.words()) {
        if (!patient.words().contains(name)
            && !GivenNames.areEquivalent(name, word)
            && WordAgreement.compareFamilyNames(name, word) == WordAgreement.VARIANT) {
          errors.add(new GivenNameError(name, word));
        }
      }
    }
    return errors;
  }

  /**
   * Returns whether the spelling may be a twin's own name.
   *
   * @param isUsed whether another member's name has a word
   */
  public boolean mayBeOtherName(Predicate<String> isUsed) {
    Predicate<String> isEstablished = isUsed.or(GivenNames::isListed);
    return isEstablished.test(spelling)
        || (isTypicalOfTwins()
            && (name.length() <= MAX_SYLLABLE_LENGTH || !isEstablished.test(name)));
  }

  /** Twins' names differ in one letter, or in a last one, but not in a doubled or moved one. */
  private boolean isTypicalOfTwins() {
    if (name.length() != spelling.length()) {
      return name.startsWith(spelling) || spelling.startsWith(name);
    }
    return new HammingDistance().apply(name, spelling) == 1;
  }
}
