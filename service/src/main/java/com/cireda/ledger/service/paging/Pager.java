package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Page;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pages through a key range that is spread over partitions, in key order. */
@SuppressWarnings("ArrayRecordComponent")
public record Pager(
    Snapshot snapshot, List<Integer> partitions, Table table, byte[] from, byte[] to) {

  private static final int MAX_SKIP_COUNT = 999_999_999;
  private static final int MIN_SCAN_ROW_COUNT = 16;
  private static final int MIN_SCAN_BYTES = 32 << 10;
  private static final int ROUND_BYTES = 256 << 10;

  /** Bounds one request's work when a filter passes few items; the page is then short. */
  private static final int MAX_ROUNDS = 64;

  /** Pages through a table whose keys start with a system time, over all partitions. */
  public static Pager ofTimeOrderedTable(Snapshot snapshot, Table table) {
    return ofAllPartitions(snapshot, table, Keys.FIRST);
  }

  /**
   * As {@link #ofTimeOrderedTable}, for the keys in which the system time follows {@code prefix}.
   */
  public static Pager ofAllPartitions(Snapshot snapshot, Table table, byte[] prefix) {
    List<Integer> all = IntStream.range(0, snapshot.catalog().getPartitionCount()).boxed().toList();
    return new Pager(snapshot, all, table, prefix, Keys.append(prefix, snapshot.asOf() + 1));
  }

  /** Pages through a member's events. */
  public static Pager ofEvents(Snapshot snapshot, String memberId) {
    return ofAllPartitions(snapshot, Table.EVENTS, Keys.encode(memberId)).restrictTo(memberId);
  }

  /** Narrows the scan to the partitions of {@code ids}. */
  public Pager restrictTo(String... ids) {
    return withPartitions(Stream.of(ids).map(snapshot.catalog()::getPartition).distinct().toList());
  }

  Pager withPartitions(List<Integer> selected) {
    return new Pager(snapshot, selected, table, from, to);
  }

  /** {@code expand} turns a batch of rows into the items of each. */
  public <T> Page<T> readPage(PageRequest request, Function<List<Row>, List<List<T>>> expand) {
    return readPage(request, false, expand);
  }

  /** Reads a part of a range in whose keys a system time follows {@code from}. */
  public <T> Page<T> readPage(
      PageRequest request, TimeRange range, Function<List<Row>, List<List<T>>> expand) {
    Pager part = selectRange(range);
    return part == null
        ? new Page<>(snapshot.asOf(), List.of(), null)
        : part.readPage(request, range.isNewestFirst(), expand);
  }

  /** Iterates over a part of a range in whose keys a system time follows {@code from}. */
  Iterator<Row> iterateRows(TimeRange range) {
    Pager part = selectRange(range);
    return part == null ? Collections.emptyIterator() : part.iterateRows(range.isNewestFirst());
  }

  private Iterator<Row> iterateRows(boolean reverse) {
    return Iterators.concat(
        new AbstractIterator<Iterator<Row>>() {
          private byte[] start = reverse ? to : from;
          private int rowLimit = MIN_SCAN_ROW_COUNT;

          @Override
          protected @Nullable Iterator<Row> computeNext() {
            if (Arrays.equals(start, reverse ? from : to)) {
              return endOfData();
            }
            var rows = new ArrayList<Row>();
            start = scanRows(start, rowLimit, reverse, rows);
            rowLimit = Math.min(4 * rowLimit, ScanLimit.BATCH.rowCount());
            return rows.iterator();
          }
        });
  }

  /** Returns null if {@code range} is empty. */
  private @Nullable Pager selectRange(TimeRange range) {
    long endTime = Math.min(range.until(), snapshot.asOf()) + 1;
    return range.since() >= endTime
        ? null
        : new Pager(
            snapshot,
            partitions,
            table,
            Keys.append(from, range.since()),
            Keys.append(from, endTime));
  }

  private <T> Page<T> readPage(
      PageRequest request, boolean reverse, Function<List<Row>, List<List<T>>> expand) {
    // The inclusive lower bound of the next scan, or in reverse its exclusive upper bound.
    byte[] start = reverse ? to : from;
    var page = new PageBuilder<T>(snapshot, request);
    if (!request.cursor().isEmpty()) {
      byte[] key = page.getStartKey();
      if (Arrays.compareUnsigned(key, from) < 0
          || (reverse && Arrays.compareUnsigned(key, to) >= 0)) {
        throw PageRequest.createCursorError();
      }
      start = reverse ? Keys.getSuccessor(key) : key;
    }

    int rowLimit = Math.max(MIN_SCAN_ROW_COUNT, request.limit() / partitions.size());
    for (int round = 0; round < MAX_ROUNDS; round++) {
      var rows = new ArrayList<Row>();
      byte[] end = scanRows(start, rowLimit, reverse, rows);
      page.addRows(rows, expand.apply(rows));
      if (page.isFull() || Arrays.equals(end, reverse ? from : to)) {
        return page.build();
      }
      start = end;
    }
    // In reverse, the last round has read the row at start.
    page.endPage(start, reverse ? MAX_SKIP_COUNT : 0);
    return page.build();
  }

  /** Adds every row from {@code start} up to the returned key, in order. */
  public byte[] scanRows(byte[] start, int rowLimit, List<Row> rows) {
    return scanRows(start, rowLimit, false, rows);
  }

  private byte[] scanRows(byte[] start, int rowLimit, boolean reverse, List<Row> rows) {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    Comparator<byte[]> order = reverse ? ascending.reversed() : ascending;
    var reads = new ArrayList<Read>();
    // A scan returns at least one row, so only truncation bounds the sum over all partitions.
    int partBytes = Math.max(MIN_SCAN_BYTES, ROUND_BYTES / partitions.size());
    var limit = new ScanLimit(rowLimit, partBytes);
    partitions.forEach(number ->
        reads.add(
            new Read.Truncated(
                new Read.Scan(
                    number, table, reverse ? from : start, reverse ? start : to, limit, reverse),
                partBytes)));
    int endPartition = -1;
    Iterator<Integer> numbers = partitions.iterator();
    byte[] lastKey = reverse ? from : to;
    for (List<Row> part : snapshot.readRows(reads)) {
      int number = numbers.next();
      rows.addAll(part);
      if (limit.isReachedBy(part) && order.compare(part.getLast().key(), lastKey) <= 0) {
        lastKey = part.getLast().key();
        endPartition = number;
      }
    }

    byte[] bound = lastKey;
    rows.removeIf(row -> order.compare(row.key(), bound) > 0);
    rows.sort(Comparator.comparing(Row::key, order));
    // A truncated row ends its partition's scan, so only the last one can remain.
    if (!rows.isEmpty() && rows.getLast().value().length == partBytes) {
      rows.addAll(snapshot.readRows(new Read.Get(endPartition, table, rows.removeLast().key())));
    }
    return reverse || endPartition < 0 ? lastKey : Keys.getSuccessor(lastKey);
  }
}
