package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.ChartSummary.ItemEncoder;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartCheckpoint;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives one member's chart from what is stored.
 *
 * @param checkpointSink gets a new checkpoint if one would spare the next derivation enough; null
 *     to make none
 */
public record ChartDerivation(
    Environment environment,
    long asOf,
    ItemEncoder encoder,
    @Nullable Consumer<ChartCheckpoint> checkpointSink) {
  private static final int MIN_RECORD_COUNT = 512;
  private static final int MIN_LATER_FACT_COUNT = 128;

  /**
   * A checkpoint has 4 bytes per record of the whole chart, so a large one is replaced less often.
   */
  private static final int HASHES_PER_LATER_FACT = 64;

  private static final int HEAP_BYTES_PER_STORED_BYTE = 6;

  public ChartState deriveFromChart(StoredChart chart) {
    Iterable<RecordHistory> records =
        new ChartRecords(chart, environment.engineVersion()).iterateRecords(asOf);
    if (chart.isStreamed()) {
      return ChartSummarizer.summarizeRecords(
          records, List.of(), RecordFilter.EMPTY, environment, asOf, encoder);
    }
    List<RecordHistory> loaded = ImmutableList.copyOf(records);
    return summarizeRecords(loaded, RecordFilter.EMPTY, loaded.size() >= MIN_RECORD_COUNT);
  }

  /**
   * Takes the answer to a {@link CheckpointRead} that has a checkpoint. Returns null if a later
   * fact may concern one of its older records.
   */
  public @Nullable ChartState deriveFromCheckpoint(List<Row> answer) {
    return ChartMemory.READS
        .runTask(
            HEAP_BYTES_PER_STORED_BYTE * Row.countValueBytes(answer),
            () ->
                Optional.ofNullable(
                    deriveFromCheckpoint(
                        Messages.parse(ChartCheckpoint.parser(), answer.getFirst().value()),
                        new StoredChart(List.of(answer.getLast().value()))
                            .listBlocksBetween(0, asOf))))
        .orElse(null);
  }

  private @Nullable ChartState deriveFromCheckpoint(
      ChartCheckpoint checkpoint, List<ChartBlock> later) {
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
    if (isCheckpointDue && checkpointSink != null) {
      ChartCheckpoint checkpoint =
          ChartPruner.createCheckpoint(records, omitted, asOf, environment.engineVersion());
      if (checkpoint != null) {
        checkpointSink.accept(checkpoint);
      }
    }
    return ChartSummarizer.summarizeRecords(
        records,
        records.subList(Math.max(0, records.size() - RecentRecords.MAX_COUNT), records.size()),
        omitted,
        environment,
        asOf,
        encoder);
  }
}
