package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** HL7 histories with two possible readings, which must be disputed. */
class AmbiguousEventTest {
  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @Test
  void anAllergyWithoutSecondsInTheMinuteOfADenialIsDisputed() throws IOException {
    assertDisputed("01100010 ADT^A08 a AL1 3=NKDA", "011000 ADT^A08 a AL1 3=pen");
  }

  @Test
  void aTransferToAWardAfterAnEmergencyDischargeIsDisputed() throws IOException {
    assertDisputed(
        "02 ADT^A03 a PV1 2=E 19=% 44=202603020600 45=202603020900",
        "03 ADT^A06 a PV1 2=I 19=% 44=202603020600");
  }

  @Test
  void anAllergyWithoutMinutesInTheHourOfADenialIsDisputed() throws IOException {
    assertDisputed("0110 ADT^A08 a AL1 3=pen", "011030 ADT^A08 a AL1 3=NKDA");
    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
  }

  @Test
  void anAllergyRecordedBeforeADenialAndFirstSentAfterItIsDisputed() throws IOException {
    assertDisputed("02 ADT^A08 a AL1 3=NKDA", "03 ADT^A08 a EVN 2=202603011000 / AL1 3=pen");
    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
  }

  @ParameterizedTest
  @CsvSource({
    "'ORC 1=CA 2=% / RXE 2=met / TQ1 7=20260309 8=20260320', 2026-03-09, false",
    "'ORC 1=CA 2=% / TQ1 7=20260309; ORC 1=CA 2=% / TQ1 7=20260309', 2026-03-09, false",
    "'ORC 1=DC 2=%; ORC 1=CA 2=% / TQ1 7=20260309', 2026-03-06, false",
    "'ORC 1=CA 2=%', 2026-03-09, true",
    "'ORC 1=CA 2=% / RXE 2=met / TQ1 7=20260301', 2026-03-20, true",
    "'ORC 1=CA 2=% / TQ1 7=20260309; ORC 1=CA 2=% / TQ1 7=20260301', '', false"
  })
  void aCancellationAfterAnEarlyRenewalWithdrawsOnlyTheCourseThatItNames(
      String messages, String expectedEnd, boolean isDisputed) throws IOException {
    importRecords(
        feed,
        "01 RDE a ORC 1=NW 2=% / RXE 2=met / TQ1 7=20260301 8=20260309",
        "05 RDE a ORC 1=NW 2=% / RXE 2=met / TQ1 7=20260309 8=20260320");
    int day = 6;
    for (String message : messages.split("; ", -1)) {
      importRecords(feed, "0" + day++ + " RDE a " + message);
    }

    assertThat(feed.readFactField("@a", "validTo"))
        .map(end -> end.substring(0, 10))
        .isEqualTo(expectedEnd.isEmpty() ? List.of() : List.of(expectedEnd));
    assertThat(feed.readQuarantine()).hasSize(isDisputed ? 1 : 0);
  }

  @Test
  void aCancellationWithAnotherAdmitTimeKeepsTheAdmissionOfItsSecond() throws IOException {
    importRecords(feed, "03 ADT^A11 a PV1 2=E 19=% 44=202603020800");
    assertDisputed("03 ADT^A01 a PV1 2=I 19=% 44=202603030800");

    assertThat(feed.readFactField("@a", "code")).containsOnly("IMP");
  }

  private void assertDisputed(String... history) throws IOException {
    importRecords(feed, history);

    assertThat(feed.readQuarantine()).isNotEmpty();
  }
}
