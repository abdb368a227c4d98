package com.cireda.ledger.core.timeline;

import com.cireda.ledger.core.model.BlockTime;
import com.cireda.ledger.core.model.ChartBlock;
import com.cireda.ledger.core.model.ChartIndex;
import com.cireda.ledger.core.model.ChartOutline;
import com.cireda.ledger.core.model.ChartTail;
import com.cireda.ledger.core.model.EncodedChart;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One chart as of a read of its tail. The tail counts the sealed segments, which never change, so
 * the handle stays consistent while apply continues.
 *
 * @param unsealedSegments what follows the sealed segments
 */
public record ChartHandle(
    KeyValueReader reader, String holder, ChartIndex index, List<byte[]> unsealedSegments) {
  private static final Parser<ChartTail> TAIL_PARSER =
      DiscardUnknownFieldsParser.wrap(ChartTail.parser());
  private static final Parser<BlockTime> BLOCK_TIME_PARSER =
      DiscardUnknownFieldsParser.wrap(BlockTime.parser());
  private static final byte[] NO_BYTES = new byte[0];

  /** A larger legacy chart is compacted in memory while it is read. */
  private static final int MAX_COPIED_LEGACY_BYTES = 1 << 20;

  private static final int TYPICAL_FACT_BYTES = 100;
  private static final int HEAP_BYTES_PER_FACT = 400;

  public static ChartHandle open(KeyValueReader reader, String holder) {
    byte[] key = Keys.encode(holder);
    byte[] tail = readTail(reader, key);
    ChartTail parsed = parseTail(tail);
    List<byte[]> unsealed =
        parsed.hasIndex()
            ? List.of(tail)
            : reader.decodeValue(
                Table.LEGACY_CHARTS, key, legacy -> joinLegacyChart(reader, holder, legacy, tail));
    return new ChartHandle(reader, holder, parsed.getIndex(), unsealed);
  }

  /**
   * Reads the blocks after {@code systemTime}, at which the legacy chart must have been complete,
   * and no segment that precedes them.
   */
  public static List<ChartBlock> readBlocksAfter(
      KeyValueReader reader, String holder, long systemTime) {
    byte[] segment = readTail(reader, Keys.encode(holder));
    var newestFirst = new ArrayList<ChartBlock>();
    for (int number = parseTail(segment).getIndex().getSegmentFactCountsCount();
        ;
        segment = readSegment(reader, holder, --number)) {
      for (ByteString encoded :
          Messages.parseAliased(EncodedChart.parser(), segment).getBlocksList().reversed()) {
        if (Messages.parse(BLOCK_TIME_PARSER, encoded).getSystemTime() <= systemTime) {
          return newestFirst.reversed();
        }
        newestFirst.add(Messages.parse(ChartBlock.parser(), encoded));
      }
      if (number == 0) {
        return newestFirst.reversed();
      }
    }
  }

  /** Estimates the heap that the chart and its {@link Timeline} take; zero if it is empty. */
  public long estimateHeapBytes() {
    long unsealedBytes = 0;
    for (byte[] segment : unsealedSegments) {
      unsealedBytes += segment.length;
    }
    return 2 * (index.getByteCount() + unsealedBytes)
        + HEAP_BYTES_PER_FACT * (index.getFactCount() + unsealedBytes / TYPICAL_FACT_BYTES);
  }

  public StoredChart loadChart() {
    var segments = new ArrayList<byte[]>();
    for (int number = 0; number < index.getSegmentFactCountsCount(); number++) {
      segments.add(readSegment(reader, holder, number));
    }
    segments.addAll(unsealedSegments);
    return new StoredChart(segments);
  }

  /** Returns the system time of the last block, or zero. */
  public long findLastChangeTime() {
    for (byte[] segment : unsealedSegments.reversed()) {
      List<ChartOutline.Block> blocks = StoredChart.listBlocks(segment);
      if (!blocks.isEmpty()) {
        return blocks.getLast().getSystemTime();
      }
    }
    int sealedCount = index.getSegmentFactCountsCount();
    return sealedCount == 0
        ? 0
        : StoredChart.listBlocks(readSegment(reader, holder, sealedCount - 1))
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

  private static List<byte[]> joinLegacyChart(
      KeyValueReader reader, String holder, ByteString legacy, byte[] tail) {
    if (legacy.size() <= MAX_COPIED_LEGACY_BYTES) {
      return legacy.isEmpty() ? List.of(tail) : List.of(legacy.toByteArray(), tail);
    }
    var compactor = new ChartCompactor(reader, holder, ChartIndex.getDefaultInstance());
    compactor.addStoredBlocks(legacy.concat(UnsafeByteOperations.unsafeWrap(tail)), _ -> {});
    return compactor.getSegments().stream().map(segment -> segment.build().toByteArray()).toList();
  }
}
