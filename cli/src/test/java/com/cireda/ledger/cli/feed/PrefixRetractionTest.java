package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The prefix retractions that charts apply, such as the cancellations of release 0.4.0. */
class PrefixRetractionTest {
  /** Above the revision of every result, as that of a cancellation is above a preliminary one's. */
  private static final long REVISION = 7_000_000_000_000L;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void aPrefixWithAnInstanceRetractsRecordsThatNameNoGroup() throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    feed.importText(
        "a.csv", "patientId,recordId,type,system,code,validFrom\n@a,order/1,lab,L,K,2026\n");

    Observation retraction =
        Observation.builder(feed.sourceId + "a", "order/", REVISION)
            .status("retracted")
            .prefix()
            .instance(Observation.Instance.of("correction", "", ""))
            .build();
    client.sendBatch(ObservationBatch.of(List.of(retraction), null));

    assertThat(feed.readFacts("@a")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aStoredPrefixHidesNoPreliminaryResultThatIsSentAfterIt(String patient) throws IOException {
    var client = new FeedClient(feed.transport, feed.sourceId, feed.createSource("lab"));
    Observation retraction =
        Observation.ofPrefixRetraction(feed.sourceId + "a", "OBX/1//", REVISION);
    Instant savedAt =
        client
            .commitBatch(ObservationBatch.of(List.of(retraction), null), feed.sourceId)
            .systemTime();
    String sentAt =
        savedAt.plusSeconds(2).toString().replaceAll("\\D", "").substring(0, 14) + "+0000";

    importRecords(
        feed, sentAt + " ORU " + patient + " OBR 3=1 7=20260301 / OBX 2=NM 3=K 5=6.8 11=P");

    assertThat(feed.readFactField("@" + patient, "value")).containsExactly("6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }
}
