package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.QuarantineClient;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Versions whose order the input does not determine all stay effective, and are disputed. */
class UnorderedVersionTest {
  private static final DateTimeFormatter HL7_TIME =
      DateTimeFormatter.ofPattern("yyyyMMddHHmmssZ", Locale.ROOT);
  private static final String MAPPING =
      """
      layouts:
        - name: results
          patientId: $Patient
          recordId: $Id
          revisedAt: $Revised
          actions: {$Action: {O: original, A: adjustment}}
          facts:
            - {type: lab, system: L, code: K, value: $Value, validFrom: "2026-03-01"}
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();
  private final OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC).withNano(0);

  @ParameterizedTest
  @CsvSource({"hl7, lab", "fhir, lab", "csv, lab", "csv, claims"})
  void aCorrectionOfAVersionFromTheFutureIsDisputedUntilALaterOne(String format, String sourceKind)
      throws IOException {
    feed.createSource(sourceKind);
    for (int repeat = 0; repeat < 2; repeat++) {
      importResult(format, 6, false, "4.2");
      importResult(format, 0, true, "6.8");

      assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
      assertThat(feed.readQuarantine()).hasSize(1);
    }

    importResult(format, 7, true, "6.8");
    assertThat(feed.readFactField("@a", "value")).containsExactly("6.8");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"hl7, -1", "fhir, -1", "csv, -1", "hl7, 6", "fhir, 6", "csv, 6"})
  void aLateCorrectionFromTheSameClockOpensNoItem(String format, int leadHours) throws IOException {
    feed.createSource("lab");
    importResult(format, leadHours, true, "4.2");
    importResult(format, leadHours - 1, true, "6.8");

    assertThat(feed.readFactField("@a", "value")).containsExactly("4.2");
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0100, 4.2, 2, 1", "0100, 6.8, 1, 0", "1100, 4.2, 1, 0"})
  void aSecondFinalWithAnotherTimeAndValueKeepsTheFirst(
      String time, String value, int expectedFactCount, int expectedItemCount) throws IOException {
    importRecords(
        feed,
        "02 ORU^R01 a OBR 3=% 7=202603011100 / OBX 2=NM 3=K 5=6.8 11=F",
        "03 ORU^R01 a OBR 3=% 7=20260301" + time + " / OBX 2=NM 3=K 5=" + value + " 11=F");

    assertThat(feed.readFacts("@a")).hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @Test
  void anAllergyThatIsDeletedAndAddedInOneSecondSurvivesItsResolution() throws IOException {
    importRecords(
        feed,
        "01 ADT^A60 a IAM 3=pen 6=A",
        "02 ADT^A60 a IAM 3=pen 6=D",
        "02 ADT^A60 a IAM 3=pen 6=A");
    String itemId = Iterables.getOnlyElement(feed.readQuarantine()).get("quarantineId").asText();

    new QuarantineClient(feed.admin, feed.sourceId).resolveItem(itemId, "the allergy is current");

    assertThat(feed.readFactField("@a", "code")).containsExactly("pen");
  }

  private void importResult(String format, int leadHours, boolean isCorrection, String value)
      throws IOException {
    OffsetDateTime time = now.plusHours(leadHours);
    switch (format) {
      case "hl7" ->
          importRecords(
              feed,
              "%s ORU^R01 a OBR 3=%% 7=202603011100 22=%s / OBX 2=NM 3=K 5=%s 11=%s"
                  .formatted(
                      now.minusHours(isCorrection ? 0 : 2).format(HL7_TIME),
                      time.format(HL7_TIME),
                      value,
                      isCorrection ? "C" : "F"));
      case "fhir" ->
          importRecords(
              feed,
              "Observation a 'status':'%s','meta':{'lastUpdated':'%s'},'valueQuantity':{'value':%s}"
                  .formatted(isCorrection ? "corrected" : "final", time.toInstant(), value));
      default ->
          feed.runCommand(
              "import",
              "--enroll",
              "--mapping",
              feed.writeFile("mapping.yaml", MAPPING),
              feed.writeFile(
                  "results.csv",
                  "Patient,Id,Revised,Action,Value\n@a,1,%s,%s,%s\n"
                      .formatted(time.toInstant(), isCorrection ? "A" : "O", value)));
    }
  }
}
