package com.cireda.ledger.service.advice;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.partition.ChartWatches;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.ChartDerivation;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartState;
import com.cireda.ledger.engine.summary.ChartSummarizer;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.summary.CheckpointRead;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.ChartCheckpoint;
import com.cireda.ledger.model.RowWrite;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.RowWrites;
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
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Adds their charts to the packages of one system time. For one thread at a time. */
public final class PackageCharts {
  private static final int READ_BATCH_SIZE = 32;

  private final Snapshot snapshot;
  private final Environment environment;
  private final RenderedCharts rendered;
  private final Map<String, ChartState> heldStates = new HashMap<>();
  private final Map<String, Integer> renderedByteCounts = new HashMap<>();
  private final Set<String> unreadIds = new LinkedHashSet<>();
  private final Map<String, List<Row>> answers = new HashMap<>();

  /** The members whose charts are looked up only when their packages fit the reply. */
  private final Map<String, ChartWatches.Changes> deferredChanges = new HashMap<>();

  private long heldBytes;

  /** The members of a sync share their freshness, and a reply renders each distinct flag once. */
  private final IdentityHashMap<Freshness, Map<ChartSection, Staleness>> stalenesses =
      new IdentityHashMap<>();

  public PackageCharts(Snapshot snapshot, RenderedCharts rendered) {
    this.snapshot = snapshot;
    environment = snapshot.getEnvironment();
    this.rendered = rendered;
  }

  /** Reads nothing. Call it in the order of the packages. */
  public void planChart(String memberId, ChartWatches.Changes changes) {
    OptionalInt byteCount =
        rendered.findRendering(memberId, validity -> isCurrent(validity, changes));
    if (byteCount.isPresent()) {
      renderedByteCounts.put(memberId, byteCount.getAsInt());
      return;
    }
    if (heldBytes > RenderedVersions.MAX_HELD_BYTES) {
      deferredChanges.put(memberId, changes);
      return;
    }
    ChartState state = findCurrentState(memberId, changes);
    if (state == null) {
      unreadIds.add(memberId);
    } else {
      heldStates.put(memberId, state);
      heldBytes += state.getBytes().length;
    }
  }

  public boolean needsReads() {
    return !unreadIds.isEmpty() || !deferredChanges.isEmpty();
  }

  /** Returns null if the renderer has the chart. Call it once for each planned member. */
  public @Nullable ChartSummary readSummary(String memberId) {
    ChartWatches.Changes changes = deferredChanges.remove(memberId);
    ChartState state =
        changes == null ? heldStates.remove(memberId) : findCurrentState(memberId, changes);
    if (state == null && changes != null) {
      unreadIds.add(memberId);
    }
    if (unreadIds.contains(memberId)) {
      readBatch(memberId);
    }
    List<Row> answer = answers.remove(memberId);
    if (answer != null) {
      state = deriveState(memberId, answer);
      rendered.putState(memberId, state);
    }
    return state == null ? null : state.toSummary(rendered.getEncoder());
  }

  /** {@code summary} is the result of {@link #readSummary}. */
  public int countBytes(String memberId, @Nullable ChartSummary summary) {
    return summary == null ? renderedByteCounts.getOrDefault(memberId, 0) : summary.countBytes();
  }

  private boolean isCurrent(ChartSummary.Validity validity, ChartWatches.Changes changes) {
    return validity.holdsAt(snapshot.asOf(), environment, changes.changedAt());
  }

  private @Nullable ChartState findCurrentState(String memberId, ChartWatches.Changes changes) {
    ChartState cached = rendered.findState(memberId);
    if (cached == null || isCurrent(cached.getValidity(), changes)) {
      return cached;
    }
    ChartState extended =
        ChartSummarizer.extendChart(
            cached,
            new StoredChart(List.of(changes.blocks().toByteString().toByteArray())),
            changes.completeAfter(),
            environment,
            snapshot.asOf(),
            rendered.getEncoder());
    if (extended != null) {
      rendered.putState(memberId, extended);
    }
    return extended;
  }

  private void readBatch(String firstId) {
    List<String> batch =
        unreadIds.stream().dropWhile(id -> !id.equals(firstId)).limit(READ_BATCH_SIZE).toList();
    Iterator<List<Row>> rows =
        snapshot
            .readRows(
                batch.stream()
                    .map(id ->
                        new CheckpointRead(
                            snapshot.planChartRead(id, ChartMemory.SMALL_CHART_HEAP_BYTES)))
                    .toList())
            .iterator();
    for (String id : batch) {
      unreadIds.remove(id);
      answers.put(id, rows.next());
    }
  }

  private ChartState deriveState(String memberId, List<Row> answer) {
    BiConsumer<String, ChartCheckpoint> writer = rendered.findCheckpointWriter();
    var derivation =
        new ChartDerivation(
            environment,
            snapshot.asOf(),
            rendered.getEncoder(),
            writer == null || !environment.isEnabled(EngineFeature.CHART_CHECKPOINTS)
                ? null
                : checkpoint -> writer.accept(memberId, checkpoint));
    if (!CheckpointRead.hasCheckpoint(answer)) {
      return snapshot.decodeChart(memberId, answer, derivation::deriveFromChart);
    }
    ChartState state = derivation.deriveFromCheckpoint(answer);
    return state != null ? state : snapshot.readChart(memberId, derivation::deriveFromChart);
  }

  /** Plans the write of a checkpoint that a derivation made. */
  public static void planCheckpoint(
      Proposal proposal, Catalog catalog, String memberId, ChartCheckpoint checkpoint) {
    RowWrites.addWrite(
            proposal,
            catalog.getPartition(memberId),
            RowWrite.Target.CHART_CHECKPOINTS,
            Keys.encode(memberId))
        .setValue(checkpoint.toByteString());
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
