package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The quarantine changes in an HTTP feed's batch. */
class QuarantineBatchTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aRowThatIsQuarantinedAgainStaysOpen() throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    feed.importText("a.hl7", createMessage("ADT^A31", 1, "PID|1||@||Lee^Ann||19500102|F"));
    List<Observation> rows =
        List.of(
            Observation.builder(feed.sourceId, "1", 1)
                .type("lab")
                .code("http://loinc.org", "2823-3")
                .validFrom("2026-03-05")
                .patient(new Observation.Patient("Al Roe", "1981-03-04", "male"))
                .build());
    client.sendBatch(ObservationBatch.of(rows, null));
    String itemId = feed.readQuarantine().getFirst().get("quarantineId").asText();
    client.sendBatch(new ObservationBatch(rows, null, null, List.of(itemId)));

    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void otherContentUnderAUsedIdOpensAnItem() {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    for (String content : List.of("first", "second", "second")) {
      client.sendBatch(
          new ObservationBatch(
              List.of(),
              null,
              List.of(new QuarantineItem("line-1", "a.csv", 1, "unreadable", "csv", content)),
              null));
    }
    client.sendBatch(new ObservationBatch(List.of(), null, null, List.of("line-1")));

    assertThat(feed.readQuarantine()).singleElement().asString().contains("second");
    assertThat(feed.admin.getAllPages("/v1/audit?limit=10000", "records"))
        .anySatisfy(
            record -> assertThat(record.toString()).contains("replayQuarantine", feed.sourceId));
  }

  @Test
  void otherContentUnderAnIdOfTheSameBatchOpensAnItem() {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    var batch =
        new ObservationBatch(
            List.of(),
            null,
            Stream.of("first", "second", "first")
                .map(content ->
                    new QuarantineItem("line-1", "a.csv", 1, "unreadable", "csv", content))
                .toList(),
            null);
    client.sendBatch(batch);
    assertThat(feed.readQuarantine()).hasSize(2);
    client.sendBatch(batch);
    assertThat(feed.readQuarantine()).hasSize(2);
  }
}
