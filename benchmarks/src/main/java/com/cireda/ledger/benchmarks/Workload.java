package com.cireda.ledger.benchmarks;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.scenario.Scenario;
import com.cireda.ledger.simulator.scenario.Scenarios;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The differences from the bundled scenarios, which apply to both sides.
 *
 * @param scale the factor on the sizes of the data
 * @param capacitySeconds how long the ledger must hold its highest rate
 */
record Workload(double scale, int capacitySeconds, Map<String, String> overrides) {
  /** All runs share one population, so that the ledger loads it once. */
  static final int POPULATION_SEED = 1;

  private static final List<String> SCALED_FIELDS =
      List.of(
          "population.memberCount",
          "population.visitedMemberCount",
          "population.factCount",
          "devices.count",
          "syncs.warmupCount",
          "feeds.backfill.rowCount");

  Scenario loadScenario(String scenarioName) throws IOException {
    return Scenarios.loadScenario(scenarioName, computeOverrides(scenarioName));
  }

  Map<String, String> computeOverrides(String scenarioName) throws IOException {
    JsonNode scenario = Json.MAPPER.valueToTree(Scenarios.loadScenario(scenarioName, Map.of()));
    Map<String, String> fields = new LinkedHashMap<>();
    for (String field : SCALED_FIELDS) {
      long size = scenario.requiredAt("/" + field.replace('.', '/')).asLong();
      fields.put(field, Long.toString(Math.round(size * scale)));
    }
    if (scenarioName.equals("capacity")) {
      fields.put("syncs.seconds", Integer.toString(capacitySeconds));
    }
    fields.putAll(overrides);
    return fields;
  }
}
