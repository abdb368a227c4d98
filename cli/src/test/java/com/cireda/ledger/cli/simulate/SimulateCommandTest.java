package com.cireda.ledger.cli.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs scenarios on real node and worker processes. */
@Order(SharedCluster.BEFORE_START)
class SimulateCommandTest {
  @TempDir Path directory;

  /** Extends the smoke scenario, so it covers that as well; DemoTest runs without faults. */
  @Test
  void shortChaosHasNoViolation() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("short-chaos.yaml"),
            """
            extends: smoke
            syncs: {seconds: 30, checkAllUpToPerSecond: 0, checkedShareAbove: 0.5}
            workerProcesses: true
            events:
              faults:
                type: randomFaults
                atSeconds: 1
                faults: [kill, pause, wipe, rollback, partition, partition_outbound]
                targets: [leader, follower]
                maxDurationSeconds: 2
                maxGapSeconds: 1
            """);
    JsonNode report = runScenario(scenario);
    assertThat(report.at("/syncs/count").asInt()).isEqualTo(300);
    assertThat(report.at("/backfill/rowCount").asInt()).isEqualTo(3000);
    assertThat(report.at("/verdicts/applied").asInt()).isPositive();
    assertThat(report.at("/events/split/conflictCount").asInt()).isEqualTo(9);
    assertThat(report.path("faults")).isNotEmpty();
    assertThat(report.at("/stages/commit/meanMicros").asLong()).isPositive();
    assertThat(report.at("/cacheHitShares/heads").asDouble()).isPositive();
  }

  @Test
  void visitSyncsHaveNoViolation() throws IOException {
    JsonNode report = runScenario("visit-smoke");

    JsonNode syncs = report.required("syncs");
    assertThat(syncs.path("count").asInt()).isEqualTo(32);
    assertThat(syncs.path("findingCount").asInt())
        .isGreaterThan(7 * 32)
        .isEqualTo(syncs.path("appliedFindingCount").asInt());
    assertThat(syncs.path("appliedDecisionShare").asDouble()).isGreaterThan(0.5);
    assertThat(syncs.path("commitsPerSync").asDouble()).isPositive();
    assertThat(report.at("/checks/charts").asInt()).isPositive();
    assertThat(report.at("/cpuMicrosPerSync/cluster/apartFromFeed").asLong(Long.MAX_VALUE))
        .isLessThan(report.at("/cpuMicrosPerSync/cluster/total").asLong());
  }

  @Test
  @Tag("slow")
  void shortDecadeReadsEveryVerdictBack() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("fortnight.yaml"),
"""
extends: decade
scale: 0.05
cluster: {nodeCount: 1}
aging: {dayCount: 14, checkpointDays: 7}
""");

    JsonNode report = runScenario(scenario);

    JsonNode totals = report.required("totals");
    assertThat(totals.path("auditedActionCount").asLong())
        .isPositive()
        .isEqualTo(totals.path("appliedCount").asLong() + totals.path("conflictCount").asLong());
    assertThat(report.at("/growth/restart.rowCount").asDouble()).isPositive();
  }

  @Test
  @Tag("slow")
  void chartsFindingsAndEventsSurviveNodeFaults() throws IOException {
    JsonNode report = runScenario("visits");

    assertThat(report.path("faults")).isNotEmpty();
    assertThat(report.at("/checks/charts").asInt()).isPositive();
    assertThat(report.at("/events/visits/chartCount").asInt()).isPositive();
    assertThat(report.at("/events/visits/findingCount").asInt()).isPositive();
    assertThat(report.at("/events/consumer/eventCount").asInt()).isPositive();
  }

  @Test
  void unknownFieldIsRefusedBeforeAnythingStarts() {
    CommandResult result =
        CommandResult.runCommand("simulate", "--scenario=smoke", "--set=syncs.rate=5");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("syncs.rate");
  }

  private JsonNode runScenario(Object scenario) throws IOException {
    Path reportFile = directory.resolve("report.json");
    CommandResult.runCommand(
            "simulate", "--scenario", scenario, "--seed", 1, "--report", reportFile)
        .requireSuccess();
    JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
    assertThat(report.required("violationCount").asLong()).isZero();
    return report;
  }
}
