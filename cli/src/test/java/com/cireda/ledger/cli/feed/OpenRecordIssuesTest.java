package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.KnownIssue;
import com.google.common.collect.Collections2;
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
  @KnownIssue(value = "WF6", failure = "items of the emergency visit")
  void aCancelledAdmissionLeavesTheDiagnosesOfItsEmergencyVisit() throws IOException {
    importRecords(
        feed,
        "01 ADT^A04 a PV1 2=E 19=% 44=20260301 / DG1 3=I50.9^^I10",
        "02 ADT^A01 a PV1 2=I 19=% 44=20260301 / DG1 3=I50.9^^I10",
        "03 ADT^A11 a PV1 2=I 19=% 44=20260301");

    assertThat(feed.readQuarantine()).as("items of the emergency visit").isEmpty();
  }

  @Test
  @KnownIssue(value = "NF7", failure = "end after the approval")
  void aRefillApprovalExtendsAnEndThatItRepeats() throws IOException {
    String order = "%s RDE a ORC 1=%s 2=%% / RXE 2=met / TQ1 7=202603010800 8=202603100800";

    importRecords(feed, order.formatted("01", "NW"), order.formatted("09", "AF"));

    assertThat(feed.readFactField("@a", "validTo"))
        .as("end after the approval")
        .singleElement()
        .asString()
        .startsWith("2026-04");
  }

  @Test
  @KnownIssue(value = "NF8", failure = "values of both tests")
  void testsWithALaboratorysOwnPlaceholderAreSeparateResults() throws IOException {
    String result = "%s ORU a OBR 3=%% 7=202603010800 / OBX 2=NM 3=SENDOUT^%s 5=%d 11=F";

    importRecords(
        feed, result.formatted("01", "Potassium", 7), result.formatted("02", "Sodium", 140));

    assertThat(feed.readFactField("@a", "value"))
        .as("values of both tests")
        .containsExactlyInAnyOrder("7", "140");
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
  @KnownIssue(value = "E17", failure = "values of the order")
  void aNewFinalFollowsACancelledPreliminaryResultAndACorrection() throws IOException {
    List<String> messages =
        List.of(
            RESULT.formatted("01", "a", 4, "P"),
            "02 ORU a OBR 3=% 7=202603010800 25=X",
            RESULT.formatted("03", "a", 5, "C"),
            RESULT.formatted("04", "a", 7, "F"));
    var text = new StringBuilder();
    var orders = List.copyOf(Collections2.permutations(messages));
    for (int index = 0; index < orders.size(); index++) {
      for (String message : orders.get(index)) {
        text.append(RecordHistoryCase.formatRecord(message, "@" + index));
      }
    }

    feed.importText("results.hl7", text.toString());

    for (int index = 0; index < orders.size(); index++) {
      assertThat(feed.readFactField("@" + index + "a", "value"))
          .as("values of the order %s", orders.get(index))
          .containsExactly("7");
    }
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
  @KnownIssue(value = "NH3", failure = "codes of the later version")
  void aSingleValueWithoutAVersionIdWithdrawsEarlierComponents() throws IOException {
    String result =
        "Observation a 'status':'final','valueInteger':4,'meta':{'lastUpdated':'2026-03-0%dT00:00:00Z'}";

    importRecords(
        feed, result.formatted(2) + ",'component':[{'code':{'text':'Na'}}]", result.formatted(3));

    assertThat(feed.readFactField("@a", "code"))
        .as("codes of the later version")
        .containsExactly("K");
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
