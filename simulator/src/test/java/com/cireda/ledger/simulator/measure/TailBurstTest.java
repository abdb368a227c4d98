package com.cireda.ledger.simulator.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TailBurstTest {
  @Test
  void groupsTheSlowestSyncsThatOverlap() {
    var syncs =
        new ArrayList<>(
            List.of(
                new Sample(900_000, 20_000),
                new Sample(100_000, 50_000),
                new Sample(140_000, 30_000)));
    LongStream.range(0, 297).forEach(index -> syncs.add(new Sample(index * 4000, 5000)));

    assertThat(TailBurst.listLargest(syncs))
        .containsExactly(new TailBurst(100, 2, 50), new TailBurst(900, 1, 20));
  }
}
