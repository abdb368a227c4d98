package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Waits;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import java.util.List;
import java.util.stream.IntStream;

/** The measurement of one phase, from one shard or merged over all. */
record PhaseResult(Phase phase, Measurement measurement) {
  /** A live feed that ends later than this share of the phase has not kept its rate. */
  private static final double MAX_FEED_OVERRUN_SHARE = 0.1;

  /** Above this p99 of the dispatch lag, the waits of visit syncs are not reported. */
  static final int MAX_DISPATCH_LAG_MILLIS = 50;

  /** Merges the phases that every shard has run. */
  static List<PhaseResult> mergeShards(List<List<PhaseResult>> phasesByShard) {
    int phaseCount = phasesByShard.stream().mapToInt(List::size).min().orElseThrow();
    return IntStream.range(0, phaseCount)
        .mapToObj(index ->
            new PhaseResult(
                phasesByShard.getFirst().get(index).phase(),
                Measurement.merge(
                    phasesByShard.stream()
                        .map(phases -> phases.get(index).measurement())
                        .toList())))
        .toList();
  }

  Waits computeSyncWaits() {
    return Waits.of(measurement.getSamples(SimulatedDevice.SYNC_SERIES));
  }

  boolean isGeneratorLate() {
    return Waits.of(measurement.getSamples("dispatchLag")).p99Ms() > MAX_DISPATCH_LAG_MILLIS;
  }

  /** Whether the syncs met the search's limit without the live feeds falling behind. */
  boolean isSustained(Scenario scenario) {
    List<Measurement.Sample> syncs = measurement.getSamples(SimulatedDevice.SYNC_SERIES);
    long skippedCount = measurement.getCount("sync.skipped");
    long slowCount =
        syncs.stream()
            .filter(sync -> sync.waitMicros() > scenario.search().p99LimitMillis() * 1000)
            .count();
    // A skipped sync counts as one above the limit.
    return (slowCount + skippedCount) * 100 <= syncs.size() + skippedCount
        && measurement.getCount("sync.abandoned") == 0
        && !(scenario.syncs().visit().isEnabled() && isGeneratorLate())
        && scenario.feeds().keySet().stream()
            .allMatch(name ->
                measurement.computeEndSeconds(name + ".saved")
                    <= phase.seconds() * (1 + MAX_FEED_OVERRUN_SHARE));
  }
}
