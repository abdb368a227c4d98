package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Optional FHIR elements that change a fact's subject, its duration or its parts. */
class FhirElementsTest {
  private static final String DRUG = "'medicationCodeableConcept': {'text': 'drug'}, ";
  private static final String RESULT = "'code': {'text': 'K'}, 'effectiveDateTime': '2026', ";

  private final References references = new References();

  @ParameterizedTest
  @CsvSource({
    "self=2 previous=1, false",
    "self=2 previous=1 next=3; self=3 previous=2, false",
    "self=1 next=2; self=2 previous=1 next=3; self=3 previous=2, true",
    "self=1 previous=1, true",
    "self=1 first=1 previous=0, true"
  })
  void aSearchNeedsItsFirstPage(String pages, boolean isComplete) throws IOException {
    for (String links : pages.split("; ", -1)) {
      translateText(
          "{'resourceType': 'Bundle', 'type': 'searchset', 'link': [%s]}"
              .formatted(
                  links
                      .replaceAll("(\\w+)=(\\d)", "{'relation':'$1','url':'O?p=$2'}")
                      .replace(' ', ',')));
    }
    assertThat(references.findDownloadFailure().isEmpty()).isEqualTo(isComplete);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'meta': {'lastUpdated': '2026-03-01T00:00:00Z'} | true
          'meta': {'versionId': '2'}, 'valueInteger': 4 | true
          'issued': '2026-03-01T00:00:00Z' | true
          'meta': {'versionId': '1'}, 'issued': '2026-03-01T00:00:00Z' | false
          """)
  void aLaterVersionRetractsEarlierComponents(String fields, boolean isRetracting)
      throws IOException {
    assertThat(
            translateResource("Observation", RESULT + "'status': 'final', " + fields)
                .observations())
        .filteredOn(row -> row.prefix() != null)
        .hasSize(isRetracting ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "preliminary, Observation/1, 1",
    "cancelled, Observation/1, 0",
    "entered-in-error, urn:uuid:9, 0",
    "cancelled, Observation/2, 1"
  })
  void aCancelledReportFlagsResultsThatAreNotWithdrawn(String status, String url, int errorCount)
      throws IOException {
    assertThat(
            translateText(
                    "{'resourceType': 'Bundle', 'entry': [{'resource': %s}, {'fullUrl': 'urn:uuid:9', 'resource': %s}]}"
                        .formatted(
                            formatResource(
                                "DiagnosticReport",
                                "'status': 'cancelled', 'result': [{'reference': '" + url + "'}]"),
                            formatResource("Observation", RESULT + "'status': '" + status + "'")))
                .errors())
        .hasSize(errorCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'reference': 'Patient/p' | 1 | 0
          'reference': 'Device/d' | 1 | 0
          'reference': 'urn:uuid:1' | 1 | 0
          'reference': 'RelatedPerson/r' | 0 | 0
          'reference': 'urn:uuid:2' | 0 | 0
          'reference': 'Patient/donor' | 0 | 1
          'display': 'Fetus' | 0 | 1
          'reference': 'RelatedPerson/r'}, {'reference': 'Patient/p' | 0 | 1
          """)
  void aResultOfAnotherPersonIsNotThePatients(String focus, int factCount, int errorCount)
      throws IOException {
    Translated result =
        translateText(
            "{'resourceType': 'Bundle', 'entry': [{'resource': %s}, {'fullUrl': 'urn:uuid:2', 'resource': {'resourceType': 'RelatedPerson'}}]}"
                .formatted(
                    formatResource(
                        "Observation", RESULT + "'status': 'final', 'focus': [{" + focus + "}]")));
    assertThat(result.observations()).filteredOn(row -> row.status() == null).hasSize(factCount);
    assertThat(result.errors()).hasSize(errorCount);
  }

  @ParameterizedTest
  @CsvSource({
    "active, 2026-03-01,",
    "active, 2025-01-20, 2025-01-31T00:00:00Z",
    "completed, 2026-03-01, 2025-01-31T00:00:00Z"
  })
  void aDurationDoesNotEndAStatementThatWasActiveAfterIt(
      String status, String assertedDate, @Nullable String expectedEnd) throws IOException {
    assertThat(
            translateResource(
                    "MedicationStatement",
                    DRUG
                        + "'status': '%s', 'dateAsserted': '%s', 'effectiveDateTime': '2025-01-01T00:00:00Z', 'dosage': [{'timing': {'repeat': {'boundsDuration': {'value': 30, 'code': 'd'}}}}]"
                            .formatted(status, assertedDate))
                .getSingleEffective()
                .validTo())
        .isEqualTo(expectedEnd);
  }

  @ParameterizedTest
  @CsvSource({
    "active, String,",
    "relapse, DateTime,",
    "active, DateTime, 2021",
    "resolved, DateTime, 2021"
  })
  void anAbatementThatContradictsTheStatusIsFlagged(
      String status, String type, @Nullable String expectedEnd) throws IOException {
    Translated condition =
        translateResource(
            "Condition",
            "'code': {'text': 'a'}, 'onsetDateTime': '2020', 'clinicalStatus': {'coding': [{'code': '%s'}]}, 'abatement%s': '2021'"
                .formatted(status, type));
    assertThat(condition.observations()).map(Observation::validTo).containsExactly(expectedEnd);
    assertThat(condition.errors()).hasSize(expectedEnd == null ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'valueString': '90' | | 90
          'valueString': '12 weeks' | | 84
          | 'valueQuantity': {'value': 90} | 90
          | 'valueInteger': 90 | 90
          'valueString': 'ninety' | |
          """)
  void aClaimsSupplyIsReadOrRefused(
      @Nullable String information, @Nullable String extension, @Nullable Integer expected)
      throws IOException {
    Translated claim =
        translateClaim(
            "pharmacy",
            "'supportingInfo': [{'category': {'coding': [{'code': 'dayssupply'}]}, %s}], 'item': [{%s, 'quantity': {'value': 1, 'extension': [{'url': 'https://bluebutton.cms.gov/resources/variables/days_suply_num', %s}]}}]"
                .formatted(
                    Objects.toString(information, "'sequence': 1"),
                    formatProduct("NDC", "1"),
                    Objects.toString(extension, "'valueInteger': 0")));
    assertThat(claim.errors()).hasSize(expected == null ? 1 : 0);
    assertThat(claim.observations())
        .map(Observation::daysSupply)
        .isEqualTo(expected == null ? List.of() : List.of(expected));
  }

  @Test
  void anItemsDetailsAreItsIngredientsOrItsServices() throws IOException {
    String items =
        "'item': [{%s, 'detail': [{%s}, {%s, 'subDetail': [{%s}]}]}]"
            .formatted(
                "%s",
                formatProduct("NDC", "2"),
                formatProduct("urn:x", "fee"),
                formatProduct("CPT", "1111F"));

    assertThat(
            translateClaim("pharmacy", items.formatted(formatProduct("urn:x", "compound")))
                .getEffective())
        .extracting(Observation::type, Observation::code)
        .containsExactly(
            tuple("medicationDispense", "compound"),
            tuple("medicationDispense", "2"),
            tuple("claim", "1111F"));
    assertThat(
            translateClaim("professional", items.formatted(formatProduct("CPT", "J1885")))
                .getEffective())
        .extracting(Observation::type, Observation::recordId)
        .containsExactly(
            tuple("claim", "Claim/1/item/1"),
            tuple("claim", "Claim/1/item/1/detail/2/subDetail/1"));
  }

  @Test
  void anInpatientTypeOrClassIsAStay() throws IOException {
    assertThat(
            List.of(
                translateClaim("INPATIENT", "'use': 'claim'"),
                translateResource(
                    "Encounter",
                    "'status': 'in-progress', 'class': {'system': '%s', 'code': 'inpatient'}, 'period': {'start': '2026'}"
                        .formatted(Coding.ACT_CODE))))
        .map(stay -> stay.getSingleEffective().code())
        .containsExactly("IMP", "IMP");
  }

  @ParameterizedTest
  @CsvSource({"HH, IMP, 1", "IMP, EMER, 0", "IMP, IMP, 0", "OBSENC, IMP, 0"})
  void aStayThatOnlyTheClassHistoryHasIsFlagged(String current, String earlier, int errorCount)
      throws IOException {
    Translated encounter =
        translateResource(
            "Encounter",
            "'status': 'in-progress', 'class': {'code': '%s'}, 'period': {'start': '2026'}, 'classHistory': [{'class': {'code': '%s'}}]"
                .formatted(current, earlier));
    assertThat(encounter.observations()).hasSize(1);
    assertThat(encounter.errors()).hasSize(errorCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          tablet | 'frequency': 1, 'period': 1, 'periodUnit': 'd' | false | 90
          tablet | 'period': 8, 'periodUnit': 'h' | false | 30
          tablet | 'frequency': 3, 'period': 1, 'periodUnit': 'wk' | false | 210
          tablet | 'frequency': 1, 'period': 1, 'periodUnit': 'd' | true |
          mg | 'frequency': 1, 'period': 1, 'periodUnit': 'd' | false |
          tablet | 'frequency': 1, 'frequencyMax': 2, 'period': 1, 'periodUnit': 'd' | false |
          tablet | 'frequency': 1, 'period': 1, 'periodUnit': 'd', 'dayOfWeek': ['mon'] | false |
          tablet | 'period': 1, 'periodUnit': 'd', 'when': ['MORN', 'EVE'] | false |
          tablet | 'period': 1, 'periodUnit': 'd', 'boundsDuration': {'value': 7} | false | 7
          """)
  void aFixedDoseDividesAFillsQuantity(
      String unit, String repeat, boolean isAsNeeded, @Nullable Integer expected)
      throws IOException {
    assertThat(
            translateResource(
                    "MedicationDispense",
                    DRUG
                        + "'status': 'completed', 'whenHandedOver': '2026-03-01', 'quantity': {'value': 90, 'code': 'TAB'}, 'dosageInstruction': [{'doseAndRate': [{'doseQuantity': {'value': 1, 'unit': '%s'}}], 'timing': {'repeat': {%s}}, 'asNeededBoolean': %s}]"
                            .formatted(unit, repeat, isAsNeeded))
                .getSingleEffective()
                .daysSupply())
        .isEqualTo(expected);
  }

  @Test
  void aGapBetweenDatesIsInTheSourcesZone() throws IOException {
    String dosage =
        "{'timing': {'repeat': {'boundsPeriod': {'start': '2026-01-%s', 'end': '2026-01-%s'}}}}";
    assertThat(
            translateResource(
                    "MedicationRequest",
                    DRUG
                        + "'status': 'active', 'dosageInstruction': [%s, %s]"
                            .formatted(dosage.formatted("01", "05"), dosage.formatted("20", "25")))
                .getSingleEffective()
                .qualifiers())
        .containsExactly("gap:2026-01-06T06:00:00Z/2026-01-20T06:00:00Z");
  }

  private static String formatProduct(String system, String code) {
    return "'productOrService': {'coding': [{'system': '%s', 'code': '%s'}]}"
        .formatted(system, code);
  }

  private Translated translateClaim(String type, String fields) throws IOException {
    return translateText(
        "{'resourceType': 'Claim', 'id': '1', 'patient': {'reference': 'Patient/p'}, 'status': 'active', 'type': {'coding': [{'code': '%s'}]}, 'billablePeriod': {'start': '2026-03-01'}, %s}"
            .formatted(type, fields));
  }

  private static String formatResource(String type, String fields) {
    return "{'resourceType': '%s', 'id': '1', 'subject': {'reference': 'Patient/p'}, %s}"
        .formatted(type, fields);
  }

  private Translated translateResource(String type, String fields) throws IOException {
    return translateText(formatResource(type, fields));
  }

  private Translated translateText(String text) throws IOException {
    String json = text.replace('\'', '"');
    var reader = new FhirReader(references, true, false, null, ZoneId.of("America/Chicago"));
    reader.readPatients(new BufferedReader(new StringReader(json)), _ -> {});
    return Translated.translateText(reader, json);
  }
}
