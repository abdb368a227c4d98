package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Streams a chart together with the readings that its {@link ArchivePointer}s locate. */
public record ArchivedReadings(
    ToIntFunction<String> partitioner, Function<Read, List<Row>> reader) {
  public StoredChart expandChart(StoredChart chart) {
    var parts = new ArrayList<Iterable<byte[]>>();
    if (chart.streamedSegments() != null) {
      parts.add(chart.streamedSegments());
    }
    boolean hasPointer = false;
    for (byte[] segment : chart.segments()) {
      List<ChartOutline.Block> blocks = StoredChart.listBlocks(segment);
      if (blocks.stream()
          .flatMap(block -> block.getFactsList().stream())
          .anyMatch(ArchivedReadings::isPointer)) {
        hasPointer = true;
        blocks.forEach(block -> addParts(block, parts));
      } else {
        parts.add(List.of(segment));
      }
    }
    return hasPointer ? new StoredChart(Iterables.concat(parts), List.of()) : chart;
  }

  /** Identifiers are unlinked before the facts of their block are added. */
  private void addParts(ChartOutline.Block block, List<Iterable<byte[]>> parts) {
    parts.add(List.of(StoredChart.encodeSegment(block.toBuilder().clearFacts())));
    for (ByteString encoded : Iterables.filter(block.getFactsList(), ArchivedReadings::isPointer)) {
      var pointer = ArchivePointer.of(Messages.parse(Fact.parser(), encoded));
      // Moved readings entered this chart with their pointer.
      parts.add(
          FluentIterable.from(
                  RowScanner.scanRows(
                      pointer.planScan(partitioner.applyAsInt(pointer.holder())), reader))
              .transformAndConcat(row -> StoredChart.listBlocks(row.value()))
              .transform(archived ->
                  StoredChart.encodeSegment(
                      archived.toBuilder()
                          .setSystemTime(
                              Math.max(archived.getSystemTime(), block.getSystemTime())))));
    }
    parts.add(List.of(StoredChart.encodeSegment(block.toBuilder())));
  }

  private static boolean isPointer(ByteString fact) {
    return ArchivePointer.isPointer(Messages.parse(Fact.parser(), fact));
  }
}
