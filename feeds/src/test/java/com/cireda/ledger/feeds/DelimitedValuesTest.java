package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelimitedValuesTest {
  @Test
  void anUnknownKeyOfAMappingIsNamedWithTheAllowedOnes(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("m.yaml"),
            "layouts:\n  - name: m\n    patientId: $Id\n    patient: {name: $Name, birthDate: $Born, branch: $Branch}\n");

    assertThatThrownBy(() -> Mapping.read(file))
        .hasMessageContaining("unknown key 'branch'; expected one of [birthDate, deceasedAt,");
  }

  private static final String FACT_HEADER =
      "patientId,recordId,type,system,code,validFrom,validTo,qualifiers\n";
  private static final String CLAIM_HEADER =
      "BENE_ID,CLM_ID,NCH_WKLY_PROC_DT,LINE_NUM,HCPCS_CD,ICD_DGNS_CD1,ICD_DGNS_VRSN_CD1,PRNCPAL_DGNS_CD,PRNCPAL_DGNS_VRSN_CD,CLM_FROM_DT,LINE_1ST_EXPNS_DT\n";
  private static final String PATIENT_HEADER =
      "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_SEX_IDENT_CD,BENE_BIRTH_DT\n";

  private static Translated translateText(@Nullable String dateFormat, String text)
      throws IOException {
    return Translated.translateText(
        new DelimitedReader(
            Mapping.readBuiltIn(), dateFormat, ZoneOffset.UTC, false, TextEnd.COMPLETE),
        text);
  }

  @Test
  void aTwoDigitBirthYearIsReadOnlyIfOneCenturyIsPossible() throws IOException {
    int year = LocalDate.now(ZoneOffset.UTC).getYear();
    String row = PATIENT_HEADER + "p,Jo,Doe,2,03/04/%02d\n";

    assertThat(
            translateText("MM/dd/yy", row.formatted((year - 79) % 100))
                .getSinglePatient()
                .birthDate())
        .isEqualTo((year - 79) + "-03-04");
    assertThat(translateText("MM/dd/yy", row.formatted((year - 2) % 100)).errors())
        .singleElement()
        .asString()
        .contains("four digits");
  }

  @Test
  void aTwelveHourFormatWithoutAmOrPmIsRefused() {
    assertThatThrownBy(() ->
            translateText("MM/dd/yyyy hh:mm", FACT_HEADER + "p,1,lab,L,K,03/05/2026 11:30,,\n"))
        .hasMessageContaining("AM and PM");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "\\N", "#N/A", "N/A", "#REF!", "NaN", "None"})
  void theMarkOfAMissingValueIsNoIdentifier(String mark) throws IOException {
    Translated translated =
        translateText(
            null, FACT_HEADER + "p,%s,lab,L,K,2026,,\n%1$s,1,lab,L,K,2026,,\n".formatted(mark));

    assertThat(translated.observations()).isEmpty();
    assertThat(translated.errors()).hasSize(2).allMatch(error -> error.contains("missing value"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=\"0123\"", "'0123", "0123\u00a0", " \"0123\"", "\u200b0123"})
  void aPatientIdLosesWhatASpreadsheetPutsAroundIt(String cell) throws IOException {
    assertThat(
            translateText(null, FACT_HEADER + cell + ",1,lab,L,K,2026,,\n")
                .getSingleEffective()
                .patientId())
        .isEqualTo("0123");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anAdjacentLineOrVersionKeepsItsOwnDiagnosis(int secondLine) throws IOException {
    String rows =
        "p,c,2026-03-02,1,99213,I10\np,c,2026-03-02,%d,99213,Z880\n".formatted(secondLine);

    assertThat(translateClaims(rows).getEffective()).map(Observation::code).contains("I10", "Z880");
  }

  @Test
  void linesOfOneVersionWithDifferentActionsAreQuarantined() throws IOException {
    String text =
        CLAIM_HEADER.replace("\n", ",DML_IND\n")
            + "p,c,2026-03-02,1,99213,I10,0,,0,2026,2026,INSERT\np,c,2026-03-02,2,99214,I10,0,,0,2026,2026,UPDATE\n";

    assertThat(translateText(null, text).errors())
        .singleElement()
        .asString()
        .contains("another action");
  }

  @Test
  void aFileIsNotReadByASmallerLayoutThanItsOwn(@TempDir Path directory) throws IOException {
    var reader =
        createReader(
            directory,
            """
            - {name: roster, patientId: $Member, patient: {name: [$Name], birthDate: $Born}}
            - name: fills
              patientId: $Member
              recordId: $Rx
              patient: {name: [$Name], birthDate: $Born}
              facts: [{type: medicationDispense, system: L, code: $Drug, validFrom: $Filled, daysSupply: $Days}]
            """);
    String text = "Member,Name,Born,Rx,Drug,Filled,Days\np,Jo Lee,1950-02-03,1,D,2026-03-01,30\n";

    assertThat(Translated.translateText(reader, text).getEffective()).hasSize(1);
    assertThatThrownBy(() -> Translated.translateText(reader, text.replace("Days", "Days Supply")))
        .hasMessageContaining("closest to layout fills, but has no column Days");
    assertThat(
            Translated.translateText(reader, "Member,Name,Born\np,Jo Lee,1950-02-03\n")
                .getSinglePatient()
                .birthDate())
        .isEqualTo("1950-02-03");
  }

  @Test
  void numberedColumnsMayHaveLeadingZeros(@TempDir Path directory) throws IOException {
    var reader =
        createReader(
            directory,
            """
            - {name: claims, patientId: $Member, recordId: $Claim, facts: [{type: claim, system: L, code: "$DX#", validFrom: "2026"}]}
            """);

    assertThat(
            Translated.translateText(reader, "Member,Claim,DX01,DX02,DX10,DX10_POA\np,1,A,B,C,Y\n")
                .getEffective())
        .map(Observation::code)
        .containsExactly("A", "B", "C");
  }

  private static Translated translateClaims(String rows) throws IOException {
    return translateText(null, CLAIM_HEADER + rows.replace("\n", ",0,,0,2026,2026\n"));
  }

  private static DelimitedReader createReader(Path directory, String layouts) throws IOException {
    Mapping mapping =
        Mapping.read(Files.writeString(directory.resolve("mapping.yaml"), "layouts:\n" + layouts));
    return new DelimitedReader(mapping, null, ZoneOffset.UTC, false, TextEnd.COMPLETE);
  }

  @Test
  void aQualifierKeepsTheSpellingThatRulesRead() throws IOException {
    assertThat(
            translateText(null, FACT_HEADER + "p,1,allergy,L,KIWI,2026,,NONDRUG unknownEnd\n")
                .getSingleEffective()
                .qualifiers())
        .containsExactly("nonDrug", "unknownEnd");
  }

  @Test
  void theEndOfAFillGivesItsSupply() throws IOException {
    assertThat(
            translateText(null, FACT_HEADER + "p,1,medicationDispense,L,D,2026-03-01,2026-04-30,\n")
                .getSingleEffective()
                .daysSupply())
        .isEqualTo(61);
  }

  @Test
  void aRevisionTimeInTheFutureIsQuarantined() throws IOException {
    String text =
        "BENE_ID,CLM_ID,CLM_LINE_NUM,NCH_WKLY_PROC_DT,CLM_FROM_DT,PRNCPAL_DGNS_CD,PRNCPAL_DGNS_VRSN_CD,HCPCS_CD\np,c,1,2099-01-01,2026-03-01,E119,0,\n";

    assertThat(translateText(null, text).errors())
        .singleElement()
        .asString()
        .contains("NCH_WKLY_PROC_DT 2099-01-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "recordId,MRN,type,system,code,validFrom,validTo,qualifiers",
        "record_id,MRN,a,b,c,d,2nd_date,Qualifiers",
        "recordId,patientId,type"
      })
  void aLaterHeaderWithoutALayoutStopsTheFile(String header) {
    String row = "p,1,lab,L,K,2026,,\n";

    assertThatIOException()
        .isThrownBy(() -> translateText(null, FACT_HEADER + row + header + "\n" + row))
        .withMessageContaining("line 3 is a header")
        .withMessageContaining("no column");
  }

  @Test
  void aRowWithOneColumnNameIsNoHeader() throws IOException {
    Translated translated =
        translateText(null, FACT_HEADER + "Total,code,code,,,,,\np,1,lab,L,K,2026,,\n");

    assertThat(translated.errors()).hasSize(1);
    assertThat(translated.observations()).hasSize(1);
  }

  @Test
  void aRecordIdThatLacksItsDollarSignIsRefused(@TempDir Path directory) throws IOException {
    DelimitedReader reader =
        createReader(
            directory,
            "- {name: a, patientId: $Member, recordId: Rx, facts: [{type: lab, system: L, code: K, validFrom: '2026'}]}");

    assertThatIOException()
        .isThrownBy(() -> Translated.translateText(reader, "Member,Rx\np,1\np,2\n"))
        .withMessageContaining("'Rx' instead of $Rx");
  }
}
