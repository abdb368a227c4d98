package com.cireda.ledger.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Measurement.Sample;
import com.cireda.ledger.simulator.measure.Timeline;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FaultResultTest {
  @Test
  void separatesTheFailoverFromTheReturn() {
    Map<Long, Long> slowMillisBySecond = Map.of(5L, 1200L, 6L, 300L, 21L, 400L);
    var timeline =
        Timeline.of(
            LongStream.range(0, 30)
                .mapToObj(second ->
                    new Sample(
                        second * 1_000_000, slowMillisBySecond.getOrDefault(second, 250L) * 1000))
                .toList());
    var measurement =
        new Measurement(
            Map.of(
                "fault.kill",
                List.of(new Sample(5_000_000, 15_000_000)),
                "faultDuration",
                List.of(new Sample(5_000_000, 8_000_000))),
            Map.of(),
            List.of());

    assertThat(FaultResult.listResults(measurement, timeline))
        .containsExactly(new FaultResult("kill", 5, 20, 7, 1200, 2, 2));
    assertThat(timeline.listSlowPeriods())
        .containsExactly(new Timeline.SlowPeriod(5, 2, 1200), new Timeline.SlowPeriod(21, 1, 400));
  }
}
