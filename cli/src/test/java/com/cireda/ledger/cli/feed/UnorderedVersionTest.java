package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.QuarantineClient;
import com.cireda.ledger.client.QuarantineClient.Choice;
import com.cireda.ledger.testing.KnownIssue;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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

  @ParameterizedTest
  @CsvSource({"hl7, lab", "fhir, lab", "csv, lab", "csv, claims"})
  void aCorrectionBackToAWithdrawnFutureVersionIsDisputed(String format, String sourceKind)
      throws IOException {
    feed.createSource(sourceKind);
    importResult(format, 6, false, "6.8");
    importResult(format, -1, true, "4.2");
    resolveItem(Choice.KEEP, "4.2");

    importResult(format, 0, true, "6.8");

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"hl7, lab", "fhir, lab", "csv, lab", "csv, claims"})
  void anOriginalAfterAWithdrawnFutureCorrectionIsDisputed(String format, String sourceKind)
      throws IOException {
    feed.createSource(sourceKind);
    importResult(format, 6, true, "4.1");
    importResult(format, -4, true, "4.2");
    resolveItem(Choice.KEEP, "4.2");

    importResult(format, -3, false, "6.8");

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1200, 2, 1", "1800, 1, 0"})
  void aReportTimeAfterItsMessageOrdersNothingInABackfill(
      String sentTime, int expectedFactCount, int expectedItemCount) throws IOException {
    String report = "01%s00 ORU^R01 a OBR 3=%% 7=202603011100 22=20260301%s / OBX 2=NM 3=K %s";
    importRecords(feed, report.formatted(sentTime, "1800", "5=4.2 11=F"));
    importRecords(feed, report.formatted("1300", "1300", "5=6.8 11=C"));

    assertThat(feed.readFacts("@a")).hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @ParameterizedTest
  @CsvSource({"KEEP, 6.8, 6.8", "KEEP, 4.2, 4.2", "WITHDRAW, 6.8, 4.2", "WITHDRAW, 4.2, 6.8"})
  void aChoiceBetweenTwoDrawsKeepsOneAndSurvivesTheirResends(
      Choice choice, String selectedValue, String expectedValue) throws IOException {
    importRecords(feed, formatDraw("02", "1100", "6.8", "F"), formatDraw("03", "0100", "4.2", "F"));

    resolveItem(choice, selectedValue);
    assertThat(feed.readFactField("@a", "value")).containsExactly(expectedValue);

    importRecords(feed, formatDraw("04", "1100", "6.8", "F"), formatDraw("05", "0100", "4.2", "F"));
    assertThat(feed.readFactField("@a", "value")).containsExactly(expectedValue);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1100, 4.2", "0100, 6.8"})
  void theDeletionOfEitherDrawClosesTheirDispute(String deletedTime, String expectedValue)
      throws IOException {
    importRecords(feed, formatDraw("02", "1100", "6.8", "F"), formatDraw("03", "0100", "4.2", "F"));
    importRecords(feed, formatDraw("04", deletedTime, "0", "D"));

    assertThat(feed.readFactField("@a", "value")).containsExactly(expectedValue);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aSecondDrawThatEqualsACorrectedValueKeepsTheCorrection() throws IOException {
    importRecords(
        feed,
        formatDraw("02", "1100", "4.2", "F"),
        formatDraw("03", "1100", "6.8", "C"),
        formatDraw("04", "0100", "4.2", "F"));

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0100, false, 4.2", "0100, true, 6.8", "1100, false, 6.8", "1100, true, 4.2"})
  void aCorrectionOfOneOfTwoEqualDrawsKeepsTheOther(
      String correctedTime, boolean hasStoredFinals, String keptValue) throws IOException {
    String[] messages = {
      formatDraw("02", "1100", "6.8", "F"),
      formatDraw("03", "0100", "6.8", "F"),
      formatDraw("04", correctedTime, "4.2", "C")
    };
    if (hasStoredFinals) {
      importRecords(feed, formatDraw("01120000", "1100", "5.1", "P"));
      importRecords(feed, messages[0], messages[1]);
    }
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(feed, messages);

      assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
      assertThat(feed.readFactField("@a", "validFrom")).doesNotHaveDuplicates();
      assertThat(feed.readQuarantine()).hasSize(1);
    }

    resolveItem(Choice.KEEP, keptValue);
    importRecords(feed, messages);
    assertThat(feed.readFactField("@a", "value")).containsExactly(keptValue);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"final", "corrected"})
  void aVersionFourMinutesAheadHidesNoCorrection(String status) throws IOException {
    String resource =
        "Observation a 'status':'%s','meta':{'lastUpdated':'%s'},'valueQuantity':{'value':%s}";
    importRecords(
        feed,
        resource.formatted(status, now.plusMinutes(4).toInstant(), "4.2"),
        resource.formatted("corrected", now.toInstant(), "6.8"));

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void aSecondUndatedDeletionWithdrawsOrDisputesAKeptReading() throws IOException {
    String resource = "Observation a 'status':'%s','valueQuantity':{'value':%s}";
    importRecords(
        feed,
        resource.formatted("final", "4.2"),
        resource.formatted("entered-in-error", "4.2"),
        resource.formatted("final", "6.8"));
    resolveItem(Choice.KEEP, "6.8");

    importRecords(feed, resource.formatted("entered-in-error", "6.8"));

    assertThat(feed.readQuarantine()).hasSameSizeAs(feed.readFacts("@a"));
  }

  @Test
  void anUndatedFinalAfterACorrectionWithoutAnOriginalIsEffective() throws IOException {
    importRecords(feed, formatDraw("02", "1100", "4.2", "C"), formatDraw("03", "1100", "6.8", "F"));

    assertThat(feed.readQuarantine()).hasSize(1);
    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");

    resolveItem(Choice.KEEP, "6.8");
    assertThat(feed.readFactField("@a", "value")).containsExactly("6.8");
  }

  @ParameterizedTest
  @CsvSource({"01, 6.8, F, 4.2", "01, 5.1, F, 6.8", "03, 5.1, C, 5.1 6.8", "05, 5.1, C, 5.1"})
  void aFurtherVersionDecidesOrRenewsTheDisputeOfAFinalAfterACorrection(
      String sentDay, String value, String status, String expectedText) throws IOException {
    String[] expectedValues = expectedText.split(" ", -1);
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(
          feed,
          formatDraw("02", "1100", "4.2", "C"),
          formatDraw("04", "1100", "6.8", "F"),
          formatDraw(sentDay, "1100", value, status));

      assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder(expectedValues);
      assertThat(feed.readQuarantine()).hasSize(expectedValues.length - 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"fhir, lab", "csv, lab", "csv, claims"})
  void aCorrectionThatIsDatedBeforeItsOnlyOriginalIsDisputedInABackfill(
      String format, String sourceKind) throws IOException {
    feed.createSource(sourceKind);
    for (int repeat = 0; repeat < 2; repeat++) {
      importResult(format, -100, false, "4.2");
      importResult(format, -106, true, "6.8");

      assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
      assertThat(feed.readQuarantine()).hasSize(1);
    }
  }

  /**
   * The first correction is dated six hours ahead. Without the evidence, the input is that of
   * {@link #aLateCorrectionFromTheSameClockOpensNoItem}.
   */
  @ParameterizedTest
  @CsvSource({"fhir, file time", "csv, file time", "fhir, watermark", "csv, watermark"})
  void aFutureTimeThatPassedBeforeItsImportHidesNoCorrection(String format, String evidence)
      throws IOException {
    feed.createSource("lab");
    Path first = writeResult(format, -100, true, "4.2");
    if (evidence.equals("file time")) {
      Files.setLastModifiedTime(first, FileTime.from(now.minusHours(106).toInstant()));
    }
    importFile(first);
    if (evidence.equals("watermark")) {
      feed.runCommand("import", "--watermark", now.minusHours(99).toInstant()).requireSuccess();
    }

    importResult(format, -105, true, "6.8");

    assertThat(feed.readFactField("@a", "value")).containsExactlyInAnyOrder("4.2", "6.8");
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"file time, 2, 1", "watermark, 2, 1", "none, 1, 0"})
  void aDelimitedClaimIsDisputedOnTheSameEvidence(
      String evidence, int expectedFactCount, int expectedItemCount) throws IOException {
    feed.createSource("claims");
    Path first = writeResult("csv", -100, true, "4.2");
    if (evidence.equals("file time")) {
      Files.setLastModifiedTime(first, FileTime.from(now.minusHours(106).toInstant()));
    }
    importFile(first);
    if (evidence.equals("watermark")) {
      feed.runCommand("import", "--watermark", now.minusHours(99).toInstant()).requireSuccess();
    }

    importResult("csv", -105, true, "6.8");

    assertThat(feed.readFacts("@a")).hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 1", "1, 1, 0"})
  void aVersionIdThatContradictsTheUpdateTimesIsDisputed(
      int versionId, int expectedFactCount, int expectedItemCount) throws IOException {
    String resource =
        "Observation a 'status':'corrected','meta':{'versionId':'%d','lastUpdated':'2026-03-01T%s:00:00Z'},'valueQuantity':{'value':%s}";
    for (int repeat = 0; repeat < 2; repeat++) {
      importRecords(
          feed, resource.formatted(2, "18", "4.2"), resource.formatted(versionId, "13", "6.8"));

      assertThat(feed.readFacts("@a")).hasSize(expectedFactCount);
      assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"012, 1100", "012, 0100", "021, 1100", "021, 0100", "201, 1100", "210, 1100"})
  void aDeletionOfOneOfTwoEqualDrawsKeepsTheOther(String arrivalOrder, String deletedTime)
      throws IOException {
    String keptTime = deletedTime.equals("1100") ? "0100" : "1100";
    String[] messages = {
      formatDraw("02", "1100", "6.8", "F"),
      formatDraw("03", "0100", "6.8", "F"),
      formatDraw("04", deletedTime, "6.8", "D")
    };
    for (char index : arrivalOrder.repeat(2).toCharArray()) {
      importRecords(feed, messages[index - '0']);
    }
    assertThat(feed.readFactField("@a", "validFrom"))
        .singleElement()
        .asString()
        .contains("T" + keptTime.substring(0, 2));
    assertThat(feed.readQuarantine()).hasSize(1);

    importRecords(feed, formatDraw("05", keptTime, "6.8", "D"));
    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"02, 18, 03, 13, 1", "03, 13, 02, 18, 1", "02, 13, 03, 18, 0", "03, 18, 02, 13, 0"})
  void exportsThatContradictTheUpdateTimesAreDisputed(
      String firstDay, String firstHour, String secondDay, String secondHour, int expectedItemCount)
      throws IOException {
    for (int repeat = 0; repeat < 2; repeat++) {
      importExport(firstDay, firstHour, "4.2");
      importExport(secondDay, secondHour, "6.8");

      assertThat(feed.readFacts("@a")).hasSize(1 + expectedItemCount);
      assertThat(feed.readQuarantine()).hasSize(expectedItemCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"C, 3", "D, 2"})
  void equalDrawsOfAReusedNumberAreSeparated(String status, int expectedFactCount)
      throws IOException {
    importRecords(
        feed,
        formatDraw("01", "1100", "5.1", "F").replace("7=202603", "7=202601"),
        formatDraw("02", "1100", "6.8", "F"),
        formatDraw("03", "0100", "6.8", "F"),
        formatDraw("04", "1100", "4.2", status));

    assertThat(feed.readFactField("@a", "value")).contains("5.1", "6.8").hasSize(expectedFactCount);
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  @Test
  void everyUndatedDeletionOfAKeptReadingIsDisputed() throws IOException {
    String resource = "Observation a 'status':'%s','valueQuantity':{'value':%s}";
    String deletion = resource.formatted("entered-in-error", "6.8");
    importRecords(
        feed, resource.formatted("final", "4.2"), deletion, resource.formatted("final", "6.8"));
    for (int repeat = 0; repeat < 4; repeat++) {
      resolveItem(Choice.KEEP, "6.8");
      importRecords(feed, deletion, deletion);

      assertThat(feed.readFactField("@a", "value")).containsExactly("6.8");
      assertThat(feed.readQuarantine()).hasSize(1);
    }

    resolveItem(Choice.WITHDRAW, "6.8");
    importRecords(feed, deletion);
    assertThat(feed.readFacts("@a")).isEmpty();
    assertThat(feed.readQuarantine()).isEmpty();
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

  private static String formatDraw(String sentDay, String time, String value, String status) {
    return "%s ORU^R01 a OBR 3=%% 7=20260301%s / OBX 2=NM 3=K 5=%s 11=%s"
        .formatted(sentDay, time, value, status);
  }

  private void importExport(String exportDay, String updateHour, String value) throws IOException {
    String resource =
        "Observation a 'status':'corrected','meta':{'lastUpdated':'2026-03-01T%s:00:00Z'},'valueQuantity':{'value':%s}"
            .formatted(updateHour, value);
    feed.writeFile("results", RecordHistoryCase.formatRecord(resource, "@"));
    String manifest =
        "{'transactionTime': '2026-03-%sT00:00:00Z', 'output': [{'url': 'results'}]}"
            .formatted(exportDay)
            .replace('\'', '"');
    assertThat(feed.importText("manifest.json", manifest).output()).contains("Imported");
  }

  private void resolveItem(Choice choice, String selectedValue) {
    var client = new QuarantineClient(feed.admin, feed.sourceId);
    String itemId = Iterables.getOnlyElement(feed.readQuarantine()).get("quarantineId").asText();
    client.resolveItem(
        itemId,
        "checked",
        choice,
        client.listReadings(itemId).stream()
            .filter(
                reading -> reading.facts().getFirst().get("value").asText().equals(selectedValue))
            .map(QuarantineClient.Reading::readingId)
            .toList());
  }

  private void importResult(String format, int leadHours, boolean isCorrection, String value)
      throws IOException {
    importFile(writeResult(format, leadHours, isCorrection, value));
  }

  private void importFile(Path file) throws IOException {
    assertThat(
            feed.runCommand(
                    "import",
                    "--enroll",
                    "--mapping",
                    feed.writeFile("mapping.yaml", MAPPING),
                    file)
                .output())
        .contains("Imported");
  }

  private Path writeResult(String format, int leadHours, boolean isCorrection, String value)
      throws IOException {
    OffsetDateTime time = now.plusHours(leadHours);
    return switch (format) {
      case "hl7" ->
          feed.writeFile(
              "record.hl7",
              RecordHistoryCase.formatRecord(
                  "%s ORU^R01 a OBR 3=%% 7=202603011100 22=%s / OBX 2=NM 3=K 5=%s 11=%s"
                      .formatted(
                          now.minusHours(isCorrection ? 0 : 2).format(HL7_TIME),
                          time.format(HL7_TIME),
                          value,
                          isCorrection ? "C" : "F"),
                  "@"));
      case "fhir" ->
          feed.writeFile(
              "record.ndjson",
              RecordHistoryCase.formatRecord(
                  "Observation a 'status':'%s','meta':{'lastUpdated':'%s'},'valueQuantity':{'value':%s}"
                      .formatted(isCorrection ? "corrected" : "final", time.toInstant(), value),
                  "@"));
      default ->
          feed.writeFile(
              "results.csv",
              "Patient,Id,Revised,Action,Value\n@a,1,%s,%s,%s\n"
                  .formatted(time.toInstant(), isCorrection ? "A" : "O", value));
    };
  }

  /** The input equals that of {@link #aLateCorrectionFromTheSameClockOpensNoItem}. */
  @Test
  @KnownIssue(value = "TW4", failure = "values without evidence")
  void aFutureTimeThatPassedWithoutEvidenceHidesNoCorrection() throws IOException {
    feed.createSource("lab");
    importResult("csv", -100, true, "4.2");
    importResult("csv", -105, true, "6.8");

    assertThat(feed.readFactField("@a", "value")).as("values without evidence").contains("6.8");
  }
}
