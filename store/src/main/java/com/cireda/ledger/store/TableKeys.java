package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.Table;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyFilter} of one table. It is built in the background once enough lookups have
 * missed, and again when it is full.
 */
final class TableKeys {
  /**
   * @param minRowBytes the least that a typical row takes in a file
   * @param scannedBytesPerMiss the stored bytes whose scan one miss justifies
   */
  record Sizing(int minRowBytes, long scannedBytesPerMiss) {}

  private static final int MIN_FILTER_BYTES = 4 << 10;

  /** A new filter is at most two thirds full. */
  private static final int FILTER_BYTES_PER_ROW = 2;

  private final Table table;
  private final Sizing sizing;
  private final int maxFilterBytes;
  private final LongAdder missCount = new LongAdder();
  private volatile @Nullable KeyFilter complete;

  /** Guarded by the store's commit lock. */
  private @Nullable KeyFilter incomplete;

  TableKeys(Table table, Sizing sizing, int maxFilterBytes) {
    this.table = table;
    this.sizing = sizing;
    this.maxFilterBytes = maxFilterBytes;
  }

  boolean mayContain(byte[] encodedKey) {
    KeyFilter filter = complete;
    return filter == null || filter.mayContain(encodedKey);
  }

  void recordMiss() {
    missCount.increment();
  }

  /** Returns whether {@link #addKey} may have an effect. Requires the commit lock. */
  boolean lacksKey(byte[] encodedKey) {
    return !mayContain(encodedKey) || incomplete != null;
  }

  /** Requires the commit lock, from before this call until the key's write is committed. */
  void addKey(byte[] encodedKey) {
    KeyFilter filter = complete;
    if (filter != null) {
      filter.addKey(encodedKey);
    }
    if (incomplete != null) {
      incomplete.addKey(encodedKey);
    }
  }

  /** The calling thread must not starve, since it takes {@code commitLock}. */
  synchronized void buildFilterIfDue(Database database, WriteBuffer buffer, Object commitLock) {
    KeyFilter current = complete;
    if (current == null
        ? missCount.sum() == 0
        : !current.isFull() || current.getByteCount() > maxFilterBytes / 2) {
      return;
    }
    long storedBytes = database.estimateBytes(table);
    if (current == null && missCount.sum() < storedBytes / sizing.scannedBytesPerMiss()) {
      return;
    }
    long byteCount =
        Math.max(
            storedBytes / sizing.minRowBytes() * FILTER_BYTES_PER_ROW,
            current == null ? 0 : 4L * current.getByteCount());
    var filter = new KeyFilter(Math.clamp(byteCount, MIN_FILTER_BYTES, maxFilterBytes));
    synchronized (commitLock) {
      incomplete = filter;
    }
    buffer.drainToDatabase();
    database.visitKeys(table, filter::addKey);
    synchronized (commitLock) {
      complete = filter;
      incomplete = null;
    }
  }
}
