package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Legal feeds of extreme shapes. */
@Order(SharedCluster.BEFORE_START)
class LopsidedInputTest extends SmallHeapTestBase {
  @Test
  void redeliveredBatch() {
    feed.enrollMember("a", "First");
    String display = "d".repeat(1400);
    for (int copy = 0; copy < 35; copy++) {
      feed.sendRows(10_000, index -> feed.createWeight("a", "w" + index, 1, display)).requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(feed.readList("a", "facts?history=true&limit=10000", "facts")).hasSize(10_000);
  }

  @Test
  void millionReadings() {
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    for (int batch = 0; batch < 100; batch++) {
      String prefix = "w" + batch + "-";
      feed.sendRows(10_000, index -> feed.createWeight("a", prefix + index, 1, "")).requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(tablet.uploadActions(1, "")).isEqualTo("applied");
    assertThat(feed.readList("a", "recommendations", "cannotAssess"))
        .isNotEmpty()
        .anyMatch(item -> item.toString().contains("cireda-chart-limit"));
    JsonNode quarantined =
        client.read(feed.getSourcePath() + "/quarantined-facts?limit=1").requireBody();
    assertThat(quarantined.at("/facts/0/recordId").asText()).isEqualTo("w9-9998");
    assertThat(
            client.sendConcurrently(Collections.nCopies(24, feed.createRead("a", "facts?limit=1"))))
        .allMatch(outcome -> outcome.status() == 200);
  }

  @Test
  void prefixRetractionWithManyRevisions() {
    feed.enrollMember("a", "First");
    for (int first = 0; first < 40_000; first += 10_000) {
      int offset = first;
      feed.sendRows(10_000, index -> feed.createWeight("a", "claim/" + (offset + index), 1, ""))
          .requireBody();
      feed.sendRows(
              10_000,
              index -> feed.createRetraction("a", "claim/", 2 + offset + index).put("prefix", true))
          .requireBody();
    }
    feed.enrollMember("a", "Second");
    assertThat(feed.readList("a", "facts", "facts")).isEmpty();
  }

  @Test
  void oneRecordOfManyPatients() {
    for (int copy = 0; copy < 2; copy++) {
      feed.sendRows(10_000, index -> feed.createWeight("p" + index, "shared", 1 + index, ""))
          .requireBody();
    }
    assertThat(client.readList(feed.getSourcePath() + "/quarantine?limit=10000", "items"))
        .hasSize(10_000 - 16);
  }

  @Test
  void historyOfManyRevisions() {
    feed.enrollMember("a", "First");
    for (int first = 0; first < 50_000; first += 10_000) {
      int offset = first;
      feed.sendRows(10_000, index -> feed.createWeight("a", "w", offset + index, "")).requireBody();
    }
    assertThat(
            client.sendConcurrently(
                Collections.nCopies(12, feed.createRead("a", "facts?history=true&limit=1"))))
        .allMatch(outcome -> outcome.requireBody().required("facts").size() == 1);
  }

  @Test
  void largeQuarantineItems() {
    for (int batch = 0; batch < 30; batch++) {
      feed.sendQuarantined(10, 1 << 20);
    }
    int itemCount = 0;
    for (String path = feed.getSourcePath() + "/quarantine"; path != null; ) {
      JsonNode page = client.send(Request.get(path, client.getAdminToken())).requireBody();
      itemCount += page.required("items").size();
      path = page.path("next").textValue();
    }
    assertThat(itemCount).isEqualTo(300);
  }

  @Test
  void reissuesOfOneRecord() {
    feed.enrollMember("a", "First");
    feed.sendRows(
            2,
            index ->
                index == 0
                    ? feed.createWeight("a", "w", 1, "")
                    : feed.createRetraction("a", "w", 2))
        .requireBody();
    feed.sendRows(
            10_000,
            index ->
                feed.createWeight("a", "w", 1, "")
                    .put("value", index)
                    .put("reissueRevision", 3 + index))
        .requireBody();
    assertThat(feed.readList("a", "facts", "facts")).hasSize(1);
    assertThat(client.read(feed.getSourcePath()).requireBody().required("quarantinedCount").asInt())
        .isEqualTo(9900);
  }
}
