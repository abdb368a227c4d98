package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static com.cireda.ledger.cli.feed.LoadingInputs.commitFrame;
import static com.cireda.ledger.cli.feed.LoadingInputs.createBundle;
import static com.cireda.ledger.cli.feed.LoadingInputs.createEntry;
import static com.cireda.ledger.cli.feed.LoadingInputs.createLoader;
import static com.cireda.ledger.cli.feed.LoadingInputs.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.load.TextLoader;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An item names each patient and type that its record may concern, and is safe to replay. */
class QuarantineItemTest {
  private static final String RESULT = "\rOBR|1||o|1|||20260305\rOBX|1|NM|33914-3^^LN||24||||||F";
  private static final String HEADER = "patientId,recordId,type,system,code,validFrom,value\n";
  private static final String CLAIM =
      """
      DML_IND|BENE_ID|CLM_ID|LINE_NUM|NCH_WKLY_PROC_DT|CLM_FROM_DT|LINE_1ST_EXPNS_DT|PRNCPAL_DGNS_CD|PRNCPAL_DGNS_VRSN_CD|HCPCS_CD
      INSERT|@a|c|1|01-Mar-2026|20-Feb-2026|20-Feb-2026|E119|0|83036
      """;

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  private List<String> readItemField(String field) {
    List<JsonNode> items = feed.readQuarantine();
    assertThat(items).hasSize(1);
    return items
        .getFirst()
        .path(field)
        .valueStream()
        .map(value -> value.asText().replace(feed.sourceId, "@"))
        .toList();
  }

  @Test
  void anUndecodableMessageNamesTheMemberOfItsSecondIdentifier() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("lab"));
    commitFrame(feed, loader, createMessage("ADT^A31", 1, "PID|1||@||Lee^Ann||19580304|F"));
    commitFrame(
        feed,
        loader,
        createMessage(
            "ORU^R01",
            2,
            "PID|1||900417^^^^PI~@^^^^MR||Lee^Ann||unknown|F" + RESULT + "\rNTE|1||µ"));

    assertThat(readItemField("patientIds")).contains("@");
  }

  @Test
  void identifiersOfTwoMembersNameBoth() throws IOException {
    feed.importText(
        "a.hl7",
        createMessage("ADT^A31", 1, "PID|1||@a^^^SITE^MR")
            + createMessage("ADT^A31", 2, "PID|1||@b^^^SITE^MR")
            + createMessage("ORU^R01", 3, "PID|1||@a^^^SITE^MR~@b^^^SITE^MR" + RESULT));

    assertThat(readItemField("patientIds")).containsExactlyInAnyOrder("@a", "@b");
  }

  @ParameterizedTest
  @CsvSource({"hl7", "csv", "ndjson"})
  void aSyntaxErrorNamesItsPatientAndHoldsTheWatermark(String extension) throws IOException {
    feed.importText(
        "a." + extension,
        switch (extension) {
          case "hl7" -> createMessage("ORU^R01", 1, "PID|1||@" + RESULT + "\rnot a|segment");
          case "csv" -> HEADER + "@,1,lab,LOINC,33914-3,2026-03-05,24,5\n";
          default -> createResult("1", "Patient/@", 24).replace("24", "24,5");
        });
    feed.runCommand("import", "--watermark", "2026-03-06T00:00:00Z");

    assertThat(readItemField("patientIds")).containsExactly("@");
    assertThat(feed.readWatermark()).isEqualTo("none");
    feed.runCommand(
            "quarantine resolve",
            "--reason=resent",
            feed.readQuarantine().getFirst().get("quarantineId").asText())
        .requireSuccess();
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @Test
  void aLineFeedInANoteIsNoError() throws IOException {
    feed.importText(
            "a.hl7",
            createMessage(
                "ORU^R01", 1, "PID|1||@" + RESULT + "\rNTE|1||Critical.\nCalled the nurse."))
        .requireSuccess();

    assertThat(feed.readFactField("@", "value")).containsExactly("24");
  }

  @Test
  void aMessageNamesAllOfItsPatients() throws IOException {
    feed.importText(
        "a.hl7",
        createMessage(
            "ORU^R01",
            1,
            IntStream.range(0, 9)
                .mapToObj(index -> "PID|1||@" + index + RESULT.replace("20260305", "unknown"))
                .collect(Collectors.joining("\r"))));

    assertThat(readItemField("patientIds")).hasSize(9);
  }

  @Test
  void aFailedDischargeWithAnAllergyMayStateBoth() throws IOException {
    feed.importText(
        "a.hl7", createMessage("ADT^A03", 1, "PID|1||@||||unknown\rPV1|1|I\rAL1|1||7984^^RXNORM"));

    assertThat(readItemField("types")).containsExactlyInAnyOrder("encounter", "allergy");
  }

  @Test
  void aFailedClaimMayStateAStay() throws IOException {
    feed.importText(
        "a.ndjson",
        "{\"resourceType\": \"ExplanationOfBenefit\", \"patient\": {\"reference\": \"Patient/@\"}, \"unknown\": 1}\n");

    assertThat(readItemField("types")).contains("encounter");
  }

  @Test
  void aTruncatedRowIsNotReplayedUnchanged() throws IOException {
    String text = HEADER + "@,1,lab,LOINC,33914-3,2026-03-05,10";
    feed.runCommand("import", "--watermark", "2026-03-06T00:00:00Z", feed.writeFile("a.csv", text));
    feed.importText("a.csv", text + "5\n").requireSuccess();

    assertThat(feed.runCommand("quarantine replay").output()).contains("still open");
    assertThat(feed.readFactField("@", "value")).containsExactly("105");
  }

  @Test
  void aReplayedResourceKeepsItsServer() throws IOException {
    String west = createResult("1", "Patient/@b", 90).replace("final", "corrected");
    feed.importText(
        "a.json",
        createBundle(
            createEntry("https://east.example/Observation/1", createResult("1", "Patient/@a", 24)),
            createEntry("https://west.example/Observation/1", west.replace("corrected", "wrong"))));
    feed.runCommand(
            "quarantine replay",
            "--enroll",
            "--file",
            feed.writeFile("item.json", west),
            feed.readQuarantine().getFirst().get("quarantineId").asText())
        .requireSuccess();

    assertThat(feed.readFactField("@a", "value")).containsExactly("24");
    assertThat(feed.readFactField("@b", "value")).containsExactly("90");
  }

  @Test
  void itemsAreReplayedInTheOrderOfTheirArrival() throws IOException {
    TextLoader loader = createLoader(feed, feed.createSource("adt"));
    List<String> dates = IntStream.range(0, 8).mapToObj(index -> "date" + index).toList();
    dates.forEach(
        date -> commitFrame(feed, loader, createMessage("ADT^A31", 1, "PID|1||p||||" + date)));

    assertThat(feed.runCommand("quarantine replay").output()).containsSubsequence(dates);
  }

  @Test
  void aShownMessageDeclaresItsNewCharacterSet() throws IOException {
    commitFrame(
        feed,
        createLoader(feed, feed.createSource("adt")),
        createMessage("ADT^A31", 1, "PID|1||@||Muñoz^José||unknown")
            .replace("2.5.1", "2.5.1||||||8859/1"));
    String itemId = feed.readQuarantine().getFirst().get("quarantineId").asText();
    Path file =
        feed.writeFile(
            "item.hl7",
            feed.runCommand("quarantine show", itemId).output().replace("unknown", "19580304"));
    feed.runCommand("quarantine replay", "--enroll", "--file", file, itemId).requireSuccess();

    assertThat(feed.readJson("/v1/members/@").get("name").asText()).isEqualTo("José Muñoz");
  }

  @Test
  void aHeaderInsideALineStartsAMessage() throws IOException {
    String message = createMessage("ORU^R01", 1, "PID|1||@" + RESULT + "\rNTE|1||Note");
    feed.importText("a.hl7", message.strip() + message.replace("|P|", "|T|"));

    assertThat(feed.readQuarantine()).singleElement().asString().contains("test data");
  }

  @Test
  void aQuotedNoteWithManySeparatorsIsNoError() throws IOException {
    feed.importText(
            "a.csv",
            HEADER.strip()
                + ",note\n@,1,lab,LOINC,33914-3,2026-03-05,24,\"a, b, c, d,\ne, f, g, h, i\"\n")
        .requireSuccess();

    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @Test
  void aMergeThatNeedsAStewardMayStateAnyType() throws IOException {
    feed.importText("a.hl7", createMessage("ADT^A18", 1, "PID|1||@a\rMRG|@b"));

    assertThat(readItemField("types")).contains("lab", "medicationDispense", "allergy");
  }

  @Test
  void aPostedResourceIsKeptWithItsRequest() throws IOException {
    feed.importText(
        "a.json",
        createBundle(
            "{\"request\": {\"method\": \"POST\"}, \"resource\": "
                + createResult("1", "Patient/@", 24).replace("final", "wrong")
                + "}"));

    assertThat(feed.readQuarantine().getFirst().get("content").asText()).contains("POST");
  }

  @ParameterizedTest
  @CsvSource({"hl7", "csv", "ndjson"})
  void aCorrectionOfThePatientNamesTheEarlierPatientToo(String extension) throws IOException {
    String original =
        switch (extension) {
          case "hl7" ->
              createMessage("ORU^R01", 1, "PID|1||@a" + RESULT).replace("APP|", "APP|EAST");
          case "csv" -> "revision," + HEADER + "1,@a,r,lab,LOINC,33914-3,2026-03-05,24\n";
          default -> createResult("1", "Patient/@a", 24);
        };
    feed.importText("a." + extension, original).requireSuccess();
    String correction =
        original.replace("||F", "||C").replace("final", "corrected").replace("\n1,", "\n2,");
    feed.importText(
        "b." + extension, correction.replace("@a", "@b").replaceAll("2026-?03-?05\\b", "unknown"));
    assertThat(readItemField("patientIds")).containsExactly("@b", "@a");
  }

  @ParameterizedTest
  @CsvSource({"1,2,false", "17,17,true"})
  void aCorrectionOfManyRecordsFlagsTheEarlierPatients(
      int storedCount, int expectedPatientCount, boolean holdsWatermark) throws IOException {
    var originals = new StringBuilder();
    var corrections = new StringBuilder("PID|1||@b");
    for (int index = 40; index > 0; index--) {
      String report = "\rOBR|1||o%d|1|||%s\rOBX|1|NM|33914-3^^LN||24||||||%s";
      corrections.append(report.formatted(index, "unknown", "C"));
      if (index <= storedCount) {
        originals.append(
            createMessage(
                "ORU^R01", index, "PID|1||@a" + index + report.formatted(index, "20260305", "F")));
      }
    }
    feed.importText("a.hl7", originals.toString()).requireSuccess();
    feed.importText("b.hl7", createMessage("ORU^R01", 59, corrections.toString()));

    assertThat(readItemField("patientIds"))
        .hasSize(expectedPatientCount)
        .contains("@b", "@a" + storedCount);
    assertThat(feed.readQuarantine().getFirst().path("holdsWatermark").asBoolean())
        .isEqualTo(holdsWatermark);
  }

  @ParameterizedTest
  @CsvSource({"A,F", "F,C"})
  void anAmendedResultOrACorrectedReportNamesTheEarlierPatientToo(
      String resultStatus, String reportStatus) throws IOException {
    String original = createMessage("ORU^R01", 1, "PID|1||@a" + RESULT).replace("APP|", "APP|EAST");
    feed.importText("a.hl7", original).requireSuccess();
    feed.importText(
        "b.hl7",
        original
            .replace("@a", "@b")
            .replace("||F", "||" + resultStatus)
            .replaceAll("20260305\\b", "unknown" + "|".repeat(18) + reportStatus));
    assertThat(readItemField("patientIds")).containsExactly("@b", "@a");
  }

  @Test
  void aCorrectionAfterARetractionDecidesOneRevisionForTwoPatients() throws IOException {
    String header = "revision,status," + HEADER;
    String row = ",r,lab,LOINC,33914-3,2026-03-05,24\n";
    feed.importText("a.csv", header + "1,,@a" + row + "1,,@b" + row);
    feed.importText("b.csv", header + "2,retracted,@b" + row);
    assertThat(feed.readQuarantine()).isEmpty();
    feed.importText("c.csv", header + "3,,@a" + row).requireSuccess();
    assertThat(feed.readFacts("@a")).hasSize(1);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aCorrectionInAClaimsSourceNamesTheEarlierPatientToo() throws IOException {
    feed.createSource("claims");
    String header = "revision," + HEADER;
    feed.importText("a.csv", header + "1,@a,r,lab,LOINC,33914-3,2026-03-05,24\n").requireSuccess();
    feed.importText("b.csv", header + "2,@b,r,lab,LOINC,33914-3,unknown,24\n");

    assertThat(readItemField("patientIds")).containsExactlyInAnyOrder("@b", "@a");
  }

  @ParameterizedTest
  @CsvSource({"01-Mar-2026", "20-Feb-2026"})
  void anAdjustedClaimOfSeveralLinesNamesTheEarlierPatientToo(String damagedDate)
      throws IOException {
    feed.createSource("claims");
    feed.importText("a.csv", CLAIM).requireSuccess();
    feed.importText(
        "b.csv", CLAIM.replace("INSERT|@a", "UPDATE|@b").replace(damagedDate, "unknown"));
    assertThat(readItemField("patientIds")).containsExactly("@b", "@a");
  }

  @Test
  void aCorrectedFhirClaimNamesTheEarlierPatientToo() throws IOException {
    feed.createSource("claims");
    String claim =
        """
        {"resourceType": "Claim", "id": "1", "status": "active", "use": "claim", \
        "patient": {"reference": "Patient/@a"}, "billablePeriod": {"start": "2026-03-05"}, \
        "diagnosis": [{"sequence": 1, "diagnosisCodeableConcept": {"coding": \
        [{"system": "http://hl7.org/fhir/sid/icd-10-cm", "code": "E11.9"}]}}]}
        """;
    feed.importText("a.ndjson", claim).requireSuccess();
    feed.importText("b.ndjson", claim.replace("@a", "@b").replace("2026-03-05", "unknown"));
    assertThat(readItemField("patientIds")).containsExactly("@b", "@a");
  }

  @Test
  void aCorrectionOfAPatientsOwnClaimNamesNoOtherPatient() throws IOException {
    feed.createSource("claims");
    String header = "revision," + HEADER;
    feed.importText(
            "a.csv",
            header
                + "1,@a,r,lab,LOINC,33914-3,2026-03-05,24\n1,@b,r,lab,LOINC,33914-3,2026-02-01,90\n")
        .requireSuccess();
    feed.importText("b.csv", header + "2,@b,r,lab,LOINC,33914-3,unknown,91\n");
    assertThat(readItemField("patientIds")).containsExactly("@b");
  }

  @Test
  void aReplayedClaimLineKeepsTheFactsOfItsClaim() throws IOException {
    feed.createSource("claims");
    feed.importText("a.csv", CLAIM.replace("01-Mar-2026", "03/01/2026"));
    feed.runCommand("quarantine replay", "--enroll", "--date-format=MM/dd/yyyy").requireSuccess();
    assertThat(feed.readFacts("@a")).hasSize(2);
  }

  @Test
  void aQuotedLineThatMayBeARowNamesBothPatients() throws IOException {
    feed.importText("b.csv", HEADER + "@b,3,lab,LOINC,33914-3,2026-03-05,90\n");
    feed.importText(
        "a.csv",
        HEADER.strip()
            + ",note\n@a,1,lab,LOINC,33914-3,2026-03-05,24,\"low\n@b,2,vital,X,3,unknown,70,none\"\n");

    assertThat(readItemField("patientIds")).containsExactlyInAnyOrder("@a", "@b");
    assertThat(readItemField("types")).contains("lab", "vital");
  }

  @Test
  void aRepeatedRowKeepsItsItemWhenItsFileGrows() throws IOException {
    feed.importText("a.csv", HEADER + "Total\nTotal\n");
    feed.importText("a.csv", HEADER + "Total\n@,1,lab,LOINC,33914-3,2026-03-05,24\nTotal\n");
    assertThat(feed.readQuarantine()).hasSize(2);
  }
}
