package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.Demographics;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.text.Normalizer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How two descriptions of a person compare, field by field. */
public record DemographicMatch(Agreement name, Agreement birthDate, Agreement sex) {
  private static final Pattern IGNORED_IN_NAME = Pattern.compile("[\\p{M}'’]");
  private static final Pattern NAME_SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}]+");
  private static final CharMatcher PLAIN_NAME_CHARACTER =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf(" ,.-"))
          .precomputed();
  private static final Splitter PLAIN_NAME_SPLITTER =
      Splitter.on(CharMatcher.anyOf(" ,.-").precomputed()).omitEmptyStrings();
  private static final int DATE_LENGTH = "1950-01-02".length();

  /** {@code PARTIAL} is a shared word of a name, or a date that fits a year or month. */
  public enum Agreement {
    UNKNOWN,
    SAME,
    PARTIAL,
    DIFFERENT
  }

  public static DemographicMatch of(Demographics first, Demographics second) {
    return new DemographicMatch(
        compareNames(first.getName(), second.getName()),
        compareDates(first.getBirthDate(), second.getBirthDate()),
        compareSexes(first.getSex(), second.getSex()));
  }

  /** Whether they may be two people. People change their names, so a birth date outweighs one. */
  public boolean isContradiction() {
    return birthDate == Agreement.DIFFERENT
        || sex == Agreement.DIFFERENT
        || (name == Agreement.DIFFERENT && birthDate != Agreement.SAME);
  }

  /** Whether the agreement, together with an equal number, is enough to link two records. */
  public boolean isConfirmation() {
    return birthDate == Agreement.SAME
        && sex != Agreement.DIFFERENT
        && (name == Agreement.SAME || name == Agreement.UNKNOWN);
  }

  /** Whether both have a given and a family name, and share neither. */
  public static boolean hasUnrelatedNames(Demographics first, Demographics second) {
    return compareNames(
                PlainNames.findPlainName(first.getName()).orElse(first.getName()),
                PlainNames.findPlainName(second.getName()).orElse(second.getName()))
            == Agreement.DIFFERENT
        && splitName(first.getName()).size() > 1
        && splitName(second.getName()).size() > 1;
  }

  /** Whether one mistyped birth date or sex explains the difference. */
  public boolean isSingleError() {
    return (birthDate == Agreement.DIFFERENT) != (sex == Agreement.DIFFERENT)
        && (name == Agreement.SAME || name == Agreement.UNKNOWN);
  }

  /** Whether the names have the same words. A further one may be a relative's given name. */
  public static boolean hasEqualNames(Demographics first, Demographics second) {
    return splitName(first.getName()).equals(splitName(second.getName()));
  }

  /** Names the fields but not their values, which the sender may not be allowed to see. */
  public String describeDifferences() {
    return Stream.of(
            Map.entry("name", name), Map.entry("birth date", birthDate), Map.entry("sex", sex))
        .filter(field -> field.getValue() == Agreement.DIFFERENT)
        .map(Map.Entry::getKey)
        .collect(Collectors.joining(", "));
  }

  /** Ignores case, accents, punctuation, word order, and further names on one side. */
  static Agreement compareNames(String first, String second) {
    Set<String> firstWords = splitName(first);
    Set<String> secondWords = first.equals(second) ? firstWords : splitName(second);
    if (firstWords.isEmpty() || secondWords.isEmpty()) {
      return Agreement.UNKNOWN;
    }
    // A family name alone does not tell relatives apart.
    if ((firstWords.containsAll(secondWords) || secondWords.containsAll(firstWords))
        && (firstWords.size() == 1) == (secondWords.size() == 1)) {
      return Agreement.SAME;
    }
    return Collections.disjoint(firstWords, secondWords) ? Agreement.DIFFERENT : Agreement.PARTIAL;
  }

  public static Agreement compareDates(String first, String second) {
    int length = Math.min(first.length(), second.length());
    if (length == 0) {
      return Agreement.UNKNOWN;
    }
    if (!first.regionMatches(0, second, 0, length)) {
      return Agreement.DIFFERENT;
    }
    return length == DATE_LENGTH ? Agreement.SAME : Agreement.PARTIAL;
  }

  /** A member's sex is free text, and only female and male exclude each other. */
  public static Agreement compareSexes(String first, String second) {
    String firstCode = normalizeSex(first);
    String secondCode = normalizeSex(second);
    if (firstCode.isEmpty() || secondCode.isEmpty()) {
      return Agreement.UNKNOWN;
    }
    if (firstCode.equals(secondCode)) {
      return Agreement.SAME;
    }
    return firstCode.equals("other") || secondCode.equals("other")
        ? Agreement.PARTIAL
        : Agreement.DIFFERENT;
  }

  private static String normalizeSex(String sex) {
    return switch (sex.toLowerCase(Locale.ROOT)) {
      case "f", "female" -> "female";
      case "m", "male" -> "male";
      case "", "u", "unknown" -> "";
      default -> "other";
    };
  }

  static Set<String> splitName(String name) {
    return new HashSet<>(listWords(name));
  }

  /** Returns the words in lower case, without accents and apostrophes. */
  public static List<String> listWords(String name) {
    if (PLAIN_NAME_CHARACTER.matchesAllOf(name)) {
      // The catalog indexes each new member, and this is several times faster than the patterns.
      return PLAIN_NAME_SPLITTER.splitToList(name.toLowerCase(Locale.ROOT));
    }
    String folded =
        IGNORED_IN_NAME.matcher(Normalizer.normalize(name, Normalizer.Form.NFKD)).replaceAll("");
    return NAME_SEPARATOR
        .splitAsStream(folded.toLowerCase(Locale.ROOT))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
