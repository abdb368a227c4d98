package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row log continues the revisions that an earlier release stored. */
class RowLogAfterUpgradeTest {
  private static final long TIER = 2_000_000_000_000L;

  @ParameterizedTest
  @CsvSource({"NKDA, ''", "900, No Known Allergies"})
  void aDenialThatWasStoredAsAnAllergyIsRetracted(String code, String display) throws IOException {
    var scenario = new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));
    scenario.enrollMember("a");
    long second = TimeUnit.MICROSECONDS.toSeconds(scenario.getTime());
    Fact.Builder row = Fact.newBuilder().setSourceId("lab").setPatientId("a");
    Fact stored =
        row.clone()
            .setRecordId("allergy/a//" + code)
            .setRevision(TIER - second + 60)
            .setType(Fact.Type.ALLERGY)
            .setCode(code)
            .setDisplay(display)
            .build();
    scenario.ingestBatch("lab", List.of(stored), OptionalLong.empty());
    BundleUpgradeTest.upgradeCluster(scenario);

    row.setRecordId("allergy/a/").setStatus(Fact.Status.RETRACTED).setPrefix(true);
    row.getFilingBuilder().getClockBuilder().setSecond(second);
    row.getFilingBuilder()
        .getEventBuilder()
        .setKind(RecordEvent.Kind.LIST)
        .setAction(RecordEvent.Action.CLEAR)
        .setListId("allergy/a/")
        .setSender("east");
    scenario.ingestBatch("lab", List.of(row.build()), OptionalLong.empty());

    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(IdentityLedger.listEffective(snapshot, "a")).isEmpty();
    assertThat(snapshot.catalog().getQuarantine().listOpen("lab", "", snapshot.asOf(), 10))
        .isEmpty();
  }
}
