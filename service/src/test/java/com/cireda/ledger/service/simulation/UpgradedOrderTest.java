package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.3.0 stored an HL7 order without an event, and with no index of its filler's number. */
class UpgradedOrderTest {
  private final ScenarioLedger scenario = new ScenarioLedger(3, RuleBundles.readBundledSource());

  @ParameterizedTest
  @CsvSource({
    "RXE/P1, F1, RXE/F1, F1, true",
    "RXE/F1, '', RXE/P1, F1, true",
    "RXE/P1, F1, RXE/F2, F2, false"
  })
  void aCancellationFindsAnEarlierOrderByItsFillerNumber(
      String storedId, String storedLabel, String sentId, String sentLabel, boolean isCancelled) {
    cancelAfterUpgrade(storedId, storedLabel, sentId, sentLabel);

    assertThat(scenario.formatStanding("m", "metformin-renal").equals("none"))
        .isEqualTo(isCancelled);
    assertThat(scenario.readAdvice("m").cannotAssess()).isEmpty();
  }

  /** Releases before 0.3.0 stored no label. */
  @Test
  void aCancellationWithOnlyAFillerNumberDisputesAnOrderWithoutALabel() {
    cancelAfterUpgrade("RXE/P1", "", "RXE/F1", "F1");

    assertThat(
            scenario.formatStanding("m", "metformin-renal").equals("none")
                || scenario.readAdvice("m").cannotAssess().stream()
                    .anyMatch(item -> item.ruleId().equals("metformin-renal")))
        .as("the order is cancelled or disputed")
        .isTrue();
  }

  private void cancelAfterUpgrade(
      String storedId, String storedLabel, String sentId, String sentLabel) {
    scenario.enrollMember("m");
    scenario.ingestFacts("m", "e lab loinc:33914-3 1 value=24");
    ingestRow(
        createRow("o order rx:860975 30", storedId, storedLabel, RecordInstance.Role.ORIGINAL));
    assertThat(scenario.formatStanding("m", "metformin-renal")).isNotEqualTo("none");
    scenario.cluster.getLog().raiseEngineVersion(EngineFeature.LATEST_VERSION);
    scenario.advanceClock(1);

    Fact.Builder cancellation =
        createRow("o order rx:860975 30 retracted", sentId, sentLabel, RecordInstance.Role.UPDATE);
    cancellation
        .getFilingBuilder()
        .getEventBuilder()
        .setKind(RecordEvent.Kind.ORDER)
        .setAction(RecordEvent.Action.CANCEL);
    cancellation
        .getFilingBuilder()
        .getClockBuilder()
        .setSecond(TimeUnit.MICROSECONDS.toSeconds(FactNotation.NOW));
    ingestRow(cancellation);
  }

  private static Fact.Builder createRow(
      String notation, String recordId, String label, RecordInstance.Role role) {
    Fact.Builder row =
        FactNotation.parseFact(notation + " source=clinic revision=1").toBuilder()
            .clearSystemTime()
            .setPatientId("m")
            .setRecordId(recordId);
    row.getFilingBuilder().getInstanceBuilder().setRole(role).setLabel(label);
    return row;
  }

  private void ingestRow(Fact.Builder row) {
    scenario.ingestBatch("clinic", List.of(row.build()), OptionalLong.empty());
  }
}
