package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DelimitedReaderTest {
  private static final String CLEAN =
      """
      patientId,recordId,revision,type,system,code,value,validFrom,display
      p-1,r-1,1,lab,LOINC,2823-3,6.2,2026-03-05,Potassium
      p-2,r-2,3,medicationDispense,NDC,00093104801,,2026-03-05,Métformin
      """;
  private static final String CARRIER_HEADER =
      "DML_IND|BENE_ID|CLM_ID|LINE_NUM|NCH_WKLY_PROC_DT|CLM_FROM_DT|LINE_1ST_EXPNS_DT|PRNCPAL_DGNS_CD|PRNCPAL_DGNS_VRSN_CD|ICD_DGNS_CD1|ICD_DGNS_VRSN_CD1|HCPCS_CD\n";

  @TempDir Path directory;

  private static Translated translateText(String text) throws IOException {
    return Translated.translateText(
        new DelimitedReader(Mapping.readBuiltIn(), null, ZoneOffset.UTC, false, TextEnd.COMPLETE),
        text);
  }

  @Test
  void aRowWithAnUnreadableDeathHintsAtItsPatient() throws IOException {
    assertThat(
            translateText(
                    "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_BIRTH_DT,BENE_SEX_IDENT_CD,DEATH_DT\np,Jo,Doe,1950-01-02,2,N\n")
                .getSinglePatient())
        .extracting(PatientStatement::purpose, PatientStatement::name, PatientStatement::birthDate)
        .containsExactly("hint", "Jo Doe", "1950-01-02");
  }

  @Test
  void aPlaceholderDateWithATimeIsNoDate() throws IOException {
    String text =
        "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_BIRTH_DT,BENE_SEX_IDENT_CD,DEATH_DT\np,Jo,Doe,1950-01-02,2,1000-01-01 00:00:00\n";
    assertThat(translateText(text).getSinglePatient())
        .extracting(
            PatientStatement::name,
            PatientStatement::birthDate,
            PatientStatement::sex,
            PatientStatement::deceasedAt)
        .containsExactly("Jo Doe", "1950-01-02", "female", null);
  }

  @Test
  void quarantinesADamagedSexOrANegativeQuantity() throws IOException {
    assertThat(
            translateText(
                    "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_BIRTH_DT,BENE_SEX_IDENT_CD\np,Jo,Doe,1950,2E+00\n")
                .errors())
        .singleElement()
        .asString()
        .contains("BENE_SEX_IDENT_CD is '2E+00'");
    assertThat(
            translateText(CLEAN.replace("display", "quantity").replace("Métformin", "-90"))
                .errors())
        .singleElement()
        .asString()
        .contains("quantity is '-90'");
  }

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        "\ufeff" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace('\n', '\r'),
        CLEAN.replace(',', ';'),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        CLEAN.replace(",", " , "),
        CLEAN.replaceAll("([^,\n]+)", "\"$1\""),
        CLEAN.replace("patientId,recordId", "PATIENT_ID,Record Id").replace("lab", "LAB"),
        "Results, March\n\n" + CLEAN,
        CLEAN.replace("\n", "\n\n,,,,\n"),
        CLEAN.replace("6.2", "６．２"),
        CLEAN.replace("00093104801", "0093-1048-01"),
        CLEAN.replace("2026-03-05", "05-MAR-2026"),
        CLEAN.replace("2026-03-05", "20260305"),
        CLEAN.replace("2026-03-05", "\"March 5, 2026\""));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsOtherSpellingsLikeTheCleanFile(String text) throws IOException {
    assertThat(translateText(text).getEffective())
        .isEqualTo(translateText(CLEAN).getEffective())
        .extracting(
            Observation::patientId, Observation::code, Observation::value, Observation::validFrom)
        .containsExactly(
            tuple("p-1", "2823-3", new BigDecimal("6.2"), "2026-03-05"),
            tuple("p-2", "00093104801", null, "2026-03-05"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2026-03-05  | 03/05/2026 | 2: validFrom '03/05/2026' is not a date
          2026-03-05  | 2026-02-30 | 2: validFrom '2026-02-30' is not a date
          2026-03-05  | 05-Mar-26  | 2: validFrom '05-Mar-26' is not a date
          6.2         | "6,2"      | 2: value '6,2' is ambiguous
          6.2         | 6,2        | 2: the row has 10 fields
          6.2         | 6.2 mmol/L | 2: value is '6.2 mmol/L'
          6.2         | NaN        | 2: value 'NaN'
          p-1         | 1.2E+11    | 2: patientId is '1.2E+11'
          p-1         | 17.0       | 2: patientId is '17.0'
          00093104801 | 93104801   | 3: code is '93104801'
          """)
  void refusesAnAmbiguousCellWithItsLine(String clean, String damaged, String expectedError)
      throws IOException {
    Translated result = translateText(CLEAN.replaceFirst(clean, damaged));
    assertThat(result.errors()).singleElement().asString().startsWith(expectedError);
    assertThat(result.observations()).hasSize(1);
  }

  @Test
  void refusesAFileThatCannotBeSplitIntoRows() {
    assertThatThrownBy(() -> translateText(CLEAN.replace("validFrom", "when")))
        .hasMessageContaining("closest to layout observations, but has no column validFrom");
    assertThatThrownBy(() -> translateText(CLEAN.replace("display", "code")))
        .hasMessageContaining("two columns named code");
    assertThatThrownBy(() -> translateText(CLEAN.replace("Potassium", "\"Potassium")))
        .hasMessageContaining("quot");
  }

  @Test
  void anAdjustmentOrCancellationWinsInAnyOrder() throws IOException {
    String original = "INSERT|b|c|1|01-Mar-2026|20-Feb-2026|20-Feb-2026|E119|0|N184|0|83036\n";
    String adjustment = "UPDATE|b|c|1|01-Mar-2026|20-Feb-2026|20-Feb-2026|I5022|0|||83036\n";
    String cancellation = "DELETE|b|c|1|08-Mar-2026|||||||\n";
    for (String rows : List.of(original + adjustment, adjustment + original)) {
      assertThat(translateText(CARRIER_HEADER + rows).getEffective())
          .extracting(Observation::code)
          .containsExactly("I5022", "83036");
      assertThat(translateText(CARRIER_HEADER + cancellation + rows).getEffective()).isEmpty();
    }
  }

  @Test
  void quarantinesAClaimThatFollowsItsCancellationOnOneDay() throws IOException {
    String row = "|b|c|1|01-Mar-2026|20-Feb-2026|20-Feb-2026|E119|0|||83036\n";
    assertThat(translateText(CARRIER_HEADER + "DELETE" + row + "INSERT" + row).errors())
        .singleElement()
        .asString()
        .startsWith("3: the row follows a cancellation");
  }

  @Test
  void appliesASourcesOwnMapping() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("mapping.yaml"),
            """
            dateFormat: MM/dd/yyyy
            layouts:
              - name: fills
                patientId: $Member
                recordId: [$Rx, $Fill]
                revisedAt: $Processed
                actions: {$Transaction: {B1: original, B2: cancellation}}
                facts:
                  - {type: medicationDispense, system: RxNorm, code: $Drug, validFrom: $Filled, daysSupply: $Days}
            """);
    Translated result =
        Translated.translateText(
            new DelimitedReader(Mapping.read(file), null, ZoneOffset.UTC, false, TextEnd.COMPLETE),
            """
            Member;Rx;Fill;Transaction;Processed;Drug;Filled;Days
            m;7;1;B2;03/09/2026;;;
            m;7;1;B1;03/02/2026;860975;03/02/2026;30
            m;7;2;b1;04/01/2026;860975;04/01/2026;90
            """);
    assertThat(result.getSingleEffective())
        .extracting(
            Observation::recordId,
            Observation::system,
            Observation::validFrom,
            Observation::daysSupply)
        .containsExactly("7/2", Coding.RXNORM, "2026-04-01", 90);
  }

  @Test
  void readsAColumnPerTestAndSkipsBlankResults() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("mapping.yaml"),
            """
            decimalComma: true
            layouts:
              - name: panel
                patientId: $Member
                recordId: $Draw
                facts:
                  - {type: lab, system: LOINC, code: 2823-3, value: $K, validFrom: $Date}
                  - {type: lab, system: LOINC, code: 33914-3, value: $eGFR, validFrom: $Date}
            """);
    Translated result =
        Translated.translateText(
            new DelimitedReader(
                Mapping.read(file), "dd.MM.yyyy", ZoneOffset.UTC, false, TextEnd.COMPLETE),
            "Member;Draw;Date;K;eGFR\nm;1;05.03.2026;4,2;\n");
    assertThat(result.getSingleEffective())
        .extracting(Observation::code, Observation::value, Observation::validFrom)
        .containsExactly("2823-3", new BigDecimal("4.2"), "2026-03-05");
  }

  @Test
  void namesTheErrorInAMapping() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("mapping.yaml"), "layouts:\n  - {name: x, patientId: $P}\n");
    assertThatThrownBy(() -> Mapping.read(file))
        .hasMessageContaining("line 2: facts or patient is required");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          layouts: [{name: x, patientId: {a: b}}] | layouts.patientId must be a single value
          layouts: [{name: x, patient: $N}] | layouts.patient must be a block of keys and values
          layouts: [{actions: {$A: {D: delete}}}] | layouts.actions.$A.D must be one of [original, adjustment, cancellation]
          version: two | version must be a whole number
          decimalComma: comma | decimalComma must be true or false
          """)
  void namesWhatAMappingMayHave(String text, String expectedMessage) throws IOException {
    Path file = Files.writeString(directory.resolve("mapping.yaml"), text);
    assertThatThrownBy(() -> Mapping.read(file))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("com.cireda");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a, b, c, d,\ne, f, g, h, i",
        "Takes:\r\na,b,c,d,e,f,g,h,i\r\n",
        "Readings\n120, 130, 125, 128, 122, 131, 127, 126, 124\nstable",
        "B12 1,000 mcg, D3, iron, zinc,\n81 mg aspirin, 5 mg ramipril, K2, Q10"
      })
  void readsAQuotedFieldWithAsManySeparatorsAsARow(String display) throws IOException {
    assertThat(translateText(CLEAN.replace("Potassium", '"' + display + '"')).getEffective())
        .extracting(Observation::patientId)
        .containsExactly("p-1", "p-2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"Amlodipine, 5 mg,2026-03-05\nb,2,vital,X,2,Metformin,2026-03-06\nc,3,vital,X,3,Needle 1/2\",2026-03-07",
        "\"Amlo\nb,2,vital,X,2,Metformin,2026-03-06\nc,3,vital,X,3,Needle 1/2\",2026-03-07",
        "\"Amlodipine,2026-03-05\nc,3,vital,X,3,Needle 1/2\",2026-03-07",
        "\"Amlodipine,2026-03-05\nc,,lab,L,3,Needle, 1/2\",2026-03-07",
        "\"Amlodipine,2026-03-05\nb,2,vital,X,2,Metformin,unknown"
      })
  void refusesAQuoteThatIncludesLaterRows(String rows) {
    String text =
        "patientId,recordId,type,system,code,display,validFrom\na,1,lab,L,1," + rows + "\n";
    assertThatThrownBy(() -> translateText(text))
        .hasMessageContaining("line 2: a quote is not closed");
  }

  @Test
  void tellsANoteInTheFirstColumnFromASwallowedRow() throws IOException {
    String text =
        "note,patientId,recordId,type,system,code,validFrom\n\"a, b,%s\nlast\",p,1,lab,L,K,2026\n";
    assertThat(translateText(text.formatted("c,d,e,f,g,h")).getEffective()).hasSize(1);
    assertThatThrownBy(() -> translateText(text.formatted("q,2,vital,X,W,2025")))
        .hasMessageContaining("a quote is not closed");
  }

  @Test
  void readsEachRowUnderTheHeaderBeforeIt() throws IOException {
    String text =
        CLEAN
            + "recordId,patientId,revision,type,system,code,value,validFrom,display\nr-3,p-3,1,lab,LOINC,2823-3,4,2026-03-05,K\n";
    assertThat(translateText(text).getEffective())
        .extracting(Observation::patientId)
        .containsExactly("p-1", "p-2", "p-3");
  }

  @Test
  void readsAValidRowAboveTheHeader() throws IOException {
    String text = "Results,,,,,,,,\np-0,r-0,1,lab,LOINC,2823-3,4,2026-03-05,K\n" + CLEAN;
    assertThat(translateText(text).getEffective())
        .extracting(Observation::patientId)
        .containsExactly("p-0", "p-1", "p-2");
  }

  @Test
  void keepsAnInvalidRowAboveTheHeaderWithItsCause() throws IOException {
    assertThat(translateText("p-0,r-0,1,lab,LOINC,2823-3,4,2026-02-30,K\n" + CLEAN).instructions())
        .singleElement()
        .asString()
        .contains("p-0", "validFrom '2026-02-30' is not a date");
  }

  @Test
  void refusesAQuoteThatIncludesAnInvalidRowWithNoSharedValue() {
    String text =
        """
        patientId,recordId,type,system,code,display,validFrom
        a,1,lab,L,1,"Amlodipine,2026-03-05
        c,,vital,X,3,Needle 1/2",2026-03-07
        """;
    assertThatThrownBy(() -> translateText(text))
        .hasMessageContaining("line 2: a quote is not closed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p-0,,1,lab,LOINC,2823-3,4,2026-03-05,K",
        "p-0,r-0,1,lab,LOINC,2823-3,4,2,2026-03-05,K",
        "p-0,r-0,1,lab,LOINC,2823-3",
        "p-0,\"r-0,1,lab,LOINC,2823-3,4,2026-03-05,K",
        "p-0,r-0,1,lab,LOINC,2823-3,4,2026-03-05,\"K\" serum"
      })
  void keepsADamagedRowAboveTheHeaderUnderItsPatient(String row) throws IOException {
    Translated result = translateText(row + "\n" + CLEAN);
    assertThat(result.listSkippedIds()).containsExactly("p-0");
    assertThat(result.getEffective()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1.2E+11"})
  void reportsARowAboveTheHeaderWithoutAUsablePatientId(String patientId) throws IOException {
    assertThat(
            translateText(patientId + ",r-0,1,lab,LOINC,2823-3,4,2026-03-05,K\n" + CLEAN).errors())
        .singleElement()
        .asString()
        .startsWith("1: patientId is");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Exported,2026-03-05,Jo,,,,,,",
        "HDR,PAYER,20260305,2,v1",
        "2026 results, east, west, north, south, all sites",
        "Patient,Record,Version,Kind,System,ICD-10 or other code,Result,Date,Name"
      })
  void ignoresATitleWithSeparators(String title) throws IOException {
    assertThat(translateText(title + "\n" + CLEAN).getEffective()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Readings\n120,130,125,128,122,131,127,126,124\nstable",
        "K\np-3,,2,vital,X,3,7,unknown,Weight\n1/2",
        "K\np-3,2,vital,X,3,7,unknown,Needle 1/2"
      })
  void keepsAQuotedLineThatMayBeAnotherRow(String display) throws IOException {
    Translated result = translateText(CLEAN.replace("Potassium", '"' + display + '"'));
    assertThat(result.listSkippedIds()).singleElement().isIn("120", "p-3");
    assertThat(result.getEffective()).hasSize(2);
  }

  @Test
  void aRowMeansTheSameWhenItIsTranslatedAgain() throws IOException {
    String line = "INSERT|b|c|%d|01-Mar-2026|20-Feb-2026|20-Feb-2026|E119|0|||83036\n";
    String text =
        CARRIER_HEADER
            + line.formatted(1)
            + line.formatted(2)
            + line.formatted(1).replace("INSERT", "DELETE");
    List<FeedRecord> records = new ArrayList<>();
    new DelimitedReader(Mapping.readBuiltIn(), null, ZoneOffset.UTC, true, TextEnd.COMPLETE)
        .readRecords(new BufferedReader(new StringReader(text)), records::add);
    var expected = records.stream().map(record -> record.translate().getObservations()).toList();
    assertThat(expected.getFirst()).hasSize(2);
    assertThat(records).map(record -> record.translate().getObservations()).isEqualTo(expected);
  }

  @Test
  void previewsThePatientsBelowASecondHeader() throws IOException {
    String text =
        CLEAN
            + "BENE_ID,BENE_GVN_NAME,BENE_SRNM_NAME,BENE_BIRTH_DT,BENE_SEX_IDENT_CD\np-1,Jo,Doe,1950-01-02,2\n";
    List<FeedRecord> records = new ArrayList<>();
    new DelimitedReader(Mapping.readBuiltIn(), null, ZoneOffset.UTC, false, TextEnd.COMPLETE)
        .readPatients(new BufferedReader(new StringReader(text)), records::add);
    assertThat(records).map(FeedRecord::line).containsExactly(5L);
  }

  /** The same bytes are one valid row whose display has two lines. */
  @Test
  void keepsAFragmentOfARowBetweenStrayQuotes() throws IOException {
    assertThat(
            translateText(CLEAN.replace("Potassium", "\"Potassium\np-3,r-3,1/2\""))
                .listSkippedIds())
        .containsExactly("p-3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HDR,ACMEPBM,20270105,0600,2",
        "HDR,ACMEPBM,20270105,0600,2,P",
        "HDR,ACMEPBM,20270105,0600,2,P,v1,EAST",
        "Fill report,Run date:,2027-01-05,Page:,1,",
        "RX100,Daily fills,2027-01-05,,,"
      })
  void ignoresAControlRecordAboveAShortHeader(String title) throws IOException {
    String text = title + "\npatientId,recordId,type,system,code,validFrom\np,1,lab,L,K,2026\n";
    assertThat(translateText(text).getEffective()).hasSize(1);
  }

  /** The same bytes are an invalid row of the patient H01. */
  @Test
  void keepsAControlRecordWithANumberInThePatientsColumnWithoutAnError() throws IOException {
    Translated result =
        translateText(
            "H01,ACMEPBM,20270105,0600,2,P\npatientId,recordId,type,system,code,validFrom\np,1,lab,L,K,2026\n");
    assertThat(result.getEffective()).hasSize(1);
    assertThat(result.listSkippedIds()).containsExactly("H01");
  }
}
