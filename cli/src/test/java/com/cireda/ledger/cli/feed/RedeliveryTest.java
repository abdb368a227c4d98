package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.load.TextLoader;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded histories of corrections and deletions, delivered in several ways. */
class RedeliveryTest {

  private enum Delivery {
    REPEATED,
    INTERRUPTED,
    SPLIT,
    SHUFFLED,
    RESENT,
    REPLAYED
  }

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @CsvSource({"hl7,1", "hl7,2", "ndjson,3", "ndjson,4", "csv,5", "csv,6"})
  void convergesAfterRedelivery(String extension, long seed) throws IOException {
    var random = new Random(seed);
    TextLoader listener = LoadingInputs.createLoader(feed, feed.createSource("lab"));
    var history = new ResultHistory(random);
    Path mapping = feed.writeFile("mapping.yaml", ResultHistory.MAPPING);

    for (Delivery delivery : Delivery.values()) {
      String patientId = "@" + delivery;
      List<String> records = new ArrayList<>(history.formatRecords(extension, patientId));
      for (List<String> part : splitRecords(records, delivery, random)) {
        if (extension.equals("hl7") && delivery == Delivery.RESENT) {
          part.forEach(message -> LoadingInputs.commitFrame(feed, listener, message));
        } else if (delivery == Delivery.REPLAYED) {
          importWithReplays(extension, mapping, part, random);
        } else {
          feed.runCommand("import", "--enroll", "--mapping", mapping, writeRecords(extension, part))
              .requireSuccess();
        }
      }
      assertThat(feed.readFactField(patientId, "value"))
          .as(delivery.name())
          .containsExactlyInAnyOrderElementsOf(history.listExpectedValues());
      assertThat(feed.readQuarantine()).as(delivery.name()).isEmpty();
    }
  }

  private static List<List<String>> splitRecords(
      List<String> records, Delivery delivery, Random random) {
    int index = random.nextInt(3, records.size());
    return switch (delivery) {
      case REPEATED -> List.of(records, records);
      case INTERRUPTED -> List.of(records.subList(0, index), records);
      case REPLAYED -> List.of(records);
      case RESENT -> List.of(records, records.subList(0, index));
      case SPLIT -> Lists.partition(records, index);
      case SHUFFLED -> {
        Collections.shuffle(records, random);
        yield Lists.partition(records, index);
      }
    };
  }

  /** Imports {@code records} with invalid dates in a third of them, and replays those corrected. */
  private void importWithReplays(
      String extension, Path mapping, List<String> records, Random random) throws IOException {
    List<String> damaged = new ArrayList<>(records);
    for (int index = random.nextInt(3); index < records.size(); index += 3) {
      damaged.set(index, records.get(index).replaceAll("2026(-?)03", "2026$193"));
    }
    feed.runCommand("import", "--enroll", "--mapping", mapping, writeRecords(extension, damaged));
    List<JsonNode> items = feed.readQuarantine();
    assertThat(items).hasSize(records.size() / 3);
    items.sort(Comparator.comparingInt(item -> item.required("line").asInt()));
    for (JsonNode item : items) {
      Path correction =
          feed.writeFile(
              "correction", item.required("content").asText().replaceAll("2026(-?)93", "2026$103"));
      feed.runCommand(
              "quarantine replay",
              "--enroll",
              "--mapping",
              mapping,
              "--file",
              correction,
              item.required("quarantineId").asText())
          .requireSuccess();
    }
  }

  private Path writeRecords(String extension, List<String> records) throws IOException {
    return feed.writeFile("part." + extension, ResultHistory.formatFile(extension, records));
  }
}
