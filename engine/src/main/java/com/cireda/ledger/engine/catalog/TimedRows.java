package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import java.util.Arrays;
import java.util.List;

/** Reads tables whose keys end with a system time. */
final class TimedRows {
  private TimedRows() {}

  static long decodeTime(Row row) {
    byte[] key = row.key();
    return Keys.decodeNumber(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }

  static long findFirstTime(KeyValueReader reader, Table table, byte[] from, byte[] to) {
    List<Row> rows = reader.scan(table, from, to, 1, false);
    return rows.isEmpty() ? Long.MAX_VALUE : decodeTime(rows.getFirst());
  }
}
