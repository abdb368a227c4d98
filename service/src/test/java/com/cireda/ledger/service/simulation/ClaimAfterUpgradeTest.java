package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.VersionOrder;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 stored version 1 of a claim for patient a, and version 2 for patient b. */
class ClaimAfterUpgradeTest {
  @Test
  void aRepeatOfBothVersionsWithdrawsTheFirst() throws IOException {
    var scenario = new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));
    for (String memberId : List.of("a", "b")) {
      scenario.enrollMember(memberId);
      scenario.ingestFacts(memberId, "e lab loinc:33914-3 2 value=24");
    }
    // A recurring original gets no directory entry, like every claim of that release.
    Filing untracked =
        Filing.newBuilder()
            .setInstance(
                RecordInstance.newBuilder()
                    .setRecurring(true)
                    .setRole(RecordInstance.Role.ORIGINAL))
            .build();
    sendVersions(scenario, untracked, untracked);
    BundleUpgradeTest.upgradeCluster(scenario);
    assertThat(scenario.formatStanding("a", "metformin-renal")).isNotEqualTo("none");

    sendVersions(scenario, createFiling(1), createFiling(2));

    assertThat(scenario.formatStanding("a", "metformin-renal")).isEqualTo("none");
    assertThat(scenario.formatStanding("b", "metformin-renal")).isNotEqualTo("none");
  }

  private static Filing createFiling(int versionId) {
    return Filing.newBuilder().setOrder(VersionOrder.newBuilder().setCounter(versionId)).build();
  }

  private static void sendVersions(ScenarioLedger scenario, Filing first, Filing second) {
    scenario.ingestBatch(
        "claims",
        List.of(createLine("a", 5, first), createLine("b", 9, second)),
        OptionalLong.empty());
  }

  private static Fact createLine(String patientId, long revision, Filing filing) {
    return FactNotation.parseFact("d fill rx:860975 5").toBuilder()
        .clearSystemTime()
        .setSourceId("claims")
        .setPatientId(patientId)
        .setRecordId("Claim/c/item/1")
        .setGroupPrefix("Claim/c/")
        .setRevision(revision)
        .setFiling(filing)
        .build();
  }
}
