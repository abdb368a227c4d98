package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.hl7.Hl7Reader;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

/** A source in Chicago sends MSH-7 in UTC, and its other times without an offset. */
class UtcMessageTest {
  private static final String MESSAGE =
      "MSH|^~\\&|LAB||||202603051500+0000||ORU^R01|1|P|2.5.1\rPID|1||p\rOBR|1||1||||20260305%s||||||||||||||||||F\rOBX|1|NM|K||4||||||F\r";

  @Test
  void aWatermarkTakesTheEarlierReading() throws IOException {
    assertThat(translateText(MESSAGE.formatted("0100") + "ZWM|202603050200\r").instructions())
        .contains(new Instruction.Watermark(Instant.parse("2026-03-05T02:00:00Z")));
  }

  /** Neither reading is near MSH-7, so nothing shows that an interface engine stamped it. */
  @Test
  @KnownIssue(value = "FEED15", failure = "time of an old result")
  void anOldResultTakesTheOffsetOfItsMessage() throws IOException {
    String message = MESSAGE.formatted("1300").replace("202603051500", "202603091500");

    assertThat(translateText(message).getSingleEffective().validFrom())
        .as("time of an old result")
        .isEqualTo("2026-03-05T13:00:00Z");
  }

  @Test
  void aResultThatFollowsItsMessageOnlyInTheSourcesZoneIsFlagged() throws IOException {
    assertThat(translateText(MESSAGE.formatted("1400")).errors())
        .singleElement()
        .asString()
        .contains("OBR-7", "give the source the zone UTC");
    assertThat(translateText(MESSAGE.formatted("1000")).errors()).isEmpty();
  }

  @Test
  void theResultsOfOneSenderKeepTheirOrder() throws IOException {
    String earlier = translateText(MESSAGE.formatted("1000")).getSingleEffective().validFrom();
    String later = translateText(MESSAGE.formatted("1400")).observations().getFirst().validFrom();

    assertThat(earlier).as("time of the earlier draw").isLessThan(later);
  }

  private static Translated translateText(String text) throws IOException {
    return Translated.translateText(new Hl7Reader(ZoneId.of("America/Chicago"), false), text);
  }
}
