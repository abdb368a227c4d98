package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ArchivePolicy.Series;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Starts the next generation of a large chart, in which {@link ArchivePointer}s replace the old
 * readings. The previous generation stays, for reads of earlier system times
 * (journal/long-lived-charts.md).
 */
final class ChartRollover {
  private static final int FIRST_FACT_COUNT = 60_000;
  private static final int FIRST_BYTES = 16 << 20;
  private static final int STEP_FACT_COUNT = 20_000;
  private static final int STEP_BYTES = 6 << 20;

  /** {@code content} lacks the first arrival, which is {@code arrivedAt}. */
  private record StoredFact(Position position, Fact content, long arrivedAt) {}

  private record Position(int blockIndex, int factIndex) {}

  private final ChartHandle chart;
  private final KeyValueWriter writer;
  private final List<ChartOutline.Block> blocks = new ArrayList<>();
  private final Set<Position> removedPositions = new HashSet<>();
  private final Map<Position, Fact> addedPointers = new HashMap<>();
  private final int streamedLegacyBytes;
  private int nextSegment;
  private long archivedBytes;

  ChartRollover(ChartHandle chart, ChartOutline.Block arrivals, KeyValueWriter writer) {
    this.chart = chart;
    this.writer = writer;
    StoredChart stored = chart.loadChart();
    streamedLegacyBytes = stored.isStreamed() ? chart.getLegacyBytes() : 0;
    stored.segments().forEach(segment -> blocks.addAll(StoredChart.listBlocks(segment)));
    blocks.add(arrivals);
    nextSegment = chart.index().getFirstSegment() + chart.index().getSegmentFactCountsCount();
    archivedBytes = chart.index().getArchivedBytes();
  }

  static boolean isDue(ChartIndex index, ChartOutline.Block arrivals) {
    return index.getArchivedBytes() < ChartLimits.MAX_ARCHIVED_BYTES
        && (index.getFactCount() + arrivals.getFactsCount()
                >= Math.max(FIRST_FACT_COUNT, index.getExaminedFactCount() + STEP_FACT_COUNT)
            || index.getByteCount() + arrivals.getSerializedSize()
                >= Math.max(FIRST_BYTES, index.getExaminedBytes() + STEP_BYTES));
  }

  /** Writes the archives, and returns whether the chart needs a new generation. */
  boolean archiveReadings(
      Iterable<String> citedRecordIds, Predicate<String> isArchivableSource, int engineVersion) {
    List<StoredFact> facts =
        listLinkedFacts().stream()
            .filter(fact -> isArchivableSource.test(fact.content.getSourceId()))
            .toList();
    Map<RecordKey, Series> selected =
        ArchivePolicy.selectRecords(
            Lists.transform(facts, StoredFact::content), citedRecordIds, engineVersion);
    var factsBySeries = new LinkedHashMap<Series, Map<Fact, StoredFact>>();
    for (StoredFact fact : facts) {
      Series series = selected.get(RecordKey.of(fact.content));
      if (series != null) {
        removedPositions.add(fact.position);
        factsBySeries
            .computeIfAbsent(series, _ -> new LinkedHashMap<>())
            .putIfAbsent(fact.content, fact);
      }
    }
    for (StoredFact fact : facts) {
      Map<Fact, StoredFact> added = factsBySeries.get(Series.of(fact.content));
      if (added != null && ArchivePointer.isPointer(fact.content)) {
        removeRedeliveries(fact.content, added.keySet());
      }
    }
    factsBySeries.values().forEach(added -> writeArchive(List.copyOf(added.values())));
    return !removedPositions.isEmpty();
  }

  /** Returns the compactor of the next generation, which has all of its facts. */
  ChartCompactor compactRemainder(long systemTime, Consumer<Fact> onRefused) {
    ChartIndex.Builder index =
        ChartIndex.newBuilder()
            .setStreamedLegacyBytes(streamedLegacyBytes)
            .setFirstSegment(nextSegment)
            .setStartedAt(systemTime)
            .setArchivedBytes(archivedBytes);
    var compactor = new ChartCompactor(chart.reader(), chart.holder(), index.build());
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      ChartOutline.Block block = blocks.get(blockIndex);
      ChartOutline.Block.Builder kept = block.toBuilder().clearFacts();
      for (int factIndex = 0; factIndex < block.getFactsCount(); factIndex++) {
        var position = new Position(blockIndex, factIndex);
        Fact pointer = addedPointers.get(position);
        if (pointer != null) {
          kept.addFacts(pointer.toByteString());
        } else if (!removedPositions.contains(position)) {
          kept.addFacts(block.getFacts(factIndex));
        }
      }
      compactor.addBlock(kept.build(), blockIndex == blocks.size() - 1, onRefused);
    }
    return compactor;
  }

  /** Lists the facts that no later block unlinks, in order of arrival. */
  private List<StoredFact> listLinkedFacts() {
    var unlinked = new HashSet<Identifier>();
    var newestFirst = new ArrayList<StoredFact>();
    for (int blockIndex = blocks.size() - 1; blockIndex >= 0; blockIndex--) {
      ChartOutline.Block block = blocks.get(blockIndex);
      for (int factIndex = block.getFactsCount() - 1; factIndex >= 0; factIndex--) {
        Fact fact = Messages.parse(Fact.parser(), block.getFacts(factIndex));
        if (!Timeline.isFrom(fact, unlinked)) {
          newestFirst.add(
              new StoredFact(
                  new Position(blockIndex, factIndex),
                  fact.toBuilder().clearSystemTime().build(),
                  fact.getSystemTime() == 0 ? block.getSystemTime() : fact.getSystemTime()));
        }
      }
      unlinked.addAll(ChartChanges.copyWithoutFacts(block).getUnlinkedList());
    }
    return newestFirst.reversed();
  }

  /** Readings that arrive in order overlap no archive, so none is read. */
  private void removeRedeliveries(Fact pointerFact, Set<Fact> added) {
    var pointer = ArchivePointer.of(pointerFact);
    if (!pointer.holder().equals(chart.holder())
        || added.stream()
            .noneMatch(fact ->
                fact.getValidFrom() >= pointer.oldestValidFrom()
                    && fact.getValidFrom() <= pointerFact.getValidFrom())) {
      return;
    }
    for (int number = pointer.firstSegment(); number < pointer.endSegment(); number++) {
      StoredChart.listBlocks(ChartHandle.readSegment(chart.reader(), chart.holder(), number))
          .stream()
          .flatMap(block -> block.getFactsList().stream())
          .forEach(fact ->
              added.remove(
                  Messages.parse(Fact.parser(), fact).toBuilder().clearSystemTime().build()));
    }
  }

  private void writeArchive(List<StoredFact> facts) {
    List<Fact> readings =
        facts.stream()
            .map(StoredFact::content)
            .filter(fact -> !fact.getPrefix())
            .sorted(Comparator.comparingLong(Fact::getValidFrom))
            .toList();
    if (readings.isEmpty()) {
      facts.forEach(fact -> removedPositions.remove(fact.position));
      return;
    }
    var segments = new SegmentBuilder();
    for (StoredFact fact : facts) {
      ByteString encoded =
          fact.content.toBuilder().setSystemTime(fact.arrivedAt).build().toByteString();
      segments
          .reserveBytes(blocks.get(fact.position.blockIndex).getSystemTime(), encoded.size())
          .addFacts(encoded);
      archivedBytes += encoded.size();
    }
    int firstSegment = nextSegment;
    for (ChartOutline.Builder segment : segments.getSegments()) {
      writer.put(
          Table.CHART_SEGMENTS,
          Keys.encode(chart.holder(), nextSegment++),
          segment.build().toByteArray());
    }
    var pointer =
        new ArchivePointer(
            chart.holder(), firstSegment, nextSegment, readings.getFirst().getValidFrom());
    addedPointers.put(facts.getFirst().position, pointer.toFact(readings.getLast()));
  }
}
