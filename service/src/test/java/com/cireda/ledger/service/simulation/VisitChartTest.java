package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.simulation.ObservedCharts.Path;
import com.cireda.ledger.service.view.PackageView;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The charts of members with findings, on replicas whose cached states differ. */
class VisitChartTest {
  private static final List<String> FINDINGS =
      List.of(
          "vital loinc:8480-6 0 value=130",
          "vital loinc:8462-4 0 value=80",
          "vital loinc:8867-4 0 value=70",
          "vital loinc:29463-7 0 value=170",
          "statement rx:860975 0",
          "statement rx:314231 0");

  private final VisitScenario visits = new VisitScenario("short", "long");
  private final ScenarioLedger scenario = visits.scenario;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyCacheGivesTheChartOfThePackage(int seed) {
    var random = new Random(new Random(seed).nextLong());
    ingestHistory("long", 600);
    List<VisitScenario.Device> devices = List.of(visits.addDevice("a"), visits.addDevice("b"));
    var kept = new ObservedCharts();
    var disturbed = new ObservedCharts();
    var observations = new ArrayList<Fact>();
    for (int step = 0; step < 80; step++) {
      VisitScenario.Device device = devices.get(random.nextInt(devices.size()));
      for (int count = random.nextInt(8); count > 0; count--) {
        Action finding =
            recordFinding(device, "long", FINDINGS.get(random.nextInt(FINDINGS.size())));
        observations.add(
            finding.getObservation().toBuilder()
                .setRecordId(Findings.formatRecordId(device.deviceId, finding.getSequence()))
                .build());
      }
      if (!observations.isEmpty() && random.nextInt(3) == 0) {
        int window = Math.min(observations.size(), random.nextInt(4) == 0 ? 200 : 8);
        var _ =
            device.retractFinding(
                "long", observations.get(observations.size() - 1 - random.nextInt(window)));
      }
      if (random.nextInt(6) == 0) {
        Fact correction = createReading("long", random.nextInt(600)).setRevision(step + 2).build();
        scenario.ingestBatch("clinic", List.of(correction), OptionalLong.empty());
      }
      if (step == 40) {
        visits.mergeMembers("short", "long");
      } else if (step == 60) {
        visits.splitMember("long", "short");
      }
      if (random.nextInt(3) == 0) {
        disturbed.disturbCache("long", random);
      }

      var _ = device.syncActions();

      PackageView view = device.packages.get("long");
      for (ObservedCharts charts : List.of(kept, disturbed, new ObservedCharts())) {
        assertThat(charts.readChart(scenario, "long", view.getSystemTime()).toRow())
            .as("step %d", step)
            .isEqualTo(view.chart().chart().toRow());
      }
    }
    assertThat(kept.pathCounts.count(Path.EXTENDED)).isGreaterThan(40);
  }

  /** A chart's tail is also read, whose size does not depend on the history. */
  @Test
  void aVisitCostsTheSameOnTenTimesTheHistory() {
    ingestHistory("short", 1000);
    ingestHistory("long", 10_000);
    VisitScenario.Device device = visits.addDevice("tablet");
    Map<String, ObservedCharts> charts =
        Map.of("short", new ObservedCharts(), "long", new ObservedCharts());
    charts.forEach((id, replica) -> replica.readChart(scenario, id, scenario.getTime()));
    var byteCounts = new HashMap<String, Long>();
    for (int visit = 0; visit < 20; visit++) {
      for (String memberId : List.of("short", "long")) {
        FINDINGS.forEach(finding -> recordFinding(device, memberId, finding));
      }
      var _ = device.syncActions();
      charts.forEach((id, replica) -> {
        var _ = replica.readChart(scenario, id, device.packages.get(id).getSystemTime());
        byteCounts.merge(id, replica.segmentBytes + replica.cacheBytes, Long::sum);
      });
      if (visit == 0) {
        byteCounts.clear(); // Its package precedes the cached state.
      }
    }

    assertThat(charts.get("long").pathCounts.count(Path.EXTENDED)).isEqualTo(20);
    assertThat(byteCounts.get("long")).isLessThan(byteCounts.get("short") * 3 / 2);
  }

  @Test
  void aFeedsRowsStayCorrectableAcrossVisits() {
    ingestHistory("long", 100);
    VisitScenario.Device device = visits.addDevice("tablet");
    var charts = new ObservedCharts();
    for (int step = 0; step < 80; step++) {
      // The second half corrects the rows of the first.
      Fact.Builder row = createReading("long", step % 40).setRecordId("new" + step % 40);
      scenario.ingestBatch(
          "clinic",
          List.of(row.setRevision(1 + step / 40).setValue(step).build()),
          OptionalLong.empty());
      FINDINGS.forEach(finding -> recordFinding(device, "long", finding));
      var _ = device.syncActions();

      long issuedAt = device.packages.get("long").getSystemTime();
      assertThat(charts.readChart(scenario, "long", issuedAt).toRow())
          .isEqualTo(ObservedCharts.deriveChart(scenario, "long", issuedAt).toRow());
    }

    assertThat(charts.pathCounts.count(Path.EXTENDED)).isEqualTo(79);
  }

  @Test
  void readingsAgeOutWithoutADerivation() {
    ingestHistory("long", 1000);
    var charts = new ObservedCharts();
    EncodedChart chart = charts.readChart(scenario, "long", scenario.getTime());
    while (chart.expiresAt() != Long.MAX_VALUE) {
      long expiresAt = chart.expiresAt();
      chart = charts.readChart(scenario, "long", expiresAt);
      assertThat(chart.toRow())
          .isEqualTo(ObservedCharts.deriveChart(scenario, "long", expiresAt).toRow());
    }

    // Only the three shown readings expire the chart.
    assertThat(charts.pathCounts)
        .containsExactlyInAnyOrder(Path.WHOLE_CHART, Path.EXTENDED, Path.EXTENDED, Path.EXTENDED);
  }

  private static Action recordFinding(
      VisitScenario.Device device, String memberId, String notation) {
    return device.queueAction(
        memberId,
        Action.newBuilder()
            .setKind(Action.Kind.OBSERVE)
            .setObservation(VisitScenario.parseFinding(notation).toBuilder().clearValidFrom()));
  }

  private void ingestHistory(String memberId, int factCount) {
    List<Fact> facts =
        IntStream.range(0, factCount)
            .mapToObj(index -> createReading(memberId, index).build())
            .toList();
    Lists.partition(facts, 500)
        .forEach(batch -> scenario.ingestBatch("clinic", batch, OptionalLong.empty()));
  }

  private Fact.Builder createReading(String memberId, int index) {
    return FactNotation.parseFact("r vital loinc:8867-4 0 value=60 source=clinic revision=1")
        .toBuilder()
        .setRecordId("r" + index)
        .setPatientId(memberId)
        .setValidFrom(scenario.getTime() - (index + 1) * FactNotation.DAY / 3)
        .clearSystemTime();
  }
}
