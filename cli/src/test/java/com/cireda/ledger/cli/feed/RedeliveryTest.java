package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.load.TextLoader;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded histories of corrections and deletions, delivered in several ways. */
class RedeliveryTest {
  private static final int VERSION_COUNT = 12;
  private static final String MAPPING =
      """
      layouts:
        - name: results
          patientId: $Member
          recordId: $Id
          revisedAt: $Revised
          actions: {$Action: {final: original, corrected: adjustment, cancelled: cancellation}}
          facts: [{type: lab, system: LOINC, code: 33914-3, validFrom: '2026-03-05', value: $Value}]
      """;

  private enum Delivery {
    REPEATED,
    INTERRUPTED,
    SPLIT,
    SHUFFLED,
    RESENT
  }

  private record Version(int recordIndex, int minute, String status, int value) {}

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @CsvSource({"hl7,1", "hl7,2", "ndjson,3", "ndjson,4", "csv,5", "csv,6"})
  void convergesAfterRedelivery(String extension, long seed) throws IOException {
    var random = new Random(seed);
    TextLoader listener = LoadingInputs.createLoader(feed, feed.createSource("lab"));
    List<Version> history = new ArrayList<>();
    Map<Integer, Version> latest = new HashMap<>();
    for (int minute = 0; minute < VERSION_COUNT; minute++) {
      int index = random.nextInt(4);
      String change = random.nextInt(3) == 0 ? "cancelled" : "corrected";
      history.add(
          new Version(
              index,
              minute,
              latest.containsKey(index) ? change : "final",
              20 + 10 * index + random.nextInt(3)));
      latest.put(index, history.getLast());
    }
    List<String> expected =
        latest.values().stream()
            .filter(version -> !version.status().equals("cancelled"))
            .map(version -> Integer.toString(version.value()))
            .toList();

    for (Delivery delivery : Delivery.values()) {
      String patientId = "@" + delivery;
      List<String> records = new ArrayList<>();
      history.forEach(version -> records.add(formatRecord(extension, patientId, version)));
      for (List<String> part : splitRecords(records, delivery, random)) {
        if (extension.equals("hl7") && delivery == Delivery.RESENT) {
          part.forEach(message -> LoadingInputs.commitFrame(feed, listener, message));
        } else {
          String header = extension.equals("csv") ? "Member,Id,Revised,Action,Value\n" : "";
          feed.runCommand(
                  "import",
                  "--enroll",
                  "--mapping",
                  feed.writeFile("mapping.yaml", MAPPING),
                  feed.writeFile("part." + extension, header + String.join("", part)))
              .requireSuccess();
        }
      }
      assertThat(feed.readFactField(patientId, "value"))
          .as(delivery.name())
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(feed.readQuarantine()).as(delivery.name()).isEmpty();
    }
  }

  private static List<List<String>> splitRecords(
      List<String> records, Delivery delivery, Random random) {
    int index = random.nextInt(3, VERSION_COUNT);
    return switch (delivery) {
      case REPEATED -> List.of(records, records);
      case INTERRUPTED -> List.of(records.subList(0, index), records);
      case RESENT -> List.of(records, records.subList(0, index));
      case SPLIT -> Lists.partition(records, index);
      case SHUFFLED -> {
        Collections.shuffle(records, random);
        yield Lists.partition(records, index);
      }
    };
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
