package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Codes and timings that change what a stay, a course or a list entry means. */
class ClinicalMeaningTest {
  private static final String DRUG = "'medicationCodeableConcept': {'text': 'oxycodone'}, ";
  private static final String ORDER =
      DRUG + "'intent': 'order', 'authoredOn': '2020-01-01T00:00:00Z', ";

  @ParameterizedTest
  @CsvSource({"exp,died", "20,died", "41,died", "30,notDischarged", "01,", "21,"})
  void aDispositionQualifiesAStayInEveryFormat(String code, @Nullable String expected)
      throws IOException {
    String concept = "{'coding': [{'code': '" + code + "'}]}";
    String period = "{'start': '2026-03-01', 'end': '2026-03-05'}";
    Translated encounter =
        translateResource(
            "Encounter",
            "'status': 'finished', 'class': {'code': 'IMP'}, 'period': %s, 'hospitalization': {'dischargeDisposition': %s}"
                .formatted(period, concept));
    Translated claim =
        translateResource(
            "ExplanationOfBenefit",
            "'status': 'active', 'subType': {'coding': [{'code': 'inpatient'}]}, 'billablePeriod': %s, 'supportingInfo': [{'category': {'coding': [{'code': 'discharge-status'}]}, 'code': %s}]"
                .formatted(period, concept));
    Translated row =
        translateRows(
            """
            BENE_ID|CLM_ID|CLM_LINE_NUM|NCH_WKLY_PROC_DT|CLM_FROM_DT|CLM_ADMSN_DT|NCH_BENE_DSCHRG_DT|PTNT_DSCHRG_STUS_CD|PRNCPAL_DGNS_CD|PRNCPAL_DGNS_VRSN_CD|ICD_DGNS_CD1|ICD_DGNS_VRSN_CD1|ICD_DGNS_E_CD1|ICD_DGNS_E_VRSN_CD1|HCPCS_CD
            b|c|1|20260310|20260301|20260301|20260305|%s|||||||
            """
                .formatted(code));

    assertThat(List.of(encounter, claim, row))
        .allSatisfy(stay ->
            assertThat(stay.getSingleEffective().qualifiers())
                .isEqualTo(expected == null ? null : List.of(expected)));
  }

  @ParameterizedTest
  @CsvSource({
    "https://hospital.example/dispositions,30,Home health,",
    "https://hospital.example/dispositions,20,Expired at home,died",
    "https://www.nubc.org/CodeSystem/PatDischargeStatus,30,Interim,notDischarged"
  })
  void aDispositionNumberNeedsItsSystemOrItsText(
      String system, String code, String display, @Nullable String expected) throws IOException {
    Translated encounter =
        translateResource(
            "Encounter",
            "'status': 'finished', 'class': {'code': 'IMP'}, 'period': {'start': '2026-03-01', 'end': '2026-03-05'}, 'hospitalization': {'dischargeDisposition': {'coding': [{'system': '%s', 'code': '%s', 'display': '%s'}]}}"
                .formatted(system, code, display));

    assertThat(encounter.getSingleEffective().qualifiers())
        .isEqualTo(expected == null ? null : List.of(expected));
  }

  @ParameterizedTest
  @CsvSource({"8P,true", "1P,true", "25,false"})
  void anExclusionModifierNegatesAClaimLine(String modifier, boolean isNegated) throws IOException {
    Translated claim =
        translateResource(
            "ExplanationOfBenefit",
            "'status': 'active', 'item': [{'servicedDate': '2026-03-01', 'productOrService': {'coding': [{'system': 'http://www.ama-assn.org/go/cpt', 'code': '1111F'}]}, 'modifier': [{'coding': [{'code': '%s'}]}]}]"
                .formatted(modifier));
    Translated row =
        translateRows(
            """
            BENE_ID|CLM_ID|LINE_NUM|NCH_WKLY_PROC_DT|CLM_FROM_DT|PRNCPAL_DGNS_CD|PRNCPAL_DGNS_VRSN_CD|ICD_DGNS_CD1|ICD_DGNS_VRSN_CD1|HCPCS_CD|HCPCS_2ND_MDFR_CD|LINE_1ST_EXPNS_DT
            b|c|1|20260310|20260301|||||1111F|%s|20260301
            """
                .formatted(modifier));

    assertThat(List.of(claim, row))
        .map(line -> Boolean.TRUE.equals(line.getSingleEffective().negated()))
        .containsExactly(isNegated, isNegated);
  }

  @ParameterizedTest
  @CsvSource({
    "2020-03-01,gap:2020-01-10T00:00:00Z/2020-03-01T00:00:00Z",
    "2020-01-11,",
    "2020-01-05,"
  })
  void aGapBetweenDosagesIsStated(String secondStart, @Nullable String expected)
      throws IOException {
    String first = formatDosage("2020-01-01", "2020-01-10");
    String second = formatDosage(secondStart, "2020-04-01");
    for (String dosages : List.of(first + "," + second, second + "," + first)) {
      assertThat(
              translateResource(
                      "MedicationRequest",
                      ORDER + "'status': 'active', 'dosageInstruction': [" + dosages + "]")
                  .getSingleEffective()
                  .qualifiers())
          .isEqualTo(expected == null ? null : List.of(expected));
    }
  }

  @ParameterizedTest
  @CsvSource({"2020-01-20,", "2026-03-01,inferredEnd"})
  void anEndThatRestsOnlyOnALateUpdateIsMarked(String updateDate, @Nullable String expected)
      throws IOException {
    assertThat(
            translateResource(
                    "MedicationRequest",
                    ORDER
                        + "'status': 'completed', 'meta': {'lastUpdated': '"
                        + updateDate
                        + "T00:00:00Z'}")
                .getSingleEffective()
                .qualifiers())
        .isEqualTo(expected == null ? null : List.of(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MedicationStatement | 'medicationCodeableConcept': {'coding': [{'code': 'no-known-medications'}]} | 0
          MedicationRequest   | 'medicationCodeableConcept': {'coding': [{'code': '787481004'}]}            | 0
          Condition           | 'code': {'coding': [{'code': 'no-known-problems'}]}                         | 0
          Procedure           | 'code': {'coding': [{'code': 'no-known-procedures'}]}                       | 0
          AllergyIntolerance  | 'code': {'coding': [{'code': 'no-known-allergies'}]}                        | 0
          AllergyIntolerance  | 'code': {'text': 'NKDA'}                                                    | 0
          AllergyIntolerance  | 'code': {'text': 'No known allergies except penicillin'}                    | 1
          AllergyIntolerance  | 'code': {'coding': [{'code': 'no-allergy-info'}]}                           | 1
          """)
  void anEntryForAnEmptyListStatesNoFact(String type, String fields, int expectedCount)
      throws IOException {
    assertThat(translateResource(type, fields).getEffective()).hasSize(expectedCount);
  }

  @Test
  void aDispositionThatASpreadsheetDamagedIsRefused() throws IOException {
    assertThat(
            translateRows(
                    "patientId,recordId,type,system,code,validFrom,disposition\np,1,encounter,ActCode,IMP,2026,20.0\n")
                .errors())
        .singleElement()
        .asString()
        .contains("disposition is '20.0'");
  }

  private static Translated translateRows(String text) throws IOException {
    return Translated.translateText(
        new DelimitedReader(Mapping.readBuiltIn(), null, ZoneOffset.UTC, true, TextEnd.COMPLETE),
        text);
  }

  private static String formatDosage(String startDate, String endDate) {
    return "{'timing': {'repeat': {'boundsPeriod': {'start': '%sT00:00:00Z', 'end': '%sT00:00:00Z'}}}}"
        .formatted(startDate, endDate);
  }

  private static Translated translateResource(String type, String fields) throws IOException {
    String patientField =
        Set.of("AllergyIntolerance", "ExplanationOfBenefit").contains(type) ? "patient" : "subject";
    return Translated.translateText(
        new FhirReader(new References(), true, false, null, null),
        "{'resourceType': '%s', 'id': '1', '%s': {'reference': 'Patient/p'}, %s}"
            .formatted(type, patientField, fields)
            .replace('\'', '"'));
  }
}
