package com.cireda.ledger.engine.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Thread-safe reads of committed data. Keys are ordered as unsigned bytes. */
public interface KeyValueReader {
  byte @Nullable [] get(Table table, byte[] key);

  /**
   * Passes a value that may not fit the heap, empty if absent, to {@code decoder}. The value is
   * valid only during that call.
   */
  default <T> T decodeValue(Table table, byte[] key, Function<ByteBuffer, T> decoder) {
    byte[] value = get(table, key);
    return decoder.apply(ByteBuffer.wrap(value == null ? new byte[0] : value));
  }

  /** Returns the rows with {@code from <= key < to} up to {@code limit}, last first if reversed. */
  List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse);

  /**
   * Visits recently written rows of a table that is keyed by id and system time and only grows. The
   * rows of an id come from its latest on, without gaps. It may end early, or visit none.
   */
  default void visitRecentHistory(Table table, HistoryVisitor visitor) {}

  default List<Row> scan(Table table, byte[] from, byte[] to, int rowCount, boolean reverse) {
    return scan(table, from, to, ScanLimit.ofRows(rowCount), reverse);
  }
}
