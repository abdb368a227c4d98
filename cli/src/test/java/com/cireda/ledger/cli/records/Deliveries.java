package com.cireda.ledger.cli.records;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Distributes the events of many patients over a sequence of files. */
final class Deliveries {
  private static final int FILE_COUNT = 6;

  final List<StringBuilder> files = Stream.generate(StringBuilder::new).limit(FILE_COUNT).toList();

  /**
   * Appends {@code events} in their order, with random boundaries between files.
   *
   * @return the input with its file indexes, for a failure message
   */
  String addEvents(List<Event> events, String patientId, Random random) {
    int[] fileIndexes = random.ints(events.size(), 0, FILE_COUNT).sorted().toArray();
    var description = new StringBuilder();
    for (int index = 0; index < events.size(); index++) {
      String input = events.get(index).formatInput(patientId, "n" + patientId);
      files.get(fileIndexes[index]).append(input);
      description.append("\n  file %d: %s".formatted(fileIndexes[index], joinLines(input)));
    }
    return description.toString();
  }

  static String joinLines(String input) {
    return input.lines().collect(Collectors.joining(" / "));
  }
}
