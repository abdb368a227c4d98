package com.cireda.ledger.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.freshness.Environment;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.rules.RuleBundles;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;
import com.cireda.ledger.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.4.0 recorded no file, so a file's modification time tells a resend from news. */
class ResendAfterUpgradeTest {
  private static final long TIE_FROM = 4000;

  private final ScenarioLedger scenario = new ScenarioLedger(4, RuleBundles.readBundledSource());

  /** B is a bill, R its reversal and D an undated draft. */
  @ParameterizedTest
  @CsvSource({
    "BR, B, -1, 0, 0",
    "BR, B, 1, 1, 1",
    "BR, B, -1000, 1, 1",
    "BR, BRB, -1, 1, 0",
    "B, D, -1, 1, 0",
    "B, D, 1, 1, 1"
  })
  void aFileIsAResendIfItPrecedesItsStoredRows(
      String stored, String sent, int writtenHours, int factCount, int itemCount) {
    Snapshot snapshot = importAfterUpgrade(stored, sent, writtenHours);

    assertThat(IdentityLedger.listEffective(snapshot, "patient")).hasSize(factCount);
    assertThat(snapshot.catalog().getQuarantine().listOpen("clinic", "", snapshot.asOf(), 10))
        .hasSize(itemCount);
  }

  /** The bill's file gives the same rows but for the delivery's id, which 0.4.0 did not store. */
  @Test
  @KnownIssue(value = "YF2", failure = "facts after the rebill")
  void aRebillThatWasWrittenBeforeTheImportOfItsReversalIsEffective() {
    Snapshot snapshot = importAfterUpgrade("BR", "B", -1);

    assertThat(IdentityLedger.listEffective(snapshot, "patient"))
        .as("facts after the rebill")
        .hasSize(1);
  }

  private Snapshot importAfterUpgrade(String stored, String sent, int writtenHours) {
    scenario.enrollMember("patient");
    long writtenAt = scenario.getTime() + TimeUnit.HOURS.toMicros(writtenHours);
    stored.chars().forEach(action -> ingestRows(List.of(createRow(action).clearFiling().build())));
    scenario.advanceClock(1);
    scenario.cluster.getLog().raiseEngineVersion(Environment.ENGINE_VERSION);
    scenario.advanceClock(1);

    var rows = new ArrayList<Fact>();
    for (int action : sent.chars().toArray()) {
      Fact.Builder row = createRow(action);
      row.getFilingBuilder()
          .getDeliveryBuilder()
          .setId("file")
          .setOffset(rows.size())
          .setWrittenAt(writtenAt);
      rows.add(row.build());
    }
    ingestRows(rows);

    return new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
        .beginRead(Principal.ROOT, OptionalLong.empty());
  }

  private static Fact.Builder createRow(int action) {
    var row = Fact.newBuilder().setSourceId("clinic").setPatientId("patient").setRecordId("1");
    if (action == 'D') {
      row.getFilingBuilder().getOrderBuilder().setTo(Long.MAX_VALUE);
      return row.setStatus(Fact.Status.RETRACTED);
    }
    row.getFilingBuilder()
        .setTieFrom(TIE_FROM)
        .setTieTo(TIE_FROM + 1000)
        .setTieRule(Filing.TieRule.TRANSACTION);
    return action == 'R'
        ? row.setRevision(TIE_FROM + 3).setStatus(Fact.Status.RETRACTED)
        : row.setRevision(TIE_FROM + 1)
            .setType(Fact.Type.MEDICATION_DISPENSE)
            .setCode("D")
            .setValidFrom(IdentityLedger.NOW - TimeUnit.DAYS.toMicros(9));
  }

  private void ingestRows(List<Fact> rows) {
    scenario.ingestBatch("clinic", rows, OptionalLong.empty());
  }
}
