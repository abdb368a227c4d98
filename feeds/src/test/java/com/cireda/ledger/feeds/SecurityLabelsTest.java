package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.time.ZoneOffset;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every format's confidentiality labels reach the facts that they cover, and no others. */
class SecurityLabelsTest {
  private static final String CONDITION =
      "{'resourceType':'Condition','id':'%s','subject':{'reference':'Patient/%s'},'code':{'text':'F11'}%s}";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "ADT^A08 26=R; PID 3=a / AL1 3=pen; pen=[R]",
        "ADT^A08 26=N; ARV 2=A 3=ETH 7=V / PID 3=a / AL1 3=pen; pen=[ETH, V]",
        "ADT^A08; PID 3=a / ARV 2=A 3=LOC / ARV 2=D 3=HIV / PD1 12=N / AL1 3=pen; pen=null",
        "ADT^A08; PID 3=a / PD1 12=Y / AL1 3=pen; pen=[R]",
        "ADT^A01; PID 3=a / PV1 2=I 16=2 19=v / PV2 22=Y; IMP=[R, VIP]",
        "ADT^A01; PID 3=a / PV1 2=I 16=N 19=v / DG1 3=F11 18=Y / DG1 3=I10 18=N; IMP=null F11=[R] I10=null",
        "RDE^O11; PID 3=a / ORC 1=NW 2=1 28=PSY / RXE 2=li / ORC 1=NW 2=2 28=U / RXE 2=met; li=[PSY] met=null",
        "RDS^O13; PID 3=a / ORC 1=RE 28=ETH / RXD 2=bup 3=20260301 7=1; bup=[ETH]",
        "ORU^R01; PID 3=a / PD1 12=Y / ORC 28=HIV / OBR 3=1 7=20260301 / OBX 3=H 5=1 11=F / PID 3=b / OBR 3=2 7=20260301 / OBX 3=K 5=1 11=F; H=[HIV, R] K=null"
      })
  void readsTheFieldsOfHl7(String header, String segments, String expected) throws IOException {
    assertThat(formatLabels(Hl7Notation.translateMessage(header, segments))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "v3-Confidentiality, R, F11=[R]",
    "v3-ActCode, 42CFRPart2, F11=[42CFRPart2]",
    "local, employee, F11=[employee]",
    "v3-Confidentiality, N, F11=null",
    "v3-ObservationValue, PATRPT, F11=null",
    "v3-ActReason, TREAT, F11=null"
  })
  void readsTheMetaOfAResource(String system, String code, String expected) throws IOException {
    assertThat(formatLabels(translateFhir(CONDITION.formatted("c", "a", formatMeta(system, code)))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Medication/m", "urn:uuid:1", "#m"})
  void anOrderHasTheLabelsOfItsMedication(String reference) throws IOException {
    String medication =
        "{'resourceType':'Medication','id':'m','code':{'text':'buprenorphine'}%s}"
            .formatted(formatMeta("v3-ActCode", "42CFRPart2"));
    String order =
        "{'resourceType':'MedicationRequest','id':'%s','status':'active','intent':'order','authoredOn':'2026-03-01','subject':{'reference':'Patient/a'},%s}";
    String labelled =
        "'medicationReference':{'reference':'%s'}".formatted(reference)
            + (reference.equals("#m") ? ",'contained':[" + medication + "]" : "");

    assertThat(
            formatLabels(
                translateFhir(
                    "{'resourceType':'Bundle','entry':[{'resource':%s},{'resource':%s},{'fullUrl':'urn:uuid:1','resource':%s}]}"
                        .formatted(
                            order.formatted("1", labelled),
                            order.formatted("2", "'medicationCodeableConcept':{'text':'aspirin'}"),
                            medication))))
        .isEqualTo("buprenorphine=[42CFRPart2] aspirin=null");
  }

  @Test
  void aResourceKeepsTheLabelsOfItsBundleAndPatientInAReplay() throws IOException {
    Translated translated =
        translateFhir(
            "{'resourceType':'Bundle','entry':[{'resource':%s}]%s}\n%s\n%s\n{'resourceType':'Patient','id':'b'%s}"
                .formatted(
                    CONDITION.formatted("1", "a", formatMeta("v3-ActCode", "ETH")),
                    formatMeta("v3-Confidentiality", "R"),
                    CONDITION.formatted("2", "a", ""),
                    CONDITION.formatted("3", "b", ""),
                    formatMeta("v3-Confidentiality", "V")));

    String expected = "F11=[ETH, R] F11=null F11=[V]";
    assertThat(formatLabels(translated)).isEqualTo(expected);
    assertThat(formatLabels(translateFhir(String.join("\n", translated.contents().subList(0, 3)))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "R; 42 CFR Part 2, 'K=[42 CFR Part 2, R]'",
    "Yes, K=[R]",
    "N, K=null",
    "no\u00a0, K=null",
    "'', K=null"
  })
  void readsAColumn(String cell, String expected) throws IOException {
    var reader =
        new DelimitedReader(Mapping.readBuiltIn(), null, ZoneOffset.UTC, false, TextEnd.COMPLETE);
    String text =
        "patientId,recordId,type,system,code,validFrom,Security labels\na,1,lab,L,K,2026-03-01,"
            + cell
            + "\n";

    assertThat(formatLabels(Translated.translateText(reader, text))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PV2|||^Chest pain", "PD1|||Clinic", "ARV|1|A"})
  void aLastSegmentWithoutALineBreakMayEndBeforeALabel(String segment) throws IOException {
    String message =
        "MSH|^~\\&|||||202603051000||ADT^A01|1|P\rPID|1||a\rPV1|1|I"
            + "|".repeat(17)
            + "v\r"
            + segment;

    assertThat(
            Translated.translateText(
                    new Hl7Reader(ZoneOffset.UTC, false, TextEnd.UNTERMINATED), message)
                .getEffective())
        .hasSize(1);
  }

  private static String formatMeta(String system, String code) {
    return ",'meta':{'security':[{'system':'http://terminology.hl7.org/CodeSystem/%s','code':'%s'}]}"
        .formatted(system, code);
  }

  private static Translated translateFhir(String text) throws IOException {
    String json = text.replace('\'', '"');
    var reader = new FhirReader(new References(), true, false, null, null);
    reader.readPatients(new BufferedReader(new StringReader(json)), _ -> {});
    return Translated.translateText(reader, json);
  }

  private static String formatLabels(Translated translated) {
    return translated.getEffective().stream()
        .map(fact -> fact.code() + "=" + fact.securityLabels())
        .collect(Collectors.joining(" "));
  }
}
