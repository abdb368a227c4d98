package com.cireda.ledger.engine.patient.matching;

import com.google.common.base.CharMatcher;
import java.util.Collections;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.apache.commons.text.similarity.JaroWinklerSimilarity;

/** How two words of a name compare, from the strongest agreement to the weakest. */
enum WordAgreement {
  SAME,
  /** A nickname, or one typing error. */
  VARIANT,
  /** As close as the names of twins often are. */
  SIMILAR,
  DIFFERENT;

  private static final DamerauLevenshteinDistance EDIT_DISTANCE = new DamerauLevenshteinDistance(1);
  private static final JaroWinklerSimilarity SIMILARITY = new JaroWinklerSimilarity();
  private static final double MIN_SIMILARITY = 0.9;
  private static final int MIN_MISTYPED_LENGTH = 3;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  static WordAgreement compareFamilyNames(String first, String second) {
    if (first.equals(second)) {
      return SAME;
    }
    // Numbered names, as of unidentified patients, differ by one character on purpose.
    if (Math.max(first.length(), second.length()) < MIN_MISTYPED_LENGTH
        || DIGIT.matchesAnyOf(first)
        || DIGIT.matchesAnyOf(second)) {
      return DIFFERENT;
    }
    if (Math.abs(first.length() - second.length()) <= 1
        && EDIT_DISTANCE.apply(first, second) == 1) {
      return VARIANT;
    }
    return SIMILARITY.apply(first, second) >= MIN_SIMILARITY ? SIMILAR : DIFFERENT;
  }

  static WordAgreement compareGivenNames(String first, String second) {
    if (PersonName.isInitial(first) || PersonName.isInitial(second)) {
      return first.charAt(0) == second.charAt(0) ? SIMILAR : DIFFERENT;
    }
    if (first.equals(second)) {
      return SAME;
    }
    if (GivenNames.areEquivalent(first, second)) {
      return VARIANT;
    }
    WordAgreement spelling = compareFamilyNames(first, second);
    if (spelling == VARIANT) {
      // Paul and Paula, or Jayden and Kayden, are two names and not a typing error.
      boolean areTwoNames =
          (GivenNames.isListed(first) && GivenNames.isListed(second))
              || (first.substring(1).equals(second.substring(1))
                  && !GivenNames.isListed(first)
                  && !GivenNames.isListed(second));
      return areTwoNames ? SIMILAR : VARIANT;
    }
    return isAbbreviation(first, second)
            || isAbbreviation(second, first)
            || !Collections.disjoint(
                GivenNames.getFormalNames(first), GivenNames.getFormalNames(second))
        ? SIMILAR
        : spelling;
  }

  private static boolean isAbbreviation(String prefix, String word) {
    return prefix.length() >= MIN_MISTYPED_LENGTH
        && word.startsWith(prefix)
        && DIGIT.matchesNoneOf(word);
  }

  boolean isAtLeast(WordAgreement other) {
    return compareTo(other) <= 0;
  }
}
