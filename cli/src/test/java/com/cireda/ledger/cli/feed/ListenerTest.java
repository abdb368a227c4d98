package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static com.cireda.ledger.cli.feed.LoadingInputs.commitFrame;
import static com.cireda.ledger.cli.feed.LoadingInputs.createLoader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.load.TextLoader;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a running MLLP listener commits. */
class ListenerTest {
  private static final String RESULT =
      createMessage(
          "ORU^R01", 1, "PID|1||@\rOBR|1||o|1|||202603050900\rOBX|1|NM|33914-3^^LN||24||||||F");
  private static final String HEARTBEAT = createMessage("NMD^N02", 2, "ZWM|202603051000");

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aRevokedSourceEnrolsNobody() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));
    feed.admin.post("/v1/credentials/revocations", Map.of("kind", "source", "id", feed.sourceId));

    assertThatThrownBy(() -> commitFrame(feed, loader, RESULT)).hasMessageContaining("revoked");
    assertThat(feed.admin.find("/v1/members/" + feed.sourceId)).isEmpty();
  }

  @Test
  void theSourcesCurrentTimeZoneApplies() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));
    feed.admin.putSource(feed.sourceId, new Source("lab", null, null, "America/Los_Angeles"));
    commitFrame(feed, loader, RESULT);

    assertThat(feed.readFactField("@", "validFrom").getFirst()).startsWith("2026-03-05T17:00");
  }

  @Test
  void aRefusedWatermarkIsQuarantinedAndItsFactsAreSaved() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));
    String time =
        Instant.parse(feed.readJson("/v1/sources/@").get("asOf").asText())
            .plus(Duration.ofHours(6))
            .toString()
            .replaceAll("\\D", "")
            .substring(0, 14);

    assertThat(commitFrame(feed, loader, RESULT + "ZWM|" + time + "\r"))
        .singleElement()
        .asString()
        .contains("watermark");
    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @Test
  void aFragmentIsQuarantinedAndHoldsTheWatermark() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));

    assertThat(commitFrame(feed, loader, RESULT + "DSC|next|F\r"))
        .singleElement()
        .asString()
        .contains("DSC-1");
    commitFrame(feed, loader, HEARTBEAT);
    assertThat(feed.readWatermark()).isEqualTo("none");
    assertThat(feed.readQuarantine().getFirst().required("patientIds")).hasSize(1);
  }

  @Test
  void aMessageWithAnEmptyContinuationPointerIsLoaded() throws IOException {
    assertThat(commitFrame(feed, createLoader(feed, feed.createSource("lab")), RESULT + "DSC|\r"))
        .isEmpty();
    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @Test
  void anInterruptedFrameHoldsTheWatermark() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));
    commitFrame(feed, loader, "\u000b" + RESULT);
    commitFrame(feed, loader, HEARTBEAT);

    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @Test
  void aMessageWithAFactAndUnsupportedContentIsArchived() throws IOException {
    assertThat(
            commitFrame(
                feed,
                createLoader(feed, feed.createSource("lab")),
                RESULT + "OBX|2|ED|pdf||UkVQT1JU\r"))
        .isEmpty();

    assertThat(feed.readJson("/v1/sources/@/archived-messages").toString()).contains("UkVQT1JU");
  }
}
