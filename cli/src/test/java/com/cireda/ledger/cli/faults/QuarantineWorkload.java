package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A source's watermark is held from the batch that opens an item until the last one is closed. */
record QuarantineWorkload(Feed feed) implements Workload {
  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    JsonNode before = client.read(feed.getPath()).requireBody();
    Instant watermark = Outcome.parseTime(before, "asOf");
    String first = round.id() + "-a";
    String second = round.id() + "-b";
    Request opening =
        feed.createRequest(
            new ObservationBatch(
                List.of(), watermark, List.of(createItem(first), createItem(second)), null));

    client.sendConcurrently(List.of(opening, opening)).forEach(Outcome::requireBody);
    assertState(client, "", before.required("watermark"), List.of(first, second));

    Instant firstClosedTime =
        client
            .sendConcurrently(
                List.of(createReplay(first), createResolution(client, first), opening))
            .getFirst()
            .requireSystemTime();
    assertState(client, "", before.required("watermark"), List.of(second));

    client
        .send(
            round.random().nextBoolean() ? createReplay(second) : createResolution(client, second))
        .requireBody();
    client.send(opening).requireBody();
    JsonNode after = client.read(feed.getPath()).requireBody();
    assertThat(Outcome.parseTime(after, "watermark")).as("released watermark").isEqualTo(watermark);
    assertState(client, "", after.required("watermark"), List.of());
    assertState(client, "?asOf=" + firstClosedTime, before.required("watermark"), List.of(second));
  }

  private void assertState(
      RecordingClient client, String query, JsonNode watermark, List<String> openIds) {
    JsonNode source = client.read(feed.getPath() + query).requireBody();
    List<JsonNode> items = client.readList(feed.getPath() + "/quarantine" + query, "items");
    assertThat(Round.listValues(items, "quarantineId")).as("open items").isEqualTo(openIds);
    assertThat(source.required("quarantinedCount").asInt()).isEqualTo(openIds.size());
    assertThat(source.required("watermark")).as("held watermark").isEqualTo(watermark);
  }

  private static QuarantineItem createItem(String quarantineId) {
    return new QuarantineItem(quarantineId, "claims.csv", 7, "unreadable date", "csv", "a,b");
  }

  private Request createReplay(String quarantineId) {
    return feed.createRequest(new ObservationBatch(List.of(), null, null, List.of(quarantineId)));
  }

  private Request createResolution(RecordingClient client, String quarantineId) {
    return client.createAdminPost(
        feed.getPath() + "/quarantine/" + quarantineId + "/resolution",
        Map.of("reason", "a total row"));
  }
}
