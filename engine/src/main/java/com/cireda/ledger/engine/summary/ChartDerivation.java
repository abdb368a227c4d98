package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Derives one member's chart from its whole history, or from a checkpoint. */
record ChartDerivation(
    Environment environment, long asOf, Consumer<ChartCheckpoint> checkpointSink) {
  private static final int MIN_LATER_FACT_COUNT = 128;

  /**
   * A checkpoint has 4 bytes per record of the whole chart, so a large one is replaced less often.
   */
  private static final int HASHES_PER_LATER_FACT = 64;

  /** Makes a checkpoint if {@code chart} has at least {@code minCheckpointRecordCount} records. */
  ChartState deriveFromChart(StoredChart chart, int minCheckpointRecordCount) {
    Iterable<RecordHistory> records =
        new ChartRecords(chart, environment.engineVersion()).iterateRecords(asOf);
    if (chart.isStreamed()) {
      return ChartSummarizer.summarizeRecords(
          records, List.of(), RecordFilter.EMPTY, environment, asOf);
    }
    List<RecordHistory> loaded = ImmutableList.copyOf(records);
    return summarizeRecords(loaded, RecordFilter.EMPTY, loaded.size() >= minCheckpointRecordCount);
  }

  /** Returns null if a {@code later} block may concern one of the checkpoint's older records. */
  @Nullable ChartState deriveFromCheckpoint(ChartCheckpoint checkpoint, List<ChartBlock> later) {
    var older = new RecordFilter(ByteSpan.of(checkpoint.getOlderIdHashes().toByteArray()));
    if (checkpoint.getEngineVersion() != environment.engineVersion()
        || older.mayConcernAny(later)) {
      return null;
    }
    Timeline timeline =
        Timeline.ofBlocks(
            Iterables.concat(List.of(checkpoint.getRecords()), later),
            _ -> true,
            environment.engineVersion());
    int laterFactCount = later.stream().mapToInt(ChartBlock::getFactsCount).sum();
    return summarizeRecords(
        List.copyOf(timeline.getRecords().values()),
        older,
        laterFactCount
            >= Math.max(MIN_LATER_FACT_COUNT, older.countHashes() / HASHES_PER_LATER_FACT));
  }

  private ChartState summarizeRecords(
      List<RecordHistory> records, RecordFilter omitted, boolean isCheckpointDue) {
    if (isCheckpointDue) {
      ChartCheckpoint checkpoint =
          ChartPruner.createCheckpoint(records, omitted, asOf, environment.engineVersion());
      if (checkpoint != null) {
        checkpointSink.accept(checkpoint);
      }
    }
    return ChartSummarizer.summarizeRecords(
        records, RecentRecords.listLatest(records), omitted, environment, asOf);
  }
}
