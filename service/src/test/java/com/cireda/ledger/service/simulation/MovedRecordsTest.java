package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.migration.EarlierLosses;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An upgrade flags the member from whom an earlier release took an HL7 record. A row is its
 * patient, its revision's tier and rank as those releases encoded them, and "x" if it is a
 * retraction or "w" if it marks a wrong patient.
 */
class MovedRecordsTest {
  private static final long TIER = 2_000_000_000_000L;
  private static final Map<String, Fact.Type> TYPES =
      Map.of("OBX", Fact.Type.LAB, "PV1", Fact.Type.ENCOUNTER, "RXE", Fact.Type.MEDICATION_ORDER);

  private final ScenarioLedger scenario =
      new ScenarioLedger(2, BundleUpgradeTest.readRules("0.2.0"));

  MovedRecordsTest() throws IOException {
    scenario.enrollMember("a");
    scenario.enrollMember("b");
  }

  @ParameterizedTest
  @CsvSource({
    "PV1, a00 b02, a", // An admission, then an update.
    "PV1, a00 b02 b11, a",
    "PV1, a00 b13x, a",
    "PV1, a00 a13x b00, b", // The cancellation hides the later admission.
    "PV1, a00 a02 a11,",
    "PV1, a00 a13x,",
    "RXE, a00 b10, a",
    "RXE, a00 b00, a",
    "OBX, a20 b20, a",
    "OBX, a20 b20 b31, a",
    "OBX, a31 b20, b", // The correction hides the later final.
    "OBX, a20 b31,",
    "OBX, a20 b20 a32w b31,",
    "OBX, a20 a32w b31,"
  })
  void onlyAnUnmarkedMoveIsFlagged(String segment, String rows, String expectedPatientId) {
    ingestRows(segment, rows);

    assertThat(listFlagsAfterUpgrade())
        .isEqualTo(
            expectedPatientId == null
                ? List.of()
                : List.of(List.of(expectedPatientId) + " " + List.of(TYPES.get(segment))));
  }

  @Test
  void aMovedResultIsEffectiveForBothPatients() {
    ingestRows("OBX", "a20 b20");

    assertThat(listFlagsAfterUpgrade()).hasSize(1);
    Snapshot snapshot =
        new Transactions(scenario.cluster.connectGateway(_ -> {}), null)
            .beginRead(Principal.ROOT, OptionalLong.empty());
    assertThat(IdentityLedger.listEffective(snapshot, "a")).hasSize(1);
    assertThat(IdentityLedger.listEffective(snapshot, "b")).hasSize(1);
  }

  @Test
  void aMoveWithinOneMemberIsNotFlagged() {
    new Ledger(scenario.cluster.connectGateway(_ -> {}))
        .getIdentity()
        .commitChange(
            Principal.ROOT,
            IdentityChange.newBuilder()
                .setChangeId("merge")
                .setKind(IdentityChange.Kind.MERGE)
                .setFromMemberId("a")
                .setIntoMemberId("b")
                .build());
    ingestRows("PV1", "a00 b02");

    assertThat(listFlagsAfterUpgrade()).isEmpty();
  }

  private void ingestRows(String segment, String rows) {
    long second = TimeUnit.MICROSECONDS.toSeconds(scenario.getTime()) - 1000;
    for (String row : rows.split(" ", -1)) {
      Fact fact =
          Fact.newBuilder()
              .setSourceId("lab")
              .setPatientId(row.substring(0, 1))
              .setRecordId(segment + "/1")
              .setRevision((row.charAt(1) - '0') * TIER + 4 * ++second + row.charAt(2) - '0')
              .setStatus(
                  switch (row.substring(3)) {
                    case "x" -> Fact.Status.RETRACTED;
                    case "w" -> Fact.Status.REASSIGNED;
                    default -> Fact.Status.ACTIVE;
                  })
              .setType(TYPES.get(segment))
              .setCode("K")
              .setValidFrom(IdentityLedger.NOW - TimeUnit.DAYS.toMicros(1))
              .build();
      scenario.ingestBatch("lab", List.of(fact), OptionalLong.empty());
    }
  }

  /**
   * Scans twice, as after a restart. Returns the patients and types of each open item about a move.
   */
  private List<String> listFlagsAfterUpgrade() {
    BundleUpgradeTest.upgradeCluster(scenario);
    Cluster gateway = scenario.cluster.connectGateway(_ -> {});
    var transactions = new Transactions(gateway, null);
    for (int scanCount = 0; scanCount < 2; scanCount++) {
      var _ = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
      new EarlierLosses(gateway).flagNextMembers();
    }
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    return snapshot.catalog().getQuarantine().listOpen("lab", "", snapshot.asOf(), 10).stream()
        .filter(item -> item.getCause().contains("another patient's"))
        .map(item -> item.getPatientIdsList() + " " + item.getTypesList())
        .toList();
  }
}
