package com.cireda.ledger.engine.patient.matching;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** How two names compare, from the strongest agreement to the weakest. */
public enum NameAgreement {
  /** Apart from word order, and middle names that one side omits or abbreviates. */
  SAME,
  /** Apart from a nickname, spacing, or one typing error each in the given and the family name. */
  VARIANT,
  /** One person's or a relative's: close given names, or other middle names or suffixes. */
  SIMILAR,
  /** The given name agrees. */
  OTHER_FAMILY_NAME,
  /** One is missing, or is a single word of the other. */
  UNKNOWN,
  DIFFERENT;

  public static NameAgreement compareNames(PersonName first, PersonName second) {
    NameAgreement agreement = compareWords(first.words(), second.words());
    boolean hasOtherSuffix =
        !first.suffix().isEmpty()
            && !second.suffix().isEmpty()
            && !first.suffix().equals(second.suffix());
    if (hasOtherSuffix) {
      return agreement.isAtLeast(SIMILAR) ? SIMILAR : DIFFERENT;
    }
    return agreement;
  }

  public boolean isAtLeast(NameAgreement other) {
    return compareTo(other) <= 0;
  }

  private static NameAgreement compareWords(List<String> first, List<String> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return UNKNOWN;
    }
    if (first.equals(second) && !PersonName.isInitial(first.getFirst())) {
      return SAME;
    }
    boolean isSubset = first.containsAll(second) || second.containsAll(first);
    if (String.join("", first).equals(String.join("", second)) && !isSubset) {
      return VARIANT;
    }
    if (first.size() == 1 || second.size() == 1) {
      return isSubset ? UNKNOWN : DIFFERENT;
    }
    if (first.getFirst().equals(second.getFirst()) && startsWithFamilyName(first, second)) {
      NameAgreement rotated = compareInOrder(rotateWords(first), rotateWords(second));
      return isSubset ? Comparators.min(rotated, SIMILAR) : rotated;
    }
    return Collections.min(
        List.of(
            compareInOrder(first, second),
            compareRotated(first, second),
            compareRotated(second, first),
            isSubset ? SIMILAR : DIFFERENT));
  }

  /** Reads the first word of {@code words} as the family name. */
  private static NameAgreement compareRotated(List<String> words, List<String> other) {
    if (findBestAgreement(words.getFirst(), List.of(other.getLast())) == WordAgreement.DIFFERENT) {
      return DIFFERENT;
    }
    return compareInOrder(rotateWords(words), other);
  }

  private static List<String> rotateWords(List<String> words) {
    var rotated = new ArrayList<>(words);
    Collections.rotate(rotated, -1);
    return rotated;
  }

  private static NameAgreement compareInOrder(List<String> first, List<String> second) {
    WordAgreement given = WordAgreement.compareGivenNames(first.getFirst(), second.getFirst());
    if (given == WordAgreement.DIFFERENT) {
      return DIFFERENT;
    }
    List<String> firstRest = first.subList(1, first.size());
    List<String> secondRest = second.subList(1, second.size());
    if (String.join("", firstRest).equals(String.join("", secondRest))) {
      return toNameAgreement(given);
    }
    WordAgreement family =
        Comparators.min(
            findBestAgreement(first.getLast(), secondRest),
            findBestAgreement(second.getLast(), firstRest));
    int unmatchedCount =
        Math.min(countUnmatched(firstRest, secondRest), countUnmatched(secondRest, firstRest));
    if (family != WordAgreement.DIFFERENT) {
      // Only the family name may have a typing error: Mary Jean and Mary Joan are twins.
      return unmatchedCount > (family == WordAgreement.SAME ? 0 : 1)
          ? SIMILAR
          : toNameAgreement(Comparators.max(given, family));
    }
    return given.isAtLeast(WordAgreement.VARIANT)
            && unmatchedCount <= 1
            && !startsWithFamilyName(first, second)
        ? OTHER_FAMILY_NAME
        : DIFFERENT;
  }

  /** As in Okafor Ruth and Okafor Rose. */
  private static boolean startsWithFamilyName(List<String> first, List<String> second) {
    return !GivenNames.isListed(first.getFirst())
        && !GivenNames.isListed(second.getFirst())
        && (endsWithGivenName(first) || endsWithGivenName(second));
  }

  private static boolean endsWithGivenName(List<String> words) {
    return words.reversed().stream()
        .filter(word -> !PersonName.isInitial(word))
        .limit(1)
        .anyMatch(GivenNames::isListed);
  }

  private static WordAgreement findBestAgreement(String familyName, List<String> words) {
    WordAgreement best = WordAgreement.DIFFERENT;
    if (!PersonName.isInitial(familyName)) {
      for (String word : words) {
        best = Comparators.min(best, WordAgreement.compareFamilyNames(familyName, word));
      }
    }
    return best;
  }

  private static int countUnmatched(List<String> words, List<String> others) {
    return (int)
        words.stream()
            .filter(word -> others.stream().noneMatch(other -> isSameWord(word, other)))
            .count();
  }

  private static boolean isSameWord(String first, String second) {
    if (PersonName.isInitial(first) || PersonName.isInitial(second)) {
      return first.charAt(0) == second.charAt(0);
    }
    return first.equals(second);
  }

  private static NameAgreement toNameAgreement(WordAgreement weakest) {
    return switch (weakest) {
      case SAME -> SAME;
      case VARIANT -> VARIANT;
      case SIMILAR -> SIMILAR;
      case DIFFERENT -> DIFFERENT;
    };
  }
}
