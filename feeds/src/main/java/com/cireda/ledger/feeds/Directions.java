package com.cireda.ledger.feeds;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares the texts that only people read, so that their length never refuses a medication. */
public final class Directions {
  private static final int MAX_DIRECTIONS_LENGTH = 2000;
  private static final int MAX_NAME_LENGTH = 200;

  private Directions() {}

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
