package com.cireda.ledger.engine.chart;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.testing.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A large chart holds its permit for as long as it is in use. */
@Timeout(60)
class ChartStoreTest {
  private final Environment environment =
      new Environment(new TreeMap<>(), RuleBundles.compile(RuleBundles.readBundledSource()), 1, 2);
  private final ChartStore charts =
      new ChartStore(
          0,
          createReader(),
          new RuleInputCache(
              MemberCache.NONE, SnapshotThresholds.DEFAULT, _ -> new CitedRecords(0, Set::of)),
          (_, _, _, _) -> {});
  private final Thread competitor =
      Thread.ofPlatform()
          .unstarted(() -> ChartMemory.EVALUATIONS.runAction(Long.MAX_VALUE, () -> {}));

  @AfterEach
  void assertPermitWasReleased() throws InterruptedException {
    competitor.join();
    assertThat(competitor.getState()).isEqualTo(Thread.State.TERMINATED);
  }

  @Test
  void evaluationHoldsItsPermit() {
    Evaluation due =
        Evaluation.newBuilder().setRulesActivatedAt(1).setSystemTime(2).setDueAt(3).build();
    charts.evaluateChanges(
        "m",
        due,
        environment,
        Freshness.of(environment, List.of(), 4),
        _ -> {
          assertCompetitorWaits();
          return true;
        });
  }

  @Test
  void linkChangeHoldsItsPermit() {
    charts.visitTimeline("m", environment, _ -> assertCompetitorWaits());
  }

  private void assertCompetitorWaits() {
    competitor.start();
    new Polling(Duration.ofMillis(5), Duration.ofMinutes(1))
        .waitUntil(
            "the competitor waits or ends",
            () -> competitor.getState() == Thread.State.WAITING || !competitor.isAlive());
    assertThat(competitor.isAlive()).isTrue();
  }

  private static KeyValueReader createReader() {
    var block =
        ChartBlock.newBuilder()
            .setSystemTime(1)
            .addFacts(Fact.newBuilder().setDisplay("x".repeat(1 << 20)));
    byte[] chart = Chart.newBuilder().addBlocks(block).build().toByteArray();
    return new KeyValueReader() {
      @Override
      public byte[] get(Table table, byte[] key) {
        return table == Table.CHARTS ? chart : null;
      }

      @Override
      public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
        return List.of();
      }
    };
  }
}
