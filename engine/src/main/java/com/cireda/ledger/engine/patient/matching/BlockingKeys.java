package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.language.Soundex;

/**
 * The index keys of a person. Two people without a common strong identifier are compared only if
 * they have a key in common. Searches read ranges of the same keys.
 */
public final class BlockingKeys {
  private static final String NAMESAKE_PREFIX = "~namesake:";
  private static final int YEAR_LENGTH = 4;
  private static final int MAX_FORMAL_NAME_COUNT = 3;
  private static final CharMatcher LATIN_LETTER = CharMatcher.inRange('a', 'z');

  private BlockingKeys() {}

  public static List<String> listKeys(Person person) {
    var keys = new LinkedHashSet<>(listDateKeys(person));
    List<String> words = person.name().listFullWords();
    String date = person.birthDate();
    String year = date.substring(0, Math.min(YEAR_LENGTH, date.length()));
    if (words.size() == 1) {
      keys.add(formatNamePrefix(words.getFirst()) + ' ' + year);
    } else if (words.size() > 1) {
      // A typing error in the date leaves either the year, or the month and day.
      keys.add(
          formatNamePrefix(words.getFirst(), words.getLast())
              + ' '
              + date.substring(year.length()));
      for (int index = 1; index < words.size(); index++) {
        for (String earlierWord : words.subList(0, index)) {
          keys.add(formatNamePrefix(words.get(index), earlierWord) + ' ' + year);
        }
      }
    }
    return List.copyOf(keys);
  }

  /**
   * Lists the keys of all of the patient's descriptions. The numbers of a hint are keys too,
   * because it does not hold them.
   */
  public static List<String> listKeys(SourcePatient patient) {
    List<Person> descriptions = Person.listDescriptions(patient);
    return Stream.concat(
            descriptions.stream()
                .filter(person -> !person.isAnonymous())
                .flatMap(person -> listKeys(person).stream()),
            descriptions.stream().skip(1).flatMap(person -> person.strongIds().stream()))
        .distinct()
        .toList();
  }

  /** Returns the keys of which a probable match without a common strong identifier has one. */
  public static List<String> listDateKeys(Person person) {
    if (person.birthDate().length() != DateAgreement.DATE_LENGTH) {
      return List.of();
    }
    var words = new ArrayList<>(person.name().listFullWords());
    if (!words.isEmpty()) {
      GivenNames.getFormalNames(words.getFirst()).stream()
          .limit(MAX_FORMAL_NAME_COUNT)
          .forEach(words::add);
    }
    String prefix = formatDatePrefix(person.birthDate());
    var keys = new LinkedHashSet<String>();
    for (String word : words) {
      keys.add(prefix + encodeSound(word));
    }
    return List.copyOf(keys);
  }

  /** Returns the key that the person's twin has too, if the name and birth date are known. */
  public static Optional<String> findFamilyKey(Person person) {
    List<String> words = person.name().listFullWords();
    return words.isEmpty() || person.birthDate().length() != DateAgreement.DATE_LENGTH
        ? Optional.empty()
        : Optional.of(formatDatePrefix(person.birthDate()) + encodeSound(words.getLast()));
  }

  /**
   * Returns the key that members with the same given name, family name and birth date share, in the
   * form of a strong identifier.
   */
  public static Optional<String> findNamesakeKey(Person person) {
    List<String> words = person.name().listFullWords();
    if (words.size() < 2 || person.birthDate().length() != DateAgreement.DATE_LENGTH) {
      return Optional.empty();
    }
    String name =
        Stream.of(words.getFirst(), words.getLast()).sorted().collect(Collectors.joining(" "));
    return Optional.of(NAMESAKE_PREFIX + Keys.computeDigest(name + person.birthDate()));
  }

  public static boolean isNamesakeKey(String key) {
    return key.startsWith(NAMESAKE_PREFIX);
  }

  private static String encodeSound(String word) {
    return LATIN_LETTER.matchesAllOf(word) ? Soundex.US_ENGLISH.encode(word) : word;
  }

  /** A date and its swapped form have the same prefix. */
  static String formatDatePrefix(String date) {
    return 'd' + Comparators.min(date, DateAgreement.swapDayAndMonth(date));
  }

  /** Returns the start of the keys of the names that have {@code word}. */
  public static String formatWordPrefix(String word) {
    return formatNamePrefix(word, "");
  }

  public static String formatNamePrefix(String... words) {
    return 'n' + String.join(" ", words);
  }
}
