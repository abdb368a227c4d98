package com.cireda.ledger.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.load.ExportWatermark;
import com.cireda.ledger.feeds.load.ImportPlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FhirReaderTest {
  private static final String DRUG =
      "{'coding': [{'system': 'urn:x', 'code': 'x'}, {'system': '"
          + Coding.RXNORM
          + "', 'code': '860975'}]}";
  private static final String RESULT =
      "'code': {'coding': [{'system': 'http://loinc.org', 'code': '33914-3'}]}, 'effectiveDateTime': '2026-03-05T09:00:00-05:00', ";

  @TempDir Path directory;

  private static Translated translateText(String text, boolean lineDelimited) throws IOException {
    String json = text.replace('\'', '"');
    var reader =
        new FhirReader(
            new References().addBaseUrl("https://ehr.example/fhir/"),
            lineDelimited,
            false,
            null,
            null);
    reader.readPatients(new BufferedReader(new StringReader(json)), _ -> {});
    return Translated.translateText(reader, json);
  }

  private static Translated readLines(String... lines) throws IOException {
    return translateText(String.join("\n", lines), true);
  }

  private static String createResource(String type, String fields) {
    return "{'resourceType': '%s', 'id': 'r', '%s': {'reference': 'Patient/p'}, %s}"
        .formatted(
            type,
            type.equals("Claim") || type.startsWith("Allergy") ? "patient" : "subject",
            fields);
  }

  @Test
  void resolvesForwardReferencesIntoAReplayableRecord() throws IOException {
    Translated bundle =
        translateText(
            """
            {'entry': [
              {'fullUrl': 'urn:uuid:1', 'resource': {'resourceType': 'MedicationDispense', 'status': 'completed', 'subject': {'reference': 'urn:uuid:2'},
               'medicationReference': {'reference': 'urn:uuid:3'}, 'whenHandedOver': '2026-03', 'daysSupply': {'value': 2, 'code': 'wk'}}},
              {'fullUrl': 'urn:uuid:2', 'resource': {'resourceType': 'Patient', 'id': 'p', 'name': [{'given': ['Jo'], 'family': 'Doe'}], 'gender': 'female', 'birthDate': '1950-01-02'}},
              {'fullUrl': 'urn:uuid:3', 'resource': {'resourceType': 'Medication', 'code': %s}},
              {'resource': {'resourceType': 'Goal'}}
            ], 'resourceType': 'Bundle'}\
            """
                .formatted(DRUG),
            false);
    assertThat(bundle.getSingleEffective())
        .extracting(
            Observation::patientId,
            Observation::recordId,
            Observation::code,
            Observation::validFrom,
            Observation::daysSupply)
        .containsExactly("p", "MedicationDispense/1", "860975", "2026-03", 14);
    assertThat(bundle.instructions()).contains(new Instruction.Unsupported("Goal"));
    assertThat(bundle.getSinglePatient())
        .extracting(PatientStatement::name, PatientStatement::birthDate, PatientStatement::sex)
        .containsExactly("Jo Doe", "1950-01-02", "female");
    assertThat(translateText(bundle.contents().getFirst(), false).observations())
        .isEqualTo(bundle.observations());
  }

  @Test
  void aFactReplacesWhatAnEarlierReleaseReadFromItsResource() throws IOException {
    Observation allergy =
        readLines(
                createResource(
                    "AllergyIntolerance",
                    "'code': {'text': 'Peanut'}, 'category': ['food'], 'recordedDate': '2026'"))
            .getSingleEffective();

    assertThat(allergy)
        .extracting(Observation::code, Observation::qualifiers)
        .containsExactly("Peanut", List.of("nonDrug"));
    assertThat(allergy.earlierReading()).isEqualTo(new Observation.EarlierReading(null, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Observation | 'status': 'final', 'effectivePeriod': {'end': '2026-03-05'}, 'issued': '2026-04-01T00:00:00Z'
          Observation | 'status': 'final', 'effectiveTiming': {'event': ['2026-03-06', '2026-03-05']}, 'issued': '2026-04-01T00:00:00Z'
          Observation | 'status': 'final', 'effectiveTiming': {'repeat': {'boundsPeriod': {'start': '2026-03-05'}}}, 'issued': '2026-04-01T00:00:00Z'
          Condition | 'onsetPeriod': {'end': '2026-03-05'}, 'recordedDate': '2026-04-01'
          AllergyIntolerance | 'onsetPeriod': {'end': '2026-03-05'}, 'recordedDate': '2026-04-01'
          Procedure | 'status': 'completed', 'performedPeriod': {'end': '2026-03-05'}
          MedicationStatement | 'status': 'completed', 'effectivePeriod': {'end': '2026-03-05'}, 'dateAsserted': '2026-04-01'
          MedicationStatement | 'status': 'active', 'effectivePeriod': {'end': '2026-04-01'}, 'dateAsserted': '2026-03-05'
          """)
  void aStatedTimeWithoutAStartPrecedesTheTimeOfRecording(String type, String fields)
      throws IOException {
    String code = type.startsWith("Medication") ? "medicationCodeableConcept" : "code";

    assertThat(
            readLines(createResource(type, "'" + code + "': " + DRUG + ", " + fields))
                .getSingleEffective()
                .validFrom())
        .isEqualTo("2026-03-05");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Observation | 'status': 'final', 'effectivePeriod': {'end': '2026-03-05'}, 'issued': '2026-04-01T00:00:00Z' | 2026-04-01T00:00:00Z
          Observation | 'status': 'final', 'effectiveDateTime': '2026-03-05', 'issued': '2026-04-01T00:00:00Z' |
          Condition | 'onsetPeriod': {'end': '2026-03-05'}, 'recordedDate': '2026-04-01' | 2026-04-01
          AllergyIntolerance | 'onsetPeriod': {'end': '2026-03-05'} | 1900-01-01
          """)
  void aRowStatesTheStartThatEarlierReleasesRead(
      String type, String fields, @Nullable String expectedStart) throws IOException {
    assertThat(
            readLines(createResource(type, "'code': " + DRUG + ", " + fields))
                .getSingleEffective()
                .earlierReading())
        .isEqualTo(new Observation.EarlierReading(null, null, expectedStart));
  }

  @Test
  void aRelapseHasTheRevisionOfAnEndedCondition() throws IOException {
    String fields =
        "'code': {'text': 'a'}, 'meta': {'lastUpdated': '2026-03-05T00:00:00Z'}, 'onsetDateTime': '2026-01-01', 'abatementDateTime': '2026-02-01', 'clinicalStatus': {'coding': [{'code': '%s'}]}";

    Observation relapse =
        readLines(createResource("Condition", fields.formatted("relapse")))
            .observations()
            .getFirst();

    assertThat(relapse.validTo()).isNull();
    assertThat(relapse.revision())
        .isEqualTo(
            readLines(createResource("Condition", fields.formatted("resolved")))
                .getSingleEffective()
                .revision());
  }

  @Test
  void undatedDeathIsNotTreatedAsLiving() throws IOException {
    assertThat(
            readLines("{'resourceType': 'Patient', 'id': 'p', 'deceasedBoolean': true}")
                .getSinglePatient()
                .vitalStatus())
        .isEqualTo("deceased");
  }

  @Test
  void ordersVersionsByLastUpdatedAndThenByStatus() throws IOException {
    String first =
        createResource("Observation", RESULT + "'status': 'final', 'valueQuantity': {'value': 60}");
    String corrected =
        createResource(
            "Observation",
            RESULT + "'status': 'corrected', 'valueQuantity': {'value': 15, 'comparator': '<'}");
    String withdrawn = createResource("Observation", "'status': 'entered-in-error'");
    assertThat(readLines(corrected, first).getSingleEffective())
        .extracting(Observation::value, Observation::comparator, Observation::validFrom)
        .containsExactly(new BigDecimal(15), "<", "2026-03-05T14:00:00Z");
    assertThat(readLines(withdrawn, corrected).getEffective()).isEmpty();
    assertThat(
            readLines(
                    first.replace(
                        "'status'", "'meta': {'lastUpdated': '2026-03-06T00:00:00Z'}, 'status'"),
                    withdrawn)
                .getSingleEffective()
                .value())
        .hasToString("60");
  }

  @ParameterizedTest
  @CsvSource({
    "active,false,,",
    "stopped,false,,true",
    "stopped,true,2026-03-06T00:00:00Z,",
    "completed,true,2026-04-05T00:00:00Z,"
  })
  void anEndedOrderNeverStaysOpen(
      String status, boolean dated, String expectedEnd, Boolean expectedNegated)
      throws IOException {
    String meta = dated ? ", 'meta': {'lastUpdated': '2026-03-06T00:00:00Z'}" : "";
    Observation order =
        readLines(
                createResource(
                    "MedicationRequest",
                    "'status': '"
                        + status
                        + "', 'authoredOn': '2026-01-01', 'medicationCodeableConcept': "
                        + DRUG
                        + meta))
            .getSingleEffective();
    assertThat(order)
        .extracting(Observation::validTo, Observation::negated)
        .containsExactly(expectedEnd, expectedNegated);
  }

  @Test
  void readsTheDirectionsAndPrescriberOfAnOrder() throws IOException {
    String fields =
        "'status': 'active', 'authoredOn': '2026-01-01', 'requester': {'display': 'Dr. Okafor'}, 'dosageInstruction': [{'text': 'Twice daily'}], 'medicationCodeableConcept': ";
    assertThat(readLines(createResource("MedicationRequest", fields + DRUG)).getSingleEffective())
        .extracting(Observation::directions, Observation::prescriber)
        .containsExactly("Twice daily", "Dr. Okafor");
  }

  @ParameterizedTest
  @CsvSource({"not-done,true", "stopped,true", "completed,"})
  void procedureThatWasNotCompletedIsNegated(String status, Boolean expectedNegated)
      throws IOException {
    String fields =
        "'status': '%s', 'performedDateTime': '2026', 'code': %s".formatted(status, DRUG);
    assertThat(readLines(createResource("Procedure", fields)).getSingleEffective().negated())
        .isEqualTo(expectedNegated);
  }

  @Test
  void resolvesAnAbsoluteMedicationReference() throws IOException {
    Translated result =
        readLines(
            createResource(
                "MedicationStatement",
                "'status': 'active', 'dateAsserted': '2026', 'medicationReference': {'reference': 'https://ehr.example/fhir/Medication/m'}"),
            "{'resourceType': 'Medication', 'id': 'm', 'code': " + DRUG + "}");
    assertThat(result.getSingleEffective().code()).isEqualTo("860975");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clinicalStatus", "verificationStatus"})
  void quarantinesAProblemWithAnUnknownStatus(String element) throws IOException {
    String fields =
        "'code': %s, 'recordedDate': '2020', '%s': {'coding': [{'code': 'ruled out'}]}"
            .formatted(DRUG, element);
    Translated result = readLines(createResource("Condition", fields));
    assertThat(result.observations()).isEmpty();
    assertThat(result.errors()).singleElement().asString().contains(element);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          MedicationAdministration; 'status': 'completed'; is not read
          DiagnosticReport; 'contained': [{'resourceType': 'Observation'}]; is not read
          MedicationDispense; 'status': 'completed', 'quantity': {'value': -90}; quantity is -90
          Condition; 'meta': {'security': [{'code': 'HTEST'}]}; test data
          """)
  void quarantinesWhatItMustNotLoadOrSkip(String type, String fields, String cause)
      throws IOException {
    Translated result = readLines(createResource(type, fields));
    assertThat(result.observations()).isEmpty();
    assertThat(result.errors()).singleElement().asString().contains(cause);
  }

  @Test
  void distinguishesRefutedFromResolved() throws IOException {
    String allergy =
        "'code': " + DRUG + ", 'recordedDate': '2020-01-01', '%s': {'coding': [{'code': '%s'}]}";
    assertThat(
            readLines(
                    createResource(
                        "AllergyIntolerance", allergy.formatted("verificationStatus", "refuted")))
                .getSingleEffective()
                .negated())
        .isTrue();
    assertThat(
            readLines(
                    createResource(
                        "AllergyIntolerance", allergy.formatted("clinicalStatus", "resolved")))
                .getSingleEffective())
        .extracting(Observation::negated, Observation::validTo)
        .containsExactly(null, "2020-01-01");
  }

  @Test
  void readsAPharmacyClaimAsAFillAndRetractsItWhenCancelled() throws IOException {
    String claim =
        createResource(
            "Claim",
            "'status': 'active', 'type': {'coding': [{'code': 'pharmacy'}]}, 'supportingInfo': [{'category': {'coding': [{'code': 'dayssupply'}]}, 'valueQuantity': {'value': 90}}], 'item': [{'servicedDate': '2026-03-05', 'productOrService': "
                + DRUG
                + "}]");
    assertThat(readLines(claim).getSingleEffective())
        .extracting(Observation::type, Observation::daysSupply)
        .containsExactly("medicationDispense", 90);
    assertThat(readLines(claim.replace("active", "cancelled"), claim).getEffective()).isEmpty();
  }

  @Test
  void namesTheLineAndCauseOfEachBadResource() throws IOException {
    String valid =
        createResource("Observation", RESULT + "'status': 'final', 'valueQuantity': {'value': 60}");
    Translated result =
        readLines(
            valid.substring(0, 40),
            "",
            valid.replace("valueQuantity", "ValueQuantity"),
            valid.replace("-05:00", ""),
            valid.replace("Patient/p", "urn:uuid:9"),
            valid.replace("Observation", "observation"),
            valid);
    assertThat(result.observations()).hasSize(1);
    assertThat(result.errors())
        .satisfiesExactly(
            error -> assertThat(error).startsWith("1: not FHIR JSON"),
            error -> assertThat(error).startsWith("3: ").contains("ValueQuantity"),
            error -> assertThat(error).startsWith("4: ").contains("no UTC offset"),
            error -> assertThat(error).startsWith("5: ").contains("urn:uuid:9"),
            error -> assertThat(error).startsWith("6: ").contains("not in FHIR R4"));
    assertThatThrownBy(() ->
            translateText("{'resourceType': 'Bundle', 'entry': [\n{'resource': " + valid, false))
        .hasMessageStartingWith("line 2: not FHIR JSON");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'modifierExtension': [{'url': 'urn:x', 'valueBoolean': true}]; modifierExtension 'urn:x'
          'dosage': [{'modifierExtension': [{'url': 'urn:x', 'valueBoolean': true}]}]; modifierExtension 'urn:x'
          'implicitRules': 'urn:x'; implicitRules 'urn:x'
          """)
  void quarantinesAResourceWithAnUnknownModifier(String field, String cause) throws IOException {
    Translated result =
        readLines(
            createResource(
                "MedicationStatement",
                "'status': 'active', 'dateAsserted': '2026', 'medicationCodeableConcept': %s, %s"
                    .formatted(DRUG, field)));
    assertThat(result.observations()).isEmpty();
    assertThat(result.errors()).singleElement().asString().contains(cause);
  }

  @Test
  void aManifestPromisesAWatermarkOnlyForACompleteExport() throws IOException {
    Path manifest = directory.resolve("manifest.json");
    String complete =
        """
        {"transactionTime": "2026-03-05T00:00:00Z", "output": [{"url": "https://export.example/a/1?signature=x/y", "count": 1}], "error": []}\
        """;
    Callable<ImportPlan> planner = () -> ImportPlan.create(List.of(manifest), null, UTF_8);
    Files.writeString(manifest, complete);
    assertThatThrownBy(planner::call)
        .hasMessageContaining("lists '1', which is not in its directory");
    Files.writeString(directory.resolve("1"), "");
    assertThatThrownBy(planner::call)
        .hasMessageContaining("1 has 0 resources, but the manifest's count is 1");
    Files.writeString(directory.resolve("1"), "{}\n");
    assertThat(
            ExportWatermark.of(
                    ImportPlan.create(List.of(manifest), null, UTF_8),
                    new Source("clinic", null, null, null, true, null, null),
                    Instant.MIN)
                .time())
        .isEqualTo("2026-03-05T00:00:00Z");
    for (String field : List.of("error", "outcome")) {
      Files.writeString(
          manifest,
          complete
              .replace("[]", "[{\"url\": \"errors\"}]")
              .replace("\"error\"", '"' + field + '"'));
      assertThat(
              ExportWatermark.of(
                      ImportPlan.create(List.of(manifest), null, UTF_8),
                      new Source("clinic", null, null, null, true, null, null),
                      Instant.MIN)
                  .time())
          .as(field)
          .isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'doseAndRate': [{'doseQuantity': {'value': 24, 'unit': 'units'}}], 'timing': {'repeat': {'frequency': 1, 'period': 1, 'periodUnit': 'd', 'when': ['MORN']}}} | 24 units, once every 1 d, when: MORN
          {'text': 'Take 2 daily', 'doseAndRate': [{'doseQuantity': {'value': 2.0}}], 'timing': {'repeat': {'frequency': 1}}} | Take 2 daily (dose 2, once)
          {'text': 'Inject at 8 pm', 'doseAndRate': [{'doseQuantity': {'value': 8, 'unit': 'units'}}]} | Inject at 8 pm (8 units)
          {'text': 'Inject 10 units', 'doseAndRate': [{'doseQuantity': {'value': 10, 'unit': 'units'}}], 'timing': {'code': {'text': 'QAM'}}} | Inject 10 units (QAM)
          {'text': '5 mg oral BID', 'doseAndRate': [{'doseQuantity': {'value': 5, 'unit': 'mg'}}], 'route': {'text': 'Oral'}, 'timing': {'code': {'text': 'BID'}}} | 5 mg oral BID
          {'text': 'Inject 28 units', 'doseAndRate': [{'doseQuantity': {'value': 8, 'unit': 'units'}}]} | Inject 28 units (8 units)
          {'text': '1 every 4 hours', 'asNeededCodeableConcept': {'text': 'pain'}} | 1 every 4 hours (as needed for pain)
          {'text': '1 PRN pain', 'asNeededCodeableConcept': {'text': 'Pain'}} | 1 PRN pain
          {'text': 'Daily', 'asNeededBoolean': false} | Daily
          {'text': 'Hourly', 'maxDosePerPeriod': {'numerator': {'value': 3, 'unit': 'g'}, 'denominator': {'value': 24, 'unit': 'h'}}} | Hourly (at most 3 g per 24 h)
          {'text': 'One', 'timing': {'repeat': {'dayOfWeek': ['mon', 'thu']}}, 'additionalInstruction': [{'text': 'With food'}]} | One (on mon and thu, With food)
          {'sequence': 2, 'doseAndRate': [{'doseRange': {'low': {'value': 1}, 'high': {'value': 3}}}]}, {'sequence': 1, 'text': '6 daily'} | 6 daily; dose 1 to 3
          """)
  void readsEveryPartOfADosage(String dosages, String expectedDirections) throws IOException {
    String fields =
        "'status': 'active', 'authoredOn': '2026-01-01', 'dosageInstruction': [%s], 'medicationCodeableConcept': %s"
            .formatted(dosages, DRUG);
    assertThat(
            readLines(createResource("MedicationRequest", fields))
                .getSingleEffective()
                .directions())
        .isEqualTo(expectedDirections);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'valueRatio': {'numerator': {'value': 1}, 'denominator': {'value': 640}} | 1:640 null
          'valueRange': {'low': {'value': 50}, 'high': {'value': 100, 'unit': '/HPF'}} | 50 to 100 /HPF null
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': 'urn:iso:std:iso:11073:10101', 'code': '263904'} | 112 lb
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': 'http://unitsofmeasure.org', 'code': '[lb_av]'} | 112 [lb_av]
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': 'https://unitsofmeasure.org', 'code': '[lb_av]'} | 112 [lb_av]
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': 'urn:oid:2.16.840.1.113883.6.8', 'code': '[lb_av]'} | 112 [lb_av]
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': '2.16.840.1.113883.6.8', 'code': '[lb_av]'} | 112 [lb_av]
          'valueQuantity': {'value': 112, 'unit': 'lb', 'system': 'UCUM', 'code': '[lb_av]'} | 112 [lb_av]
          'valueCodeableConcept': {'coding': [{'code': 'OTH', 'display': 'other'}], 'text': 'E. coli'} | E. coli; other null
          """)
  void readsEveryTypeOfValue(String value, String expectedValueAndUnit) throws IOException {
    String fields =
        "'status': 'final', 'effectiveDateTime': '2026-01-01', 'code': {'text': 'Test'}, " + value;
    Observation result = readLines(createResource("Observation", fields)).getSingleEffective();
    assertThat(result.value() + " " + result.unit()).isEqualTo(expectedValueAndUnit);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'code': {'coding': [{'code': 'UNK', 'display': 'unknown'}], 'text': 'Latex'} | Latex; unknown
          'code': {'coding': [{'code': '1', 'display': 'Latex'}], 'text': 'LATEX'} | Latex
          'code': {'coding': [{'code': '1', 'display': 'Drug allergy'}]}, 'reaction': [{'substance': {'text': 'Codeine'}, 'manifestation': [{'text': 'Rash'}]}] | Codeine; Drug allergy
          """)
  void keepsTheTextThatNamesAnAllergen(String fields, String expectedDisplay) throws IOException {
    String allergy =
        "{'resourceType': 'AllergyIntolerance', 'id': 'a', 'patient': {'reference': 'Patient/p'}, %s}"
            .formatted(fields);
    assertThat(readLines(allergy).getSingleEffective().display()).isEqualTo(expectedDisplay);
  }

  @ParameterizedTest
  @CsvSource({"onsetDateTime, unknownEnd", "abatementDateTime,"})
  void marksTheEndOfAConditionThatIsOnlyItsLastUpdate(String element, String expectedQualifier)
      throws IOException {
    String fields =
        "'code': {'text': 'Hospice'}, 'clinicalStatus': {'coding': [{'code': 'resolved'}]}, '%s': '2021-01-01', 'meta': {'lastUpdated': '2026-01-01T00:00:00Z'}"
            .formatted(element);
    assertThat(readLines(createResource("Condition", fields)).getSingleEffective().qualifiers())
        .isEqualTo(expectedQualifier == null ? null : List.of(expectedQualifier));
  }

  @Test
  void readsThePeriodOfAProcedure() throws IOException {
    String fields =
        "'status': '%s', 'code': {'text': 'Hospice'}, 'performedPeriod': {'start': '2026-01-01'%s}";
    assertThat(
            readLines(
                    createResource(
                        "Procedure", fields.formatted("completed", ", 'end': '2026-02-01'")))
                .getSingleEffective()
                .validTo())
        .isEqualTo("2026-02-01");
    assertThat(
            readLines(createResource("Procedure", fields.formatted("in-progress", "")))
                .getSingleEffective()
                .qualifiers())
        .containsExactly("ongoing");
  }

  @Test
  void keepsTheScheduleThatADosageTextLacks() throws IOException {
    String fields =
        "'status': 'active', 'authoredOn': '2026-01-01', 'dosageInstruction': [{'text': 'Inject 10 units', 'timing': {'code': {'text': 'QHS'}}}], 'medicationCodeableConcept': "
            + DRUG;
    assertThat(
            readLines(createResource("MedicationRequest", fields))
                .getSingleEffective()
                .directions())
        .as("the directions have the schedule")
        .contains("QHS");
  }

  @Test
  void readsTheUnitCodeUnderTheOidOfUcum() throws IOException {
    String fields =
        RESULT
            + "'status': 'final', 'valueQuantity': {'value': 6.8, 'unit': 'millimole per liter', 'system': 'urn:oid:2.16.840.1.113883.6.8', 'code': 'mmol/L'}";
    assertThat(readLines(createResource("Observation", fields)).getSingleEffective().unit())
        .as("the unit is the UCUM code")
        .isEqualTo("mmol/L");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          AllergyIntolerance | 'criticality': 'high', 'reaction': [{'manifestation': [{'text': 'Anaphylaxis'}, {'text': 'Hives'}], 'severity': 'severe'}] | Anaphylaxis, Hives (severe); Criticality high
          AllergyIntolerance | 'type': 'intolerance', 'verificationStatus': {'coding': [{'code': 'unconfirmed'}]}, 'note': [{'text': 'As a child'}] | Intolerance; Unconfirmed; As a child
          AllergyIntolerance | 'type': 'allergy' |
          Observation | 'status': 'preliminary', 'interpretation': [{'coding': [{'code': 'HH'}]}], 'referenceRange': [{'low': {'value': 3.5}, 'high': {'value': 5.1}}] | Preliminary; Critical high; Reference 3.5 to 5.1
          Observation | 'status': 'final', 'dataAbsentReason': {'text': 'Clotted'}, 'note': [{'text': 'Recollect'}] | No value: Clotted; Recollect
          Observation | 'status': 'final', 'interpretation': [{'text': 'Low'}], 'component': [{'code': {'text': 'Part'}, 'interpretation': [{'text': 'High'}]}] | High
          Observation | 'status': 'final' |
          MedicationRequest | 'status': 'active', 'authoredOn': '2026', 'note': [{'text': 'Hold if dizzy'}] | Hold if dizzy
          MedicationStatement | 'status': 'active', 'dateAsserted': '2026', 'note': [{'text': 'Takes half'}] | Takes half
          MedicationDispense | 'status': 'completed', 'whenHandedOver': '2026', 'note': [{'text': 'Partial fill'}] | Partial fill
          """)
  void keepsWhatQualifiesAFact(String type, String fields, String expectedDetails)
      throws IOException {
    String subject =
        switch (type) {
          case "AllergyIntolerance" -> "'code': " + DRUG + ", ";
          case "Observation" -> RESULT;
          default -> "'medicationCodeableConcept': " + DRUG + ", ";
        };
    assertThat(readLines(createResource(type, subject + fields)).getEffective().getLast().details())
        .isEqualTo(expectedDetails);
  }

  @Test
  void theLastUpdateOfAResolvedConditionIsNotItsStatedEnd() throws IOException {
    String fields =
        "'code': {'text': 'Hospice'}, 'clinicalStatus': {'coding': [{'code': 'resolved'}]}, 'onsetDateTime': '2021-01-01', 'meta': {'lastUpdated': '2026-01-01T00:00:00Z'}";
    Observation condition = readLines(createResource("Condition", fields)).getSingleEffective();
    assertThat(condition.qualifiers() == null && "2026-01-01T00:00:00Z".equals(condition.validTo()))
        .as("lastUpdated is not stored as a stated end")
        .isFalse();
  }
}
