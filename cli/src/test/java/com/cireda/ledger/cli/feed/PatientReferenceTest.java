package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.LoadingInputs.createPatient;
import static com.cireda.ledger.cli.feed.LoadingInputs.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** FHIR references that name their patient by an identifier. */
class PatientReferenceTest {
  private static final String LOGICAL =
      "'identifier': {'system': 'https://a.example/mrn', 'value': 'M 7'}";

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'reference': 'Patient?identifier=https://a.example/mrn|M 7'",
        "'reference': 'Patient?identifier=https%3A%2F%2Fa.example%2Fmrn%7CM%207'",
        "'reference': 'Patient?identifier=M%207'",
        "'reference': 'Patient?_id=@'",
        "'type': 'Patient', " + LOGICAL,
        LOGICAL
      })
  void aReferenceFindsAPatientOfItsImport(String subject) throws IOException {
    feed.importText("a.ndjson", formatResult(subject) + formatPatient("@")).requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("24");
  }

  @Test
  void aReferenceFindsAPatientOfAnEarlierImport() throws IOException {
    feed.importText("patients.ndjson", formatPatient("@")).requireSuccess();
    feed.importText("results.ndjson", formatResult(LOGICAL)).requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("24");
  }

  @Test
  void aResultThatPrecedesItsPatientCanBeReplayed() throws IOException {
    feed.importText("results.ndjson", formatResult(LOGICAL));
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("holdsWatermark", "import that Patient");

    feed.importText("patients.ndjson", formatPatient("@"));
    feed.runCommand("quarantine replay").requireSuccess();
    assertThat(feed.readFactField("@", "value")).containsExactly("24");
  }

  @Test
  void anIdentifierOfTwoPatientsFlagsBoth() throws IOException {
    feed.importText("a.ndjson", formatPatient("@a") + formatPatient("@b") + formatResult(LOGICAL));
    assertThat(feed.readQuarantine().getFirst().required("patientIds"))
        .map(JsonNode::asText)
        .contains(feed.sourceId + "a", feed.sourceId + "b");
  }

  @Test
  void anIdentifierThatWasRemovedFromItsPatientDoesNotMatch() throws IOException {
    feed.importText("wrong.ndjson", formatPatient("@")).requireSuccess();
    feed.importText("corrected.ndjson", formatPatient("@").replace("M 7", "M 8")).requireSuccess();

    feed.importText("results.ndjson", formatResult(LOGICAL));

    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readQuarantine()).singleElement().asString().contains("holdsWatermark");
  }

  @Test
  void anIdentifierOfAnotherSystemDoesNotMatch() throws IOException {
    feed.importText(
        "a.ndjson", formatPatient("@") + formatResult(LOGICAL.replace("a.example", "b.example")));
    assertThat(feed.readFacts("@")).isEmpty();
    assertThat(feed.readQuarantine()).hasSize(1);
  }

  private static String formatResult(String subject) {
    return createResult("1", "SUBJECT", 24)
        .replace("\"reference\": \"SUBJECT\"", subject.replace('\'', '"'));
  }

  private static String formatPatient(String id) {
    return createPatient(id, "Ann Lee", "1958-03-04")
        .replace("\"name\"", LOGICAL.replace("{", "[{").replace('\'', '"') + "], \"name\"");
  }
}
