package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.simulation.IdentityLedger.MARY;
import static com.cireda.ledger.service.simulation.IdentityLedger.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.IdentityEvent;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.transaction.Principal;
import org.junit.jupiter.api.Test;

class MergedIdsTest {
  private static final int MERGE_COUNT = 60;

  private final IdentityLedger ledger = new IdentityLedger("p0");

  @Test
  void catalogReadCountIsLinearInTheMergeCount() {
    PatientService patients = ledger.ledger.getPatients();
    Principal source = ledger.sources.get("ehr");
    for (int index = 1; index <= MERGE_COUNT; index++) {
      ledger.putMember("p" + index, MARY);
      var merge =
          new IdentityEvent(IdentityEvent.Kind.MERGE, "p" + (index - 1), "p" + index, NOW, "");
      patients.applyEvent(source, "ehr", merge, false);
    }
    long initialReadCount = countCatalogReads();

    assertThat(patients.listMergedIds(source, "ehr", "p0", null).value()).hasSize(MERGE_COUNT);

    assertThat(countCatalogReads() - initialReadCount).isBetween(1L, 10L * MERGE_COUNT);
  }

  private long countCatalogReads() {
    return ledger.cluster.getNodes().stream().mapToLong(SimulatedNode::getCatalogReadCount).sum();
  }
}
