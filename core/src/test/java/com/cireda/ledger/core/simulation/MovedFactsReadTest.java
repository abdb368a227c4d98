package com.cireda.ledger.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.core.model.Chart;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.MemberUpdate;
import com.cireda.ledger.core.partition.MovedFactsRead;
import com.cireda.ledger.core.timeline.ChartWriter;
import com.cireda.ledger.core.timeline.StoredChart;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovedFactsReadTest {
  @Test
  void answerHasOnlyTheFactsOfTheMovedIdentifiers() {
    var block = ChartBlock.newBuilder().setSystemTime(1);
    for (String patientId : List.of("kept", "moved", "kept")) {
      block.addFacts(
          Fact.newBuilder()
              .setSourceId("lab")
              .setPatientId(patientId)
              .setRecordId("r" + block.getFactsCount()));
    }
    var store = new InMemoryStore();
    new ChartWriter(store)
        .appendArrivals("m", 1, Chart.newBuilder().addBlocks(block).build().toByteArray(), store);
    store.commit();
    var source =
        MemberUpdate.Import.newBuilder()
            .setHolder("m")
            .addIdentifiers(Identifier.newBuilder().setSourceId("lab").setPatientId("moved"));

    assertThat(
            StoredChart.ofRows(new MovedFactsRead(0, source.build(), 2).execute(store))
                .parseBlocks(1))
        .flatMap(ChartBlock::getFactsList)
        .containsExactly(block.getFacts(1));
  }
}
