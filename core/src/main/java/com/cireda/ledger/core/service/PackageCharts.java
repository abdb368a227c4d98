package com.cireda.ledger.core.service;

import com.cireda.ledger.core.freshness.Freshness;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.summary.ChartSummarizer;
import com.cireda.ledger.core.timeline.ChartMemory;
import com.cireda.ledger.core.view.Advice;
import com.cireda.ledger.core.view.ChartSection;
import com.cireda.ledger.core.view.ChartSummary;
import com.cireda.ledger.core.view.ChartView;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.Staleness;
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
  private final Set<String> unreadIds = new LinkedHashSet<>();
  private final Map<String, List<Row>> answers = new HashMap<>();

  /** The members of a sync share their freshness, and a reply renders each distinct flag once. */
  private final IdentityHashMap<Freshness, Map<ChartSection, Staleness>> stalenesses =
      new IdentityHashMap<>();

  public PackageCharts(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Call it in the order of the packages, for each chart that the renderer lacks. */
  public void planRead(String memberId) {
    unreadIds.add(memberId);
  }

  boolean needsReads() {
    return !unreadIds.isEmpty();
  }

  /** Returns null unless the read was planned. Each member is read once. */
  public @Nullable ChartSummary readSummary(String memberId) {
    if (unreadIds.contains(memberId)) {
      List<String> batch =
          unreadIds.stream().dropWhile(id -> !id.equals(memberId)).limit(READ_BATCH_SIZE).toList();
      Iterator<List<Row>> rows =
          snapshot
              .readRows(
                  batch.stream()
                      .map(id -> snapshot.planChartRead(id, ChartMemory.SMALL_CHART_HEAP_BYTES))
                      .toList())
              .iterator();
      for (String id : batch) {
        unreadIds.remove(id);
        answers.put(id, rows.next());
      }
    }
    List<Row> answer = answers.remove(memberId);
    return answer == null
        ? null
        : snapshot.decodeChart(
            memberId,
            answer,
            chart ->
                ChartSummarizer.summarizeChart(chart, snapshot.getEnvironment(), snapshot.asOf()));
  }

  /** {@code summary} is the result of {@link #readSummary}. */
  public PackageView addChart(PackageView view, @Nullable ChartSummary summary) {
    Advice advice = view.advice();
    return view.withChart(
        new ChartView(
            summary,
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
