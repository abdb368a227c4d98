package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.transport.ApiException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Imports {@code cases} into one source of the cluster in {@code directory}, and reads their facts.
 */
public record RecordHistories(
    Path directory, AdminClient admin, String sourceId, List<RecordHistoryCase> cases) {
  private static final String FILLS_MAPPING =
      """
      layouts:
        - name: fills
          patientId: $Member
          recordId: $Rx
          actions: {$Transaction: {B1: original, B2: cancellation}}
          facts:
            - {type: medicationDispense, system: RxNorm, code: "861007", validFrom: "2026-03-01", daysSupply: $Days}
      """;

  /** Returns the first record of each case, then the second of each, and so on. */
  public List<List<String>> listSteps() throws IOException {
    var steps = new TreeMap<Integer, List<String>>();
    for (RecordHistoryCase history : cases) {
      for (int step = 0; step < history.records().size(); step++) {
        steps
            .computeIfAbsent(step, _ -> new ArrayList<>())
            .add(
                RecordHistoryCase.formatRecord(history.records().get(step), formatCaseId(history)));
      }
    }
    return List.copyOf(steps.values());
  }

  /** Writes the files of {@code steps}, and returns the arguments of their import. */
  public List<String> prepareImport(List<List<String>> steps) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--dir",
                directory.toString(),
                "--source",
                sourceId,
                "--kind",
                "clinic",
                "--time-zone",
                "UTC",
                "--enroll"));
    for (var file :
        steps.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(
                    record ->
                        record.startsWith("MSH")
                            ? ".hl7"
                            : record.startsWith("{") ? ".ndjson" : ".csv",
                    Collectors.joining()))
            .entrySet()) {
      boolean isCsv = file.getKey().equals(".csv");
      if (isCsv) {
        arguments.add(
            "--mapping=" + Files.writeString(directory.resolve(sourceId + ".yaml"), FILLS_MAPPING));
      }
      arguments.add(
          Files.writeString(
                  directory.resolve(sourceId + file.getKey()),
                  (isCsv ? "Rx,Member,Transaction,Days\n" : "") + file.getValue())
              .toString());
    }
    return arguments;
  }

  public void importSteps(List<List<String>> steps) throws IOException {
    CommandResult result = CommandResult.runCommand(prepareImport(steps).toArray());
    assertThat(result.output()).as("%s", result).contains("Imported");
  }

  /**
   * Imports each of {@code notations}, as {@link RecordHistoryCase} reads them, from a file of its
   * own.
   */
  static void importRecords(FeedFixture feed, String... notations) throws IOException {
    for (String notation : notations) {
      String record = RecordHistoryCase.formatRecord(notation, "@");
      CommandResult result =
          feed.importText(record.startsWith("MSH") ? "record.hl7" : "record.ndjson", record);
      assertThat(result.output()).as("%s", result).contains("Imported");
    }
  }

  private String formatCaseId(RecordHistoryCase history) {
    return sourceId + "-" + Integer.toHexString(history.title().hashCode()) + "-";
  }

  /** Returns the actual facts, by title, of the cases that do not have the expected ones. */
  public Map<String, String> findDifferences() {
    Set<String> flaggedIds =
        admin.getAllPages("/v1/sources/" + sourceId + "/quarantine", "items").stream()
            .flatMap(item -> item.path("patientIds").valueStream())
            .map(JsonNode::asText)
            .collect(Collectors.toSet());
    var differences = new TreeMap<String, String>();
    for (RecordHistoryCase history : cases) {
      var actual = new StringJoiner(" ");
      for (String patient : List.of("a", "b")) {
        String patientId = formatCaseId(history) + patient;
        var parts = new ArrayList<String>();
        readFacts(patientId).stream().map(RecordHistories::formatFact).sorted().forEach(parts::add);
        if (flaggedIds.contains(patientId)) {
          parts.add("?");
        }
        if (!parts.isEmpty()) {
          actual.add(patient + ": " + String.join("; ", parts));
        }
      }
      if (!actual.toString().equals(history.expected())) {
        differences.put(history.title(), actual.toString());
      }
    }
    return differences;
  }

  /** Lists the titles of the cases with an effective fact that passes {@code filter}. */
  List<String> listTitles(Predicate<JsonNode> filter) {
    return cases.stream()
        .filter(history ->
            Stream.of("a", "b")
                .flatMap(patient -> readFacts(formatCaseId(history) + patient).stream())
                .anyMatch(filter))
        .map(RecordHistoryCase::title)
        .toList();
  }

  /** A record without an active fact may enrol nobody. */
  private List<JsonNode> readFacts(String patientId) {
    try {
      return admin.getAllPages("/v1/members/" + patientId + "/facts", "facts");
    } catch (ApiException e) {
      assertThat(e).hasMessageContaining("unknownMember");
      return List.of();
    }
  }

  private static String formatFact(JsonNode fact) {
    var text = new StringBuilder(fact.path("code").asText());
    fact.path("otherCodings")
        .forEach(coding -> text.append('+').append(coding.path("code").asText()));
    text.append(fact.has("value") ? "=" + fact.path("value").asText() : "")
        .append(' ')
        .append(fact.path("validFrom").asText(), 5, 10);
    text.append(fact.has("validTo") ? ".." + fact.path("validTo").asText().substring(5, 10) : "");
    text.append(fact.has("daysSupply") ? " " + fact.path("daysSupply") + "d" : "");
    // Every diagnosis of a visit has encounterDiagnosis, which EncounterDiagnosesTest checks.
    fact.path("qualifiers")
        .valueStream()
        .map(JsonNode::asText)
        .filter(qualifier -> !qualifier.equals("encounterDiagnosis"))
        .forEach(qualifier -> text.append(' ').append(qualifier));
    Stream.of("negated", "contradicted")
        .filter(flag -> fact.path(flag).asBoolean())
        .forEach(flag -> text.append(' ').append(flag));
    return text.toString();
  }
}
