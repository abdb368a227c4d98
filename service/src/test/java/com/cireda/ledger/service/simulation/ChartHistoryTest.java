package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.simulation.ObservedCharts.Path;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Multiset;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Charts that are cached, extended or derived from a checkpoint equal those of the whole history.
 */
class ChartHistoryTest {
  private static final List<String> CONCEPTS =
      List.of(
          "vital loinc:29463-7",
          "vital loinc:8867-4",
          "lab loinc:33914-3",
          "fill rx:860975",
          "fill rx:861007",
          "fill rx:314231",
          "order rx:860975",
          "order rx:314231",
          "allergy rx:7984",
          "condition icd:I50.9",
          "claim icd:I50.9",
          "claim icd:M10.9");

  /** Of the days that the generated facts start on, in the forms that a source may send. */
  private static final List<Integer> DATE_LENGTHS = List.of(4, 7, 10);

  private final ScenarioLedger scenario = new ScenarioLedger();
  private final Cluster gateway = scenario.cluster.connectGateway(_ -> {});
  private final ObservedCharts charts = new ObservedCharts();
  private final ObservedCharts disturbedCharts = new ObservedCharts();
  private final Random disturbances = new Random(1);
  private final List<Fact> sentFacts = new ArrayList<>();
  private final Multiset<Path> pathCounts = charts.pathCounts;
  private final Principal device =
      scenario.ledger.getAccess().putDevice(Principal.ROOT, "tablet", "nurse").principal();

  private long lastSyncTime;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyPathGivesTheSameChart(int seed) {
    var random = new Random(new Random(seed).nextLong());
    scenario.enrollMember("m");
    for (int step = 0; step < 300; step++) {
      for (int batch = random.nextInt(3); batch > 0; batch--) {
        var facts = new ArrayList<Fact>();
        for (int count = random.nextInt(5) == 0 ? 30 : 1; count > 0; count--) {
          facts.add(generateFact(random));
        }
        scenario.ingestBatch("clinic", facts, OptionalLong.empty());
      }
      if (random.nextInt(6) == 0) {
        advanceClock(random.nextInt(40));
      }

      ChartSummary actual = syncAndCompareChart(step);
      if (step % 20 == 0) {
        Snapshot snapshot = readLatest();
        new ChartModel(snapshot.getEnvironment().rules(), snapshot.asOf())
            .checkChart(
                actual,
                snapshot.readChart(
                    "m",
                    chart ->
                        Timeline.of(chart, snapshot.asOf(), 4)
                            .listEffective(Timeline::isObservation)),
                EnumSet.allOf(ChartSection.class));
      }
    }

    assertThat(pathCounts.elementSet()).contains(Path.values());
  }

  @Test
  void everyPathGivesTheSameChartOfPartialDatesAndGenericCodes() {
    var random = new Random(4);
    scenario.enrollMember("m");
    for (int step = 0; step < 60; step++) {
      var facts = new ArrayList<Fact>();
      for (int index = 0; index < 20; index++) {
        Fact.Builder fact = fillContent("r" + step + "-" + index, random);
        if (random.nextInt(8) == 0) {
          String date =
              LocalDate.ofEpochDay(fact.getValidFrom() / FactNotation.DAY)
                  .toString()
                  .substring(0, DATE_LENGTHS.get(random.nextInt(3)));
          fact.setValidFromDate(date)
              .setValidFrom(FactNotation.parseFact("r lab a:b @" + date).getValidFrom());
        }
        if (random.nextInt(8) == 0) {
          fact.clearValue().addOtherCodingsBuilder().setSystem("I10").setCode("Z88.0");
        }
        facts.add(fact.build());
      }
      scenario.ingestBatch("clinic", facts, OptionalLong.empty());
      if (step % 3 == 0) {
        advanceClock(random.nextInt(60));
      }
      var _ = syncAndCompareChart(step);
    }

    assertThat(pathCounts.elementSet()).contains(Path.EXTENDED, Path.CHECKPOINT);
  }

  /** The facts have few concepts and times, so that revisions often hide and reveal others. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void revisionsOfRecentRecordsNeedNoRead(int seed) {
    var random = new Random(new Random(seed).nextLong());
    scenario.enrollMember("m");
    long today = scenario.getTime() / FactNotation.DAY;
    var latestFacts = new ArrayList<Fact>();
    for (int step = 0; step < 300; step++) {
      int index = latestFacts.size() - (random.nextInt(3) == 0 ? 0 : random.nextInt(1, 7));
      Fact.Builder fact =
          fillContent("r" + index, random)
              .setValidFrom((today - random.nextInt(6)) * FactNotation.DAY);
      if (index < 0 || index == latestFacts.size()) {
        latestFacts.add(fact.setRecordId("r" + latestFacts.size()).setRevision(10).build());
      } else {
        Fact earlier = latestFacts.get(index);
        switch (random.nextInt(4)) {
          case 0 -> fact = earlier.toBuilder();
          case 1 -> fact.setRevision(earlier.getRevision() - 1);
          case 2 -> fact.setRevision(earlier.getRevision() + 1).setStatus(Fact.Status.RETRACTED);
          default -> fact.setRevision(earlier.getRevision() + 1);
        }
        if (fact.getRevision() > earlier.getRevision()) {
          latestFacts.set(index, fact.build());
        }
      }
      scenario.ingestBatch("clinic", List.of(fact.build()), OptionalLong.empty());
      if (step % 100 == 99) {
        charts.entries.clear();
      }
      var _ = syncAndCompareChart(step);
    }
    // The others follow a cleared cache, or a compaction of the chart.
    assertThat(pathCounts.count(Path.EXTENDED)).isGreaterThan(285);
  }

  @Test
  void aDerivationReadsLittleOfTenYears() {
    scenario.enrollMember("m");
    var byteCounts = new ArrayList<Long>();
    for (int month = 0; month < 120; month++) {
      var weights = new ArrayList<Fact>();
      for (int index = 0; index < 60; index++) {
        weights.add(
            createFact(CONCEPTS.get(index % 2), "r" + month + "-" + index)
                .setValidFrom(scenario.getTime() - index)
                .build());
      }
      scenario.ingestBatch("clinic", weights, OptionalLong.empty());
      advanceClock(30);
      charts.removeEntry(MemberCache.Kind.CHART, "m");
      int checkpointCount = pathCounts.count(Path.CHECKPOINT);
      var _ = syncChart();
      byteCounts.add(charts.checkpointBytes);
      if (month >= 108) {
        assertThat(pathCounts.count(Path.CHECKPOINT))
            .as("month %d is derived from a checkpoint, without the whole chart", month)
            .isEqualTo(checkpointCount + 1);
      }
    }

    long wholeBytes = Row.countValueBytes(readLatest().readChart("m", chart -> chart.toRows()));
    assertThat(byteCounts.subList(108, 120)).allMatch(byteCount -> byteCount < wholeBytes / 8);
    assertThat(pathCounts.count(Path.CHECKPOINT)).isGreaterThan(80);
  }

  /** Long texts bring an archiving of readings within reach of a few thousand. */
  @Test
  void aCheckpointEndsWithItsGeneration() {
    scenario.enrollMember("m");
    long startTime = scenario.getTime() - 100 * FactNotation.DAY;
    for (int batch = 0; batch < 40; batch++) {
      var weights = new ArrayList<Fact>();
      for (int index = 200 * batch; index < 200 * (batch + 1); index++) {
        weights.add(
            createFact(CONCEPTS.getFirst(), "r" + index)
                .setValue(170)
                .setValidFrom(startTime + index * FactNotation.DAY / 100)
                .setDisplay("d".repeat(2400))
                .build());
      }
      scenario.ingestBatch("clinic", weights, OptionalLong.empty());

      assertThat(syncChart().decodeSummary().sections().get(ChartSection.VITALS).items())
          .map(item -> ChartModel.parseItem(item).getRecordId())
          .isEqualTo(weights.reversed().stream().limit(3).map(Fact::getRecordId).toList());
    }

    assertThat(pathCounts.count(Path.CHECKPOINT)).isGreaterThan(30);
    // Three times before the first checkpoint, and once after the archiving.
    assertThat(pathCounts.count(Path.WHOLE_CHART)).isEqualTo(4);
  }

  private Fact generateFact(Random random) {
    int kind = random.nextInt(40);
    if (kind > 3 || sentFacts.isEmpty()) {
      sentFacts.add(
          fillContent("g" + sentFacts.size() / 3 + "/r" + sentFacts.size(), random).build());
      return sentFacts.getLast();
    }
    int window =
        Math.min(
            sentFacts.size(),
            random.nextInt(20) == 0 ? Integer.MAX_VALUE : random.nextBoolean() ? 50 : 8);
    Fact earlier = sentFacts.get(sentFacts.size() - 1 - random.nextInt(window));
    String id = earlier.getRecordId();
    Fact.Builder retraction =
        Fact.newBuilder()
            .setSourceId("clinic")
            .setPatientId("m")
            .setStatus(Fact.Status.RETRACTED)
            .setRevision(2);
    return switch (kind) {
      case 0 -> earlier;
      case 1 -> retraction.setRecordId(id).build();
      case 2 ->
          retraction.setRecordId(id.substring(0, id.indexOf('/') + 1)).setPrefix(true).build();
      default -> fillContent(id, random).setRevision(random.nextInt(1, 4)).build();
    };
  }

  private Fact.Builder fillContent(String recordId, Random random) {
    long today = scenario.getTime() / FactNotation.DAY;
    Fact.Builder fact =
        createFact(CONCEPTS.get(random.nextInt(CONCEPTS.size())), recordId)
            .setValidFrom((today - random.nextInt(-1, 200)) * FactNotation.DAY);
    if (fact.getType() == Fact.Type.LAB || fact.getType() == Fact.Type.VITAL) {
      return fact.setValue(random.nextInt(60, 90));
    }
    fact.setNegated(random.nextInt(15) == 0)
        .setDirections(random.nextInt(8) == 0 ? "twice daily" : "");
    if (fact.getType() == Fact.Type.MEDICATION_DISPENSE) {
      return fact.setDaysSupply(random.nextBoolean() ? 7 : 180);
    }
    if (random.nextInt(8) > 0) {
      fact.setValidTo(fact.getValidFrom() + random.nextInt(1, 300) * FactNotation.DAY);
    }
    return random.nextInt(5) == 0 ? fact.addQualifiers("stopped") : fact;
  }

  private static Fact.Builder createFact(String concept, String recordId) {
    return FactNotation.parseFact("r " + concept + " 0 source=clinic revision=1").toBuilder()
        .setRecordId(recordId)
        .setPatientId("m")
        .clearSystemTime();
  }

  private void advanceClock(int days) {
    scenario.advanceClock(days);
    var visit = Visit.newBuilder().setVisitId("v").setMemberId("m").setClinicianId("nurse");
    scenario
        .ledger
        .getSetup()
        .putVisits(Principal.ROOT, List.of(visit.setStart(scenario.getTime()).build()));
  }

  private Snapshot readLatest() {
    return new Transactions(gateway, null).beginRead(Principal.ROOT, OptionalLong.empty());
  }

  /** Also compares the expiry, and checks that no chart has changed before its own. */
  private ChartSummary syncAndCompareChart(int step) {
    EncodedChart actual = syncChart();
    if (disturbances.nextInt(4) == 0) {
      disturbedCharts.disturbCache("m", disturbances);
    }
    for (EncodedChart other :
        List.of(
            disturbedCharts.readChart(scenario, "m", lastSyncTime),
            ObservedCharts.deriveChart(scenario, "m", lastSyncTime))) {
      assertThat(actual.decodeSummary()).as("step %d", step).isEqualTo(other.decodeSummary());
      assertThat(actual.toRow()).as("step %d", step).isEqualTo(other.toRow());
    }
    assertThat(actual.expiresAt()).isGreaterThan(lastSyncTime);
    if (step % 5 == 0) {
      long laterTime = Math.min(actual.expiresAt() - 1, lastSyncTime + 1000 * FactNotation.DAY);
      assertThat(ObservedCharts.deriveChart(scenario, "m", laterTime).content())
          .as("step %d, before the expiry", step)
          .isEqualTo(actual.content());
    }
    return actual.decodeSummary();
  }

  /** A random replica of the cluster answers the sync. */
  private EncodedChart syncChart() {
    SyncReply reply =
        scenario
            .ledger
            .getSync()
            .syncDevice(
                device, new SyncService.Request(List.of(), List.of(), true).withCharts(true));
    lastSyncTime = reply.systemTime();
    EncodedChart chart = reply.packages().getFirst().chart().chart();
    assertThat(charts.readChart(scenario, "m", lastSyncTime).toRow()).isEqualTo(chart.toRow());
    return chart;
  }
}
