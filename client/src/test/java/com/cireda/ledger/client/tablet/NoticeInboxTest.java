package com.cireda.ledger.client.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncReply.Notice;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NoticeInboxTest {
  @Test
  void readingANoticeKeepsAnEarlierCliniciansCursor() throws Exception {
    Instant handoverTime = Instant.parse("2027-01-01T00:00:00Z");
    Notice notice =
        Json.MAPPER.readValue(
            "{\"sequence\": 1, \"systemTime\": \"2027-01-02T00:00:00Z\"}", Notice.class);
    var inbox =
        new NoticeInbox(
            List.of(notice),
            List.of(),
            notice.systemTime(),
            "second",
            Map.of("first", handoverTime),
            Map.of());

    assertThat(inbox.withRead(notice, "d-1").withClinician("first").getCursor())
        .isEqualTo(handoverTime);
  }
}
