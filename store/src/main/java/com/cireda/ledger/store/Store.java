package com.cireda.ledger.store;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One state machine's database. It has no write-ahead log: after a crash or {@link #close} it
 * reopens at an earlier commit, no older than the last {@link #flush}, and the caller replays the
 * rest. Thread-safe; every operation throws {@link StoreException} on failure.
 */
public final class Store implements KeyValueReader, AutoCloseable {
  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  @FunctionalInterface
  private interface NativeCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private final RocksDB database;
  private final ColumnFamilies families;
  private final List<AbstractNativeReference> options;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final PutBuffer buffer = new PutBuffer();
  private final CompactRangeOptions compactOptions = new CompactRangeOptions();

  /** Held for reading by every native call, because one on a closed database crashes the JVM. */
  private final StampedLock closeLock = new StampedLock();

  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicLong flushedIndex = new AtomicLong();
  private volatile StoreState state;
  private volatile @Nullable StoreException failure;

  Store(RocksDB database, ColumnFamilies families, List<AbstractNativeReference> options) {
    this.families = families;
    this.database = database;
    this.options = options;
    try {
      byte[] stored = runNativeCall(() -> database.get(StoreKeys.STATE));
      state = stored == null ? StoreState.EMPTY : StoreState.decode(stored);
    } catch (StoreException e) {
      close();
      throw e;
    }
    flushedIndex.set(state.position().index());
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return get(StoreKeys.encode(table, key));
  }

  private byte @Nullable [] get(byte[] key) {
    return runNativeCall(() -> {
      // A put leaves the buffer only after RocksDB has it.
      byte[] buffered = buffer.get(key);
      return buffered != null ? buffered : database.get(families.selectHandle(key), key);
    });
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] to, int limit, boolean reverse) {
    if (limit <= 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return List.of();
    }
    drainBuffer();
    byte[] lowerKey = StoreKeys.encode(table, from);
    return runNativeCall(() -> {
      try (var lower = new Slice(lowerKey);
          var upper = new Slice(StoreKeys.encode(table, to));
          var bounds = new ReadOptions();
          RocksIterator iterator =
              database.newIterator(
                  families.selectHandle(lowerKey),
                  bounds
                      .setTotalOrderSeek(true)
                      .setIterateLowerBound(lower)
                      .setIterateUpperBound(upper))) {
        if (reverse) {
          iterator.seekToLast();
        } else {
          iterator.seek(lowerKey);
        }
        return readRows(iterator, limit, reverse);
      }
    });
  }

  private static List<Row> readRows(RocksIterator iterator, int limit, boolean reverse)
      throws RocksDBException {
    var rows = new ArrayList<Row>();
    while (iterator.isValid()) {
      rows.add(new Row(StoreKeys.decode(iterator.key()), iterator.value()));
      if (rows.size() == limit) {
        return rows;
      }
      if (reverse) {
        iterator.prev();
      } else {
        iterator.next();
      }
    }
    // An iterator also becomes invalid on a read error.
    iterator.status();
    return rows;
  }

  /** Returns the value of the latest {@link WriteSet#putAttachment}, or null. */
  public byte @Nullable [] getAttachment() {
    return get(StoreKeys.ATTACHMENT);
  }

  public StoreState getState() {
    return state;
  }

  /** Returns the index that the store would at least have after a crash. */
  public long getFlushedIndex() {
    return flushedIndex.get();
  }

  /** Returns the latest failure of any operation on any thread, or null. */
  public @Nullable StoreException getFailure() {
    return failure;
  }

  /** Atomically applies {@code writes} as the effect of the entry at {@code position}. */
  public synchronized void commit(Position position, WriteSet writes) {
    if (position.index() <= state.position().index()) {
      throw new IllegalArgumentException(
          "index " + position.index() + " is not after stored index " + state.position().index());
    }
    long digest =
        (state.digest() + position.index()) * DIGEST_MULTIPLIER + writes.computeChecksum();
    var next = new StoreState(position, position.index(), digest);
    state = runNativeCall(() -> writes.addTo(buffer) ? next : writeBatch(writes, next));
  }

  /** Records that no entry after the last commit, up to {@code position}, concerns this store. */
  public synchronized void advancePosition(Position position) {
    if (position.index() > state.position().index()) {
      var next = new StoreState(position, state.commitIndex(), state.digest());
      state = runNativeCall(() -> writeBatch(new WriteSet(), next));
    }
  }

  /** Replaces the attachment outside the log's order, for a store that starts a new cluster. */
  public void replaceAttachment(byte[] value) {
    drainBuffer();
    runNativeCall(() -> {
      database.put(writeOptions, StoreKeys.ATTACHMENT, value);
      return null;
    });
  }

  /** Writes the buffered puts to RocksDB, for the operations that do not consult the buffer. */
  private void drainBuffer() {
    if (!buffer.isEmpty()) {
      synchronized (this) {
        runNativeCall(() -> writeBatch(new WriteSet(), state));
      }
    }
  }

  /** Writes the buffered puts, {@code writes} and the state atomically. */
  private StoreState writeBatch(WriteSet writes, StoreState next) throws RocksDBException {
    var encoder = new BatchEncoder(families.hashed().getID());
    buffer.addTo(encoder);
    writes.addTo(encoder);
    encoder.addWrite(BatchEncoder.Operation.PUT, StoreKeys.STATE, next.encode());
    try (WriteBatch batch = encoder.createBatch()) {
      database.write(writeOptions, batch);
    }
    buffer.clear();
    return next;
  }

  /** Makes every completed commit durable. */
  public void flush() {
    long index = state.position().index();
    drainBuffer();
    runNativeCall(() -> {
      try (var flushOptions = new FlushOptions()) {
        database.flush(
            flushOptions.setWaitForFlush(true).setAllowWriteStall(true), families.listHandles());
      }
      return flushedIndex.accumulateAndGet(index, Math::max);
    });
  }

  /** Rewrites the store as one sorted run, which joins appended values and drops deleted ones. */
  public void compact() {
    drainBuffer();
    runNativeCall(() -> {
      for (ColumnFamilyHandle family : families.listHandles()) {
        database.compactRange(family, null, null, compactOptions);
      }
      return null;
    });
  }

  /** Flushes, then hard-links a consistent copy into {@code directory}, which must not exist. */
  public void createCheckpoint(Path directory) {
    drainBuffer();
    runNativeCall(() -> {
      try (Checkpoint checkpoint = Checkpoint.create(database)) {
        checkpoint.createCheckpoint(directory.toAbsolutePath().toString());
      }
      return null;
    });
  }

  /** Reads every file and checks its checksums. */
  public void verifyChecksums() {
    runNativeCall(() -> {
      database.verifyChecksum();
      return null;
    });
  }

  public long getStoredBytes() {
    return runNativeCall(() -> database.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
  }

  /** Estimates the flushed size of {@code table}, with its share of index and filter blocks. */
  public long estimateBytes(Table table) {
    return runNativeCall(() -> {
      byte[] firstKey = StoreKeys.encode(table, Keys.FIRST);
      try (var from = new Slice(firstKey);
          var to = new Slice(new byte[] {(byte) (table.getId() + 1)})) {
        return database
            .getApproximateSizes(
                families.selectHandle(firstKey),
                List.of(new Range(from, to)),
                SizeApproximationFlag.INCLUDE_FILES)[0];
      }
    });
  }

  /** Returns 0 while compaction keeps up, rising to 1 at half the backlog that delays writes. */
  public double getCompactionDebt() {
    int fileCount =
        Math.max(countLevel0Files(families.ordered()), countLevel0Files(families.hashed()));
    int tolerated = 2 * StorageEngine.COMPACTION_RUN_COUNT;
    return Math.clamp(
        (fileCount - tolerated) / (StorageEngine.SLOWDOWN_RUN_COUNT / 2.0 - tolerated), 0, 1);
  }

  private int countLevel0Files(ColumnFamilyHandle family) {
    return runNativeCall(
        () -> Integer.parseInt(database.getProperty(family, "rocksdb.num-files-at-level0")));
  }

  private <T extends @Nullable Object> T runNativeCall(NativeCall<T> call) {
    long stamp = closeLock.readLock();
    try {
      if (closed.get()) {
        throw new StoreException(StoreException.Reason.CLOSED, "store is closed", null);
      }
      return call.call();
    } catch (RocksDBException e) {
      StoreException translated = StoreException.from(e);
      failure = translated;
      throw translated;
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Waits for running operations, and drops what has not been flushed. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    compactOptions.setCanceled(true);
    long stamp = closeLock.writeLock();
    try {
      database.close();
      compactOptions.close();
      writeOptions.close();
      options.forEach(AbstractNativeReference::close);
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }
}
