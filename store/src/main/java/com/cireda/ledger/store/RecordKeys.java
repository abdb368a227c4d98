package com.cireda.ledger.store;

import com.cireda.ledger.core.storage.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers most lookups in {@link Table#RECORDS}, which are of new records, without RocksDB's search
 * of every sorted run (journal/ingestion.md). The filter is built in the background after the first
 * lookup, and again when it is full.
 */
final class RecordKeys {
  private static final int MIN_FILTER_BYTES = 4 << 10;

  /** A row takes at least 8 bytes in a file, so a new filter is at most two thirds full. */
  private static final int STORED_BYTES_PER_FILTER_BYTE = 4;

  private final Database database;
  private final WriteBuffer buffer;
  private final Object commitLock;
  private final int maxFilterBytes;

  private volatile boolean isRead;
  private volatile @Nullable KeyFilter complete;

  /** Guarded by {@code commitLock}. */
  private @Nullable KeyFilter incomplete;

  RecordKeys(Database database, WriteBuffer buffer, Object commitLock, int maxFilterBytes) {
    this.database = database;
    this.buffer = buffer;
    this.commitLock = commitLock;
    this.maxFilterBytes = maxFilterBytes;
  }

  boolean mayContain(byte[] encodedKey) {
    KeyFilter filter = complete;
    if (filter == null) {
      isRead = true;
    }
    return filter == null || filter.mayContain(encodedKey);
  }

  /** Requires the commit lock, from before this call until {@code writes} are committed. */
  void addKeys(List<Write> writes) {
    var keys = new ArrayList<byte[]>();
    for (Write write : writes) {
      if (write.key()[0] == Table.RECORDS.getId()) {
        keys.add(write.key());
      }
    }
    addKeys(keys, complete);
    addKeys(keys, incomplete);
  }

  private static void addKeys(List<byte[]> keys, @Nullable KeyFilter filter) {
    if (filter != null && !keys.isEmpty()) {
      filter.addKeys(keys);
    }
  }

  /** The calling thread must not starve, since it takes the commit lock. */
  synchronized void buildFilterIfDue() {
    KeyFilter current = complete;
    boolean isDue =
        current == null ? isRead : current.isFull() && current.getByteCount() <= maxFilterBytes / 2;
    if (!isDue) {
      return;
    }
    long byteCount =
        current == null
            ? database.estimateBytes(Table.RECORDS) / STORED_BYTES_PER_FILTER_BYTE
            : 4L * current.getByteCount();
    var filter = new KeyFilter(Math.clamp(byteCount, MIN_FILTER_BYTES, maxFilterBytes));
    synchronized (commitLock) {
      incomplete = filter;
    }
    buffer.drainToDatabase();
    database.visitKeys(Table.RECORDS, filter::addKey);
    synchronized (commitLock) {
      complete = filter;
      incomplete = null;
    }
  }
}
