package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.partition.FlatEvent;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.ScanLimit;
import com.cireda.ledger.core.storage.Table;
import com.cireda.ledger.core.view.Page;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pages through a key range that is spread over partitions, in key order. A row may hold several
 * items, so a cursor is a key in hex and a count of that row's items to skip.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Pager(
    Snapshot snapshot, List<Integer> partitions, Table table, byte[] from, byte[] to) {
  private static final Pattern CURSOR = Pattern.compile("((?:[0-9a-f]{2})+)\\.([0-9]{1,9})");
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

  /** Pages through the items that {@code expand} finds in a member's events, oldest first. */
  public static <T> Page<T> readEventPage(
      Snapshot snapshot,
      String memberId,
      PageRequest request,
      Function<MemberEvent, List<T>> expand) {
    return readEventPage(snapshot, memberId, request, TimeRange.ALL, expand);
  }

  public static <T> Page<T> readEventPage(
      Snapshot snapshot,
      String memberId,
      PageRequest request,
      TimeRange range,
      Function<MemberEvent, List<T>> expand) {
    byte[] to = Keys.encode(memberId, snapshot.asOf() + 1);
    return new Pager(snapshot, List.of(), Table.EVENTS, Keys.encode(memberId), to)
        .restrictTo(memberId)
        .readPage(
            request, range, rows -> Streams.stream(FlatEvent.parseRows(rows)).map(expand).toList());
  }

  /** Narrows the scan to the partitions of {@code ids}. */
  public Pager restrictTo(String... ids) {
    return new Pager(
        snapshot,
        Stream.of(ids).map(snapshot.catalog()::getPartition).distinct().toList(),
        table,
        from,
        to);
  }

  /** {@code expand} turns a batch of rows into the items of each. */
  public <T> Page<T> readPage(PageRequest request, Function<List<Row>, List<List<T>>> expand) {
    return readPage(request, false, expand);
  }

  /** Reads a part of a range in whose keys a system time follows {@code from}. */
  public <T> Page<T> readPage(
      PageRequest request, TimeRange range, Function<List<Row>, List<List<T>>> expand) {
    long endTime = Math.min(range.until(), snapshot.asOf()) + 1;
    if (range.since() >= endTime) {
      return new Page<>(snapshot.asOf(), List.of(), null);
    }
    return new Pager(
            snapshot,
            partitions,
            table,
            Keys.append(from, range.since()),
            Keys.append(from, endTime))
        .readPage(request, range.isNewestFirst(), expand);
  }

  private <T> Page<T> readPage(
      PageRequest request, boolean reverse, Function<List<Row>, List<List<T>>> expand) {
    // The inclusive lower bound of the next scan, or in reverse its exclusive upper bound.
    byte[] start = reverse ? to : from;
    int skipCount = 0;
    if (!request.cursor().isEmpty()) {
      Matcher cursor = CURSOR.matcher(request.cursor());
      byte[] key = cursor.matches() ? HexFormat.of().parseHex(cursor.group(1)) : Keys.FIRST;
      if (key.length == 0
          || Arrays.compareUnsigned(key, from) < 0
          || (reverse && Arrays.compareUnsigned(key, to) >= 0)) {
        throw PageRequest.createCursorError();
      }
      start = reverse ? Keys.getSuccessor(key) : key;
      skipCount = Integer.parseInt(cursor.group(2));
    }
    var items = new ArrayList<T>();
    ScanLimit pageLimit = ScanLimit.ofPage(request.limit());
    long itemBytes = 0;
    int rowLimit = Math.max(MIN_SCAN_ROW_COUNT, request.limit() / partitions.size());
    for (int round = 0; round < MAX_ROUNDS; round++) {
      var rows = new ArrayList<Row>();
      byte[] end = scanRows(start, rowLimit, reverse, rows);
      List<List<T>> expanded = expand.apply(rows);
      for (int i = 0; i < rows.size(); i++) {
        for (int j = skipCount; j < expanded.get(i).size(); j++) {
          if (pageLimit.isReachedBy(items.size(), itemBytes)) {
            return new Page<>(snapshot.asOf(), items, formatCursor(rows.get(i).key(), j));
          }
          items.add(expanded.get(i).get(j));
          itemBytes += rows.get(i).value().length / expanded.get(i).size();
        }
        skipCount = 0;
      }
      if (Arrays.equals(end, reverse ? from : to)) {
        return new Page<>(snapshot.asOf(), items, null);
      }
      start = end;
    }
    // In reverse, the last round has read the row at start.
    return new Page<>(snapshot.asOf(), items, formatCursor(start, reverse ? MAX_SKIP_COUNT : 0));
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

  private static String formatCursor(byte[] key, int skipCount) {
    return HexFormat.of().formatHex(key) + '.' + skipCount;
  }
}
