package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.ChartWriter;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChartStorageTest {
  private static final String HOLDER = "member";

  private final InMemoryStore store = new InMemoryStore();
  private final Chart.Builder sent = Chart.newBuilder();
  private long systemTime;

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 150})
  void compactionChangesNoAnswer(int legacyBlockCount) {
    var random = new Random(legacyBlockCount);
    while (systemTime < 200) {
      var block = ChartBlock.newBuilder();
      for (int count = 1 << random.nextInt(7); count > 0; count--) {
        var fact =
            createFact("p" + random.nextInt(3), "r" + random.nextInt(200))
                .setRevision(random.nextInt(3))
                .setDisplay("d".repeat(3000 * random.nextInt(2)));
        if (random.nextInt(30) == 0) {
          fact.setStatus(Fact.Status.RETRACTED).setPrefix(random.nextBoolean());
        }
        block.addFacts(
            fact.setSystemTime(random.nextInt(10) == 0 ? random.nextLong(systemTime + 1) : 0));
      }
      if (random.nextInt(40) == 0) {
        block.addUnlinkedBuilder().setSourceId("lab").setPatientId("p" + random.nextInt(4));
      }
      if (systemTime < legacyBlockCount) {
        store.append(Table.LEGACY_CHARTS, Keys.encode(HOLDER), recordBlock(block));
        store.commit();
      } else {
        assertThat(appendBlock(block)).isEmpty();
      }
      if (systemTime % 5 == 1) {
        long asOf = random.nextBoolean() ? systemTime : random.nextLong(systemTime);
        assertThat(listRevisions(loadChart(), asOf))
            .isEqualTo(listRevisions(new StoredChart(List.of(sent.build().toByteArray())), asOf));
      }
    }
    assertThat(loadChart().segments())
        .hasSizeGreaterThan(10)
        .allMatch(segment -> segment.length < 256 << 10);
  }

  @Test
  void redeliveryDoesNotGrowAChart() {
    for (int copy = 0; copy < 10_000; copy++) {
      assertThat(
              appendBlock(
                  ChartBlock.newBuilder()
                      .addFacts(createFact("p", "r").setDisplay("d".repeat(500)))))
          .isEmpty();
      assertThat(loadChart().segments().stream().mapToInt(segment -> segment.length).sum())
          .isLessThan(1 << 20);
    }
  }

  @Test
  void rowsPastAnIdentifiersLimitAreQuarantinedAndOtherIdentifiersContinue() {
    var block = ChartBlock.newBuilder();
    for (int index = 1; index < ChartLimits.MAX_IDENTIFIER_FACT_COUNT; index++) {
      block.addFacts(createFact("p", "r" + index));
    }
    assertThat(appendBlock(block)).isEmpty();

    assertThat(appendBlock(ChartBlock.newBuilder().addFacts(createFact("p", "last")))).isEmpty();
    assertThat(
            appendBlock(
                ChartBlock.newBuilder()
                    .addFacts(createFact("p", "r1"))
                    .addFacts(createFact("p", "excess"))
                    .addFacts(createFact("other", "new"))))
        .containsExactly(createFact("p", "excess").setSystemTime(systemTime).build())
        .isEqualTo(
            Messages.parseAll(
                Fact.parser(),
                store.scan(Table.QUARANTINED_FACTS, Keys.FIRST, Keys.LAST, 10, false)));
    assertThat(
            Timeline.of(loadChart(), systemTime, EngineFeature.LATEST_VERSION)
                .listEffective(fact -> fact.getSystemTime() > 1))
        .map(fact -> Timeline.isObservation(fact) ? fact.getRecordId() : fact.getQuarantineId())
        .containsExactly("last", "cireda-chart-limit", "new");
  }

  /** The first block spans two pages, as one that a merge of release 0.1.0 wrote can. */
  @Test
  void legacyChartPastTheLimitIsReadWholeAndTakesNewRows() {
    int factCount = ChartLimits.MAX_BYTES / 10_000 + 500;
    var large = ChartBlock.newBuilder();
    large.addUnlinkedBuilder().setSourceId("lab").setPatientId("p");
    for (int index = 0; index < factCount; index++) {
      large.addFacts(createFact("p", "r" + index).setDisplay("d".repeat(10_000)));
    }
    for (ChartBlock.Builder block :
        List.of(
            ChartBlock.newBuilder().addFacts(createFact("p", "unlinked")),
            large,
            ChartBlock.newBuilder().addFacts(createFact("other", "late")))) {
      store.append(Table.LEGACY_CHARTS, Keys.encode(HOLDER), recordBlock(block));
      store.commit();
    }
    long upgradeTime = systemTime;
    assertThat(ChartHandle.open(store, HOLDER).findLastChangeTime()).isEqualTo(upgradeTime);
    assertReadsAsSent(upgradeTime);

    // A block of this size is always compacted.
    Fact.Builder correction = createFact("p", "r" + (factCount - 1)).setRevision(1);
    assertThat(
            appendBlock(
                ChartBlock.newBuilder().addFacts(correction.setDisplay("c".repeat(70_000)))))
        .isEmpty();

    assertReadsAsSent(upgradeTime);
    assertReadsAsSent(systemTime);
    StoredChart narrowed =
        loadChart().narrowToRecords(List.of("r0"), upgradeTime, systemTime, _ -> true);
    assertThat(listRevisions(narrowed.loadWithinLimits(), systemTime))
        .map(List::size)
        .containsExactly(1, 2);
    assertThat(
            Timeline.of(loadChart().loadWithinLimits(), upgradeTime, EngineFeature.LATEST_VERSION)
                .listEffective(fact -> !fact.getRecordId().startsWith("r")))
        .map(fact -> Timeline.isObservation(fact) ? fact.getRecordId() : fact.getQuarantineId())
        .containsExactly("cireda-chart-limit", "late");
  }

  private void assertReadsAsSent(long asOf) {
    var read = new ChartRead(0, HOLDER, Long.MAX_VALUE, Long.MAX_VALUE);
    StoredChart chart = read.decodeChart(read.execute(store), page -> page.execute(store));
    List<List<Fact>> expected =
        listRevisions(new StoredChart(List.of(sent.build().toByteArray())), asOf);
    List<List<Fact>> actual =
        new ChartRecords(chart, EngineFeature.LATEST_VERSION)
            .iterateRecords(asOf)
            .transform(RecordHistory::getRevisions)
            .toList();
    assertThat(actual.size()).isEqualTo(expected.size());
    assertThat(actual.equals(expected)).as("equal revisions as of %d", asOf).isTrue();
  }

  private static Fact.Builder createFact(String patientId, String recordId) {
    return Fact.newBuilder().setSourceId("lab").setPatientId(patientId).setRecordId(recordId);
  }

  private byte[] recordBlock(ChartBlock.Builder block) {
    sent.addBlocks(block.setSystemTime(++systemTime));
    return Chart.newBuilder().addBlocks(block).build().toByteArray();
  }

  /** A new writer for each block stands for a restart. */
  private List<Fact> appendBlock(ChartBlock.Builder block) {
    byte[] suffix = recordBlock(block);
    List<Fact> refused =
        new ChartWriter(store)
            .appendArrivals(
                HOLDER,
                systemTime,
                suffix,
                EngineFeature.LATEST_VERSION,
                List.of(),
                _ -> true,
                store)
            .refused();
    store.commit();
    return refused;
  }

  private StoredChart loadChart() {
    return ChartHandle.open(store, HOLDER).loadChart();
  }

  private static List<List<Fact>> listRevisions(StoredChart chart, long asOf) {
    return Timeline.of(chart, asOf, EngineFeature.LATEST_VERSION).getRecords().values().stream()
        .map(RecordHistory::getRevisions)
        .toList();
  }
}
