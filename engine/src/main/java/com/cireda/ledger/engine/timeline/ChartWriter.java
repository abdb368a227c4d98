package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.ChartIndex;
import com.cireda.ledger.model.ChartOutline;
import com.cireda.ledger.model.ChartTail;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Appends blocks to one partition's charts. Most appends read nothing; a sample of them compacts a
 * tail that has grown (journal/chart-storage.md). The appends of one holder must be ordered, and
 * each committed before the next.
 */
public final class ChartWriter {
  /** The mean of the bytes appended between two reads of a tail. */
  private static final int SAMPLE_PERIOD_BYTES = 64 << 10;

  private static final int COMPACTED_TAIL_BYTES = 32 << 10;
  private static final int MIN_SEALED_BYTES = COMPACTED_TAIL_BYTES / 2;

  private final KeyValueReader reader;
  private final Multiset<String> refusedSourceIds = TreeMultiset.create();
  private final Set<String> nearlyFullHolders = ConcurrentHashMap.newKeySet();

  public ChartWriter(KeyValueReader reader) {
    this.reader = reader;
    for (Row row :
        RowScanner.scanRows(reader, Table.NEARLY_FULL_CHARTS, Keys.FIRST, Keys.LAST, false)) {
      nearlyFullHolders.add(Keys.decodeId(row.key()));
    }
  }

  /**
   * The result of an append.
   *
   * @param refused the facts that were quarantined instead
   * @param hasRolledOver whether earlier facts were archived
   */
  public record Appended(List<Fact> refused, boolean hasRolledOver) {
    public static final Appended WHOLE = new Appended(List.of(), false);
  }

  /**
   * Appends {@code suffix}, a serialized {@code Chart} of one block that a source sent.
   *
   * @param citedRecordIds must not be archived; read only by a rollover
   */
  public Appended appendArrivals(
      String holder,
      long systemTime,
      byte[] suffix,
      int engineVersion,
      Iterable<String> citedRecordIds,
      Predicate<String> isArchivableSource,
      KeyValueWriter writer) {
    if (isAppendChecked(holder, systemTime, suffix.length)) {
      Appended appended =
          EngineFeature.CHART_ROLLOVER.isEnabledIn(engineVersion)
                  && ChartRollover.isDue(
                      ChartHandle.parseTail(ChartHandle.readTail(reader, Keys.encode(holder)))
                          .getIndex(),
                      StoredChart.listBlocks(suffix).getFirst())
              ? rollOverChart(
                  holder,
                  systemTime,
                  suffix,
                  citedRecordIds,
                  isArchivableSource,
                  engineVersion,
                  writer)
              : new Appended(appendChecked(holder, suffix, true, writer), false);
      List<Fact> refused = appended.refused();
      quarantineFacts(
          holder,
          systemTime,
          EngineFeature.RESTORED_REFUSED_FACTS.isEnabledIn(engineVersion)
              ? removeRedeliveries(holder, refused, writer)
              : refused,
          writer);
      return appended;
    }
    writer.append(Table.CHARTS, Keys.encode(holder), suffix);
    return Appended.WHOLE;
  }

  /** Whether an append of {@code byteCount} bytes must read the tail. Thread-safe. */
  public boolean isAppendChecked(String holder, long systemTime, int byteCount) {
    return Keys.isSampled(holder.hashCode(), systemTime, byteCount, SAMPLE_PERIOD_BYTES)
        || nearlyFullHolders.contains(holder);
  }

  private Appended rollOverChart(
      String holder,
      long systemTime,
      byte[] suffix,
      Iterable<String> citedRecordIds,
      Predicate<String> isArchivableSource,
      int engineVersion,
      KeyValueWriter writer) {
    byte[] key = Keys.encode(holder);
    byte[] tail = ChartHandle.readTail(reader, key);
    return ChartMemory.EVALUATIONS.runTask(
        ChartMemory.BUDGET_BYTES,
        () -> {
          var rollover =
              new ChartRollover(
                  ChartHandle.open(reader, holder),
                  StoredChart.listBlocks(suffix).getFirst(),
                  writer);
          boolean hasRolledOver =
              rollover.archiveReadings(citedRecordIds, isArchivableSource, engineVersion);
          var refused = new ArrayList<Fact>();
          ChartCompactor compactor =
              hasRolledOver
                  ? rollover.compactRemainder(systemTime, refused::add)
                  : compactTail(holder, tail, suffix, true, refused::add);
          if (hasRolledOver) {
            writer.put(Table.EARLIER_CHARTS, Keys.append(key, systemTime), tail);
            writer.put(Table.CHART_FINGERPRINTS, key, new byte[0]);
          }
          compactor.markExamined();
          writeSegments(holder, compactor, writer);
          return new Appended(refused, hasRolledOver);
        });
  }

  /** As {@link #appendArrivals}, but always checked, and without a rollover. */
  public List<Fact> appendMoved(
      String holder, long systemTime, byte[] suffix, KeyValueWriter writer) {
    List<Fact> refused = appendChecked(holder, suffix, false, writer);
    quarantineFacts(holder, systemTime, refused, writer);
    return refused;
  }

  private List<Fact> appendChecked(
      String holder, byte[] suffix, boolean isArrival, KeyValueWriter writer) {
    byte[] key = Keys.encode(holder);
    byte[] tail = ChartHandle.readTail(reader, key);
    if (tail.length + suffix.length < COMPACTED_TAIL_BYTES
        && !nearlyFullHolders.contains(holder)
        && (ChartHandle.parseTail(tail).hasIndex()
            || reader.decodeValue(Table.LEGACY_CHARTS, key, ByteBuffer::remaining)
                < COMPACTED_TAIL_BYTES)) {
      writer.append(Table.CHARTS, key, suffix);
      return List.of();
    }
    var refused = new ArrayList<Fact>();
    writeSegments(holder, compactTail(holder, tail, suffix, isArrival, refused::add), writer);
    return refused;
  }

  private ChartCompactor compactTail(
      String holder, byte[] tail, byte[] suffix, boolean isArrival, Consumer<Fact> onRefused) {
    ChartTail parsed = ChartHandle.parseTail(tail);
    ChartCompactor compactor =
        parsed.hasIndex()
            ? new ChartCompactor(reader, holder, parsed.getIndex())
            : reader.decodeValue(
                Table.LEGACY_CHARTS, Keys.encode(holder), ChartCompactor::ofLegacyChart);
    compactor.addStoredBlocks(tail, onRefused);
    compactor.addBlock(StoredChart.listBlocks(suffix).getFirst(), isArrival, onRefused);
    return compactor;
  }

  private List<Fact> removeRedeliveries(String holder, List<Fact> refused, KeyValueWriter writer) {
    var digests = new HashSet<String>();
    var added = new ArrayList<Fact>();
    for (Fact fact : refused) {
      String digest =
          Hashing.sha256()
              .hashBytes(fact.toBuilder().clearSystemTime().build().toByteArray())
              .toString();
      byte[] key = Keys.encode(holder, digest);
      if (digests.add(digest) && reader.get(Table.QUARANTINED_FACT_DIGESTS, key) == null) {
        writer.put(Table.QUARANTINED_FACT_DIGESTS, key, new byte[0]);
        added.add(fact);
      }
    }
    return added;
  }

  /** Returns the source of each observation that was quarantined since the last call. */
  public Multiset<String> drainRefusedSourceIds() {
    Multiset<String> drained = ImmutableMultiset.copyOf(refusedSourceIds);
    refusedSourceIds.clear();
    return drained;
  }

  private void quarantineFacts(
      String holder, long systemTime, List<Fact> refused, KeyValueWriter writer) {
    for (int number = 0; number < refused.size(); number++) {
      Fact fact = refused.get(number);
      if (Timeline.isObservation(fact)) {
        refusedSourceIds.add(fact.getSourceId());
      }
      byte[] prefix = RefusedFacts.encodeKeyPrefix(fact.getSourceId(), systemTime, holder);
      writer.put(Table.QUARANTINED_FACTS, Keys.append(prefix, number), fact.toByteArray());
    }
  }

  private void writeSegments(String holder, ChartCompactor compactor, KeyValueWriter writer) {
    byte[] key = Keys.encode(holder);
    ChartIndex index = compactor.buildIndex();
    if (ChartLimits.isNearlyFull(index) && nearlyFullHolders.add(holder)) {
      writer.put(Table.NEARLY_FULL_CHARTS, key, new byte[0]);
    }
    if (compactor.getAddedBytes() < MIN_SEALED_BYTES) {
      ByteString tail =
          ChartTail.newBuilder().setIndex(compactor.getSealedIndex()).build().toByteString();
      for (ChartOutline.Builder segment : compactor.getSegments()) {
        tail = tail.concat(segment.build().toByteString());
      }
      writer.put(Table.CHARTS, key, tail.toByteArray());
      return;
    }
    int number = index.getFirstSegment() + compactor.getSealedIndex().getSegmentFactCountsCount();
    for (ChartOutline.Builder segment : compactor.getSegments()) {
      writer.put(
          Table.CHART_SEGMENTS, Keys.encode(holder, number++), segment.build().toByteArray());
    }
    writer.append(Table.CHART_FINGERPRINTS, key, compactor.encodeAddedFingerprints());
    writer.put(Table.CHARTS, key, ChartTail.newBuilder().setIndex(index).build().toByteArray());
  }
}
