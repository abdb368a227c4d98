package com.cireda.ledger.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class Hl7ReaderTest {
  private static Translated translateMessages(String... messages) throws IOException {
    return Translated.translateText(
        new Hl7Reader(ZoneId.of("America/Chicago"), false), String.join("", messages));
  }

  private static String createMessage(String type, int hour, String segments) {
    return "MSH|^~\\&|APP||||20260305%02d00||%s|1|P|2.5.1\rPID|1||p-1^^^H^MR~other||Doe^Jo||19500102|F\r%s\r"
        .formatted(hour, type, segments);
  }

  private static String createResult(int hour, String reportedAt, String value, String status) {
    return createMessage(
        "ORU^R01",
        hour,
        "OBR|1||order-1|panel|||202603050800"
            + "|".repeat(15)
            + reportedAt
            + "\rOBX|1|SN|K^Potassium^L^2823-3^^LN||"
            + value
            + "|mmol/L|||||"
            + status);
  }

  private static String createVisit(String event, int hour, String dischargedAt) {
    return createMessage(
        "ADT^" + event,
        hour,
        "PV1|1|I"
            + "|".repeat(17)
            + "v-1"
            + "|".repeat(25)
            + "20260301|"
            + dischargedAt
            + "\rAL1|1||7984^Penicillin V^RXNORM");
  }

  static Stream<String> listEquivalentFiles() {
    String clean = createResult(9, "", "^6.2", "F");
    return Stream.of(
        clean,
        "\ufeff" + clean,
        clean.replace("\r", "\r\n\r\n"),
        "\u000b" + clean + "\u001c\r",
        "FHS|^~\\&\rBHS|^~\\&\r" + clean + "BTS|1\rFTS|1\r",
        clean.replace('|', '!').replace('^', '$'),
        clean.replace("|||F", "|||f").replace("^LN", "^ln"),
        clean.replace("^6.2", "^6\rADD|.\rADD|2"),
        clean + "OBX|2|CE|K^Potassium^L^2823-3^^LN||^Confirmed by repeat\r",
        "BHS|^~\\&\rBTS|0\rBHS|^~\\&\r" + clean + "BTS|1\r",
        clean.replace("2.5.1", "2.9"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsAResultInTheSourcesTimeZone(String text) throws IOException {
    assertThat(translateMessages(text).getSingleEffective())
        .extracting(
            Observation::patientId,
            Observation::system,
            Observation::code,
            Observation::value,
            Observation::unit,
            Observation::validFrom)
        .containsExactly(
            "p-1", Coding.LOINC, "2823-3", new BigDecimal("6.2"), "mmol/L", "2026-03-05T14:00:00Z");
  }

  /** The second message is the later one by MSH-7. */
  @ParameterizedTest
  @CsvSource({
    "P,,F,,2",
    "F,,P,,1",
    "F,,F,,2",
    "F,,C,,2",
    "C,,F,,1",
    "F,202603050900,C,,2",
    "C,202603050900,F,202603050900,1",
    "C,202603050900,F,202603050930,2",
    "C,202603050930,C,202603050900,1",
    "P,202603050900,F,,2"
  })
  void ordersRevisionsByStatusAndReportTime(
      String firstStatus,
      String firstTime,
      String secondStatus,
      String secondTime,
      BigDecimal expected)
      throws IOException {
    assertThat(
            translateMessages(
                    createResult(10, Objects.toString(firstTime, ""), "^1", firstStatus),
                    createResult(11, Objects.toString(secondTime, ""), "^2", secondStatus))
                .getSingleEffective()
                .value())
        .isEqualTo(expected);
  }

  @Test
  void statusUKeepsThePreliminaryValue() throws IOException {
    assertThat(
            translateMessages(createResult(9, "", "^6.2", "P"), createResult(10, "", "", "U"))
                .getSingleEffective()
                .value())
        .hasToString("6.2");
  }

  @Test
  void keepsRangesAndInequalitiesAsText() throws IOException {
    assertThat(translateMessages(createResult(9, "", "<>^5", "F")).getSingleEffective().value())
        .isEqualTo("<>5");
    assertThat(translateMessages(createResult(9, "", "^3^-^5", "F")).getSingleEffective().value())
        .isEqualTo("3-5");
  }

  @Test
  void loadsTheOtherResultsOfAMessageWithABadOne() throws IOException {
    Translated result =
        translateMessages(
            createResult(9, "", "^6.2", "F"),
            createResult(9, "", "^6.2", "F")
                + "NTE|1||Specimen hemolyzed\rOBX|2|NM|2951-2^^LN||140||||||F|||03/05/2026\r");
    assertThat(result.errors())
        .singleElement()
        .asString()
        .startsWith("5: segment 6: OBX-14 '03/05/2026'");
    assertThat(result.observations())
        .extracting(Observation::qualifiers)
        .containsExactly(null, List.of("hemolyzed"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NTE|1||Repeated~Specimen hemolyzed",
        "SPM|1|||||||||||||||||||||||COOL~HEM",
        "OBX|2|CE|K||^Repeated~^Specimen hemolyzed"
      })
  void findsHemolysisInALaterRepetition(String segment) throws IOException {
    assertThat(
            translateMessages(createResult(9, "", "^6.2", "F") + segment)
                .getSingleEffective()
                .qualifiers())
        .containsExactly("hemolyzed");
  }

  @Test
  void aDeathWithoutADateTakesTheMessageTime() throws IOException {
    String message =
        createMessage("ADT^A31", 9, "PV1|1|N").replace("|F\r", "|F" + "|".repeat(22) + "Y\r");
    assertThat(translateMessages(message).getSinglePatient())
        .extracting(
            PatientStatement::authority,
            PatientStatement::name,
            PatientStatement::birthDate,
            PatientStatement::vitalStatus,
            PatientStatement::statedAt)
        .containsExactly("H", "Jo Doe", "1950-01-02", "deceased", "2026-03-05T15:00:00Z");
  }

  @Test
  void statesTheEventOfEachVisitMessage() throws IOException {
    Translated result =
        translateMessages(
            createVisit("A01", 1, ""),
            createVisit("A03", 2, "20260304"),
            createVisit("A08", 3, ""),
            createVisit("A13", 4, "20260304"),
            createVisit("A11", 5, ""));
    assertThat(result.observations())
        .filteredOn(row -> row.recordId().startsWith("PV1/"))
        .extracting("event.action", "validTo")
        .containsExactly(
            tuple("start", null),
            tuple("change", "2026-03-04"),
            tuple("change", null),
            tuple("reopen", null),
            tuple("cancel", null));
  }

  @Test
  void aCancelledDispenseIsRetractedAndARefillIsNot() throws IOException {
    String template = "ORC|%s\rTQ1|1|||||30^d\rRXD|1|0093-1048-01^Metformin^NDC|%s|60|||rx-1";
    Translated result =
        translateMessages(
            createMessage("RDS^O13", 2, template.formatted("OC", "20260201")),
            createMessage("RDS^O13", 1, template.formatted("RE", "20260201")),
            createMessage("RDS^O13", 1, template.formatted("RE", "20260301")));
    assertThat(result.getSingleEffective())
        .extracting(Observation::code, Observation::validFrom, Observation::daysSupply)
        .containsExactly("00093104801", "2026-03-01", 30);
  }

  @Test
  void aDailyDoseWithoutAUnitIsInTheDispensedUnits() throws IOException {
    String fill = createMessage("RDS^O13", 1, "RXD|1|860975^^RXNORM|20260201|60|TAB||rx-1|||||2");
    assertThat(translateMessages(fill).getSingleEffective().daysSupply()).isEqualTo(30);
  }

  @Test
  void anInactiveAllergyEndsWhenItIsReported() throws IOException {
    String allergy = createMessage("ADT^A60", 1, "IAM|1||7984^^RXNORM|||U|||||20200101||||||I");
    assertThat(translateMessages(allergy).getSingleEffective())
        .extracting(Observation::validFrom, Observation::validTo)
        .containsExactly("2020-01-01", "2026-03-05T07:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NM|K||6.8", "SN|K||>^6.8", "ST|K||6.8"})
  void quarantinesARepeatedMeasurementWithoutAStatus(String fields) throws IOException {
    Translated result = translateMessages(createResult(9, "", "^4.1", "F") + "OBX|2|" + fields);
    assertThat(result.errors()).singleElement().asString().contains("result status");
  }

  @Test
  void aCommentDoesNotRenumberTheResultsAfterIt() throws IOException {
    String repeat = "OBX|3|NM|K^Potassium^L^2823-3^^LN||%s|mmol/L|||||%s\r";
    Translated result =
        translateMessages(
            createResult(9, "", "^4.1", "F"),
            "OBX|2|CE|K||^Repeated\r",
            repeat.formatted("6.8", "F"),
            createResult(10, "", "^4.1", "F"),
            repeat.formatted("4.2", "C"));
    assertThat(result.observations().stream().map(Observation::recordId).distinct()).hasSize(2);
  }

  @Test
  void refusesASegmentThatContinuesInAnotherMessage() throws IOException {
    Translated result = translateMessages(createResult(9, "", "^6.2", "F") + "ADD\rDSC|next\r");
    assertThat(result.observations()).isEmpty();
    assertThat(result.errors()).singleElement().asString().contains("another message");
  }

  @Test
  void refusesABatchWithFewerMessagesThanItsCount() {
    assertThatThrownBy(
            () -> translateMessages("BHS|^~\\&\r", createResult(9, "", "^1", "F"), "BTS|2\r"))
        .hasMessageContaining("BTS-1 is 2, but the batch has 1 messages");
  }

  @Test
  void aTestMessageOnlyNamesItsPatient() throws IOException {
    Translated result = translateMessages(createResult(9, "", "^1", "F").replace("|P|", "|T|"));
    assertThat(result.errors()).singleElement().asString().contains("MSH-11 'T'");
    assertThat(result.observations()).isEmpty();
    assertThat(result.getSinglePatient().purpose()).isEqualTo("hint");
  }

  @ParameterizedTest
  @CsvSource({",-0500,13", "UTC,-0500,13", "America/Chicago,+0000,14", "America/Chicago,'',14"})
  void aTimeWithoutAnOffsetTakesThatOfTheMessage(ZoneId zone, String offset, int expectedHour)
      throws IOException {
    String message =
        createResult(9, "", "^1", "F").replace("202603050900", "202603050900" + offset);
    assertThat(
            Translated.translateText(new Hl7Reader(zone, false), message)
                .observations()
                .getFirst()
                .validFrom())
        .isEqualTo("2026-03-05T%02d:00:00Z".formatted(expectedHour));
  }

  @Test
  void quarantinesATimeWithoutAnyZone() throws IOException {
    Translated result =
        Translated.translateText(new Hl7Reader(null, false), createResult(9, "", "^1", "F"));
    assertThat(result.observations()).isEmpty();
    assertThat(result.errors()).singleElement().asString().contains("--time-zone");
  }

  @Test
  void readsTheSpecimenThatPrecedesAnOulResult() throws IOException {
    String segments =
        "SPM|1"
            + "|".repeat(16)
            + "20260304|||||||HEM\rOBR|1||o\rORC|SC\rOBX|1|NM|33914-3^^LN||24|mL/min/1.73m^2|||||F";
    assertThat(translateMessages(createMessage("OUL^R22", 9, segments)).getSingleEffective())
        .extracting(
            Observation::type,
            Observation::recordId,
            Observation::validFrom,
            Observation::unit,
            Observation::qualifiers)
        .containsExactly(
            "lab", "OBX/o//33914-3/", "2026-03-04", "mL/min/1.73m^2", List.of("hemolyzed"));
  }

  @Test
  void readsTheDirectionsAndPrescriberOfAnOrder() throws IOException {
    String order =
        "ORC|NW|p1||||||||||17^Okafor^Ada\rRXE||860975^^RXNORM|||||^Twice daily~With food";
    assertThat(translateMessages(createMessage("RDE^O11", 1, order)).getSingleEffective())
        .extracting(Observation::directions, Observation::prescriber)
        .containsExactly("Twice daily; With food", "Ada Okafor");
  }

  @ParameterizedTest
  @CsvSource({"N/A, '', 06", "na, '', 06", "N/A, 1, 11", "3 RF, '', 21", "1RF, '', 11"})
  void readsAbbreviatedRefills(String refills, String remaining, String expectedEndDay)
      throws IOException {
    String order =
        "ORC|NW|p1\rRXE||860975^^RXNORM||||||||||%s||||%s\rTQ1|1|||||5^d|202603010800+0000"
            .formatted(refills, remaining);
    assertThat(translateMessages(createMessage("RDE^O11", 1, order)).getSingleEffective().validTo())
        .isEqualTo("2026-03-" + expectedEndDay + "T08:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "ORU^R01, 'ORC|OC\rOBR|1||o||||20260304', provisional",
    "ORU^R01, 'ORC|OC\rOBR|1||o||||20260304||||||||||||||||||X', correction",
    "ORU^R01, 'ORC|OC\rOBR|1||o||||20260304\rOBX|1|NM|K||||||||X', correction",
    "ADT^A07, PV1|1|O|||||||||||||||||v, correction",
    "ADT^A08, PV1|1|O|||||||||||||||||v, update"
  })
  void marksOnlyAnExplicitChangeAsACorrection(String type, String segments, String expectedRole)
      throws IOException {
    assertThat(translateMessages(createMessage(type, 1, segments)).observations())
        .extracting("instance.role")
        .containsOnly(expectedRole);
  }

  @Test
  void statesTheEventOfEachOrderMessage() throws IOException {
    String order = "ORC|%s|p1\rRXE||860975^^RXNORM\rTQ1|1||||||20260101";
    assertThat(
            translateMessages(
                    createMessage("RDE^O11", 1, order.formatted("DC")),
                    createMessage("RDE^O11", 2, order.formatted("NW")))
                .observations())
        .extracting("event.action", "validFrom", "validTo")
        .containsExactly(
            tuple("end", "2026-01-01", "2026-03-05T07:00:00Z"), tuple("start", "2026-01-01", null));
  }

  @Test
  void readsADiagnosisWhoseCodingMethodIsInAFieldOfItsOwn() throws IOException {
    assertThat(
            translateMessages(createMessage("ADT^A08", 1, "PV1|1|O\rDG1|1|I10|E11.9|Diabetes"))
                .getSingleEffective()
                .system())
        .isEqualTo(Coding.ICD_10);
  }

  @ParameterizedTest
  @CsvSource({"RAS^O17,RXA|0", "MDM^T02,TXA|1", "SIU^S12,AL1|1||7984", "ADT^A29,PV1|1"})
  void quarantinesOtherClinicalMessages(String type, String segment) throws IOException {
    assertThat(translateMessages(createMessage(type, 1, segment)).errors()).hasSize(1);
  }

  @Test
  void refusesABatchWithoutItsTrailer() {
    assertThatThrownBy(() -> translateMessages("BHS|^~\\&\r", createResult(9, "", "^1", "F")))
        .hasMessageContaining("no BTS");
  }

  @Test
  void countsOtherTypesButRefusesUnhandledIdentityChanges() throws IOException {
    assertThat(translateMessages(createMessage("SIU^S12", 1, "SCH|1")).instructions())
        .containsExactly(new Instruction.Unsupported("SIU^S12"));
    assertThat(translateMessages(createMessage("ADT^A43", 1, "MRG|p-2")).errors())
        .singleElement()
        .asString()
        .contains("steward");
    assertThat(translateMessages(createMessage("ADT^A40", 1, "PV1|1")).errors())
        .singleElement()
        .asString()
        .contains("MRG");
    assertThatThrownBy(() -> translateMessages("Results\r", createResult(9, "", "^1", "F")))
        .hasMessageContaining("line 1: not HL7 v2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          RXE||855332^^RXNORM|||||^2 on Mon & Thu, else 1 # 2 on Mon & Thu, else 1
          RXE||855332^^RXNORM|||||2 on Mon & Thu # 2 on Mon & Thu
          RXE||311041^^RXNORM|24||U^units>TQ1|1|1|QAM # 24 units, QAM
          RXE|^Q4H^^^^PRN^for pain|1049621^^RXNORM|1|2|TAB # 1 to 2 TAB, Q4H as needed for pain
          RXE||1049621^^RXNORM|1||TAB||^1 every 4 hours>TQ1|1|1|Q4H||||||PRN # 1 every 4 hours (1 TAB, Q4H as needed)
          RXE||311041^^RXNORM|10||units||^Inject 10 units>TQ1|1||QHS # Inject 10 units (QHS)
          RXE||311041^^RXNORM|8||||^Inject at 8 pm # Inject at 8 pm (dose 8)
          RXE||855332^^RXNORM|2||tab||^1/2 tab # 1/2 tab (2 tab)
          RXE||855332^^RXNORM|1||tab||^Take 1 tab PO BID>TQ1|1|1|BID>RXR|PO # Take 1 tab PO BID
          RXE||855332^^RXNORM>TQ1|1||||6^h|7^d||||||||20>RXR|IM^Intramuscular|LD # Intramuscular LD, every 6 h for 7 d 20 in total
          RXE||855332^^RXNORM>TQ1|1|||||7^d # for 7 d
          RXE||855332^^RXNORM|||||||||||||||||||^Do not crush|H2|50|mL/h # over H2, at 50 mL/h, Do not crush
          RXO|198145^^RXNORM>TQ1|1|6^TAB|QD|||7^d||||||S>TQ1|2|3^TAB|QD|||7^d # 6 TAB QD for 7 d; 3 TAB QD for 7 d
          RXE||1>TQ1||2^TAB|QD||||202603010800|20260304>TQ1||1^TAB|QD||||20260304 # 2 TAB QD from 2026-03-01 until 2026-03-04; 1 TAB QD from 2026-03-04
          RXO|1||||||^Hold if INR is above 3>RXE||1|5||mg # Hold if INR is above 3 (5 mg)
          RXE||1|5||mg>TQ1|||200542&Every Monday&L # 5 mg, 200542 Every Monday
          RXE||1|5||mg||||||||||||||20^mg>TQ1|||Q4H||||||PRN # 5 mg, Q4H as needed, daily total 20 mg
          """)
  void readsEveryPartOfTheDirections(String segments, String expectedDirections)
      throws IOException {
    String order = "ORC|NW|p1\r" + segments.replace('>', '\r');
    assertThat(
            translateMessages(createMessage("RDE^O11", 1, order)).getSingleEffective().directions())
        .isEqualTo(expectedDirections);
  }

  @Test
  void keepsUnescapedDelimitersInTexts() throws IOException {
    String result =
        "OBR|1||o||||20260304\rOBX|1|TX|1^Culture & smear^L||E. coli & 10^5 yeast||||||F";
    assertThat(translateMessages(createMessage("ORU^R01", 1, result)).getSingleEffective())
        .extracting(Observation::display, Observation::value)
        .containsExactly("Culture & smear", "E. coli & 10^5 yeast");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          Specimen grossly hemolyzed # true
          Specimen hemolyzed, potassium not reliable # true
          Verified\\.br\\Specimen hemolyzed # true
          No visible hemolysis. Verified by repeat analysis. # false
          There is no evidence of~hemolysis # false
          Hemolysis (-) # false
          Hemolysis:>NTE|2||None detected # false
          """)
  void onlyAnAffirmationMarksAResultAsHemolyzed(String comment, boolean expected)
      throws IOException {
    String order = "OBR|1||o||||20260304\r";
    String result = "OBX|1|NM|2823-3^^LN||6.8||||||F\r";
    String note = "NTE|1||" + comment.replace('>', '\r') + "\r";
    for (String segments : List.of(order + result + note, order + note + result)) {
      assertThat(
              translateMessages(createMessage("ORU^R01", 1, segments))
                  .getSingleEffective()
                  .qualifiers())
          .isEqualTo(expected ? List.of("hemolyzed") : null);
    }
  }

  @Test
  void keepsTheScheduleThatAnOrderTextLacks() throws IOException {
    String order = "ORC|NW|p1\rRXE||105585^^RXNORM|||||^Take with food\rTQ1|1|6^TAB|Q1W";
    assertThat(
            translateMessages(createMessage("RDE^O11", 1, order)).getSingleEffective().directions())
        .as("the directions have the schedule")
        .contains("Q1W");
  }

  @Test
  void keepsTheDirectionsOfAFill() throws IOException {
    String fill =
        "ORC|RE|p1\rRXE||855332^^RXNORM|||||^Half a tablet\rRXD|1|855332^^RXNORM|20260304|30|||rx1";
    assertThat(
            translateMessages(createMessage("RDS^O13", 1, fill)).getSingleEffective().directions())
        .as("the fill has its directions")
        .contains("Half a tablet");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          ADT^A08 # AL1|1|DA|7984^^RXNORM|SV|Hives~Anaphylaxis # Hives, Anaphylaxis (severe)
          ADT^A08 # AL1|1|DA|7984^^RXNORM|U #
          ADT^A60 # IAM|1|DA|7984^^RXNORM|H^High|Nausea|A|||IN||||||||S>NTE|1||As a child>IAR|^Rash|MI # Nausea (High); Rash (mild); Intolerance; Suspect; As a child
          ORU^R01 # OBR|1||o||||20260304>OBX|1|NM|2823-3^^LN||6.8||3.5-5.1|HH|||P # Preliminary; Critical high; Reference 3.5-5.1
          ORU^R01 # OBR|1||o||||20260304>NTE|1||Drawn above>NTE|2||an IV>OBX|1|NM|2823-3^^LN||6.8||||||F>PRT|1>NTE|1||Repeated. # Repeated.; Drawn above an IV
          ORU^R01 # OBR|1||o||||20260304>OBX|1|TX|1^^L||See note||||||F>NTE|1||Over 10^5 colonies # Over 10^5 colonies
          ORU^R01 # OBR|1||o||||20260304>OBX|1|CE|630-4^Bacteria Ur Cult^LN|1|^E. coli||||||F>OBX|2|ST|28-1^^LN|1||||R|||F # Resistant; For E. coli
          ORU^R01 # OBR|1||o||||20260304>OBX|1|CE|1^Organism^L|1|^E. coli||||||F>OBX|2|ST|28-1^Ampicillin:Susc:Pt:Isolate^LN|1|32||||||F>OBX|3|ST|185-9^^LN|1||||R|||F # Resistant; For E. coli
          ORU^R01 # OBR|1||o||||20260304>OBX|1|NM|2823-3^^LN||6.8||||||F>NTE|1||Critical^called # Critical^called
          ORU^R01 # OBR|1||o||||20260304|||||||||||||||||||630-4^1^E. coli>OBX|1|ST|18864-9^^LN|||||R|||F # Resistant; For E. coli
          ORU^R01 # OBR|1||o||||20260304>OBX|1|CE|630-4^Bacteria identified^LN|1|^E. coli||||||F>OBX|2|CE|630-4^Bacteria identified^LN|2|^Proteus||||||F>OBX|3|ST|18864-9^^LN|1||||S|||F # Susceptible; For E. coli
          ORU^R01 # OBR|1||o||||20260304>OBX|1|ST|1^Culture^L|1|Growth||||||F>OBX|2|CE|2^Organism^L|1|^E. coli||||||F>OBX|3|ST|18864-9^^LN|1||||R|||F # Resistant; For Growth / E. coli
          ORU^R01 # OBR|1||o||||20260304>OBX|1|ST|5769-5^Bacteria^LN|1|None seen||||||F>OBX|2|NM|5821-4^^LN|1|40||||||F #
          ORU^R01 # OBR|1||o||||20260304>OBX|1|ST|5778-6^Color^LN|1|Yellow||||||F>OBX|2|NM|5803-2^^LN|1|6||||||F #
          RDE^O11 # ORC|NW|p1>RXE||855332^^RXNORM>NTE|1||Hold if INR is over 3>OBX|1|NM|8302-2^^LN||1||||||N>NTE|1||Stated # Hold if INR is over 3
          RDS^O13 # ORC|RE|p1>RXD|1|855332^^RXNORM|20260304|30|||rx1||Partial fill # Partial fill
          """)
  void keepsWhatQualifiesAFact(String type, String segments, String expectedDetails)
      throws IOException {
    Translated result = translateMessages(createMessage(type, 1, segments.replace('>', '\r')));
    assertThat(result.getEffective().getLast().details()).isEqualTo(expectedDetails);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          TQ1|1|2^tablets>RXO|1^Warfarin 2.5 mg>RXE||2^Warfarin # Warfarin 2.5 mg
          RXE||2^Warfarin|||||^2 tablets||||||||||||||||||2.5|mg # Warfarin 2.5 mg
          """)
  void namesTheStrengthThatADoseWasOrderedFor(String ordered, String expectedName)
      throws IOException {
    String fill =
        "ORC|RE|p1\r%s\rRXD|1|2^Warfarin|20260304|30|||rx1|||||||||5|mg"
            .formatted(ordered.replace('>', '\r'));
    assertThat(
            translateMessages(createMessage("RDS^O13", 1, fill)).getSingleEffective().directions())
        .containsSubsequence(expectedName, "2 tablets");
  }

  @ParameterizedTest
  @CsvSource({
    "ST, >10⁵, >10⁵",
    "NM, 10^5, 10^5",
    "NM, 120^80, 120^80",
    "SN, ^10^^5, 10^5",
    "SN, ^1^:^80, 1:80"
  })
  void joinsNoTwoNumbersIntoOne(String valueType, String sent, String expected) throws IOException {
    String result = "OBR|1||o||||20260304\rOBX|1|%s|1^^L||%s||||||F".formatted(valueType, sent);
    assertThat(translateMessages(createMessage("ORU^R01", 1, result)).getSingleEffective().value())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "RXO|855332^^RXNORM|, Half a tablet",
    "RXO|855288^^RXNORM|, Ordered as 855288; Half a tablet",
    "RXE||855332^^RXNORM, Half a tablet",
    "RXE||855288^^RXNORM, Ordered as 855288; Half a tablet",
    "RXE||^^^855288^^RXNORM, Ordered as 855288; Half a tablet",
    "RXE||^^^855332^^RXNORM, Half a tablet",
    "RXE||, Half a tablet"
  })
  void namesTheDrugOfAFillsDirectionsIfAnotherWasOrdered(String drug, String expectedDirections)
      throws IOException {
    String fill =
        "ORC|RE|p1\r%s|||||^Half a tablet\rRXD|1|855332^^RXNORM|20260304|30|||rx1".formatted(drug);
    assertThat(
            translateMessages(createMessage("RDS^O13", 1, fill)).getSingleEffective().directions())
        .isEqualTo(expectedDirections);
  }

  @Test
  void readsTheNumberBeforeAFlagInAText() throws IOException {
    String result = "OBR|1||o||||20260304\rOBX|1|ST|2823-3^^LN||6.8^H||||||F";
    assertThat(translateMessages(createMessage("ORU^R01", 1, result)).getSingleEffective())
        .extracting(Observation::value, Observation::details)
        .containsExactly(new BigDecimal("6.8"), "Sent as 6.8^H");
  }
}
