package com.cireda.ledger.server.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.server.gateway.format.CheckpointQueue;
import org.junit.jupiter.api.Test;

class CompactChartsTest {
  @Test
  void theStateOfAHeldChartIsNotEvicted() {
    var charts =
        new CompactCharts(
            new ByteCache(64 << 10, 1), new ByteCache(1 << 20, 1), new CheckpointQueue());
    // The sections and the recent records are empty.
    var state =
        new ChartState(new byte[ChartSummary.Validity.BYTES + ChartSection.values().length + 1]);
    charts.new Reply(null).putState("held", state);
    charts.new Reply(null).putState("unused", state);

    for (int index = 0; index < 2000; index++) {
      CompactCharts.Reply reply = charts.new Reply(_ -> true);
      assertThat(reply.findRendering("held", _ -> true)).hasValue(0);
      reply.putState("other-" + index, state);
    }

    assertThat(charts.new Reply(null).findState("unused")).isNull();
    assertThat(charts.new Reply(null).findState("held"))
        .extracting(ChartState::getBytes)
        .isEqualTo(state.getBytes());
  }
}
