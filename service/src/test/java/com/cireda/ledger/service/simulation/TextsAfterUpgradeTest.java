package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.EarlierReading;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.records.legacy.EarlierTexts;
import com.cireda.ledger.service.transaction.Principal;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record that 0.4.0 imported is imported again, and its directions are now read in full. */
class TextsAfterUpgradeTest {
  @ParameterizedTest
  @CsvSource({
    "dated, 2 on Mon & Thu, 2 on Mon & Thu",
    "undated, 2 on Mon & Thu, 2 on Mon & Thu",
    "event, 2 on Mon & Thu, 2 on Mon & Thu",
    "dated, 3 on Tue, 2 on Mon/3 on Tue"
  })
  void completesTheStoredFact(String kind, String directions, String expectedDirections) {
    checkCompletion(kind, directions, expectedDirections, /* isSentAfterUpgrade= */ false);
    checkCompletion(kind, directions, expectedDirections, /* isSentAfterUpgrade= */ true);
  }

  private static void checkCompletion(
      String kind, String directions, String expectedDirections, boolean isSentAfterUpgrade) {
    var scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());
    scenario.enrollMember("patient");
    Fact.Builder row =
        FactNotation.parseFact("o order rx:855332 9 source=clinic revision=1").toBuilder()
            .clearSystemTime()
            .setDirections("2 on Mon");
    var filing = row.getFilingBuilder().setEarlierReading(EarlierReading.getDefaultInstance());
    if (kind.equals("undated")) {
      filing.setTieTo(1 << 20).setTieRule(Filing.TieRule.ARRIVAL);
    } else if (kind.equals("event")) {
      filing.getEventBuilder().setKind(RecordEvent.Kind.ORDER).setAction(RecordEvent.Action.START);
      filing.getClockBuilder().setSecond(TimeUnit.MICROSECONDS.toSeconds(row.getValidFrom()));
    }
    if (isSentAfterUpgrade) {
      scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
      scenario.advanceClock(1);
    }
    scenario.ingestBatch("clinic", List.of(row.build()), OptionalLong.empty());
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);

    for (int count = 0; count < 2; count++) {
      scenario.ingestBatch(
          "clinic", List.of(row.setDirections(directions).build()), OptionalLong.empty());
    }

    assertThat(
            scenario
                .ledger
                .getReads()
                .listFacts(
                    Principal.ROOT,
                    "patient",
                    new ReadService.FactFilter(false, OptionalLong.empty()),
                    ScenarioLedger.FIRST_PAGE)
                .items())
        .map(view -> view.fact().getDirections())
        .containsExactlyInAnyOrder(expectedDirections.split("/", -1));
  }

  @Test
  void completesATextThatWasStoredAsItsLeadingNumber() {
    assertThat(
            EarlierTexts.mayHaveSameInput(
                FactNotation.parseFact("r lab loinc:5821-4 1 value=3"),
                FactNotation.parseFact("r lab loinc:5821-4 1 text=3&clumps")))
        .as("the text completes the number")
        .isTrue();
  }

  @Test
  void completesTheSupplyEndAndGapOfFhirResources() {
    Fact.Builder drug = FactNotation.parseFact("o order rx:855332 9").toBuilder();
    Fact fill = drug.setRecordId("Claim/1/item/1").build();
    Fact statement = drug.setRecordId("MedicationStatement/1").build();

    assertThat(EarlierTexts.mayHaveSameInput(fill, fill.toBuilder().setDaysSupply(90).build()))
        .isTrue();
    assertThat(
            EarlierTexts.mayHaveSameInput(statement.toBuilder().setValidTo(2).build(), statement))
        .isTrue();
    assertThat(
            EarlierTexts.mayHaveSameInput(
                statement.toBuilder().addQualifiers("gap:2/3").build(),
                statement.toBuilder().addQualifiers("gap:1/4").build()))
        .isTrue();
  }

  @Test
  void completesTheEndOfAStayThatOnlyItsLengthStates() {
    Fact.Builder stay =
        FactNotation.parseFact("e order rx:1 9").toBuilder().setType(Fact.Type.ENCOUNTER);

    assertThat(
            EarlierTexts.mayHaveSameInput(
                stay.setCode("INPATIENT").build(), stay.setCode("IMP").setValidTo(2).build()))
        .isTrue();
  }

  @Test
  void completesTheEndOfAnOrder() {
    Fact.Builder order = FactNotation.parseFact("o order rx:855332 9").toBuilder();
    Fact negated = order.setRecordId("MedicationRequest/1").setNegated(true).build();
    Fact completed = order.setNegated(false).setValidTo(2).build();
    Fact oneFill = order.setRecordId("RXE/1").build();
    Fact refilled = order.setValidTo(3).build();

    assertThat(EarlierTexts.mayHaveSameInput(negated, completed)).isTrue();
    assertThat(EarlierTexts.mayHaveSameInput(oneFill, refilled)).isTrue();
    assertThat(EarlierTexts.mayHaveSameInput(refilled, oneFill)).isFalse();
  }
}
