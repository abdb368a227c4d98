package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.engine.summary.EncodedChartRead;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Advice;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Staleness;
import com.google.common.collect.Maps;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds their charts to the packages of one system time. For one thread at a time. */
public final class PackageCharts {
  private static final int READ_BATCH_SIZE = 32;

  private final Snapshot snapshot;
  private final Map<String, EncodedChart> charts = new HashMap<>();
  private final Set<String> unreadIds = new LinkedHashSet<>();

  /** The members of a sync share their freshness, and a reply renders each distinct flag once. */
  private final IdentityHashMap<Freshness, Map<ChartSection, Staleness>> stalenesses =
      new IdentityHashMap<>();

  public PackageCharts(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Reads nothing. Call it in the order of the packages. */
  public void planChart(String memberId, @Nullable EncodedChart pushed) {
    if (pushed == null) {
      unreadIds.add(memberId);
    } else {
      charts.put(memberId, pushed);
    }
  }

  public boolean needsReads() {
    return !unreadIds.isEmpty();
  }

  /**
   * Returns null if the member was not planned, or the defect that suspended it also prevents its
   * chart. Call it once for each planned member, in their order.
   */
  public @Nullable EncodedChart readChart(String memberId) {
    if (unreadIds.contains(memberId)) {
      readNextBatch();
    }
    return charts.remove(memberId);
  }

  private void readNextBatch() {
    List<EncodedChartRead> reads =
        unreadIds.stream()
            .limit(READ_BATCH_SIZE)
            .map(id ->
                new EncodedChartRead(snapshot.catalog().getPartition(id), id, snapshot.asOf()))
            .toList();
    Iterator<List<Row>> answers = snapshot.readRows(reads).iterator();
    for (EncodedChartRead read : reads) {
      unreadIds.remove(read.memberId());
      EncodedChart chart = EncodedChartRead.decodeAnswer(answers.next());
      if (chart != null) {
        charts.put(read.memberId(), chart);
      }
    }
  }

  /** {@code chart} is the result of {@link #readChart}. */
  public PackageView addChart(PackageView view, @Nullable EncodedChart chart) {
    Advice advice = view.advice();
    return chart == null && !view.isRenewed()
        ? view
        : view.withChart(
            new ChartView(
                chart,
                stalenesses.computeIfAbsent(advice.freshness(), PackageCharts::judgeSections),
                !UnlinkedRecords.listRecords(snapshot, advice.member()).isEmpty()));
  }

  private static Map<ChartSection, Staleness> judgeSections(Freshness freshness) {
    return Maps.toMap(
        EnumSet.allOf(ChartSection.class),
        section ->
            Staleness.of(freshness, section.listNeededKinds(), /* pendingRecompute= */ false));
  }
}
