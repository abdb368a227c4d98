package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OrderAcknowledgementTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void anAcknowledgementDoesNotReactivateADiscontinuedOrder() throws IOException {
    importRecords(
        feed,
        "01 RDE a ORC 1=NW 2=% / RXE 2=met",
        "02 RDE a ORC 1=DC 2=%",
        "03 RDE a ORC 1=OK 2=% / RXE 2=met");

    assertThat(feed.readFactField("@a", "validTo"))
        .singleElement()
        .asString()
        .startsWith("2026-03-02");
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
