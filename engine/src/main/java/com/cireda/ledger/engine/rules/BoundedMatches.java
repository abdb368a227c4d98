package com.cireda.ledger.engine.rules;

import dev.cel.common.CelOptions;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.RuntimeHelpers;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Replaces CEL's {@code matches}. The library checks the size of a pattern's program only after
 * compiling it, and nested repetitions of a few characters compile to gigabytes.
 */
final class BoundedMatches {
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d+),?}");

  /**
   * The last characters of a group, a repetition and a quotation, which may all contain
   * repetitions.
   */
  private static final String NESTING_ENDS = ")}E";

  private static final int MAX_EXPANDED_LENGTH = 200_000;

  private BoundedMatches() {}

  static Set<CelFunctionBinding> createBindings(CelOptions options) {
    return CelFunctionBinding.fromOverloads(
        "matches",
        Stream.of("matches", "matches_string")
            .map(overloadId ->
                CelFunctionBinding.from(
                    overloadId,
                    String.class,
                    String.class,
                    (text, pattern) ->
                        RuntimeHelpers.matches(text, checkPattern(pattern), options)))
            .toList());
  }

  private static String checkPattern(String pattern) {
    double nestedFactor = 1;
    double maxCount = 1;
    for (Matcher repetition = REPETITION.matcher(pattern); repetition.find(); ) {
      double count = Math.max(1, Double.parseDouble(repetition.group(1)));
      if (repetition.start() > 0
          && NESTING_ENDS.indexOf(pattern.charAt(repetition.start() - 1)) >= 0) {
        nestedFactor *= count;
      } else {
        maxCount = Math.max(maxCount, count);
      }
    }
    if (pattern.length() * maxCount * nestedFactor > MAX_EXPANDED_LENGTH) {
      throw new IllegalArgumentException(
          "the pattern's repetitions exceed " + MAX_EXPANDED_LENGTH + " characters");
    }
    return pattern;
  }
}
