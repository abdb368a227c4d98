package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The right behavior for the known issues of feeds. */
class OpenRecordIssuesTest {
  private static final String RESULT =
      "%s ORU %s OBR 3=%% 7=202603010800 / OBX 2=NM 3=K 5=%s 11=%s";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  /** The file has no count or trailer, and the cut removes the second result of its message. */
  @Test
  @KnownIssue(value = "LA4", failure = "watermark after the truncated file")
  void aFileThatIsCutBetweenSegmentsHoldsTheWatermark() throws IOException {
    String message =
        RecordHistoryCase.formatRecord(
            RESULT.formatted("01", "a", 7, "F") + " / OBX 2=NM 3=Na 5=120 11=F", "@");
    feed.importText("results.hl7", message.substring(0, message.lastIndexOf("OBX|")));
    assertThat(feed.readFactField("@a", "code")).containsExactly("K");

    feed.runCommand("import", "--watermark=2026-03-03T00:00:00Z");

    assertThat(feed.readWatermark()).as("watermark after the truncated file").isEqualTo("none");
  }

  @Test
  @KnownIssue(value = "NF8", failure = "values of the two tests")
  void theCorrectionOfAnotherTestUnderOneLocalCodeReplacesNoResult() throws IOException {
    String result = "%s ORU a OBR 3=%% 7=202603010800 / OBX 2=NM 3=LAB^%s 5=%d 11=%s";
    importRecords(
        feed,
        result.formatted("01", "Potassium", 7, "F"),
        result.formatted("02", "Sodium", 140, "C"));

    assertThat(feed.readFactField("@a", "value"))
        .as("values of the two tests")
        .containsExactlyInAnyOrder("7", "140");
  }

  @Test
  @KnownIssue(value = "JF2", failure = "values of the reworded test")
  void aFinalThatRewordsALocalTestReplacesItsResult() throws IOException {
    String result = "%s ORU a OBR 3=%% 7=202603010800 / OBX 2=NM 3=K^%s 5=%d 11=%s";

    importRecords(
        feed,
        result.formatted("01", "Potassium", 6, "P"),
        result.formatted("02", "Kalium", 7, "F"));

    assertThat(feed.readFactField("@a", "value"))
        .as("values of the reworded test")
        .containsExactly("7");
  }

  @Test
  @KnownIssue(value = "RD43", failure = "items after the merge")
  void aResultThatIsResentBeforeItsMergeNeedsNoSteward() throws IOException {
    importRecords(
        feed,
        RESULT.formatted("01", "b", 7, "F"),
        RESULT.formatted("02", "a", 7, "F"),
        "03 ADT^A40 a MRG 1=%b");

    assertThat(feed.readQuarantine()).as("items after the merge").isEmpty();
  }

  @Test
  @KnownIssue(value = "RD22", failure = "start of the restored allergy")
  void aVeryLateDeletionGivesARestoredAllergyTheStartOfItsNextList() throws IOException {
    var text = new StringBuilder();
    for (int index = 0; index < 100; index++) {
      String time = "%02d%02d00".formatted(1 + index / 20, index % 20);
      text.append(RecordHistoryCase.formatRecord(time + " ADT^A08 a AL1 3=pen", "@"));
    }
    feed.importText("lists.hl7", text.toString());

    importRecords(feed, "010130 ADT^A60 a IAM 3=pen 6=D");

    assertThat(feed.readFactField("@a", "validFrom"))
        .as("start of the restored allergy")
        .allMatch(start -> start.startsWith("2026-03-01T02"))
        .hasSize(1);
  }

  @Test
  @KnownIssue(value = "RD46", failure = "patient ids")
  void thePatientIdsOfTwoAuthoritiesDoNotDependOnArrival() throws IOException {
    var patientIds = new ArrayList<String>();
    for (List<String> authorities : List.of(List.of("A", "B"), List.of("B", "A"))) {
      String number = "@" + authorities.getFirst();
      for (String authority : authorities) {
        String birthDate = authority.equals("A") ? "19500101" : "19600202";
        feed.importText(
            "a.hl7",
            FeedFixture.createMessage(
                "ADT^A08",
                1,
                "PID|1||%s^^^%s||Lee^%2$s||%s\rAL1|1||%2$s"
                    .formatted(number, authority, birthDate)));
      }
      patientIds.addAll(feed.readFactField(number, "code"));
    }

    assertThat(patientIds).hasSize(2);
    assertThat(patientIds.getLast())
        .as("authority of the plain patient ids")
        .isEqualTo(patientIds.getFirst());
  }
}
