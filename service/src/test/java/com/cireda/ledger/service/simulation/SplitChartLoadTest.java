package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Identifier;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitChartLoadTest {
  private static final int RECORD_COUNT = 5000;

  /** Examining a record builds its identifier, so the allocated bytes count the work. */
  @Test
  void earlierSplitsDoNotMultiplyTheWorkOfALoad() {
    long unsplitBytes = countAllocatedBytes(0);

    assertThat(countAllocatedBytes(1000)).isLessThan(4 * unsplitBytes);
  }

  private static long countAllocatedBytes(int splitCount) {
    var facts = ChartBlock.newBuilder().setSystemTime(1);
    for (int index = 0; index < RECORD_COUNT; index++) {
      facts.addFactsBuilder().setSourceId("lab").setPatientId("p" + index).setRecordId("r");
    }
    var blocks = new ArrayList<>(List.of(facts.build()));
    for (int index = 0; index < splitCount; index++) {
      blocks.add(
          ChartBlock.newBuilder()
              .setSystemTime(2L + index)
              .addUnlinked(Identifier.newBuilder().setSourceId("lab").setPatientId("p" + index))
              .build());
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    Timeline timeline = Timeline.ofBlocks(blocks, _ -> true, 3);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(timeline.getRecords()).hasSize(RECORD_COUNT - splitCount);
    return allocatedBytes;
  }
}
