package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines above the header of a delimited file that are no valid rows. */
class TitleLineTest {
  private static final String TABLE =
      "patientId,recordId,type,system,code,validFrom\n@a,1,lab,LOINC,2823-3,2026\n";
  private static final String WATERMARK = "2026-03-01T00:00:00Z";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private CommandResult importBelow(String line) throws IOException {
    return feed.runCommand(
        "import",
        "--enroll",
        "--watermark",
        WATERMARK,
        feed.writeFile("rows.csv", line + "\n" + TABLE));
  }

  private List<String> listFlaggedPatients() {
    return feed.readQuarantine().stream()
        .flatMap(item -> item.path("patientIds").valueStream())
        .map(id -> id.asText().replace(feed.sourceId, "@"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"@a", "@a,2", "\"@a\",2,lab", "@a,2,lab,,,", "@a,\"2"})
  void aLineThatNamesAMemberIsQuarantined(String line) throws IOException {
    assertThat(importBelow(line).output()).contains("2 records: 1 facts", " 1 quarantined");
    assertThat(listFlaggedPatients()).containsExactly("@a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HDR,ACMEPBM,20270105,0600,2,P",
        "HDR,ACMEPBM,20270105,0600,2,P,v1,EAST",
        "RX100,Daily fills,2027-01-05,,,",
        "..",
        "Results of the laboratories in the eastern and western regions that were reported between the first and the last day of February 2026"
      })
  void anyOtherLineIsATitle(String line) throws IOException {
    assertThat(importBelow(line).output())
        .contains("1 records: 1 facts", "1 members enrolled", " 0 quarantined");
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readWatermark()).startsWith("2026-03-01");
  }

  /** The same bytes are the title of a report whose number is {@code @b}. */
  @Test
  @KnownIssue("TA13")
  void aShortRowFlagsAPatientWhoIsLinkedLater() throws IOException {
    importBelow("@b,2,lab");
    feed.importText("later.csv", TABLE.replace("@a,1", "@b,3"));
    assertThat(listFlaggedPatients()).containsExactly("@b");
  }
}
