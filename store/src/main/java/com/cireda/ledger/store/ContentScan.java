package com.cireda.ledger.store;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * Hashes every row that RocksDB held for a store at one system time, while commits continue. It
 * knows no row layout. For one thread, apart from the capture, which holds the store's lock.
 */
public final class ContentScan implements AutoCloseable {
  /** Replicas with equal {@code commitIndex} must have equal {@code hash}. */
  public record Result(long commitIndex, long hash) {}

  private record Capture(Snapshot snapshot, long commitIndex) {}

  private final Store store;
  private final Database database;
  private final long systemTime;
  private final CRC32C checksum = new CRC32C();
  private volatile @Nullable Capture capture;
  private int familyIndex;
  private byte[] nextKey = StoreKeys.FIRST_ROW;
  private long hash;

  ContentScan(Store store, Database database, long systemTime) {
    this.store = store;
    this.database = database;
    this.systemTime = systemTime;
  }

  long getSystemTime() {
    return systemTime;
  }

  void captureContent(long commitIndex) {
    capture = new Capture(database.openSnapshot(), commitIndex);
  }

  /**
   * Returns whether the content is fixed, so that {@link #hashRows} may be called. The first commit
   * after the scan's time fixes it; an idle store needs {@code appliedTime}, through which it has
   * every commit.
   */
  public boolean tryCapture(long appliedTime) {
    if (capture == null) {
      store.captureScansThrough(appliedTime);
    }
    return capture != null;
  }

  /** Hashes about {@code byteCount} further bytes. Returns null until the last row is hashed. */
  public @Nullable Result hashRows(int byteCount) {
    Capture captured = Objects.requireNonNull(capture);
    byte[] remainingFrom =
        database.visitRows(captured.snapshot(), familyIndex, nextKey, byteCount, this::addBytes);
    if (remainingFrom != null) {
      nextKey = remainingFrom;
      return null;
    }
    nextKey = StoreKeys.FIRST_ROW;
    return ++familyIndex < database.countFamilies()
        ? null
        : new Result(captured.commitIndex(), hash);
  }

  private void addBytes(ByteBuffer bytes) {
    long length = bytes.remaining();
    checksum.reset();
    checksum.update(bytes);
    hash = (hash + (length << Integer.SIZE | checksum.getValue())) * Store.DIGEST_MULTIPLIER;
  }

  @Override
  public void close() {
    store.cancelScan(this);
    Capture captured = capture;
    if (captured != null) {
      database.releaseSnapshot(captured.snapshot());
    }
  }
}
