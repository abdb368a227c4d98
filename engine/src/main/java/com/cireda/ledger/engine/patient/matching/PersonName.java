package com.cireda.ledger.engine.patient.matching;

import com.cireda.ledger.engine.patient.DemographicMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A name without case, accents, punctuation and title.
 *
 * @param words the given name first and the family name last, as far as the text tells
 * @param suffix such as {@code jr}, or empty
 */
public record PersonName(List<String> words, String suffix) {
  private static final int MAX_WORD_COUNT = 6;
  private static final Set<String> TITLES = Set.of("mr", "mrs", "ms", "miss", "dr", "rev");
  private static final Set<String> NO_MIDDLE_NAME = Set.of("nmn", "nmi", "none", "unknown");
  private static final Set<String> SUFFIXES = Set.of("jr", "sr", "ii", "iii", "iv");

  /** The text before a comma is the family name. */
  public static PersonName parse(String text) {
    int commaIndex = text.indexOf(',');
    var words =
        new ArrayList<>(
            DemographicMatch.listWords(
                commaIndex < 0
                    ? text
                    : text.substring(commaIndex + 1) + ' ' + text.substring(0, commaIndex)));
    String suffix =
        words.size() > 2 ? words.stream().filter(SUFFIXES::contains).findFirst().orElse("") : "";
    words.remove(suffix);
    if (words.size() > 1 && TITLES.contains(words.getFirst())) {
      words.removeFirst();
    }
    if (words.size() > MAX_WORD_COUNT) {
      words.subList(MAX_WORD_COUNT - 1, words.size() - 1).clear();
    }
    return new PersonName(List.copyOf(words), suffix);
  }

  static boolean isInitial(String word) {
    return word.length() == 1 && Character.isLowerCase(word.charAt(0));
  }

  List<String> listFullWords() {
    return words.stream().filter(word -> !isInitial(word)).toList();
  }

  /** Adds the words of {@code middleName} that a name of two or more words lacks. */
  PersonName addMiddleName(String middleName) {
    if (middleName.isEmpty() || words.size() < 2) {
      return this;
    }
    var extended = new ArrayList<>(words);
    extended.addAll(
        words.size() - 1,
        DemographicMatch.listWords(middleName).stream()
            .filter(word -> !words.contains(word) && !NO_MIDDLE_NAME.contains(word))
            .limit(MAX_WORD_COUNT - words.size())
            .toList());
    return new PersonName(List.copyOf(extended), suffix);
  }

  /**
   * Returns the name without the words that stand for no middle name, and with the given name of
   * {@code other} in place of its initial.
   */
  PersonName completeFrom(PersonName other) {
    if (words.size() < 2) {
      return this;
    }
    var completed = new ArrayList<>(words);
    completed.subList(1, words.size() - 1).removeAll(NO_MIDDLE_NAME);
    if (isInitial(words.getFirst())
        && !other.words.isEmpty()
        && other.words.getFirst().startsWith(words.getFirst())) {
      completed.set(0, other.words.getFirst());
    }
    return new PersonName(List.copyOf(completed), suffix);
  }

  /** Returns whether neither name has a word or a suffix that the other lacks. */
  boolean hasSameWords(PersonName other) {
    return words.containsAll(other.words)
        && other.words.containsAll(words)
        && suffix.equals(other.suffix);
  }

  /** Returns whether both names end in the same word. */
  public boolean hasSameFamilyName(PersonName other) {
    return !words.isEmpty()
        && !other.words.isEmpty()
        && words.getLast().equals(other.words.getLast());
  }

  /** Returns whether only the first of its outer words is a common given name. */
  public boolean hasUsualOrder() {
    return words.size() > 1
        && GivenNames.isRarelyFamilyName(words.getFirst())
        && !GivenNames.isListed(words.getLast());
  }

  /**
   * Returns whether both end in a family name. Otherwise they may be siblings' names with the
   * family name first.
   *
   * @param isFamilyName whether a word ends another member's name in the usual order
   */
  public boolean endWithFamilyNames(PersonName other, Predicate<String> isFamilyName) {
    if (words.size() < 2 || other.words.size() < 2) {
      return false;
    }
    return (hasUsualOrder() && !GivenNames.isListed(other.words.getLast()))
        || (isFamilyName.test(words.getLast())
            && isFamilyName.test(other.words.getLast())
            && !isFamilyName.test(words.getFirst()));
  }
}
