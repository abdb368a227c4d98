package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.chart.MovedFactsRead;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartWriter;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MemberUpdate;
import org.junit.jupiter.api.Test;

class RefusedFactsTest {
  private final InMemoryStore store = new InMemoryStore();

  @Test
  void refusedFactsPastTheIdentifierLimitMoveInASplit() {
    appendFact(1, "kept", ChartLimits.MAX_BYTES);
    appendFact(2, "moved", ChartLimits.MAX_IDENTIFIER_BYTES / 2);
    appendFact(3, "moved", ChartLimits.MAX_IDENTIFIER_BYTES / 2);
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m")
            .addIdentifiers(Identifier.newBuilder().setSourceId("lab").setPatientId("moved"));

    assertThat(
            StoredChart.ofRows(new MovedFactsRead(0, source.build(), 10, 3).execute(store))
                .parseBlocks(9))
        .flatMap(ChartBlock::getFactsList)
        .map(Fact::getRecordId)
        .contains("r2", "r3");
  }

  private void appendFact(long systemTime, String patientId, int displayLength) {
    var fact =
        Fact.newBuilder()
            .setSourceId("lab")
            .setPatientId(patientId)
            .setRecordId("r" + systemTime)
            .setDisplay("x".repeat(displayLength));
    var block = ChartBlock.newBuilder().setSystemTime(systemTime).addFacts(fact);
    new ChartWriter(store)
        .appendMoved(
            "m", systemTime, Chart.newBuilder().addBlocks(block).build().toByteArray(), store);
    store.commit();
  }
}
