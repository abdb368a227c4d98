package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.ChartTail;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One chart as of a read of its tail. The tail counts the sealed segments, which never change, so
 * the handle stays consistent while apply continues.
 *
 * @param uncompactedBytes the size of a large legacy chart that precedes the first compaction
 * @param unsealedSegments what follows the sealed segments
 */
public record ChartHandle(
    KeyValueReader reader,
    String holder,
    ChartIndex index,
    int uncompactedBytes,
    List<byte[]> unsealedSegments) {
  private static final Parser<ChartTail> TAIL_PARSER =
      DiscardUnknownFieldsParser.wrap(ChartTail.parser());
  private static final byte[] NO_BYTES = new byte[0];

  /** A larger legacy chart is compacted in memory while it is read. */
  private static final int MAX_COPIED_LEGACY_BYTES = 1 << 20;

  private static final int TYPICAL_FACT_BYTES = 100;

  public static ChartHandle open(KeyValueReader reader, String holder) {
    return open(reader, holder, Long.MAX_VALUE);
  }

  /** Opens the generation that was current at {@code asOf}. It may have later blocks too. */
  public static ChartHandle open(KeyValueReader reader, String holder, long asOf) {
    byte[] key = Keys.encode(holder);
    byte[] tail = readTail(reader, key);
    ChartTail parsed = parseTail(tail);
    if (parsed.getIndex().getStartedAt() > asOf) {
      byte[] earlier =
          reader
              .scan(
                  Table.EARLIER_CHARTS,
                  Keys.append(key, asOf + 1),
                  Keys.getPrefixEnd(key),
                  1,
                  false)
              .getFirst()
              .value();
      return ofTail(reader, holder, earlier, parseTail(earlier));
    }
    return ofTail(reader, holder, tail, parsed);
  }

  private static ChartHandle ofTail(
      KeyValueReader reader, String holder, byte[] tail, ChartTail parsed) {
    ChartIndex index = parsed.getIndex();
    if (parsed.hasIndex()) {
      return new ChartHandle(reader, holder, index, 0, List.of(tail));
    }
    return reader.decodeValue(
        Table.LEGACY_CHARTS,
        Keys.encode(holder),
        legacy ->
            !legacy.hasRemaining() || legacy.remaining() > MAX_COPIED_LEGACY_BYTES
                ? new ChartHandle(reader, holder, index, legacy.remaining(), List.of(tail))
                : new ChartHandle(
                    reader,
                    holder,
                    index,
                    0,
                    List.of(ByteString.copyFrom(legacy).toByteArray(), tail)));
  }

  /**
   * Returns a serialized {@code Chart} of the blocks after {@code systemTime}, at which the legacy
   * chart must have been complete. Returns null if they exceed {@code maxBytes} or span a rollover.
   */
  public byte @Nullable [] copyBlocksAfter(long systemTime, int maxBytes) {
    return copyBlocksAfter(systemTime, 0, maxBytes);
  }

  /** The same, without reading the {@code segmentCount} segments that were sealed by that time. */
  public byte @Nullable [] copyBlocksAfter(long systemTime, int segmentCount, int maxBytes) {
    if (index.getStartedAt() > systemTime) {
      return null;
    }
    var newestFirst = new ArrayList<ByteSpan>();
    int byteCount = 0;
    byte[] segment = unsealedSegments.getLast();
    for (int number = index.getSegmentFactCountsCount();
        ;
        segment = readSegment(reader, holder, index.getFirstSegment() + --number)) {
      List<ByteSpan> blocks = StoredChart.splitBlocks(segment);
      List<ByteSpan> later =
          blocks.stream().filter(block -> StoredChart.readTime(block) > systemTime).toList();
      newestFirst.addAll(later.reversed());
      byteCount += later.stream().mapToInt(ByteSpan::getLength).sum();
      if (byteCount > maxBytes) {
        return null;
      }
      if (later.size() < blocks.size() || number <= segmentCount) {
        var chart = new WireWriter(byteCount);
        newestFirst.reversed().forEach(block -> chart.putBytes(Chart.BLOCKS_FIELD_NUMBER, block));
        return chart.toByteArray();
      }
    }
  }

  /**
   * Returns the blocks in {@code [fromTime, asOf]} that unlink, or have a fact with one of {@code
   * recordIds}, and parses only those facts. Requires that there is no large legacy chart.
   */
  public List<ChartBlock> readRecords(Set<String> recordIds, long fromTime, long asOf) {
    Set<ByteSpan> encodedIds = recordIds.stream().map(ByteSpan::ofText).collect(Collectors.toSet());
    var newestFirst = new ArrayList<ChartBlock>();
    int sealedCount = index.getSegmentFactCountsCount();
    for (int number = sealedCount + unsealedSegments.size() - 1; number >= 0; number--) {
      byte[] segment =
          number >= sealedCount
              ? unsealedSegments.get(number - sealedCount)
              : readSegment(reader, holder, index.getFirstSegment() + number);
      for (ByteSpan block : StoredChart.splitBlocks(segment).reversed()) {
        long systemTime = StoredChart.readTime(block);
        if (systemTime < fromTime) {
          return newestFirst.reversed();
        }
        if (systemTime <= asOf) {
          StoredChart.selectRecords(block, encodedIds).ifPresent(newestFirst::add);
        }
      }
    }
    return newestFirst.reversed();
  }

  /** Estimates the heap that the chart and its {@link Timeline} take; zero if it is empty. */
  public long estimateHeapBytes() {
    long unsealedBytes = getLegacyBytes();
    for (byte[] segment : unsealedSegments) {
      unsealedBytes += segment.length;
    }
    return ChartMemory.estimateHeapBytes(
        index.getFactCount() + unsealedBytes / TYPICAL_FACT_BYTES,
        index.getByteCount() + unsealedBytes);
  }

  public StoredChart loadChart() {
    return loadSegments((pageCount, segments) ->
        StoredChart.ofPages(
            pageCount, number -> LegacyPageRead.readSegments(reader, holder, number), segments));
  }

  /** Passes {@code decoder} the number of streamed pages and the segments that follow them. */
  <T> T loadSegments(BiFunction<Integer, List<byte[]>, T> decoder) {
    if (uncompactedBytes > 0) {
      ChartCompactor compactor =
          LegacyPageRead.decodeLegacyChart(reader, holder, ChartCompactor::ofLegacyChart);
      unsealedSegments.forEach(segment -> compactor.addStoredBlocks(segment, _ -> {}));
      return decoder.apply(
          countStreamedPages(compactor.getSealedIndex()), compactor.encodeSegments());
    }
    var segments = new ArrayList<byte[]>();
    for (int number = 0; number < index.getSegmentFactCountsCount(); number++) {
      segments.add(readSegment(reader, holder, index.getFirstSegment() + number));
    }
    segments.addAll(unsealedSegments);
    return decoder.apply(countStreamedPages(index), segments);
  }

  private static int countStreamedPages(ChartIndex index) {
    return LegacyPageRead.countPages(index.getStreamedLegacyBytes());
  }

  /** Returns whether loading the chart compacts or streams what release 0.1.0 stored. */
  public boolean hasLargeLegacyChart() {
    return getLegacyBytes() > 0;
  }

  /** Returns the size of the legacy chart, or zero if the segments hold its facts. */
  int getLegacyBytes() {
    return uncompactedBytes + index.getStreamedLegacyBytes();
  }

  /** Returns the system time of the last block or rollover, or zero. */
  public long findLastChangeTime() {
    return Math.max(index.getStartedAt(), findLastBlockTime());
  }

  private long findLastBlockTime() {
    for (byte[] segment : unsealedSegments.reversed()) {
      List<ChartOutline.Block> blocks = StoredChart.listBlocks(segment);
      if (!blocks.isEmpty()) {
        return blocks.getLast().getSystemTime();
      }
    }
    int sealedCount = index.getSegmentFactCountsCount();
    if (sealedCount == 0 && getLegacyBytes() > 0) {
      return reader.decodeValue(
          Table.LEGACY_CHARTS, Keys.encode(holder), LegacyPageRead::findLastBlockTime);
    }
    return sealedCount == 0
        ? 0
        : StoredChart.listBlocks(
                readSegment(reader, holder, index.getFirstSegment() + sealedCount - 1))
            .getLast()
            .getSystemTime();
  }

  static byte[] readTail(KeyValueReader reader, byte[] key) {
    return Objects.requireNonNullElse(reader.get(Table.CHARTS, key), NO_BYTES);
  }

  static ChartTail parseTail(byte[] tail) {
    return Messages.parse(TAIL_PARSER, tail);
  }

  static byte[] readSegment(KeyValueReader reader, String holder, int number) {
    return Objects.requireNonNull(
        reader.get(Table.CHART_SEGMENTS, Keys.encode(holder, number)),
        "a sealed chart segment is missing");
  }
}
