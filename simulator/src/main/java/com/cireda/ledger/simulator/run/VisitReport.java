package com.cireda.ledger.simulator.run;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.measure.Waits;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;

/** The fields that a scenario of visit syncs adds to its report. */
final class VisitReport {
  private static final String SIZE_PREFIX = "size.";
  private static final List<String> WAIT_FIELDS =
      List.of("p50Ms", "p90Ms", "p99Ms", "p999Ms", "maxMs");

  private VisitReport() {}

  /** Extends the sections {@code syncs} and {@code cpuMicrosPerSync} of {@code report}. */
  static void writeFields(ObjectNode report, Scenario scenario, List<PhaseResult> phases) {
    PhaseResult result = phases.getLast();
    Measurement measurement = result.measurement();
    List<Measurement.Sample> samples =
        measurement.getSamples(SimulatedDevice.SYNC_SERIES).stream()
            .sorted(Comparator.comparingLong(Measurement.Sample::dueMicros))
            .toList();
    long decisionCount = measurement.getCount("decision.count");
    ObjectNode syncs =
        report
            .withObjectProperty("syncs")
            .put(
                "commitsPerSync",
                Report.computeRatio(StageReport.countCommits(measurement), samples.size()))
            .put("findingCount", measurement.getCount("finding.count"))
            .put("appliedFindingCount", measurement.getCount("finding.applied"))
            .put("decisionCount", decisionCount)
            .put(
                "appliedDecisionShare",
                Report.computeRatio(measurement.getCount("decision.applied"), decisionCount));
    if (result.isGeneratorLate()) {
      syncs.remove(WAIT_FIELDS);
      syncs.put(
          "waitsOmitted",
          "dispatchLagP99Ms exceeds %d".formatted(PhaseResult.MAX_DISPATCH_LAG_MILLIS));
    } else {
      // Syncs are assigned to devices in round-robin order.
      int firstCount = Math.min(scenario.devices().count(), samples.size());
      syncs.set("first", Json.MAPPER.valueToTree(Waits.of(samples.subList(0, firstCount))));
      syncs.set(
          "later", Json.MAPPER.valueToTree(Waits.of(samples.subList(firstCount, samples.size()))));
      ObjectNode sizes = syncs.putObject("byMemberCount");
      measurement
          .series()
          .forEach((name, series) -> {
            if (name.startsWith(SIZE_PREFIX)) {
              sizes.putPOJO(name.substring(SIZE_PREFIX.length()), Waits.of(series));
            }
          });
    }
    phases.stream()
        .filter(other -> other.phase().kind() == Phase.Kind.FEED)
        .forEach(feed ->
            CpuReport.writeCpuApartFromFeed(
                report.withObjectProperty(Report.CPU_PER_SYNC), measurement, feed.measurement()));
  }
}
