package com.cireda.ledger.engine.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key and its value. The arrays are not copied and must not be modified. */
@SuppressWarnings("ArrayRecordComponent")
public record Row(byte[] key, byte[] value) {
  /** Returns null if {@code rows} is empty. */
  public static byte @Nullable [] getFirstValue(List<Row> rows) {
    return rows.isEmpty() ? null : rows.getFirst().value();
  }

  public static long countValueBytes(List<Row> rows) {
    long byteCount = 0;
    for (Row row : rows) {
      byteCount += row.value().length;
    }
    return byteCount;
  }
}
