package com.cireda.ledger.engine.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ChartChangesTest {

  private static final int BLOCK_COUNT = 8;

  @Test
  void rulesOutOnlyChartsWhoseRelevantFactsAreEqual() {
    var random = new Random(1);
    int ruledOutCount = 0;
    for (int round = 0; round < 5000; round++) {
      StoredChart chart = generateChart(random);
      int earlierTime = random.nextInt(BLOCK_COUNT);
      int laterTime = earlierTime + 1 + random.nextInt(2);
      if (!ChartChanges.mayDiffer(
          chart, earlierTime, laterTime, ChartChangesTest::isRelevant, _ -> true)) {
        ruledOutCount++;
        assertThat(
                Timeline.of(chart, laterTime, EngineFeature.LATEST_VERSION)
                    .listEffective(ChartChangesTest::isRelevant))
            .isEqualTo(
                Timeline.of(chart, earlierTime, EngineFeature.LATEST_VERSION)
                    .listEffective(ChartChangesTest::isRelevant));
      }
    }
    assertThat(ruledOutCount).isGreaterThan(1000);
  }

  @Test
  void selectedRecordsHaveTheEffectiveFactsOfTheWholeTimeline() {
    var random = new Random(2);
    for (int round = 0; round < 5000; round++) {
      StoredChart chart = generateChart(random);
      int earlierTime = random.nextInt(BLOCK_COUNT);
      int asOf = earlierTime + random.nextInt(3);
      Predicate<Fact> isSelected =
          fact -> fact.getRecordId().equals("r0") || fact.getSystemTime() > earlierTime;
      assertThat(
              ChartChanges.selectRecords(
                      chart, Set.of("r0"), earlierTime, asOf, EngineFeature.LATEST_VERSION)
                  .listEffective(isSelected))
          .isEqualTo(
              Timeline.of(chart, asOf, EngineFeature.LATEST_VERSION).listEffective(isSelected));
    }
  }

  @Test
  void windowsOfAStreamedChartHaveTheRecordsOfTheWholeTimeline() {
    var random = new Random(3);
    for (int round = 0; round < 5000; round++) {
      StoredChart chart = generateChart(random);
      int asOf = random.nextInt(BLOCK_COUNT + 1);
      int comparedTime = random.nextInt(BLOCK_COUNT + 1);
      var streamed =
          new ChartRecords(
              new StoredChart(chart.segments(), List.of()),
              EngineFeature.LATEST_VERSION,
              1 + random.nextInt(4000));
      Timeline whole = Timeline.of(chart, asOf, EngineFeature.LATEST_VERSION);
      List<Fact> compared =
          Timeline.of(chart, comparedTime, EngineFeature.LATEST_VERSION).listEffective(_ -> true);

      assertThat(streamed.iterateRecords(asOf).transform(ChartChangesTest::describeRecord).toList())
          .isEqualTo(
              whole.getRecords().values().stream().map(ChartChangesTest::describeRecord).toList());
      assertThat(joinParts(streamed.iterateDifference(asOf, comparedTime, 0)))
          .containsExactlyElementsOf(whole.listEffective(fact -> !compared.contains(fact)));
      var parts = Lists.newArrayList(streamed.iterateParts(asOf, 0, RecordHistory::getRevisions));
      if (parts.size() > 1) {
        int startIndex = parts.get(1).startIndex();
        assertThat(joinParts(streamed.iterateParts(asOf, startIndex, RecordHistory::getRevisions)))
            .isEqualTo(joinParts(parts.subList(1, parts.size())));
      }
    }
  }

  @Test
  void theFirstRecordsOfAChartAreFollowedByAllOthers() {
    var random = new Random(4);
    for (int round = 0; round < 5000; round++) {
      StoredChart chart = generateChart(random);
      int asOf = random.nextInt(BLOCK_COUNT + 1);
      Iterable<ChartRecords.Part<List<Fact>>> parts =
          new ChartRecords(chart, EngineFeature.LATEST_VERSION)
              .iterateFirstParts(asOf, 0, 1 + random.nextInt(8), ChartChangesTest::describeRecord);

      assertThat(Iterables.getOnlyElement(parts).items())
          .containsExactlyElementsOf(
              Timeline.of(chart, asOf, EngineFeature.LATEST_VERSION).getRecords().values().stream()
                  .flatMap(record -> describeRecord(record).stream())
                  .toList());
    }
  }

  private static List<Fact> joinParts(Iterable<ChartRecords.Part<Fact>> parts) {
    return FluentIterable.from(parts).transformAndConcat(ChartRecords.Part::items).toList();
  }

  private static List<List<Fact>> describeRecord(RecordHistory record) {
    List<Fact> revisions = record.getRevisions();
    return List.of(
        revisions,
        record.listEffective(),
        revisions.stream().filter(record::isContradicted).toList());
  }

  private static boolean isRelevant(Fact fact) {
    return fact.getType() == Fact.Type.LAB;
  }

  private static StoredChart generateChart(Random random) {
    var chart = Chart.newBuilder();
    for (int time = 1; time <= BLOCK_COUNT; time++) {
      var block = chart.addBlocksBuilder().setSystemTime(time);
      var fact =
          block
              .addFactsBuilder()
              .setSourceId("s")
              .setPatientId("p")
              .setRecordId("r" + random.nextInt(4))
              .setRevision(random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0 -> block.addUnlinkedBuilder().setSourceId("s").setPatientId("p");
        case 1 -> fact.setStatus(Fact.Status.RETRACTED).setRecordId("r").setPrefix(true);
        case 2, 3 -> fact.setStatus(Fact.Status.RETRACTED);
        case 4, 5, 6, 7 -> fact.setType(Fact.Type.LAB);
        default -> fact.setType(Fact.Type.CLAIM);
      }
    }
    return new StoredChart(List.of(chart.build().toByteArray()));
  }
}
