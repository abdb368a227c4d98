package com.cireda.ledger.engine.rules;

import java.util.List;
import java.util.stream.Stream;

/**
 * Words and phrases that are searched in a display, ignoring case and punctuation. One that ends in
 * an asterisk matches the start of a word.
 *
 * @param phrases as {@link #normalizeText} returns them; a prefix lacks the final space
 */
record Keywords(List<String> phrases) {
  static final Keywords NONE = new Keywords(List.of());

  /** Bounds the search, which runs for every ingested row. */
  static final int MAX_TEXT_LENGTH = 256;

  static Keywords of(Stream<String> keywords) {
    return new Keywords(
        keywords
            .map(word ->
                word.endsWith("*") ? normalizeText(word).stripTrailing() : normalizeText(word))
            .distinct()
            .sorted()
            .toList());
  }

  /** Returns the words of {@code text} in lower case, each between single spaces. */
  static String normalizeText(String text) {
    var words = new StringBuilder(" ");
    int length = Math.min(text.length(), MAX_TEXT_LENGTH);
    for (int index = 0; index <= length; index++) {
      if (index < length && Character.isLetterOrDigit(text.charAt(index))) {
        words.append(Character.toLowerCase(text.charAt(index)));
      } else if (words.charAt(words.length() - 1) != ' ') {
        words.append(' ');
      }
    }
    return words.toString();
  }

  static boolean hasLetter(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isLetter(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return phrases.isEmpty();
  }

  boolean matchesText(String normalizedText) {
    return phrases.stream().anyMatch(normalizedText::contains);
  }
}
