package com.cireda.ledger.engine.chart;

import static com.cireda.ledger.engine.rules.FactNotation.BUNDLED;
import static com.cireda.ledger.engine.rules.FactNotation.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.FactIndex;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.Rule;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.rules.RuleOutcome;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartTail;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Evaluation;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the bytes that an evaluation of a ten-year chart with 10,000 facts reads and decodes. */
class SnapshotCostTest {
  private static final int FACT_COUNT = 10_000;
  private static final List<String> FACTS =
      List.of(
          "vital loinc:29463-7 %s value=80 unit=kg",
          "vital loinc:29463-7 %s value=83 unit=kg",
          "fill rx:860975 %s supply=30",
          "lab loinc:33914-3 %s value=60",
          "vital loinc:8867-4 %s value=70");

  private final Environment environment =
      new Environment(new TreeMap<>(), BUNDLED, 1, EngineFeature.LATEST_VERSION);
  private final Evaluation evaluation =
      Evaluation.newBuilder().setRulesActivatedAt(1).setSystemTime(NOW).build();
  private final ChartStore charts =
      new ChartStore(
          0,
          new ChartReader(),
          new RuleInputCache(
              new SingleEntryCache(),
              SnapshotThresholds.DEFAULT,
              _ -> new CitedRecords(NOW, Set::of)),
          (_, _, _, _) -> {});

  private final Chart.Builder tailBlocks = Chart.newBuilder();
  private byte[] segment;
  private MemberCache.Entry snapshot;
  private int segmentReadCount;
  private int writeCount;

  @BeforeEach
  void prepareSnapshot() {
    var block = ChartBlock.newBuilder().setSystemTime(NOW - 1);
    block.addFacts(FactNotation.parseFact("hf condition icd:I50.9 4000 arrived=1"));
    for (int index = 0; index < FACT_COUNT; index++) {
      String fact =
          FACTS.get(index % FACTS.size()).formatted(3650.0 * (FACT_COUNT - index) / FACT_COUNT);
      block.addFacts(FactNotation.parseFact("r" + index + " " + fact + " arrived=1"));
    }
    segment = Chart.newBuilder().addBlocks(block).build().toByteArray();
    charts.prepareSnapshot("m", evaluation, environment);
    assertThat(segmentReadCount).isOne();
  }

  @Test
  void ruleDecodesOnlyItsSetsWithinTheirHorizons() {
    assertThat(snapshot.value().length).isLessThan(segment.length / 6);
    assertThat(countDecodedBytes()).isPositive().isLessThan(segment.length / 400);
    assertThat(segmentReadCount).isOne();
  }

  @Test
  void laterBlocksAreAddedAndThenSettledWithoutTheChart() {
    IntStream.range(0, 70)
        .forEach(index -> {
          appendFact("new" + index + " vital loinc:8867-4 0 value=70");
          var _ = countDecodedBytes();
        });
    assertThat(writeCount).isEqualTo(2);
    assertThat(segmentReadCount).isOne();
  }

  @Test
  void correctionOfAnExpiredFactReadsItsSegmentOnceAndRebuildsNothing() {
    long missCount = CacheCounter.RULE_INPUTS.getMissCount();
    appendFact("r5 vital loinc:29463-7 3650 value=81 unit=kg revision=2");
    var _ = countDecodedBytes();
    var _ = countDecodedBytes();
    assertThat(segmentReadCount).isEqualTo(2);
    assertThat(CacheCounter.RULE_INPUTS.getMissCount()).isEqualTo(missCount);
  }

  private int countDecodedBytes() {
    int ruleIndex =
        BUNDLED.getRules().stream().map(Rule::id).toList().indexOf("heart-failure-weight");
    return charts.readRuleChart(
        "m",
        evaluation,
        environment,
        List.of(),
        chart -> {
          var input =
              new RuleInput(
                  Demographics.getDefaultInstance(),
                  chart.getFacts(),
                  NOW,
                  Set.of(),
                  _ -> List.of());
          assertThat(BUNDLED.prepareRules(input).apply(ruleIndex).outcomes())
              .singleElement()
              .isInstanceOf(RuleOutcome.Fires.class);
          assertThat(chart.getRelevantFactCount()).isEqualTo(FACT_COUNT / 5 * 4 + 1);
          return ((FactIndex) chart.getFacts()).getDecodedBytes();
        });
  }

  private void appendFact(String notation) {
    tailBlocks.addBlocks(
        ChartBlock.newBuilder()
            .setSystemTime(NOW + 1 + tailBlocks.getBlocksCount())
            .addFacts(FactNotation.parseFact(notation).toBuilder().clearSystemTime()));
  }

  private final class ChartReader implements KeyValueReader {
    @Override
    public byte[] get(Table table, byte[] key) {
      if (table == Table.CHART_SEGMENTS) {
        segmentReadCount++;
        return segment;
      }
      var index = ChartIndex.newBuilder().setFactCount(FACT_COUNT).addSegmentFactCounts(FACT_COUNT);
      return ChartTail.newBuilder()
          .setIndex(index)
          .build()
          .toByteString()
          .concat(tailBlocks.build().toByteString())
          .toByteArray();
    }

    @Override
    public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
      return List.of();
    }
  }

  private final class SingleEntryCache implements MemberCache {
    @Override
    public Entry findEntry(Kind kind, String memberId, long asOf) {
      return snapshot;
    }

    @Override
    public void putEntry(Kind kind, String memberId, Entry entry) {
      writeCount++;
      snapshot = entry;
    }

    @Override
    public boolean isEnabled() {
      return true;
    }
  }
}
