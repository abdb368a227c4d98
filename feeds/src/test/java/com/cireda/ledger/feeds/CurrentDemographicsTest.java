package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record lists a former name and Medicare number beside the current ones, in either order. */
class CurrentDemographicsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "'use': 'old'",
        "'period': {'end': '1984-06-09'}",
        "'use': 'official', 'period': {'end': '1984'}"
      })
  void readsTheCurrentValuesOfAResource(String formerFields) throws IOException {
    List<String> names =
        List.of(
            "{" + formerFields + ", 'family': 'Tarrow', 'given': ['Odile']}",
            "{'use': 'usual', 'family': 'Marsh', 'given': ['Odile']}");
    List<String> numbers =
        List.of(
            "{" + formerFields + ", 'system': 'http://hl7.org/fhir/sid/us-mbi', 'value': 'former'}",
            "{'system': 'http://hl7.org/fhir/sid/us-mbi', 'value': 'current'}");

    assertCurrentValues(readResource("'name': " + names + ", 'identifier': " + numbers));
    assertCurrentValues(
        readResource("'name': " + names.reversed() + ", 'identifier': " + numbers.reversed()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Tarrow^Odile^^^^^M~Marsh^Odile^^^^^L",
        "Marsh^Odile~Tarrow^Odile",
        "Tarrow^Odile^^^^^L^^^^^^19840609~Marsh^Odile^^^^^L"
      })
  void readsTheCurrentValuesOfAMessage(String names) throws IOException {
    assertCurrentValues(readMessage("p~former^^^CMS^MC^^^20230531~current^^^CMS^MC||" + names));
  }

  @Test
  void onlyAWholeVersionRemovesANumber() throws IOException {
    assertThat(readResource("'meta': {'versionId': '2'}").removeNumbers())
        .containsExactly("medicareNumber", "socialSecurityNumber");
    assertThat(
            readResource("'meta': {'versionId': '2', 'tag': [{'code': 'SUBSETTED'}]}")
                .removeNumbers())
        .isNull();
    assertThat(readMessage("p||Marsh^Odile").removeNumbers()).isNull();
    assertThat(readMessage("p||Marsh^Odile" + "|".repeat(14) + "\"\"").removeNumbers())
        .containsExactly("socialSecurityNumber");
  }

  @Test
  void aPatientWithoutVersionMetadataRemovesNoNumber() throws IOException {
    assertThat(readResource("'gender': 'female'").removeNumbers()).isNull();
  }

  @Test
  void anUnreadableMessageHintsAtItsPatient() throws IOException {
    assertThat(readMessage("p~current^^^CMS^MC||Marsh^Odile" + "|".repeat(24) + "N"))
        .extracting(
            PatientStatement::purpose, PatientStatement::name, PatientStatement::medicareNumber)
        .containsExactly("hint", "Odile Marsh", "current");
  }

  private static void assertCurrentValues(PatientStatement statement) {
    assertThat(statement.name()).isEqualTo("Odile Marsh");
    assertThat(statement.medicareNumber()).isEqualTo("current");
    assertThat(statement.aliases())
        .containsExactly(
            new PatientStatement.Alias(null, "former", null),
            new PatientStatement.Alias("Odile Tarrow", null, null));
  }

  private static PatientStatement readResource(String fields) throws IOException {
    return Translated.translateText(
            new FhirReader(new References(), true, false, null, null),
            ("{'resourceType': 'Patient', 'id': 'p', " + fields + "}").replace('\'', '"'))
        .getSinglePatient();
  }

  private static PatientStatement readMessage(String fields) throws IOException {
    return Translated.translateText(
            new Hl7Reader(ZoneId.of("UTC"), false),
            "MSH|^~\\&|APP||||202603051200||ADT^A08|1|P|2.5.1\rPID|1||" + fields + "\r")
        .getSinglePatient();
  }
}
