package com.cireda.ledger.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenariosTest {
  @Test
  void bundledScenariosAreValid() throws IOException {
    for (String name : Scenarios.BUNDLED_NAMES) {
      Scenario scenario = Scenarios.loadScenario(name, Map.of());
      assertThat(scenario.name()).isEqualTo(name);
      assertThat(scenario.population().toSpec(1, Instant.EPOCH).size().memberCount()).isPositive();
      assertThat(Json.decode(Json.encode(scenario), Scenario.class)).isEqualTo(scenario);
    }
  }

  @Test
  void fileExtendsScenarioAndOverridesApplyLast(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("custom.yaml"),
            "extends: failover\nsyncs: {perSecond: 7, seconds: 3}");
    Scenario scenario =
        Scenarios.loadScenario(
            file.toString(), Map.of("syncs.seconds", "9", "events.fault.fault", "pause"));
    assertThat(scenario.name()).isEqualTo("custom");
    assertThat(scenario.syncs().perSecond()).isEqualTo(7);
    assertThat(scenario.syncs().seconds()).isEqualTo(9);
    assertThat(scenario.feeds().get("live").rowsPerSecond()).isEqualTo(20_000);
    assertThat(scenario.events().values())
        .containsExactly(new Event.NodeFault(5, Event.Fault.PAUSE, "leader", 12));
    assertThat(Scenarios.loadScenario("failover", Map.of("events.fault", "null")).events())
        .isEmpty();
  }

  @Test
  void scaleAppliesToSizesButNotToRates() throws IOException {
    Scenario scenario = Scenarios.loadScenario("storm", Map.of("scale", "0.1"));

    assertThat(scenario.population().factCount()).isEqualTo(3_000_000);
    assertThat(scenario.devices().count()).isEqualTo(800);
    assertThat(scenario.syncs().perSecond()).isEqualTo(300);
  }

  @Test
  void invalidOverrideNamesTheField() {
    Map.of(
            "syncs.perSecnd",
            "1",
            "syncs.seconds",
            "-1",
            "devices.count",
            "many",
            "syncs.actionCount",
            "1.5")
        .forEach((field, value) ->
            assertThatThrownBy(() -> Scenarios.loadScenario("storm", Map.of(field, value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(field.substring(field.indexOf('.') + 1)));
  }

  @Test
  void unknownNameListsTheBundledScenarios() {
    assertThatThrownBy(() -> Scenarios.loadScenario("strom", Map.of()))
        .hasMessageContaining("storm");
  }
}
