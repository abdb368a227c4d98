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
    Sync sync,
    List<String> scenarios,
    List<Scenario.Client> clients,
    double scale,
    int capacitySeconds,
    Map<String, String> overrides) {
  /** All runs share one population, so that the ledger loads it once. */
  static final int POPULATION_SEED = 1;

  /** The kind of sync, which also selects the population. */
  enum Sync {
    VISIT,
    FULL
  }

  /** Returns the simulator's scenario for storm, backfill or capacity. */
  String getScenarioFile(String scenarioName) {
    if (sync == Sync.FULL) {
      return scenarioName;
    }
    return scenarioName.equals("capacity") ? "visit-capacity" : "visit-storm";
  }

  Scenario loadScenario(String scenarioName) throws IOException {
    return Scenarios.loadScenario(getScenarioFile(scenarioName), computeOverrides(scenarioName));
  }

  Map<String, String> computeOverrides(String scenarioName) {
    Map<String, String> fields = new LinkedHashMap<>(Map.of("scale", Double.toString(scale)));
    if (scenarioName.equals("capacity")) {
      fields.put("syncs.seconds", Integer.toString(capacitySeconds));
    }
    if (sync == Sync.VISIT && scenarioName.equals("backfill")) {
      fields.putAll(
          Map.of(
              "syncs.perSecond",
              "0",
              "syncs.warmupSeconds",
              "0",
              "syncs.hasColdMembers",
              "false",
              "feeds.backfill.warmupSeconds",
              "0"));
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
