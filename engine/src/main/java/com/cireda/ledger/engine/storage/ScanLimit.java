package com.cireda.ledger.engine.storage;

import java.util.List;

/** Ends a scan with the row that reaches either count, so a scan returns at least one row. */
public record ScanLimit(int rowCount, long byteCount) {
  /** One step of a scan whose length depends on stored data. */
  public static final ScanLimit BATCH = new ScanLimit(4096, 1 << 20);

  private static final int MAX_PAGE_BYTES = 2 << 20;

  public static ScanLimit ofRows(int rowCount) {
    return new ScanLimit(rowCount, Long.MAX_VALUE);
  }

  /** One page of an API list. */
  public static ScanLimit ofPage(int itemCount) {
    return new ScanLimit(itemCount, MAX_PAGE_BYTES);
  }

  /** Returns whether the scan that returned {@code rows} may have left others unread. */
  public boolean isReachedBy(List<Row> rows) {
    return isReachedBy(rows.size(), Row.countValueBytes(rows));
  }

  public boolean isReachedBy(int scannedRowCount, long scannedBytes) {
    return scannedRowCount >= rowCount || scannedBytes >= byteCount;
  }
}
