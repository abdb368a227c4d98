package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.EarlierReading;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.SentRows;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.FactView;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fuller reading of a record replaces the partial one, and neither repeats nor disputes it. */
class PartialReadingsTest {
  private static final String POTASSIUM = "k lab loinc:2823-3 1 value=6.8";

  private final ScenarioLedger scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());

  PartialReadingsTest() {
    scenario.enrollMember("patient");
  }

  @Test
  void completesAnOrderWhoseEventNowHasItsTransactionTime() {
    Fact.Builder row = createEvent("o order rx:855332 9", RecordEvent.Kind.ORDER);
    sendRows(row);
    upgradeEngine();
    row.setDirections("QHS").getFilingBuilder().getEventBuilder().setTransactionTime("20261229");

    sendRows(row);

    assertThat(listFacts()).map(Fact::getDirections).containsExactly("QHS");
  }

  @ParameterizedTest
  @CsvSource({
    "Sulfa, Sulfa & penicillin, Sulfa & penicillin",
    "Other, Latex; Other, Latex; Other",
    "Sulfa, Sulfasalazine, Sulfa/Sulfasalazine"
  })
  void completesTheTextOfALocalAllergen(String stored, String sent, String expectedDisplays) {
    sendRows(createAllergy(stored));
    upgradeEngine();

    sendRows(createAllergy(sent));

    assertThat(listFacts())
        .map(Fact::getDisplay)
        .containsExactlyInAnyOrder(expectedDisplays.split("/", -1));
  }

  @Test
  void separatesTheReactionsOfEntriesThatWereReadAlike() {
    sendRows(createAllergy("Sulfa"), createAllergy("Sulfa"));
    upgradeEngine();

    sendRows(createAllergy("Sulfa").setDetails("Rash"), createAllergy("Sulfa").setDetails("Shock"));

    assertThat(listFacts()).map(Fact::getRecordId).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void completesTheLatestOfVersionsThatWereReadAlike() {
    Fact.Builder first = createRow("o order rx:855332 9");
    first.getFilingBuilder().getDeliveryBuilder().setId("file").setWrittenAt(scenario.getTime());
    Fact.Builder second = first.clone().setRevision(9);
    sendRows(first, second);
    upgradeEngine();

    sendRows(first.setDirections("QAM"), second.setDirections("QHS"));

    assertThat(listFacts()).map(Fact::getDirections).containsExactly("QHS");
  }

  @Test
  void doesNotReviveAReadingThatAStewardWithdrew() {
    sendRows(createRow(POTASSIUM));
    sendRows(UnorderedRows.createRetraction(listFacts().getFirst(), "item", "steward").toBuilder());
    assertThat(listFacts()).isEmpty();
    upgradeEngine();

    sendRows(createRow(POTASSIUM).setDetails("High"));

    assertThat(listFacts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "High, High; Repeated, High; Repeated",
    "High; Repeated, High, High; Repeated",
    "High, Low; Repeated, High/Low; Repeated"
  })
  void aRevisionWithFurtherDetailsDoesNotContradictItself(
      String first, String second, String expectedDetails) {
    upgradeEngine();

    sendRows(createRow(POTASSIUM).setDetails(first));
    sendRows(createRow(POTASSIUM).setDetails(second));

    assertThat(listFacts())
        .map(Fact::getDetails)
        .containsExactlyInAnyOrder(expectedDetails.split("/", -1));
  }

  @Test
  void aRevisionWithAnotherCommentDoesNotContradictItself() {
    upgradeEngine();

    sendRows(createRow(POTASSIUM).setDetails("Call pending"));
    sendRows(createRow(POTASSIUM).setDetails("Called"));

    assertThat(listFactViews()).isNotEmpty();
    assertThat(listFactViews())
        .as("a changed comment contradicts no result")
        .noneMatch(FactView::contradicted);
  }

  @Test
  void aResultWithAnotherCommentSupportsItsAlert() {
    upgradeEngine();
    scenario.ingestFacts("patient", "d order rx:314076 9");

    sendRows(createRow(POTASSIUM).setDetails("Call pending"));
    sendRows(createRow(POTASSIUM).setDetails("Called"));

    assertThat(scenario.formatStanding("patient", "hyperkalemia-raas"))
        .endsWith("critical +k +d +k");
  }

  @Test
  void completesTheSupplyOfAFill() {
    String fill = "RXD/1 fill rx:860975 9";
    sendRows(createRow(fill));
    upgradeEngine();

    sendRows(createRow(fill).setDaysSupply(90));

    assertThat(listFacts()).map(Fact::getDaysSupply).containsExactly(90);
  }

  @Test
  void negatesAMeasureWhoseModifierWasUnread() {
    String line = "c claim cpt:1111F 9";
    sendRows(createRow(line));
    upgradeEngine();

    sendRows(createRow(line).setNegated(true));

    assertThat(listFacts()).map(Fact::getNegated).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFillWithoutDirectionsAndWithAnotherCommentDoesNotContradictItself(boolean isReversed) {
    upgradeEngine();
    String fill = "RXD/1 fill rx:860975 9";
    List<Fact.Builder> rows =
        List.of(
            createRow(fill).setDirections("Daily").setDetails("Pending"),
            createRow(fill).setDetails("Called"));

    (isReversed ? rows.reversed() : rows).forEach(this::sendRows);

    assertThat(listFactViews()).hasSize(2).noneMatch(FactView::contradicted);
  }

  @Test
  void replacesOnlyTheEarlierRecordOfAnUndatedMeasurement() {
    String weight = " vital loinc:29463-7 9 value=80";
    sendRows(
        createRow("OBX/patient/2026-03-01/W/" + weight).setReissueRevision(100),
        createRow("OBX/patient/2026-03-01/W/#2 vital loinc:29463-7 9 value=81"),
        createRow("OBX/patient/2026-03-02/W/ vital loinc:29463-7 8 value=80"));
    upgradeEngine();
    Fact.Builder row = createEvent("OBX/patient/PV1-1/W/" + weight, RecordEvent.Kind.MEASUREMENT);
    row.getFilingBuilder().getInstanceBuilder().setLabel("80");

    sendRows(row);
    sendRows(row);

    assertThat(listFacts())
        .map(Fact::getRecordId)
        .containsExactlyInAnyOrder(
            "OBX/patient/PV1-1/W/", "OBX/patient/2026-03-01/W/#2", "OBX/patient/2026-03-02/W/");
  }

  /** The undated row repeats the visit's first weight, so it adds no measurement of its own. */
  @Test
  void keepsADatedMeasurementThatEqualsAnUndatedOneOfItsTime() {
    String weight = " vital loinc:29463-7 %d value=80";
    Fact.Builder dated = createRow("OBX/patient/2026-03-02/W/" + weight.formatted(3));
    sendRows(dated);
    upgradeEngine();
    sendRows(dated);
    assertThat(listFacts()).hasSize(1);

    for (int ageDays : List.of(6, 3)) {
      Fact.Builder undated =
          createEvent(
              "OBX/patient/PV1-1/W/" + weight.formatted(ageDays), RecordEvent.Kind.MEASUREMENT);
      undated.getFilingBuilder().getEventBuilder().setAction(RecordEvent.Action.CHANGE);
      undated.getFilingBuilder().getInstanceBuilder().setLabel("80");
      sendRows(undated);
    }

    assertThat(listFacts())
        .map(Fact::getValidFrom)
        .as("times of the weights")
        .contains(dated.getValidFrom());
  }

  @Test
  void restoresADatedMeasurementThatIsResentAfterAnEqualUndatedOne() {
    String weight = " vital loinc:29463-7 3 value=80";
    Fact.Builder dated = createRow("OBX/patient/2026-03-02/W/" + weight).setRevision(4);
    Fact.Builder undated =
        createEvent("OBX/patient/PV1-1/W/" + weight, RecordEvent.Kind.MEASUREMENT);
    sendRows(dated);
    upgradeEngine();

    for (int importCount = 0; importCount < 2; importCount++) {
      sendRows(undated);
      sendRows(dated);

      assertThat(listFacts())
          .map(Fact::getRecordId)
          .containsExactlyInAnyOrder(dated.getRecordId(), undated.getRecordId());
    }
  }

  @Test
  void aRowReplacesExactlyWhatReleaseZeroFiveReadFromItsInput() {
    Fact.Builder result = createRow("OBX/1//K/ lab loinc:2823-3 1 value=7").setUnit("258813002");
    Fact.Builder order =
        createEvent("RXE/1 medication_order rx:860975 9", RecordEvent.Kind.ORDER)
            .setUnit("258813002");
    Fact.Builder other = result.clone().setRecordId("OBX/2//K/");
    sendRows(result, order, other.clone().setUnit("mg/dL"));

    for (int importCount = 0; importCount < 2; importCount++) {
      for (Fact.Builder earlier : List.of(result, order, other)) {
        Fact.Builder row = earlier.clone().setUnit("mmol/L");
        row.getFilingBuilder().getEarlierReadingBuilder().setRow(earlier);
        sendRows(row);
      }

      assertThat(listFacts())
          .map(fact -> fact.getRecordId() + " " + fact.getUnit())
          .containsExactlyInAnyOrder(
              "OBX/1//K/ mmol/L", "RXE/1 mmol/L", "OBX/2//K/ mmol/L", "OBX/2//K/ mg/dL");
    }
  }

  @Test
  void aFullerReadingOfADisputedVersionKeepsItsItem() {
    Fact.Builder deletion =
        createRow("OBX/1//K/ lab loinc:2823-3 1").setStatus(Fact.Status.RETRACTED).setRevision(10);
    deletion.getFilingBuilder().getOrderBuilder().setSentAt(1);
    deletion.getFilingBuilder().getInstanceBuilder().setRole(RecordInstance.Role.UPDATE);
    Fact.Builder earlier = createRow("OBX/1//K/ lab loinc:2823-3 1 value=7").setUnit("258813002");
    earlier.getFilingBuilder().getOrderBuilder().setSentAt(2);
    earlier.getFilingBuilder().getInstanceBuilder().setRole(RecordInstance.Role.PROVISIONAL);
    sendRows(deletion);
    sendRows(earlier);
    Fact.Builder row = earlier.clone().setUnit("mmol/L").addSecurityLabels("R");
    row.getFilingBuilder().getEarlierReadingBuilder().setRow(earlier);

    for (int importCount = 0; importCount < 2; importCount++) {
      sendRows(row);

      assertThat(listFacts())
          .map(fact -> fact.getUnit() + fact.getSecurityLabelsList())
          .containsExactly("mmol/L[R]");
      Snapshot snapshot =
          new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
              .beginRead(Principal.ROOT, OptionalLong.empty());
      assertThat(IdentityLedger.listOpenItems(snapshot, "clinic")).hasSize(1);
    }
  }

  @Test
  void replacesOnlyTheEarlierRecordOfAPlaceholdersTest() {
    String result = " lab local:UNK 1 value=7";
    sendRows(
        createRow("OBX/1//UNK/" + result).setDisplay("Sodium"),
        createRow("OBX/1//UNK/#2" + result).setDisplay("Potassium"));
    upgradeEngine();
    String recordId =
        "OBX/1//UNK:" + Hashing.murmur3_32_fixed().hashUnencodedChars("POTASSIUM") + "/";

    sendRows(createRow(recordId + result).setDisplay("Potassium"));

    assertThat(listFacts())
        .map(Fact::getRecordId)
        .containsExactlyInAnyOrder("OBX/1//UNK/", recordId);
  }

  @Test
  void keepsTheEarlierRecordOfAMeasurementThatIsQuarantined() {
    String weight = " vital loinc:29463-7 9 value=80";
    sendRows(createRow("OBX/patient/2026-03-01/W/" + weight));
    upgradeEngine();
    Fact.Builder row = createEvent("OBX/patient/PV1-1/W/" + weight, RecordEvent.Kind.MEASUREMENT);
    sendRows(row.clone().setValue(81).setDetails("x".repeat(SentRows.MAX_CONTENT_BYTES)));

    sendRows(row);

    assertThat(listFacts()).map(Fact::getValue).containsExactlyInAnyOrder(80.0, 81.0);
  }

  @Test
  void keepsTheEarlierRecordOfAPlaceholdersTestThatIsQuarantined() {
    String result = " lab local:UNK 1 value=7";
    sendRows(createRow("OBX/1//UNK/" + result).setDisplay("K"));
    upgradeEngine();
    String recordId = "OBX/1//UNK:" + Hashing.murmur3_32_fixed().hashUnencodedChars("K") + "/";
    for (int index = 0; index < RecordLimits.MAX_PATIENT_COUNT; index++) {
      sendRows(createRow(recordId + result).setPatientId("other" + index));
    }

    sendRows(createRow(recordId + result).setDisplay("K"));

    assertThat(listFacts()).map(Fact::getRecordId).containsExactly("OBX/1//UNK/");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2"})
  void replacesOnlyTheTimeThatAnEarlierImporterRead(int earlierDayCount, int expectedFactCount) {
    String result = "Observation/1 lab loinc:2823-3 %d value=4";
    sendRows(createRow(result.formatted(1)));
    upgradeEngine();
    Fact.Builder row = createRow(result.formatted(20));
    row.getFilingBuilder()
        .getEarlierReadingBuilder()
        .setValidFrom(createRow(result.formatted(earlierDayCount)).getValidFrom());

    sendRows(row);
    sendRows(row);

    assertThat(listFacts())
        .map(Fact::getValidFrom)
        .hasSize(expectedFactCount)
        .contains(row.getValidFrom());
  }

  @ParameterizedTest
  @CsvSource({"first, 0", "duplicate, 1"})
  void restoresAResultThatWasDeletedForAnotherRequest(String requestId, int expectedFactCount) {
    Fact.Builder result = createResult(7, 100, RecordInstance.Role.ORIGINAL, 1);
    Fact.Builder deletion =
        createResult(7, 202, RecordInstance.Role.CORRECTION, 2).setStatus(Fact.Status.RETRACTED);
    sendRows(result, deletion);
    upgradeEngine();
    result.getFilingBuilder().getInstanceBuilder().setRequestId("first");
    deletion.getFilingBuilder().getInstanceBuilder().setRequestId(requestId);

    sendRows(result, deletion);
    sendRows(result, deletion);

    assertThat(listFacts()).hasSize(expectedFactCount);
  }

  @Test
  void restoresACorrectionThatItsDateRankedBelowItsFinal() {
    Fact.Builder result = createResult(4, 200, RecordInstance.Role.ORIGINAL, 1);
    Fact.Builder correction = createResult(7, 101, RecordInstance.Role.CORRECTION, 2);
    sendRows(result, correction);
    upgradeEngine();
    correction.getFilingBuilder().getOrderBuilder().setFrom(100).setTo(400);

    sendRows(result, correction);
    sendRows(result, correction);

    assertThat(listFacts()).map(Fact::getValue).containsExactlyInAnyOrder(4.0, 7.0);
  }

  private static Fact.Builder createResult(
      int value, long revision, RecordInstance.Role role, int sentHour) {
    Fact.Builder row = createRow(POTASSIUM).setValue(value).setRevision(revision);
    var filing = row.getFilingBuilder();
    filing.getInstanceBuilder().setRole(role).setTime(row.getValidFrom());
    filing.getOrderBuilder().setSentAt(row.getValidFrom() + TimeUnit.HOURS.toMicros(sentHour));
    return row;
  }

  private static Fact.Builder createRow(String notation) {
    Fact.Builder row =
        FactNotation.parseFact(notation + " source=clinic revision=1").toBuilder()
            .clearSystemTime();
    row.getFilingBuilder().setEarlierReading(EarlierReading.getDefaultInstance());
    return row;
  }

  private static Fact.Builder createEvent(String notation, RecordEvent.Kind kind) {
    Fact.Builder row = createRow(notation);
    var filing = row.getFilingBuilder();
    filing.getEventBuilder().setKind(kind).setAction(RecordEvent.Action.START);
    filing.getClockBuilder().setSecond(TimeUnit.MICROSECONDS.toSeconds(row.getValidFrom()));
    filing.getDeliveryBuilder().setId("file");
    return row;
  }

  private static Fact.Builder createAllergy(String display) {
    Fact.Builder row = createEvent("allergy/patient//1 allergy local:1 9", RecordEvent.Kind.LIST);
    var filing = row.setDisplay(display).getFilingBuilder().setInherits(Inheritance.START);
    filing.getEventBuilder().setAction(RecordEvent.Action.SNAPSHOT).setListId("allergy/patient/");
    filing.getInstanceBuilder().setLabel(display);
    return row;
  }

  private void upgradeEngine() {
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);
  }

  private void sendRows(Fact.Builder... rows) {
    scenario.ingestBatch(
        "clinic", Stream.of(rows).map(Fact.Builder::build).toList(), OptionalLong.empty());
  }

  private List<Fact> listFacts() {
    return listFactViews().stream()
        .map(view -> view.fact().toBuilder().clearCodeName().build())
        .toList();
  }

  private List<FactView> listFactViews() {
    return scenario
        .ledger
        .getReads()
        .listFacts(
            Principal.ROOT,
            "patient",
            new ReadService.FactFilter(false, OptionalLong.empty()),
            ScenarioLedger.FIRST_PAGE)
        .items();
  }
}
