package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Measurement.Sample;
import com.cireda.ledger.simulator.measure.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What tablets saw from one fault until the next. Normal means a p99 of at most 250 ms in every
 * second.
 *
 * @param recoveredAtSeconds when every node served again
 * @param readySeconds from the end of the fault until then
 * @param normalSeconds from the start of the fault until waits were normal for the rest of its
 *     duration
 * @param normalAfterReturnSeconds from {@code recoveredAtSeconds} until waits stayed normal
 */
record FaultResult(
    String fault,
    double atSeconds,
    double recoveredAtSeconds,
    double readySeconds,
    double worstWaitMs,
    long normalSeconds,
    long normalAfterReturnSeconds) {
  private static final String PREFIX = "fault.";

  static List<FaultResult> listResults(Measurement measurement, Timeline timeline) {
    NavigableMap<Long, Sample> durationsByStart = new TreeMap<>();
    measurement
        .getSamples("faultDuration")
        .forEach(sample -> durationsByStart.put(sample.dueMicros(), sample));
    List<FaultResult> results = new ArrayList<>();
    measurement
        .series()
        .forEach((name, samples) -> {
          if (name.startsWith(PREFIX)) {
            samples.forEach(outage ->
                results.add(
                    createResult(
                        name.substring(PREFIX.length()), outage, durationsByStart, timeline)));
          }
        });
    results.sort(Comparator.comparingDouble(FaultResult::atSeconds));
    return results;
  }

  private static FaultResult createResult(
      String fault, Sample outage, NavigableMap<Long, Sample> durationsByStart, Timeline timeline) {
    long durationMicros =
        Objects.requireNonNull(durationsByStart.get(outage.dueMicros())).waitMicros();
    long startSecond = outage.dueMicros() / 1_000_000;
    long returnSecond = outage.computeEndMicros() / 1_000_000;
    long endSecond = findEndSecond(durationsByStart, outage.dueMicros());
    long returnEndSecond = findEndSecond(durationsByStart, outage.computeEndMicros());
    return new FaultResult(
        fault,
        toSeconds(outage.dueMicros()),
        toSeconds(outage.computeEndMicros()),
        toSeconds(outage.waitMicros() - durationMicros),
        timeline
            .selectSeconds(startSecond - 1, Math.max(endSecond, startSecond + 1))
            .computeWorstWaitMs(),
        timeline
            .selectSeconds(startSecond, endSecond)
            .computeSecondsUntilNormal(
                startSecond, startSecond + Math.max(1, durationMicros / 1_000_000 - 1)),
        timeline
            .selectSeconds(returnSecond, returnEndSecond)
            .computeSecondsUntilNormal(returnSecond, returnEndSecond));
  }

  /** The next fault also delays the syncs in flight, which fell due in the second before it. */
  private static long findEndSecond(NavigableMap<Long, Sample> durationsByStart, long afterMicros) {
    return Objects.requireNonNullElse(durationsByStart.higherKey(afterMicros), Long.MAX_VALUE)
            / 1_000_000
        - 1;
  }

  private static double toSeconds(long micros) {
    return Math.round(micros / 1e3) / 1e3;
  }
}
