package com.cireda.ledger.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.records.RecordKind.Format;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Imports the files of many patients side by side, and compares each patient with its model. */
final class Scenarios {
  /**
   * One patient's input, with {@code $patient} for the id.
   *
   * @param expected the sorted {@code CODE=VALUE} or {@code CODE/DAYS} of the facts at the source
   * @param mayBeFlagged whether the input leaves the result open, so that an item may replace it
   */
  record Scenario(List<String> files, List<String> expected, boolean mayBeFlagged) {}

  private Scenarios() {}

  /** Returns every way to divide {@code rows}, in their order, into files. */
  static <T> List<List<List<T>>> listDivisions(List<T> rows) {
    var divisions = new ArrayList<List<List<T>>>();
    for (int boundaryBits = 0; boundaryBits < 1 << (rows.size() - 1); boundaryBits++) {
      var files = new ArrayList<List<T>>();
      for (int start = 0, end = 1; end <= rows.size(); end++) {
        if (end == rows.size() || (boundaryBits & (1 << (end - 1))) != 0) {
          files.add(rows.subList(start, end));
          start = end;
        }
      }
      divisions.add(files);
    }
    return divisions;
  }

  /** Asserts that each result is right and unflagged or, where that is allowed, flagged. */
  static void checkScenarios(TestSource source, Format format, List<Scenario> scenarios)
      throws IOException {
    List<String> patientIds = source.enrollMembers(scenarios.size());
    int fileCount =
        scenarios.stream().mapToInt(scenario -> scenario.files().size()).max().orElseThrow();
    List<StringBuilder> files = Stream.generate(StringBuilder::new).limit(fileCount).toList();
    for (int index = 0; index < scenarios.size(); index++) {
      List<String> texts = scenarios.get(index).files();
      for (int fileIndex = 0; fileIndex < texts.size(); fileIndex++) {
        files
            .get(fileIndex)
            .append(texts.get(fileIndex).replace("$patient", patientIds.get(index)));
      }
    }
    source.importFiles(format, files);

    Set<String> flaggedIds = source.readFlaggedIds();
    var violations = new Violations();
    for (int index = 0; index < scenarios.size(); index++) {
      Scenario scenario = scenarios.get(index);
      List<String> actual = source.readSummaries(patientIds.get(index));
      String input =
          scenario.files().stream()
              .map(file -> "\n  file: " + Deliveries.joinLines(file))
              .collect(Collectors.joining());
      if (!flaggedIds.contains(patientIds.get(index))) {
        violations.checkEqual(actual, scenario.expected(), input);
      } else if (!scenario.mayBeFlagged()) {
        violations.checkEqual("an item", "no item", input);
      } else if (!actual.containsAll(scenario.expected())) {
        // A dispute keeps every reading effective.
        violations.checkEqual(actual, scenario.expected(), input);
      }
    }
    violations.assertNone();
    assertThat(flaggedIds).hasSizeLessThan(scenarios.size());
  }
}
