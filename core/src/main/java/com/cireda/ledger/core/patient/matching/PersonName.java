package com.cireda.ledger.core.patient.matching;

import com.cireda.ledger.core.patient.DemographicMatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A name without case, accents, punctuation and title.
 *
 * @param words the given name first and the family name last, as far as the text tells
 * @param suffix such as {@code jr}, or empty
 */
public record PersonName(List<String> words, String suffix) {
  private static final int MAX_WORD_COUNT = 6;
  private static final Set<String> TITLES = Set.of("mr", "mrs", "ms", "miss", "dr", "rev");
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

  /** Returns whether both names end in the same word. */
  public boolean hasSameFamilyName(PersonName other) {
    return !words.isEmpty()
        && !other.words.isEmpty()
        && words.getLast().equals(other.words.getLast());
  }
}
