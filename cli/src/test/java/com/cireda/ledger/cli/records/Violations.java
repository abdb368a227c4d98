package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the counterexamples of a property, and reports the shortest. */
final class Violations {
  private final List<String> descriptions = new ArrayList<>();

  void checkEqual(Object actual, Object expected, String input) {
    if (!actual.equals(expected)) {
      descriptions.add("%nexpected %s, got %s, after:%s".formatted(expected, actual, input));
    }
  }

  void assertNone() {
    assertThat(descriptions.stream().sorted(Comparator.comparingInt(String::length)).limit(3))
        .as("the shortest of %d counterexamples", descriptions.size())
        .isEmpty();
  }
}
