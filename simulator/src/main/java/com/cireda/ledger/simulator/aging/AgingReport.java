package com.cireda.ledger.simulator.aging;

import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.measure.SimulationReport;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The result of an {@link AgingRun}.
 *
 * @param checkpoints by day, each cost by name
 * @param growth by name, the last checkpoint's cost divided by the first one's
 */
public record AgingReport(
    String scenario,
    int violationCount,
    List<String> violations,
    Map<String, Long> totals,
    SortedMap<Integer, Map<String, Double>> checkpoints,
    Map<String, Double> growth)
    implements SimulationReport {
  static AgingReport of(
      String scenario,
      List<String> violations,
      Map<String, Long> totals,
      SortedMap<Integer, Map<String, Double>> checkpoints) {
    var growth = new TreeMap<String, Double>();
    checkpoints
        .firstEntry()
        .getValue()
        .forEach((name, first) -> {
          if (first > 0) {
            growth.put(name, checkpoints.lastEntry().getValue().getOrDefault(name, 0.0) / first);
          }
        });
    return new AgingReport(scenario, violations.size(), violations, totals, checkpoints, growth);
  }

  @Override
  public boolean hasViolation() {
    return violationCount > 0;
  }

  @Override
  public String toJson() throws IOException {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
  }

  @Override
  public String toSummary() {
    var text =
        new StringBuilder(
            "%-28s %12d %12d%n".formatted("day", checkpoints.firstKey(), checkpoints.lastKey()));
    growth.forEach((name, ratio) ->
        text.append(
            String.format(
                Locale.ROOT,
                "%-28s %12.1f %12.1f %7.2fx%n",
                name,
                checkpoints.firstEntry().getValue().get(name),
                checkpoints.lastEntry().getValue().get(name),
                ratio)));
    return text.append("totals: %s%nviolations: %s%n".formatted(totals, violations)).toString();
  }
}
