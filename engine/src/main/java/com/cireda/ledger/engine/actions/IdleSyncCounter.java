package com.cireda.ledger.engine.actions;

import java.util.concurrent.atomic.LongAdder;

/**
 * The stored records, in this process, of syncs without actions that offer the same packages as the
 * previous one. No result depends on it.
 */
public final class IdleSyncCounter {
  private static final LongAdder RECORD_COUNT = new LongAdder();
  private static final LongAdder BYTE_COUNT = new LongAdder();

  private IdleSyncCounter() {}

  static void addRecord(int byteCount) {
    RECORD_COUNT.increment();
    BYTE_COUNT.add(byteCount);
  }

  public static long getRecordCount() {
    return RECORD_COUNT.sum();
  }

  public static long getByteCount() {
    return BYTE_COUNT.sum();
  }
}
