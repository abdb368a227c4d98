package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Seeded versions of one patient's results, with corrections and deletions, in each format. */
final class ResultHistory {
  static final int VERSION_COUNT = 12;
  static final String MAPPING =
      """
      layouts:
        - name: results
          patientId: $Member
          recordId: $Id
          revisedAt: $Revised
          actions: {$Action: {final: original, corrected: adjustment, cancelled: cancellation}}
          facts: [{type: lab, system: LOINC, code: 33914-3, validFrom: '2026-03-05', value: $Value}]
      """;

  private record Version(int recordIndex, int minute, String status, int value) {}

  private final List<Version> versions = new ArrayList<>();
  private final Map<Integer, Version> latest = new HashMap<>();

  ResultHistory(Random random) {
    for (int minute = 0; minute < VERSION_COUNT; minute++) {
      int index = random.nextInt(4);
      String change = random.nextInt(3) == 0 ? "cancelled" : "corrected";
      versions.add(
          new Version(
              index,
              minute,
              latest.containsKey(index) ? change : "final",
              20 + 10 * index + random.nextInt(3)));
      latest.put(index, versions.getLast());
    }
  }

  List<String> listExpectedValues() {
    return latest.values().stream()
        .filter(version -> !version.status().equals("cancelled"))
        .map(version -> Integer.toString(version.value()))
        .toList();
  }

  List<String> formatRecords(String extension, String patientId) {
    return versions.stream().map(version -> formatRecord(extension, patientId, version)).toList();
  }

  static String formatFile(String extension, List<String> records) {
    return (extension.equals("csv") ? "Member,Id,Revised,Action,Value\n" : "")
        + String.join("", records);
  }

  private static String formatRecord(String extension, String patientId, Version version) {
    String recordId = patientId + version.recordIndex();
    String time = "2026-03-05T10:%02d:00Z".formatted(version.minute());
    return switch (extension) {
      case "hl7" ->
          createMessage(
              "ORU^R01",
              version.minute(),
              "PID|1||%s\rOBR|1||%s|1|||20260305\rOBX|1|NM|33914-3^^LN||%d||||||%s"
                  .formatted(
                      patientId,
                      recordId,
                      version.value(),
                      Map.of("final", "F", "corrected", "C", "cancelled", "D")
                          .get(version.status())));
      case "csv" ->
          "%s,%s,%s,%s,%d\n"
              .formatted(patientId, recordId, time, version.status(), version.value());
      default ->
          LoadingInputs.createResult(recordId, "Patient/" + patientId, version.value())
              .replace(
                  "\"final\"",
                  "\"%s\", \"meta\": {\"lastUpdated\": \"%s\"}".formatted(version.status(), time));
    };
  }
}
