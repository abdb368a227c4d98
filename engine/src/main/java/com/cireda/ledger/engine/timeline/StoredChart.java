package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.Chart;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole history of one holder, as serialized {@code Chart} messages in system time order.
 *
 * @param streamedSegments what release 0.1.0 stored, if that exceeds {@link ChartLimits}, or a
 *     chart with its {@link ArchivedReadings}. They precede {@code segments}, and each iteration
 *     reads them again, one page at a time.
 */
public record StoredChart(@Nullable Iterable<byte[]> streamedSegments, List<byte[]> segments) {
  private static final int ID_FILTER_BIT_COUNT = 1 << 26;

  public StoredChart(List<byte[]> segments) {
    this(null, segments);
  }

  /** Decodes an answer that has a row per segment. */
  public static StoredChart ofRows(List<Row> rows) {
    return new StoredChart(rows.stream().map(Row::value).toList());
  }

  static StoredChart ofPages(
      int pageCount, IntFunction<List<byte[]>> pageReader, List<byte[]> segments) {
    return new StoredChart(
        pageCount == 0
            ? null
            : FluentIterable.from(IntStream.range(0, pageCount).boxed().toList())
                .transformAndConcat(pageReader::apply),
        segments);
  }

  public boolean isStreamed() {
    return streamedSegments != null;
  }

  /** Loads the whole chart as the argument of {@link #ofRows}. */
  public List<Row> toRows() {
    return encodeRows(iterateSegments());
  }

  /** Iterates over the blocks up to {@code asOf}, parsing one segment at a time. */
  public Iterable<ChartBlock> parseBlocks(long asOf) {
    return FluentIterable.from(iterateSegments())
        .transformAndConcat(segment -> Messages.parse(Chart.parser(), segment).getBlocksList())
        .filter(block -> block.getSystemTime() <= asOf);
  }

  /** Parses only the blocks in {@code (afterTime, asOf]}. */
  public List<ChartBlock> listBlocksBetween(long afterTime, long asOf) {
    var blocks = new ArrayList<ChartBlock>();
    for (byte[] segment : iterateSegments()) {
      for (ByteSpan block : splitBlocks(segment)) {
        if (readTime(block) > afterTime && readTime(block) <= asOf) {
          blocks.add(block.parseMessage(ChartBlock.parser()));
        }
      }
    }
    return blocks;
  }

  static List<ByteSpan> splitBlocks(byte[] segment) {
    var blocks = new ArrayList<ByteSpan>();
    for (var fields = new WireReader(ByteSpan.of(segment));
        fields.seekField(Chart.BLOCKS_FIELD_NUMBER); ) {
      blocks.add(fields.getBytes());
    }
    return blocks;
  }

  /** Returns empty if the serialized {@code block} has none of the records, and unlinks nothing. */
  static Optional<ChartBlock> selectRecords(ByteSpan block, Set<ByteSpan> recordIds) {
    var selected = ChartBlock.newBuilder();
    for (var fields = new WireReader(block); fields.nextField(); ) {
      if (fields.getFieldNumber() == ChartBlock.UNLINKED_FIELD_NUMBER) {
        selected.addUnlinked(fields.getBytes().parseMessage(Identifier.parser()));
      } else if (fields.getFieldNumber() == ChartBlock.FACTS_FIELD_NUMBER
          && recordIds.contains(
              WireReader.findBytes(fields.getBytes(), Fact.RECORD_ID_FIELD_NUMBER))) {
        selected.addFacts(fields.getBytes().parseMessage(Fact.parser()));
      }
    }
    return selected.getFactsCount() + selected.getUnlinkedCount() == 0
        ? Optional.empty()
        : Optional.of(selected.setSystemTime(readTime(block)).build());
  }

  static long readTime(ByteSpan block) {
    return WireReader.findVarint(block, ChartBlock.SYSTEM_TIME_FIELD_NUMBER);
  }

  /** Returns a chart with at least the facts that pass {@code filter}. */
  public StoredChart narrowToFacts(Predicate<Fact> filter) {
    return streamedSegments == null
        ? this
        : new StoredChart(
            Iterables.transform(streamedSegments, segment -> filterSegment(segment, filter)),
            segments);
  }

  /** Returns a loaded chart with only the facts that pass {@code filter}. */
  public StoredChart selectFacts(Predicate<Fact> filter) {
    return new StoredChart(
        FluentIterable.from(iterateSegments())
            .transform(segment -> filterSegment(segment, filter))
            .toList());
  }

  /**
   * Returns a chart with at least the prefix retractions, the records of {@code recordIds}, and
   * those with a revision in {@code (afterTime, asOf]} that passes {@code filter}.
   */
  public StoredChart narrowToRecords(
      Iterable<String> recordIds, long afterTime, long asOf, Predicate<Fact> filter) {
    if (streamedSegments == null) {
      return this;
    }
    var idFilter = new BitSet(ID_FILTER_BIT_COUNT);
    recordIds.forEach(recordId -> idFilter.set(getFilterBit(recordId)));
    for (ChartBlock block : parseBlocks(asOf)) {
      for (Fact fact : block.getFactsList()) {
        if (fact.getPrefix() || (block.getSystemTime() > afterTime && filter.test(fact))) {
          idFilter.set(getFilterBit(fact.getRecordId()));
        }
      }
    }
    return narrowToFacts(fact -> idFilter.get(getFilterBit(fact.getRecordId())));
  }

  /**
   * Loads the streamed facts that are within {@link ChartLimits}. A marker, which flags the member,
   * stands for the others of an identifier.
   */
  public StoredChart loadWithinLimits() {
    return loadStreamedFacts(ChartCompactor::new);
  }

  /** As {@link #loadWithinLimits()}, with a {@link ChartReserve} for each of a few groups. */
  public StoredChart loadWithinLimits(ToIntFunction<Fact> groupFunction) {
    return loadStreamedFacts(() -> new ChartCompactor(new ChartReserve(groupFunction)));
  }

  private StoredChart loadStreamedFacts(Supplier<ChartCompactor> compactorFactory) {
    if (streamedSegments == null) {
      return this;
    }
    ChartCompactor compactor = compactorFactory.get();
    for (byte[] segment : streamedSegments) {
      listBlocks(segment).forEach(block -> compactor.addBlock(block, true, _ -> {}));
    }
    var loaded = new ArrayList<>(compactor.encodeSegments());
    loaded.addAll(segments);
    return new StoredChart(loaded);
  }

  FluentIterable<ChartOutline.Block> iterateOutlines(long asOf) {
    return FluentIterable.from(iterateSegments())
        .transformAndConcat(StoredChart::listBlocks)
        .filter(block -> block.getSystemTime() <= asOf);
  }

  static List<ChartOutline.Block> listBlocks(byte[] segment) {
    return Messages.parseAliased(ChartOutline.parser(), segment).getBlocksList();
  }

  static byte[] encodeSegment(ChartOutline.Block.Builder block) {
    return ChartOutline.newBuilder().addBlocks(block).build().toByteArray();
  }

  static List<Row> encodeRows(Iterable<byte[]> segments) {
    return FluentIterable.from(segments)
        .transform(segment -> new Row(Keys.FIRST, segment))
        .toList();
  }

  private Iterable<byte[]> iterateSegments() {
    return streamedSegments == null ? segments : Iterables.concat(streamedSegments, segments);
  }

  private static int getFilterBit(String recordId) {
    return Keys.getSlot(recordId.hashCode(), ID_FILTER_BIT_COUNT);
  }

  private static byte[] filterSegment(byte[] segment, Predicate<Fact> filter) {
    var filtered = ChartOutline.newBuilder();
    for (ChartOutline.Block block : listBlocks(segment)) {
      filtered.addBlocks(
          block.toBuilder()
              .clearFacts()
              .addAllFacts(
                  Iterables.filter(
                      block.getFactsList(),
                      fact -> filter.test(Messages.parse(Fact.parser(), fact)))));
    }
    return filtered.build().toByteArray();
  }
}
