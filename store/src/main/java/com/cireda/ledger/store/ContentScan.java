package com.cireda.ledger.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * Hashes a range of the rows that RocksDB held for a store at one system time, while commits
 * continue. It knows no row layout. For one thread, apart from the capture, which holds the store's
 * lock.
 */
public final class ContentScan implements AutoCloseable {
  /**
   * Replicas with equal {@code commitIndex} must have equal results.
   *
   * @param nextStart the position of the first row after the range; empty if there is none
   */
  public record Result(long commitIndex, long hash, ByteString nextStart) {}

  private record Capture(Snapshot snapshot, long commitIndex) {}

  private final Store store;
  private final Database database;
  private final long systemTime;
  private final CRC32C checksum = new CRC32C();
  private volatile @Nullable Capture capture;
  private int familyIndex;
  private byte[] nextKey;
  private long remainingBytes;
  private long hash;

  /** A position is the index of a column family, followed by a key. */
  ContentScan(Store store, Database database, long systemTime, ByteString start, long rangeBytes) {
    familyIndex = start.isEmpty() ? 0 : start.byteAt(0);
    nextKey = start.isEmpty() ? StoreKeys.FIRST_ROW : start.substring(1).toByteArray();
    remainingBytes = rangeBytes;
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

  /**
   * Hashes about {@code byteCount} further bytes. Returns null until the range's last row is
   * hashed. Replicas must pass the same {@code byteCount}.
   */
  public @Nullable Result hashRows(int byteCount) {
    Capture captured = Objects.requireNonNull(capture);
    byte[] remainingFrom =
        database.visitRows(captured.snapshot(), familyIndex, nextKey, byteCount, this::addBytes);
    if (remainingFrom != null) {
      nextKey = remainingFrom;
      return remainingBytes > 0
          ? null
          : new Result(
              captured.commitIndex(),
              hash,
              ByteString.copyFrom(Bytes.concat(new byte[] {(byte) familyIndex}, nextKey)));
    }
    nextKey = StoreKeys.FIRST_ROW;
    return ++familyIndex < database.countFamilies()
        ? null
        : new Result(captured.commitIndex(), hash, ByteString.EMPTY);
  }

  private void addBytes(ByteBuffer bytes) {
    long length = bytes.remaining();
    remainingBytes -= length;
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
