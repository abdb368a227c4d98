package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The diagnosis of an encounter has its qualifier, and starts near that encounter. */
class EncounterDiagnosesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          encounter-diagnosis | 'recordedDate':'2020-03-01' | 2020-03-01 [encounterDiagnosis] null
          encounter-diagnosis | 'onsetDateTime':'2020-02-20','recordedDate':'2020-03-01' | 2020-02-20 [encounterDiagnosis] null
          encounter-diagnosis | 'onsetDateTime':'2005','recordedDate':'2020-03-01' | 2020-03-01 [encounterDiagnosis] Onset: 2005
          encounter-diagnosis | 'recordedDate':'2020-03-01','clinicalStatus':{'coding':[{'code':'active'}]} | 2020-03-01 [encounterDiagnosis, active] null
          encounter-diagnosis | 'onsetDateTime':'2005','recordedDate':'2020-03-01','abatementDateTime':'2021' | 2005 null null
          encounter-diagnosis | 'meta':{'lastUpdated':'2020-03-01T00:00:00Z'} | 2020-03-01T00:00:00Z null null
          problem-list-item | 'onsetDateTime':'2005','recordedDate':'2020-03-01' | 2005 null null
          encounter-diagnosis problem-list-item | 'recordedDate':'2020-03-01' | 2020-03-01 null null
          """)
  void readsTheCategoryOfACondition(String categories, String fields, String expected)
      throws IOException {
    String json =
        "{'resourceType':'Condition','id':'c','subject':{'reference':'Patient/a'},'code':{'text':'bleed'},'category':[%s],%s}"
            .formatted(
                Stream.of(categories.split(" ", -1))
                    .map("{'coding':[{'code':'%s'}]}"::formatted)
                    .collect(Collectors.joining(",")),
                fields);
    var reader = new FhirReader(new References(), true, false, null, null);

    assertThat(formatFact(Translated.translateText(reader, json.replace('\'', '"'))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "PV1 2=O 19=v 44=20260301 / DG1 3=K92.2 5=20260228; 2026-02-28 [encounterDiagnosis] null",
        "PV1 2=O 19=v 44=20260301 / DG1 3=K92.2 5=2005; 2026-03-05T10:00:00Z [encounterDiagnosis] null",
        "PV1 2=O 19=v 44=20200301 / DG1 3=K92.2 5=20200301; 2020-03-01 [encounterDiagnosis] null",
        "DG1 3=K92.2 5=2005; 2005 null null"
      })
  void readsTheDiagnosisOfAVisit(String segments, String expected) throws IOException {
    assertThat(formatFact(Hl7Notation.translateMessage("ADT^A08", "PID 3=a / " + segments)))
        .isEqualTo(expected);
  }

  private static String formatFact(Translated translated) {
    Observation fact =
        translated.getEffective().stream()
            .filter(other -> "condition".equals(other.type()))
            .findAny()
            .orElseThrow();
    return fact.validFrom() + " " + fact.qualifiers() + " " + fact.details();
  }
}
