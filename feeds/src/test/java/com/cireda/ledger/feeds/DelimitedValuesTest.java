package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DelimitedValuesTest {
  private static final String FACT_HEADER =
      "patientId,recordId,type,system,code,validFrom,validTo,qualifiers\n";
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

  @Test
  void aQualifierKeepsTheSpellingThatRulesRead() throws IOException {
    assertThat(
            translateText(null, FACT_HEADER + "p,1,allergy,L,KIWI,2026,,NONDRUG\n")
                .getSingleEffective()
                .qualifiers())
        .containsExactly("nonDrug");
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
}
