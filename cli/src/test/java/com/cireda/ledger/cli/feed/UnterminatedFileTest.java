package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.FeedFixture.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import without a watermark loads a file that has no final line break. */
class UnterminatedFileTest {
  private static final String ROWS =
      "patientId,recordId,type,system,code,validFrom,value\n@,1,lab,LOINC,33914-3,2026-03-05,105\n";
  private static final String ORDER =
      createMessage("RDE^O11", 1, "PID|1||@\rORC|NW|712\rRXE||860975^^RXNORM");

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  static Stream<Arguments> listFiles() {
    return Stream.of(
        Arguments.of("csv", ROWS),
        // The cut leaves IAM-5, which is not read, and removes the action code.
        Arguments.of("hl7", createMessage("ADT^A60", 2, "PID|1||@\rIAM|1|DA|7980^^RXNORM|||D")));
  }

  @ParameterizedTest
  @CsvSource({"RDE^O11,'PID|1||@\rORC|CA|7125'", "ADT^A40,'PID|1||@a\rMRG|@5'"})
  void aMessageThatEndsInAValueThatIsReadIsQuarantined(String type, String segments)
      throws IOException {
    String text = ORDER + createMessage(type, 2, segments);
    assertThat(feed.importText("a.hl7", text.substring(0, text.length() - 2)).exitCode())
        .isEqualTo(1);

    assertThat(feed.readQuarantine()).singleElement().asString().contains("may be truncated");
    assertThat(feed.readFacts("@")).singleElement().matches(order -> !order.has("validTo"));
    assertThat(feed.readJson("/v1/sources/@/patients/@/merged-ids").required("patientIds"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"F", "C", "P"})
  void aResultThatEndsInItsStatusIsLoaded(String status) throws IOException {
    String result =
        createMessage(
            "ORU^R01", 1, "PID|1||@\rOBR|1||o|1|||202603050900\rOBX|1|NM|33914-3^^LN||24||||||");
    feed.importText("a.hl7", result.strip() + status).requireSuccess();

    assertThat(feed.readFacts("@")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "ADT^A60,'IAM|1|DA|7980^^RXNORM|||D\rIAM|2|DA|7052^^RXNORM|||A',7052",
    "ORU^R01,'OBR|1||o|1|||20260305\rOBX|1|NM|2823-3^^LN||4\rOBX|2|NM|33914-3^^LN||24||||||F',33914-3"
  })
  void aMessageThatEndsInAnUnreadSegmentIsLoaded(String type, String segments, String expectedCode)
      throws IOException {
    feed.importText("a.hl7", createMessage(type, 1, "PID|1||@\r" + segments) + "ZPI|1|local");
    feed.runCommand("import", "--watermark=2026-03-06T00:00:00Z");

    assertThat(feed.readFactField("@", "code")).containsExactly(expectedCode);
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @ParameterizedTest
  @CsvSource({
    "ORU^R01,'RESULT\rOB'",
    "ORU^R01,'RESULT\rNTE'",
    "ORU^R01,'RESULT\rORC|RE|7'",
    "ORU^R01,'RESULT\rOBR|2||p|2|||20260305\rNTE|1||Fast'",
    "ORU^R01,'RESULT\rPID|2||@b\rPV1|1|O'",
    "ADT^A03,'NK1|1|Le'"
  })
  void aMessageThatIsCutBeforeARequiredSegmentHoldsTheWatermark(String type, String segments)
      throws IOException {
    String result = "OBR|1||o|1|||20260305\rOBX|1|NM|2823-3^^LN||4||||||F";
    feed.importText(
        "a.hl7", createMessage(type, 1, "PID|1||@\r" + segments.replace("RESULT", result)).strip());
    feed.runCommand("import", "--watermark=2026-03-06T00:00:00Z");

    assertThat(feed.readWatermark()).isEqualTo("none");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("may be truncated");
  }

  @Test
  void aResultThatIsCutBeforeItsStatusHoldsTheWatermark() throws IOException {
    feed.importText(
        "a.hl7",
        createMessage("ORU^R01", 1, "PID|1||@\rOBR|1||o|1|||20260305") + "OBX|1|NM|33914-3^^LN||2");
    feed.runCommand("import", "--watermark=2026-03-06T00:00:00Z");

    assertThat(feed.readWatermark()).isEqualTo("none");
  }

  @ParameterizedTest
  @CsvSource({"hl7,false", "hl7,true", "csv,true"})
  void aHeartbeatDoesNotPassATruncatedRecord(String extension, boolean statesWatermark)
      throws IOException {
    String watermark = "--watermark=2026-03-06T00:00:00Z";
    String text =
        extension.equals("csv")
            ? ROWS
            : ORDER + createMessage("RDE^O11", 2, "PID|1||@\rORC|CA|7125");
    feed.runCommand(
        "import",
        statesWatermark ? watermark : "--enroll",
        feed.writeFile("a." + extension, text.substring(0, text.length() - 2)));
    feed.runCommand("import", watermark).requireSuccess();
    assertThat(feed.readWatermark()).isEqualTo("none");

    feed.runCommand("import", feed.writeFile("a." + extension, text)).requireSuccess();
    feed.runCommand(
            "quarantine resolve",
            "--reason=imported again",
            feed.readQuarantine().getFirst().required("quarantineId").asText())
        .requireSuccess();
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void theCompleteFileFlagsThePatientOfATruncatedRecord(String extension, String text)
      throws IOException {
    feed.importText("part." + extension, text.substring(0, text.length() - 3));
    Path complete = feed.writeFile("complete." + extension, text);

    assertThat(
            feed.runCommand(
                    "import", "--enroll", "--state-dir", complete.resolveSibling("other"), complete)
                .exitCode())
        .isEqualTo(1);
    // The ledger also disputes an HL7 list's two versions of one time.
    assertThat(feed.readQuarantine()).hasSize(extension.equals("hl7") ? 2 : 1);
    List<JsonNode> items =
        feed.readQuarantine().stream()
            .filter(item -> item.toString().contains("shorter copy"))
            .toList();
    assertThat(items).hasSize(1);
    assertThat(items.getFirst().required("patientIds"))
        .map(JsonNode::asText)
        .contains(feed.sourceId);
    assertThat(feed.runCommand("quarantine replay").output()).contains("still open");

    LoadingInputs.resolveItems(feed);
    feed.runCommand("import", "--enroll", complete);
    assertThat(feed.readQuarantine()).isEmpty();
  }

  @Test
  void aCompleteLastRowIsNotFlaggedWhenItsFileGrows() throws IOException {
    String text = "\ufeff" + ROWS.strip().replace("\n", "\r\n");
    for (String version :
        List.of(text, text, text + "\r\n@,2,lab,LOINC,33914-3,2026-03-06,99\r\n")) {
      feed.importText("a.csv", version);
    }
    assertThat(feed.readQuarantine()).isEmpty();
    assertThat(feed.readFactField("@", "value")).containsExactlyInAnyOrder("105", "99");
  }

  @Test
  void aTruncatedNoteFlagsNobody() throws IOException {
    String text =
        createMessage(
            "ORU^R01",
            1,
            "PID|1||@\rOBR|1||o|1|||20260305\rOBX|1|NM|33914-3^^LN||24||||||F\rNTE|1||Called");
    feed.importText("a.hl7", text.substring(0, text.length() - 3)).requireSuccess();
    feed.importText("a.hl7", text).requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("24");
    assertThat(feed.readFactField("@", "details")).containsExactly("Called");
  }

  @Test
  void anOrderThatEndsInItsRouteFlagsNobody() throws IOException {
    String text = createMessage("RDE^O11", 1, "PID|1||@\rORC|NW|@\rRXE||860975^^RXNORM\rRXR|PO");
    feed.importText("a.hl7", text.stripTrailing()).requireSuccess();
    assertThat(feed.readFactField("@", "directions")).containsExactly("PO");
  }

  @Test
  void aValueThatIsCutInsideItsQuotesIsQuarantined() throws IOException {
    feed.importText("a.csv", ROWS.replace("105\n", "\"10"));
    assertThat(feed.readQuarantine()).singleElement().asString().contains("no closing quote");
    assertThat(feed.readJson("/v1/sources/@/unlinked-patients").path("patients")).isEmpty();
    assertThat(feed.admin.find("/v1/members/" + feed.sourceId)).isEmpty();
  }

  /** The same bytes are a complete file whose value is 10. */
  @ParameterizedTest
  @MethodSource("listFiles")
  void aRecordThatMayBeTruncatedLoadsAndHoldsTheWatermarkUntilTheDeclaration(
      String extension, String text) throws IOException {
    Path file = feed.writeFile("a." + extension, text.substring(0, text.length() - 2));
    feed.runCommand("import", "--enroll", file);
    feed.runCommand("import", "--watermark=2026-03-06T00:00:00Z");

    assertThat(feed.readFacts("@")).hasSize(1);
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("a." + extension, "unterminatedFiles", "patientIds");
    assertThat(feed.readWatermark()).isEqualTo("none");

    feed.runCommand("import", "--unterminated-files", file).requireSuccess();
    assertThat(feed.readWatermark()).startsWith("2026-03-06");
  }

  @ParameterizedTest
  @ValueSource(strings = {"value,note\n%s105,Called", "value\n%s\"105\""})
  void aRowWhoseValuesAreCompleteOpensNoItem(String format) throws IOException {
    feed.importText(
            "a.csv",
            "patientId,recordId,type,system,code,validFrom,"
                + format.formatted("@,1,lab,LOINC,33914-3,2026-03-05,"))
        .requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("105");
  }

  @Test
  void aRowThatEndsInItsPatientIdIsNotLoaded() throws IOException {
    feed.importText(
        "a.csv", "recordId,type,system,code,validFrom,patientId\n1,lab,LOINC,33914-3,2026-03-05,@");
    assertThat(feed.readQuarantine()).singleElement().asString().contains("may be truncated");
    assertThat(feed.admin.find("/v1/members/" + feed.sourceId)).isEmpty();
  }

  @Test
  void aStewardWithdrawsTheTruncatedValueOnceTheCompleteFileHasArrived() throws IOException {
    feed.importText("part.csv", ROWS.substring(0, ROWS.length() - 2));
    feed.importText("complete.csv", ROWS);
    String item =
        "/v1/sources/"
            + feed.sourceId
            + "/quarantine/"
            + feed.readQuarantine().getFirst().required("quarantineId").asText();
    List<String> readingIds =
        feed.readJson(item + "/readings")
            .required("readings")
            .valueStream()
            .filter(reading -> reading.at("/facts/0/value").asInt() == 10)
            .map(reading -> reading.required("readingId").asText())
            .toList();

    feed.admin.post(
        item + "/resolution",
        Map.of("reason", "truncated", "choice", "withdraw", "readingIds", readingIds));

    assertThat(feed.readFactField("@", "value")).containsExactly("105");
    assertThat(feed.readQuarantine()).isEmpty();
  }
}
