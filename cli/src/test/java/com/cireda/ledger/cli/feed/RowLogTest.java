package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Observation;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway does with the row logs of visits, orders and lists. */
class RowLogTest {
  private static final long TIER = 2_000_000_000_000L;
  private static final long FIRST_SECOND = Instant.parse("2026-03-01T10:00:00Z").getEpochSecond();

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private void resolveItem(String choice, String readingText) {
    assertThat(feed.readQuarantine()).hasSize(1);
    String path =
        "/v1/sources/"
            + feed.sourceId
            + "/quarantine/"
            + feed.readQuarantine().getFirst().path("quarantineId").asText();
    List<JsonNode> readingIds =
        feed.admin
            .get(path + "/readings")
            .path("readings")
            .valueStream()
            .filter(reading -> reading.path("facts").toString().contains(readingText))
            .map(reading -> reading.path("readingId"))
            .toList();
    feed.admin.post(
        path + "/resolution",
        Map.of("reason", "asked", "choice", choice, "readingIds", readingIds));
  }

  private void sendRows(String token, List<Observation> rows) {
    new AdminClient(feed.transport, token)
        .post("/v1/sources/" + feed.sourceId + "/observations", Map.of("observations", rows));
  }

  @ParameterizedTest
  @CsvSource({"keep, [pen]", "withdraw, []"})
  void aResolutionOutlastsRedeliveriesButNotANewRow(String choice, String expected)
      throws IOException {
    String[] history = {"02 ADT^A60 a IAM 3=pen 6=D", "02 ADT^A60 a IAM 3=pen 6=A"};
    importRecords(feed, history);
    resolveItem(choice, "pen");

    importRecords(feed, history);
    importRecords(feed, "01 ADT^A60 a IAM 3=pen 6=A");
    assertThat(feed.readFactField("@a", "code").stream().distinct().toList()).hasToString(expected);
    assertThat(feed.readQuarantine()).isEmpty();

    importRecords(feed, "03 ADT^A08 a AL1 3=pen");
    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lisinopril", "warfarin"})
  void aLaterRowChangesTheReadingThatWasKept(String keptCode) throws IOException {
    importRecords(
        feed,
        "01 RDE a ORC 1=NW 2=% / RXE 2=met",
        "02 RDE a ORC 1=XO 2=% / RXE 2=lisinopril",
        "02 RDE a ORC 1=XO 2=% / RXE 2=warfarin");
    resolveItem("keep", keptCode);

    importRecords(feed, "03 RDE a ORC 1=DC 2=%");

    assertThat(feed.readFactField("@a", "code")).containsExactly(keptCode);
    assertThat(feed.readFactField("@a", "validTo"))
        .singleElement()
        .asString()
        .startsWith("2026-03-03");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01 ADT^A08 b AL1 3=pen | 03 ADT^A08 a AL1 3=NKDA
          01 ADT^A60 b IAM 3=pen 6=A | 03 ADT^A60 a IAM 3=pen 6=D
          01 RDE b ORC 1=NW 2=% / RXE 2=met | 03 RDE a ORC 1=CA 2=%
          01 ADT^A01 b PV1 2=I 44=20260301 | 03 ADT^A11 a PV1 2=I 44=20260301
          """)
  void aWithdrawalThatOvertakesItsMergeReachesTheMergedId(String original, String withdrawal)
      throws IOException {
    importRecords(feed, original, withdrawal, "02 ADT^A40 a MRG 1=%b");

    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"adt", "claims"})
  void aSupersededRowStaysReadable(String sourceKind) throws IOException {
    feed.createSource(sourceKind);
    importRecords(
        feed,
        "02 ADT^A03 a PV1 2=E 19=v 44=20260301 45=20260302",
        "03 ADT^A08 a PV1 2=I 19=v 44=20260301",
        "01 ADT^A04 a PV1 2=O 19=v 44=20260301");

    assertThat(feed.readFactField("@a", "validTo")).containsExactly("2026-03-02");
    assertThat(feed.readJson("/v1/sources/@/patients/@a/sent-rows?recordId=PV1/v").path("rows"))
        .extracting(row ->
            row.path("action").asText()
                + " "
                + row.path("code").asText()
                + " "
                + row.path("recordedAt").asText().substring(0, 10))
        .containsExactly("start AMB 2026-03-01", "change EMER 2026-03-02", "change IMP 2026-03-03");
  }

  @Test
  void aLateRowThatTheStewardHasNotSeenIsDisputed() throws IOException {
    importRecords(feed, "01 ADT^A08 a AL1 3=pen", "05 ADT^A08 a AL1 3=mor");
    resolveItem("withdraw", "pen");

    importRecords(feed, "04 ADT^A60 a IAM 3=pen 6=A");

    assertThat(feed.readFactField("@a", "code")).containsExactlyInAnyOrder("pen", "mor");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void theLateAdmissionOfAWithdrawnDischargeIsDisputed() throws IOException {
    importRecords(feed, "05 ADT^A03 a PV1 2=I 19=% 45=20260305");
    resolveItem("withdraw", "IMP");

    importRecords(feed, "01 ADT^A01 a PV1 2=I 19=% 44=20260301");

    assertThat(feed.readFactField("@a", "validFrom")).containsExactly("2026-03-01");
    assertThat(feed.readQuarantine()).hasSize(1);
    resolveItem("withdraw", "IMP");
    importRecords(feed, "01 ADT^A01 a PV1 2=I 19=% 44=20260301");
    assertThat(feed.readFacts("@a")).isEmpty();
  }

  @Test
  void aKeptAllergyIsNotDisputedAgainByTheSameFacility() throws IOException {
    for (int day = 1; day <= 4; day++) {
      String message =
          RecordHistoryCase.formatRecord(
              "0" + day + " ADT^A08 a AL1 3=" + (day % 2 == 1 ? "pen" : "NKDA"), "@");
      feed.importText("list.hl7", message.replace("&|||", day % 2 == 1 ? "&||EAST|" : "&||WEST|"));
      if (day == 2) {
        resolveItem("keep", "pen");
      }
    }

    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2=p% 3=f%, 3=f%", "3=f%, 2=p% 3=f%"})
  void eitherNumberFindsAnOrder(String firstNumbers, String secondNumbers) throws IOException {
    List<String> history =
        List.of(
            "01 RDE a ORC 1=NW " + firstNumbers + " / RXE 2=met",
            "02 RDE a ORC 1=DC " + secondNumbers);
    for (String caseId : List.of("@1", "@2")) {
      for (String notation : caseId.equals("@1") ? history : history.reversed()) {
        feed.importText("order.hl7", RecordHistoryCase.formatRecord(notation, caseId));
      }
      assertThat(feed.readFactField(caseId + "a", "validTo"))
          .containsExactly("2026-03-02T10:00:00Z");
    }
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aRowWithoutAnEventRevisesAReadingUntilTheNextEvent() throws IOException {
    String token = feed.createSource("clinic");
    String order = "01 RDE a ORC 1=NW 2=o / RXE 2=met";
    importRecords(feed, order);
    sendRows(token, List.of(Observation.ofRetraction(feed.sourceId + "a", "RXE/o", 100)));

    importRecords(feed, order);
    assertThat(feed.readFacts("@a")).isEmpty();
    importRecords(feed, "02 RDE a ORC 1=XO 2=o / RXE 2=lis");
    assertThat(feed.readFactField("@a", "code")).containsExactly("lis");
  }

  private Observation.Builder createEarlierRow(
      String recordId, int dayIndex, LongUnaryOperator encodeSecond) {
    long second = FIRST_SECOND + TimeUnit.DAYS.toSeconds(dayIndex);
    return Observation.builder(feed.sourceId + "a", recordId, encodeSecond.applyAsLong(second))
        .clock(
            new Observation.Clock(second, "source", "allergy/" + feed.sourceId + "a/", null, true))
        .instance(Observation.Instance.of("update", "", ""))
        .status("retracted");
  }

  @Test
  void theRowsOfTheEarlierImporterAreEvents() throws IOException {
    String token = feed.createSource("clinic");
    importRecords(
        feed,
        "02 RDE a ORC 1=NW 2=o / RXE 2=met",
        "02 ADT^A01 a PV1 2=I 19=v 44=20260301 / AL1 3=pen / AL1 3=mor");

    sendRows(
        token,
        List.of(
            createEarlierRow("RXE/o", 2, second -> TIER + 4 * second + 2)
                .inherits("content")
                .validTo("2026-03-03")
                .build(),
            createEarlierRow("PV1/v", 2, second -> TIER + 4 * second + 3).build(),
            createEarlierRow(
                    "allergy/" + feed.sourceId + "a//pen", 0, second -> TIER + 4 * second + 1)
                .build(),
            createEarlierRow(
                    "allergy/" + feed.sourceId + "a//mor", 2, second -> TIER + 4 * second + 1)
                .build()));

    assertThat(feed.readFacts("@a"))
        .extracting(fact -> fact.path("code").asText() + " " + fact.path("validTo").asText("open"))
        .containsExactlyInAnyOrder("met 2026-03-03", "pen open");
  }

  @Test
  void aRowBeyondTheLimitOfItsLogIsQuarantined() throws IOException {
    var messages = new StringBuilder();
    for (int index = 0; index <= 4000; index++) {
      messages.append(
          RecordHistoryCase.formatRecord("01 RDE a ORC 1=XO 2=o / RXE 2=drug" + index, "@"));
    }
    feed.importText("orders.hl7", messages.toString());

    assertThat(feed.readFactField("@a", "code")).containsExactly("drug3999");
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("which is the limit", feed.sourceId + "a");
  }
}
