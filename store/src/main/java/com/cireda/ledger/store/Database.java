package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.HistoryVisitor;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.google.common.primitives.Longs;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB database. Thread-safe; every operation throws {@link StoreException} on failure.
 */
final class Database implements AutoCloseable {
  @FunctionalInterface
  private interface NativeCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private static final int READ_BUFFER_BYTES = 128 << 10;

  /**
   * RocksDB buffers this much, uncompressed, to train the dictionary of a file. It never splits one
   * of level 0.
   */
  private static final long MAX_FILE_BYTES = 64 << 20;

  private static final Queue<byte[]> READ_BUFFERS = new ArrayBlockingQueue<>(32);

  private final RocksDB database;
  private final ColumnFamilies families;
  private final int factsFamilyId;
  private final EditDetector editDetector;
  private final List<AbstractNativeReference> options;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final CompactRangeOptions compactOptions = new CompactRangeOptions();

  /** Held for reading by every native call, because one on a closed database crashes the JVM. */
  private final StampedLock closeLock = new StampedLock();

  private final AtomicBoolean closed = new AtomicBoolean();

  private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
  private volatile @Nullable StoreException failure;

  Database(
      RocksDB database,
      ColumnFamilies families,
      List<AbstractNativeReference> options,
      OpenRecord openRecord,
      boolean wasOpenedElsewhere) {
    editDetector = new EditDetector(openRecord, wasOpenedElsewhere, this::listTableFiles);
    this.families = families;
    factsFamilyId = families.facts().getID();
    this.database = database;
    this.options = options;
    // JNI attaches the flag at the first call, which must precede the compaction that it cancels.
    compactOptions.setCanceled(false);
  }

  /** Returns a number that each batch raises at the moment that it becomes visible. */
  long getSequence() {
    return runNativeCall(database::getLatestSequenceNumber);
  }

  byte @Nullable [] get(byte[] key) {
    return runNativeCall(() -> database.get(families.selectHandle(key), key));
  }

  /** Returns the value, empty if absent. A large one is allocated in {@code arena}. */
  ByteBuffer getLargeValue(byte[] key, Arena arena) {
    return runNativeCall(() -> {
      ColumnFamilyHandle family = families.selectHandle(key);
      byte[] buffer =
          Objects.requireNonNullElseGet(READ_BUFFERS.poll(), () -> new byte[READ_BUFFER_BYTES]);
      int length = database.get(family, key, buffer);
      ByteBuffer value =
          length > buffer.length
              ? null
              : ByteBuffer.wrap(Arrays.copyOf(buffer, Math.max(0, length)));
      var _ = READ_BUFFERS.offer(buffer);
      while (value == null) {
        ByteBuffer target = arena.allocate(length).asByteBuffer();
        try (var readOptions = new ReadOptions()) {
          length =
              database.get(
                  family,
                  readOptions,
                  arena.allocate(key.length).asByteBuffer().put(key).flip(),
                  target);
        }
        // An append between two reads makes the buffer too small.
        value = length > target.capacity() ? null : target.slice(0, Math.max(0, length));
      }
      return value;
    });
  }

  /**
   * Returns, as puts, up to {@code limit}, the rows of one table with {@code from <= key < to}, or
   * null if a batch after {@code sequence} was written before the scan began. Later ones are
   * invisible.
   */
  @Nullable List<Write> scanAtSequence(
      long sequence, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
    return runNativeCall(() -> {
      try (var lower = new Slice(from);
          var upper = new Slice(to);
          var bounds = new ReadOptions();
          RocksIterator iterator =
              database.newIterator(
                  families.selectHandle(from),
                  bounds.setIterateLowerBound(lower).setIterateUpperBound(upper))) {
        if (database.getLatestSequenceNumber() != sequence) {
          return null;
        }
        if (reverse) {
          iterator.seekToLast();
        } else {
          iterator.seek(from);
        }
        return readRows(iterator, limit, reverse);
      }
    });
  }

  private static List<Write> readRows(RocksIterator iterator, ScanLimit limit, boolean reverse)
      throws RocksDBException {
    var rows = new ArrayList<Write>();
    long valueBytes = 0;
    while (iterator.isValid()) {
      rows.add(new Write(Write.Operation.PUT, iterator.key(), iterator.value()));
      valueBytes += rows.getLast().value().length;
      if (limit.isReachedBy(rows.size(), valueBytes)) {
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

  void visitFlushedHistory(Table table, HistoryVisitor visitor) {
    runNativeCall(() -> {
      ColumnFamilyHandle family = families.selectHandle(StoreKeys.encode(table, Keys.FIRST));
      RecentHistoryScan.visitRuns(database, family, table, visitor);
      return null;
    });
  }

  void visitKeys(Table table, Consumer<byte[]> visitor) {
    runNativeCall(() -> {
      byte[] firstKey = StoreKeys.encode(table, Keys.FIRST);
      try (var upper = new Slice(new byte[] {(byte) (table.getId() + 1)});
          var bounds = new ReadOptions();
          RocksIterator iterator =
              database.newIterator(
                  families.selectHandle(firstKey),
                  bounds.setIterateUpperBound(upper).setFillCache(false))) {
        for (iterator.seek(firstKey); iterator.isValid(); iterator.next()) {
          checkOpen();
          visitor.accept(iterator.key());
        }
        iterator.status();
        return null;
      }
    });
  }

  Snapshot openSnapshot() {
    return runNativeCall(() -> {
      Snapshot snapshot = database.getSnapshot();
      snapshots.add(snapshot);
      return snapshot;
    });
  }

  /** Does nothing if {@code snapshot} is already released, which {@link #close} also does. */
  void releaseSnapshot(Snapshot snapshot) {
    long stamp = closeLock.readLock();
    try {
      if (snapshots.remove(snapshot)) {
        database.releaseSnapshot(snapshot);
      }
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  int countFamilies() {
    return families.listHandles().size();
  }

  /**
   * Passes about {@code byteCount} bytes of keys and values, alternately, to {@code visitor}.
   * Returns the first key that it left out, or null at the end of the column family. Values stay
   * off the heap, so their size does not matter.
   */
  byte @Nullable [] visitRows(
      Snapshot snapshot,
      int familyIndex,
      byte[] from,
      int byteCount,
      Consumer<ByteBuffer> visitor) {
    return this.<byte @Nullable []>runNativeCall(() -> {
      try (Arena arena = Arena.ofConfined();
          var readOptions = new ReadOptions();
          RocksIterator iterator =
              database.newIterator(
                  families.listHandles().get(familyIndex),
                  readOptions.setSnapshot(snapshot).setFillCache(false))) {
        ByteBuffer value = arena.allocate(byteCount).asByteBuffer();
        long visitedBytes = 0;
        for (iterator.seek(from); iterator.isValid(); iterator.next()) {
          byte[] key = iterator.key();
          if (visitedBytes >= byteCount) {
            return key;
          }
          int valueLength = iterator.value(value.clear());
          if (valueLength > value.capacity()) {
            value = arena.allocate(valueLength).asByteBuffer();
            iterator.value(value);
          }
          visitor.accept(ByteBuffer.wrap(key));
          visitor.accept(value);
          visitedBytes += (long) key.length + valueLength;
        }
        iterator.status();
        return null;
      }
    });
  }

  /** Encodes {@code records}, and the state after them, for {@link #writeBatch}. */
  byte[] encodeBatch(WriteRecords records, StoreState state) {
    return BatchEncoder.encodeBatch(records, state, factsFamilyId);
  }

  /** Finds a write by another program, which raises the sequence number but not its stored copy. */
  void detectEdit() {
    byte[] stored = get(StoreKeys.SEQUENCE);
    editDetector.detectEdit(stored != null && Longs.fromByteArray(stored) < getSequence());
  }

  EditDetector getEditDetector() {
    return editDetector;
  }

  private Set<String> listTableFiles() {
    return database.getLiveFilesMetaData().stream()
        .map(LiveFileMetaData::fileName)
        .collect(Collectors.toSet());
  }

  /** Runs {@code merge}, which removes table files. One thread at a time calls this. */
  private void runMerge(NativeCall<@Nullable Object> merge) {
    this.<@Nullable Object>runNativeCall(() -> {
      editDetector.deleteTableRecord();
      merge.call();
      editDetector.recordTableFiles(/* isComplete= */ false);
      return null;
    });
  }

  /** Writes atomically. One thread at a time calls this. */
  void writeBatch(byte[] encoded) {
    runNativeCall(() -> {
      try (WriteBatch batch = new WriteBatch(encoded)) {
        long sequence = database.getLatestSequenceNumber() + batch.count() + 1;
        batch.put(
            StoreKeys.SEQUENCE, Longs.toByteArray(editDetector.hasForeignWrite() ? -1 : sequence));
        database.write(writeOptions, batch);
      }
      return null;
    });
  }

  void flush() {
    runNativeCall(() -> {
      try (var flushOptions = new FlushOptions()) {
        database.flush(
            flushOptions.setWaitForFlush(true).setAllowWriteStall(true), families.listHandles());
      }
      return null;
    });
  }

  @Nullable StoreException getFailure() {
    return failure;
  }

  void compact() {
    runMerge(() -> {
      for (ColumnFamilyHandle family : families.listHandles()) {
        database.compactRange(family, null, null, compactOptions);
      }
      return null;
    });
  }

  /**
   * Replaces adjacent {@code runs} by one. Only the last level has the family's strongest
   * compression.
   */
  void mergeRuns(int familyIndex, List<SortedRuns.Run> runs, boolean includesOldest) {
    runMerge(() -> {
      ColumnFamilyHandle family = families.listHandles().get(familyIndex);
      try (var mergeOptions = new CompactionOptions()) {
        return database.compactFiles(
            mergeOptions
                .setOutputFileSizeLimit(MAX_FILE_BYTES)
                .setCompression(
                    includesOldest
                        ? CompressionType.DISABLE_COMPRESSION_OPTION
                        : CompressionType.LZ4_COMPRESSION),
            family,
            runs.stream().flatMap(run -> run.fileNames().stream()).toList(),
            includesOldest ? database.numberLevels(family) - 1 : runs.getLast().level(),
            0,
            null);
      }
    });
  }

  /** Returns {@code known} if it is current. */
  SortedRuns readRuns(int familyIndex, SortedRuns known) {
    return runNativeCall(() -> {
      ColumnFamilyHandle family = families.listHandles().get(familyIndex);
      long version = database.getLongProperty(family, "rocksdb.current-super-version-number");
      return version == known.version()
          ? known
          : known.withFiles(database.getColumnFamilyMetaData(family), version);
    });
  }

  void createCheckpoint(Path directory) {
    runNativeCall(() -> {
      try (Checkpoint checkpoint = Checkpoint.create(database)) {
        checkpoint.createCheckpoint(directory.toAbsolutePath().toString());
      }
      return null;
    });
  }

  void verifyChecksums() {
    runNativeCall(() -> {
      database.verifyChecksum();
      return null;
    });
  }

  long getStoredBytes() {
    return runNativeCall(() -> database.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
  }

  long getTableReaderBytes() {
    return runNativeCall(
        () -> database.getAggregatedLongProperty("rocksdb.estimate-table-readers-mem"));
  }

  long estimateBytes(Table table) {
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

  void checkOpen() {
    if (closed.get()) {
      throw new StoreException(StoreException.Reason.CLOSED, "store is closed", null);
    }
  }

  private <T extends @Nullable Object> T runNativeCall(NativeCall<T> call) {
    long stamp = closeLock.readLock();
    try {
      checkOpen();
      return call.call();
    } catch (RocksDBException e) {
      // Closing cancels flushes and merges.
      checkOpen();
      StoreException translated = StoreException.from(e);
      failure = translated;
      throw translated;
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Waits for running operations. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    compactOptions.setCanceled(true);
    database.cancelAllBackgroundWork(false);
    long stamp = closeLock.writeLock();
    try {
      snapshots.forEach(database::releaseSnapshot);
      snapshots.clear();
      editDetector.recordTableFiles(/* isComplete= */ true);
      database.close();
      compactOptions.close();
      writeOptions.close();
      options.forEach(AbstractNativeReference::close);
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }
}
