package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.MemberCache;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.ChartLimits;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.RuleInputSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link RuleInputSnapshot} per member, with which a {@link RelevantChart} costs what the
 * rules read and what was appended since (journal/rule-input-snapshots.md). No result depends on
 * it. Thread-safe.
 */
public final class RuleInputCache {
  private static final int MAX_LATER_BYTES = 1 << 20;
  private static final int MAX_SNAPSHOT_BYTES = 16 << 20;
  private static final int MAX_WRITE_AMPLIFICATION = 32;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  /**
   * A member's stored snapshot.
   *
   * @param laterBlocks a serialized {@code Chart}, or null if the snapshot is of no use
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(RuleInputSnapshot snapshot, byte @Nullable [] laterBlocks) {}

  private final MemberCache cache;
  private final SnapshotThresholds thresholds;
  private final Function<String, CitedRecords> citationReader;

  /** {@code citationReader} must read committed rows, since the entry being applied may fail. */
  public RuleInputCache(
      MemberCache cache,
      SnapshotThresholds thresholds,
      Function<String, CitedRecords> citationReader) {
    this.cache = cache;
    this.thresholds = thresholds;
    this.citationReader = citationReader;
  }

  /**
   * Passes the chart to {@code reader}, and renews its snapshot if that is due. Returns empty,
   * having done neither, if the chart gets no snapshot.
   *
   * @param evaluation the member's last one
   */
  <T> Optional<T> readChart(
      ChartHandle handle,
      Evaluation evaluation,
      Environment environment,
      boolean isVisited,
      Function<RelevantChart, T> reader) {
    if (Triggers.needsAllRecords(evaluation, environment) || !admitsChart(handle, environment)) {
      return Optional.empty();
    }
    Lookup lookup = findSnapshot(handle, evaluation, environment);
    Optional<T> result = readSnapshot(lookup, handle, evaluation, environment, reader);
    if (result.isPresent()
        || (lookup == null
            && !isVisited
            && handle.estimateHeapBytes() <= thresholds.otherChartHeapBytes())) {
      return result;
    }
    CacheCounter.RULE_INPUTS.recordLookup(false);
    return Optional.of(rebuildSnapshot(handle, environment, reader));
  }

  /** Writes a snapshot if that is due, also for rules that have not evaluated the member yet. */
  void prepareSnapshot(ChartHandle handle, Evaluation evaluation, Environment environment) {
    if (evaluation.getHasUnreadEvidence() || !admitsChart(handle, environment)) {
      return;
    }
    Lookup lookup = findSnapshot(handle, evaluation, environment);
    if (lookup == null || !isReady(lookup, handle, evaluation, environment)) {
      var _ = rebuildSnapshot(handle, environment, _ -> true);
    }
  }

  private boolean isReady(
      Lookup lookup, ChartHandle handle, Evaluation evaluation, Environment environment) {
    byte[] laterBlocks = lookup.laterBlocks();
    return laterBlocks != null
        && ChartMemory.EVALUATIONS.runTask(
            estimateHeapBytes(lookup.snapshot(), laterBlocks),
            () ->
                restoreChart(lookup.snapshot(), laterBlocks, handle, evaluation, environment)
                    != null);
  }

  private boolean admitsChart(ChartHandle handle, Environment environment) {
    return cache.isEnabled()
        && environment.isEnabled(EngineFeature.FACT_HORIZONS)
        && !handle.hasLargeLegacyChart()
        && handle.estimateHeapBytes() > thresholds.visitedChartHeapBytes();
  }

  private @Nullable Lookup findSnapshot(
      ChartHandle handle, Evaluation evaluation, Environment environment) {
    MemberCache.Entry entry =
        cache.findEntry(MemberCache.Kind.RULE_INPUT, handle.holder(), Long.MAX_VALUE);
    if (entry == null) {
      return null;
    }
    RuleInputSnapshot snapshot = Messages.parseAliased(RuleInputSnapshot.parser(), entry.value());
    boolean isUsable =
        snapshot.getRulesActivatedAt() == environment.rulesActivatedAt()
            && snapshot.getEvaluatedAt() <= evaluation.getSystemTime()
            // The compaction that makes a chart nearly full may refuse facts of earlier blocks.
            && snapshot.getIsNearlyFull() == ChartLimits.isNearlyFull(handle.index());
    return new Lookup(
        snapshot,
        isUsable
            ? handle.copyBlocksAfter(
                snapshot.getChartTime(), snapshot.getSegmentCount(), MAX_LATER_BYTES)
            : null);
  }

  /** The permit also covers {@code reader}, whose indexes and lists grow with the facts. */
  private <T> Optional<T> readSnapshot(
      @Nullable Lookup lookup,
      ChartHandle handle,
      Evaluation evaluation,
      Environment environment,
      Function<RelevantChart, T> reader) {
    byte[] laterBlocks = lookup == null ? null : lookup.laterBlocks();
    if (lookup == null || laterBlocks == null) {
      return Optional.empty();
    }
    return ChartMemory.EVALUATIONS.runTask(
        estimateHeapBytes(lookup.snapshot(), laterBlocks),
        () ->
            Optional.ofNullable(
                    restoreChart(lookup.snapshot(), laterBlocks, handle, evaluation, environment))
                .map(chart -> {
                  CacheCounter.RULE_INPUTS.recordLookup(true);
                  return reader.apply(chart);
                }));
  }

  private static long estimateHeapBytes(RuleInputSnapshot snapshot, byte[] laterBlocks) {
    return (long) HEAP_BYTES_PER_ENCODED_BYTE
        * (snapshot.getTimeline().size()
            + snapshot.getReadable().getEntries().size()
            + laterBlocks.length);
  }

  /** Returns null if a later block needs the whole chart. */
  private @Nullable RelevantChart restoreChart(
      RuleInputSnapshot snapshot,
      byte[] laterBlocks,
      ChartHandle handle,
      Evaluation evaluation,
      Environment environment) {
    List<ChartBlock> blocks = Messages.parse(Chart.parser(), laterBlocks).getBlocksList();
    var reopener = new RecordReopener(snapshot, blocks);
    RuleInputSnapshot base =
        reopener.hasRecords()
            ? reopener.reopenRecords(handle, environment.engineVersion())
            : snapshot;
    RelevantChart chart = base == null ? null : new RelevantChart(base, environment);
    if (chart == null || !chart.tryAddBlocks(blocks)) {
      return null;
    }
    int rewriteBytes =
        Math.max(
            thresholds.rewriteBytes(),
            snapshot.getSettledRecords().size() / MAX_WRITE_AMPLIFICATION);
    int settleableBytes =
        laterBlocks.length
            + (evaluation.getSystemTime() > snapshot.getEvaluatedAt()
                ? snapshot.getRecentBytes()
                : 0);
    if (reopener.hasRecords() || settleableBytes >= rewriteBytes) {
      writeSnapshot(chart, handle, environment);
    }
    return chart;
  }

  private <T> T rebuildSnapshot(
      ChartHandle handle, Environment environment, Function<RelevantChart, T> reader) {
    return ChartMemory.EVALUATIONS.runTask(
        handle.estimateHeapBytes(),
        () -> {
          var chart = new RelevantChart(handle.loadChart(), Long.MAX_VALUE, environment, false);
          writeSnapshot(chart, handle, environment);
          return reader.apply(chart);
        });
  }

  private void writeSnapshot(RelevantChart chart, ChartHandle handle, Environment environment) {
    // The evaluation of a truncated chart looks for each cited record.
    if (ChartLimits.hasMarker(chart.getTimeline())) {
      return;
    }
    String memberId = handle.holder();
    CitedRecords cited = citationReader.apply(memberId);
    long evaluatedAt = cited.evaluatedAt();
    long chartTime = Math.max(chart.getLastBlockTime(), handle.index().getStartedAt());
    RuleInputSnapshot snapshot =
        new SnapshotEncoder(chart, environment.rules(), evaluatedAt)
            .encodeRecords(cited.keyReader())
            .setRulesActivatedAt(environment.rulesActivatedAt())
            .setChartTime(chartTime)
            .setSegmentCount(handle.index().getSegmentFactCountsCount())
            .setIsNearlyFull(ChartLimits.isNearlyFull(handle.index()))
            .build();
    if (snapshot.getSerializedSize() <= MAX_SNAPSHOT_BYTES) {
      cache.putEntry(
          MemberCache.Kind.RULE_INPUT,
          memberId,
          new MemberCache.Entry(Math.max(chartTime, evaluatedAt), snapshot.toByteArray()));
    }
  }
}
