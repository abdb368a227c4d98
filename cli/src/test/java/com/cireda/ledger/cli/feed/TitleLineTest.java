package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        "H01,ACMEPBM,20270105,0600,2,P",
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
  @ParameterizedTest
  @ValueSource(strings = {"@b,2,lab", "@b,2,lab,LOINC,2823-3,never"})
  void anInvalidRowFlagsAPatientWhoIsLinkedLater(String line) throws IOException {
    importBelow(line).requireSuccess();
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readJson("/v1/sources/@/unlinked-patients").path("patients")).isEmpty();

    enrollSecondPatient();
    importBelow(line);

    assertThat(listFlaggedPatients()).containsExactly("@b");
    LoadingInputs.resolveItems(feed);
    assertThat(feed.readJson("/v1/sources/@").required("quarantinedCount").asInt()).isZero();
  }

  @Test
  void aQuotedLineFlagsAPatientWhoIsLinkedLater() throws IOException {
    feed.importText(
            "a.csv",
            TABLE.replace("validFrom", "validFrom,note").replace("2026", "2026,\"K\n@b,2,lab\""))
        .requireSuccess();
    enrollSecondPatient();
    assertThat(listFlaggedPatients()).containsExactly("@b");
  }

  @Test
  void theLinesOfOneIdPastTheLimitAreArchived() throws IOException {
    importBelow(
        IntStream.range(0, 20).mapToObj(index -> "@b," + index).collect(Collectors.joining("\n")));
    enrollSecondPatient();

    List<JsonNode> items = feed.readQuarantine();
    assertThat(items).hasSizeBetween(1, 10);
    assertThat(
            Stream.concat(
                items.stream(),
                feed.readJson("/v1/sources/@/archived-messages")
                    .required("messages")
                    .valueStream()))
        .filteredOn(kept -> !kept.path("content").asText().isEmpty())
        .hasSize(20);
  }

  private void enrollSecondPatient() throws IOException {
    feed.importText("later.csv", TABLE.replace("@a,1", "@b,3"));
  }
}
