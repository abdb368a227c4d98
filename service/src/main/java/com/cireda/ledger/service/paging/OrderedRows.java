package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.catalog.ReviewIndex;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.writes.ListIndex;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.service.transaction.ReviewIds;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * The rows of a list in order of system time, read on demand. A row's key is its system time and,
 * except in the audit trail, its member id. A page ends only when it is full. An index only skips
 * rows, so a page is the same before and after its index is built.
 */
public record OrderedRows(
    Snapshot snapshot, BiFunction<TimeRange, ReadAhead, Iterator<Row>> reader) {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private interface KeyReader<K> {
    Iterator<Row> readRows(K key, TimeRange range, ReadAhead readAhead);
  }

  public static OrderedRows ofEvents(Snapshot snapshot, List<String> memberIds) {
    return mergeReaders(
        snapshot,
        memberIds,
        (id, range, _) ->
            Iterators.transform(
                Pager.ofEvents(snapshot, id).iterateRows(range), row -> toEventRow(id, row)));
  }

  /** Returns at least the events that have actions, oldest first only. */
  public static OrderedRows ofActions(Snapshot snapshot, List<String> memberIds) {
    if (!isBuilt(snapshot, ListIndex.ACTIONS_BY_MEMBER.getBuild())) {
      return ofEvents(snapshot, memberIds);
    }
    return mergeReaders(
        snapshot,
        memberIds,
        (id, range, readAhead) ->
            Iterators.transform(
                new ActionRuns(snapshot, id).iterateEvents(range, readAhead),
                row -> toEventRow(id, row)));
  }

  /** Returns at least the audit records that {@code index} has for {@code ids}. */
  public static OrderedRows ofAudit(Pager table, ListIndex index, List<String> ids) {
    Snapshot snapshot = table.snapshot();
    if (!isBuilt(snapshot, index.getBuild())) {
      return ofTable(table);
    }
    record Part(String id, int partition) {}
    return mergeReaders(
        snapshot,
        ids.stream()
            .flatMap(id -> table.partitions().stream().map(number -> new Part(id, number)))
            .toList(),
        (part, range, readAhead) ->
            readIndexed(
                openIndex(snapshot, index, part.id).withPartitions(List.of(part.partition)),
                range,
                readAhead,
                time -> new Read.Get(part.partition, Table.AUDIT, Keys.encode(time))));
  }

  /** Returns at least the review rows of {@code memberIds}. */
  public static OrderedRows ofReviews(Snapshot snapshot, List<String> memberIds) {
    if (!isBuilt(snapshot, ListIndex.REVIEWS_BY_MEMBER.getBuild())) {
      return ofTable(
          Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS)
              .restrictTo(memberIds.toArray(String[]::new)));
    }
    return mergeReaders(
        snapshot,
        memberIds,
        (id, range, readAhead) ->
            readIndexed(
                openIndex(snapshot, ListIndex.REVIEWS_BY_MEMBER, id).restrictTo(id),
                range,
                readAhead,
                time -> ReviewIds.planRowRead(snapshot, id, time)));
  }

  /** Returns at least the review rows with an open item, oldest first only. */
  public static OrderedRows ofOpenReviews(Snapshot snapshot) {
    Pager table = Pager.ofTimeOrderedTable(snapshot, Table.REVIEWS);
    ReviewIndex index = snapshot.catalog().getReviewIndex();
    byte[] unindexedKey = index.getProgress(snapshot.asOf()).getNextKey().toByteArray();
    if (!isBuilt(snapshot, IndexBuild.Index.REVIEWS) || unindexedKey.length == 0) {
      return ofTable(table);
    }
    long unindexedTime = Keys.decodeNumber(unindexedKey);
    return new OrderedRows(
        snapshot,
        (range, readAhead) ->
            Iterators.concat(
                readAll(
                    snapshot,
                    readAhead,
                    Iterators.transform(
                        index
                            .getOpenRows()
                            .iterateKeys(
                                range.since(),
                                unindexedTime,
                                snapshot.asOf(),
                                readAhead.firstCount()),
                        key ->
                            ReviewIds.planRowRead(
                                snapshot, decodeMemberId(key), Keys.decodeNumber(key)))),
                table.iterateRows(
                    new TimeRange(Math.max(range.since(), unindexedTime), Long.MAX_VALUE, false))));
  }

  private static OrderedRows ofTable(Pager table) {
    return new OrderedRows(table.snapshot(), (range, _) -> table.iterateRows(range));
  }

  public static String decodeMemberId(byte[] key) {
    return Keys.decodeId(Arrays.copyOfRange(key, Long.BYTES, key.length));
  }

  /** {@code expand} turns a batch of rows into the items of each. */
  public <T> Page<T> readPage(
      PageRequest request, TimeRange range, Function<List<Row>, List<List<T>>> expand) {
    var page = new PageBuilder<T>(snapshot, request);
    var readAhead = ReadAhead.ofPage(request);
    Iterator<Row> rows =
        request.cursor().isEmpty()
            ? reader.apply(range, readAhead)
            : resumeAt(page.getStartKey(), range, readAhead);
    for (int rowCount = readAhead.firstCount();
        !page.isFull() && rows.hasNext();
        rowCount = ReadAhead.MAX_COUNT) {
      var limit = new ScanLimit(rowCount, MAX_BATCH_BYTES);
      var batch = new ArrayList<Row>();
      while (!limit.isReachedBy(batch) && rows.hasNext()) {
        batch.add(rows.next());
      }
      page.addRows(batch, expand.apply(batch));
    }
    return page.build();
  }

  private Iterator<Row> resumeAt(byte[] key, TimeRange range, ReadAhead readAhead) {
    long time = key.length < Long.BYTES ? -1 : Keys.decodeNumber(key);
    if (time < range.since() || time > range.until()) {
      throw PageRequest.createCursorError();
    }
    return Iterators.filter(
        reader.apply(
            range.isNewestFirst()
                ? new TimeRange(range.since(), time, true)
                : new TimeRange(time, range.until(), false),
            readAhead),
        row -> getKeyOrder(range).compare(row.key(), key) >= 0);
  }

  private static Comparator<byte[]> getKeyOrder(TimeRange range) {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return range.isNewestFirst() ? ascending.reversed() : ascending;
  }

  private static <K> OrderedRows mergeReaders(
      Snapshot snapshot, List<K> keys, KeyReader<K> reader) {
    return new OrderedRows(
        snapshot,
        (range, readAhead) ->
            Iterators.mergeSorted(
                keys.stream().map(key -> reader.readRows(key, range, readAhead)).toList(),
                Comparator.comparing(Row::key, getKeyOrder(range))));
  }

  private static Row toEventRow(String memberId, Row stored) {
    return new Row(
        Keys.append(Keys.encode(ReviewIndex.decodeTime(stored.key())), memberId), stored.value());
  }

  private static boolean isBuilt(Snapshot snapshot, IndexBuild.Index index) {
    return snapshot.catalog().getIndexBuilds().isComplete(index, snapshot.asOf());
  }

  private static Pager openIndex(Snapshot snapshot, ListIndex index, String id) {
    return Pager.ofAllPartitions(snapshot, Table.LIST_INDEXES, index.encodePrefix(id));
  }

  private static Iterator<Row> readIndexed(
      Pager index, TimeRange range, ReadAhead readAhead, LongFunction<Read> planRead) {
    return readAll(
        index.snapshot(),
        readAhead,
        Iterators.transform(
            index.iterateRows(range), row -> planRead.apply(ReviewIndex.decodeTime(row.key()))));
  }

  private static Iterator<Row> readAll(
      Snapshot snapshot, ReadAhead readAhead, Iterator<? extends Read> reads) {
    return Iterators.transform(
        Iterators.concat(
            Iterators.transform(readAhead.partitionItems(reads), snapshot::streamRows)),
        List::getFirst);
  }
}
