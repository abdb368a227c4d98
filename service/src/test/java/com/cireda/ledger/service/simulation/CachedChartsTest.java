package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.summary.CachedCharts;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.FindingMarkers;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.engine.timeline.PackageTimes;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartTail;
import com.cireda.ledger.model.Fact;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rare cases that decide whether a long chart's cached state can be extended. */
class CachedChartsTest {
  private static final long CACHED_AT = FactNotation.NOW;
  private static final Environment ENVIRONMENT =
      new Environment(
          new TreeMap<>(),
          RuleBundles.compile(RuleBundles.readBundledSource()),
          1,
          EngineFeature.LATEST_VERSION);

  private final InMemoryStore store = new InMemoryStore();
  private final CachedCharts charts =
      new CachedCharts(store, new InMemoryMemberCache(), _ -> Long.MAX_VALUE);

  /** Enough records for their filter to be stored apart. */
  @BeforeEach
  void appendHistory() {
    appendBlock(
        CACHED_AT - 10,
        IntStream.range(0, 600)
            .mapToObj(
                index -> FactNotation.parseFact("r" + index + " lab loinc:2951-2 500 value=140"))
            .toArray(Fact[]::new));
  }

  @Test
  void aFindingThatArrivesAgainIsShownOnce() {
    Fact finding = createFinding(CACHED_AT - 5);
    appendBlock(CACHED_AT - 1, finding);
    var _ = charts.deriveChart("m", ENVIRONMENT, CACHED_AT);
    appendBlock(CACHED_AT + 1, finding);

    assertThat(readVitals()).hasSize(1);
  }

  @Test
  void aFindingIsDisputedByAnEarlierMarker() {
    Fact finding = createFinding(CACHED_AT);
    Fact marker = FindingMarkers.markUnmatched(Fact.Type.VITAL, "other/1", "m", CACHED_AT - 1);
    appendBlock(
        CACHED_AT - 1, FindingMarkers.addDisputedId(marker.toBuilder(), finding.getRecordId()));
    var _ = charts.deriveChart("m", ENVIRONMENT, CACHED_AT);
    appendBlock(CACHED_AT + 1, finding);

    assertThat(readVitals()).map(ChartSummary.Item::isDisputed).containsExactly(true);
  }

  @Test
  void aCompactionThatFillsTheChartMayRefuseCachedFacts() {
    appendBlock(CACHED_AT - 1, createFinding(CACHED_AT - 5));
    var _ = charts.deriveChart("m", ENVIRONMENT, CACHED_AT);
    var index = ChartIndex.newBuilder().setFactCount(ChartLimits.MAX_FACT_COUNT);
    store.put(
        Table.CHARTS,
        Keys.encode("m"),
        ChartTail.newBuilder().setIndex(index).build().toByteArray());
    store.commit();

    assertThat(readVitals()).isEmpty();
  }

  @Test
  void aHedgedSyncLeavesAStateThatAnswersItsFirstAttempt() {
    var _ = charts.deriveChart("m", ENVIRONMENT, CACHED_AT);
    appendBlock(CACHED_AT + 1, createFinding(CACHED_AT));

    EncodedChart hedged = charts.findChart("m", ENVIRONMENT, CACHED_AT + 2);

    assertThat(charts.findChart("m", ENVIRONMENT, CACHED_AT + 1))
        .extracting(EncodedChart::toRow)
        .isEqualTo(hedged.toRow());
  }

  private static Fact createFinding(long issuedAt) {
    Action action =
        Action.newBuilder()
            .setSequence(1)
            .setPackageId(HexFormat.of().toHexDigits(issuedAt, PackageTimes.TIME_LENGTH) + "0")
            .setOccurredAt(issuedAt)
            .setObservation(VisitScenario.parseFinding("vital loinc:8867-4 1 value=70"))
            .build();
    return Findings.createFact(
            action, "tablet", "nurse", issuedAt, issuedAt, EngineFeature.LATEST_VERSION)
        .setPatientId("m")
        .build();
  }

  private void appendBlock(long systemTime, Fact... facts) {
    var block = ChartBlock.newBuilder().setSystemTime(systemTime).addAllFacts(List.of(facts));
    store.append(
        Table.CHARTS, Keys.encode("m"), Chart.newBuilder().addBlocks(block).build().toByteArray());
    store.commit();
  }

  private List<ChartSummary.Item> readVitals() {
    return charts
        .findOrDeriveChart("m", ENVIRONMENT, CACHED_AT + 1)
        .decodeSummary()
        .sections()
        .get(ChartSection.VITALS)
        .items();
  }
}
