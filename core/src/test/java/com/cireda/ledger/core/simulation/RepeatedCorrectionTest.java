package com.cireda.ledger.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.simulation.VisitScenario.Device;
import com.cireda.ledger.testing.KnownIssue;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class RepeatedCorrectionTest {
  @Test
  @KnownIssue(value = "RD32", failure = "rows that one correction writes")
  void aCorrectionCostsTheSameAfterManyEarlierOnes() {
    var visits = new VisitScenario("a");
    visits.scenario.ingestFacts("a", "o order rx:860975 9");
    Device tablet = visits.addDevice("tablet");
    SimulatedNode node = visits.scenario.cluster.getNodes().getFirst();
    var rowCounts = new ArrayList<Integer>();
    for (int revision = 1; revision <= 40; revision++) {
      int earlierCount = countRows(visits, node);
      visits.scenario.ingestFacts(
          "a",
          "e lab loinc:33914-3 1 value=20.%02d unit=mL/min revision=%d"
              .formatted(revision, revision));
      var _ = tablet.syncActions();
      rowCounts.add(countRows(visits, node) - earlierCount);
      tablet.dismissAlert("a", "metformin-renal");
      var _ = tablet.syncActions();
    }

    assertThat(rowCounts.getLast())
        .as("rows that one correction writes")
        .isLessThan(2 * rowCounts.get(4));
  }

  private static int countRows(VisitScenario visits, SimulatedNode node) {
    node.advanceCatalog(visits.scenario.cluster.getLastPosition().index());
    return node.dumpRows().size();
  }
}
