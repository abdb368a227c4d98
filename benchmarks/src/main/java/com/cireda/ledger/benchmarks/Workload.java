package com.cireda.ledger.benchmarks;

import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What both sides measure.
 *
 * @param scale the factor on the sizes of the data
 * @param capacitySeconds how long the ledger must hold its highest rate
 */
record Workload(
    List<String> scenarios,
    List<Scenario.Client> clients,
    double scale,
    int capacitySeconds,
    Map<String, String> overrides) {
  /** All runs share one population, so that the ledger loads it once. */
  static final int POPULATION_SEED = 1;

  Scenario loadScenario(String scenarioName) throws IOException {
    return Scenarios.loadScenario(scenarioName, computeOverrides(scenarioName));
  }

  Map<String, String> computeOverrides(String scenarioName) {
    Map<String, String> fields = new LinkedHashMap<>(Map.of("scale", Double.toString(scale)));
    if (scenarioName.equals("capacity")) {
      fields.put("syncs.seconds", Integer.toString(capacitySeconds));
    }
    overrides.forEach((field, value) -> {
      if (!field.contains(":") || field.startsWith(scenarioName + ":")) {
        fields.put(field.substring(field.indexOf(':') + 1), value);
      }
    });
    return fields;
  }

  List<Figure> listFigures() {
    return Figure.ALL.stream().filter(figure -> scenarios.contains(figure.scenario())).toList();
  }
}
