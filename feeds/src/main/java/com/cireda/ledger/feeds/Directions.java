package com.cireda.ledger.feeds;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares the texts that only people read, so that their length never refuses a medication. */
public final class Directions {
  private static final int MAX_DIRECTIONS_LENGTH = 2000;
  private static final int MAX_NAME_LENGTH = 200;

  private static final Pattern AS_NEEDED =
      Pattern.compile("(?i)\\b((as|if|when) (needed|required|necessary)|p\\.?r\\.?n)\\b");

  private Directions() {}

  /** Returns the sender's {@code text} of one step, with the {@code parts} that it lacks. */
  public static String completeStep(String text, List<String> parts) {
    String lowerCaseText = text.toLowerCase(Locale.ROOT);
    String added =
        parts.stream()
            .map(String::strip)
            .filter(part ->
                !part.isEmpty()
                    && !Pattern.compile(
                            "(?<![\\w.,/-])"
                                + Pattern.quote(part.toLowerCase(Locale.ROOT))
                                + "(?![\\w/-]|[.,]\\d)")
                        .matcher(lowerCaseText)
                        .find())
            .distinct()
            .collect(Collectors.joining(", "));
    return text.isBlank() || added.isEmpty()
        ? text.strip() + added
        : text.strip() + " (" + added + ")";
  }

  public static boolean isAsNeeded(String text) {
    return AS_NEEDED.matcher(text).find();
  }

  /** Returns empty text if {@code text} already states the condition and its {@code reason}. */
  public static String formatAsNeeded(String text, String reason) {
    if (isAsNeeded(text)) {
      return reason;
    }
    return reason.isEmpty() ? "as needed" : "as needed for " + reason;
  }

  /** Labels an {@code amount} without a unit, since another number in a text may equal it. */
  public static String formatDose(String amount) {
    return amount.isEmpty() || amount.replace(" to ", "").chars().anyMatch(Character::isLetter)
        ? amount
        : "dose " + amount;
  }

  /** Returns empty text if {@code value} is empty. */
  public static String addLabel(String label, String value) {
    return value.isEmpty() ? "" : label + " " + value;
  }

  /** Joins the {@code words} that are not empty. */
  public static String joinWords(String... words) {
    return Stream.of(words).filter(word -> !word.isEmpty()).collect(Collectors.joining(" "));
  }

  /** Returns null if all {@code steps} are blank. */
  public static @Nullable String joinSteps(Stream<String> steps) {
    return joinTexts(steps, "; ", MAX_DIRECTIONS_LENGTH);
  }

  /** Returns null if all {@code parts} are blank. */
  public static @Nullable String joinName(Stream<String> parts) {
    return joinTexts(parts, " ", MAX_NAME_LENGTH);
  }

  private static @Nullable String joinTexts(Stream<String> texts, String separator, int maxLength) {
    String joined =
        texts
            .filter(text -> !text.isBlank())
            .map(String::strip)
            .collect(Collectors.joining(separator));
    if (joined.codePointCount(0, joined.length()) > maxLength) {
      return joined.substring(0, joined.offsetByCodePoints(0, maxLength)) + "…";
    }
    return joined.isEmpty() ? null : joined;
  }
}
