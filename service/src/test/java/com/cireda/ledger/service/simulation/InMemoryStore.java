package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.storage.HistoryVisitor;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A store whose writes become visible at {@link #commit}, as the storage contract requires. */
final class InMemoryStore extends InMemoryWrites implements KeyValueReader {
  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

  private final Map<Table, Long> readBytes = new EnumMap<>(Table.class);
  private long readCount;

  long getReadCount() {
    return readCount;
  }

  /** Returns the bytes of the values that were read from each table since the last call. */
  Map<Table, Long> drainReadBytes() {
    Map<Table, Long> drained = Map.copyOf(readBytes);
    readBytes.clear();
    return drained;
  }

  @Override
  public byte[] get(Table table, byte[] key) {
    readCount++;
    byte[] value = getRows(table).get(key);
    readBytes.merge(table, value == null ? 0L : value.length, Long::sum);
    return value;
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
    readCount++;
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return List.of();
    }
    var range = getRows(table).subMap(from, true, to, false);
    var rows = new ArrayList<Row>();
    long valueBytes = 0;
    for (var row : (reverse ? range.descendingMap() : range).entrySet()) {
      if (limit.isReachedBy(rows.size(), valueBytes)) {
        break;
      }
      rows.add(new Row(row.getKey(), row.getValue()));
      valueBytes += row.getValue().length;
      readBytes.merge(table, (long) row.getValue().length, Long::sum);
    }
    return rows;
  }

  @Override
  public void visitRecentHistory(Table table, HistoryVisitor visitor) {
    for (var row : getRows(table).descendingMap().entrySet()) {
      byte[] idKey = Arrays.copyOf(row.getKey(), row.getKey().length - Long.BYTES);
      if (visitor.visitRow(idKey, row::getValue) == HistoryVisitor.Step.STOP) {
        return;
      }
    }
  }

  void commit() {
    moveTo(this);
  }

  InMemoryStore copyCommitted() {
    var copy = new InMemoryStore();
    tables.forEach((table, rows) -> copy.getRows(table).putAll(rows));
    return copy;
  }

  /** Returns every row as text, for comparing replicas. */
  List<String> dumpRows() {
    var lines = new ArrayList<String>();
    HexFormat hex = HexFormat.of();
    tables.forEach((table, rows) ->
        rows.forEach((key, value) ->
            lines.add(table + " " + hex.formatHex(key) + " " + hex.formatHex(value))));
    return lines;
  }

  NavigableMap<byte[], byte[]> getRows(Table table) {
    return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }
}
