package com.cireda.ledger.engine.storage;

import java.util.Arrays;
import java.util.List;

/**
 * A read of one partition's store. Stored history carries its system time in keys or values, so
 * every replica at or past an index gives the same answer as of that index.
 */
@SuppressWarnings("ArrayRecordComponent")
public interface Read {
  int partition();

  List<Row> execute(KeyValueReader reader);

  /** Whether the caller holds a {@code ChartMemory} permit for the answer. */
  default boolean hasMemoryPermit() {
    return false;
  }

  /** A point lookup: no row or one. */
  record Get(int partition, Table table, byte[] key) implements Read {
    @Override
    public List<Row> execute(KeyValueReader reader) {
      byte[] value = reader.get(table, key);
      return value == null ? List.of() : List.of(new Row(key, value));
    }
  }

  /** A range, as {@link KeyValueReader#scan}. */
  record Scan(int partition, Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse)
      implements Read {
    public Scan(int partition, Table table, byte[] from, byte[] to, int rowCount, boolean reverse) {
      this(partition, table, from, to, ScanLimit.ofRows(rowCount), reverse);
    }

    @Override
    public List<Row> execute(KeyValueReader reader) {
      return reader.scan(table, from, to, limit, reverse);
    }
  }

  /** A lookup or scan whose values are cut after {@code maxValueBytes}. */
  record Truncated(Read read, int maxValueBytes) implements Read {
    @Override
    public int partition() {
      return read.partition();
    }

    @Override
    public List<Row> execute(KeyValueReader reader) {
      List<Row> rows = read.execute(reader);
      return rows.isEmpty() ? rows : rows.stream().map(this::truncateRow).toList();
    }

    private Row truncateRow(Row row) {
      return row.value().length > maxValueBytes
          ? new Row(row.key(), Arrays.copyOf(row.value(), maxValueBytes))
          : row;
    }
  }
}
