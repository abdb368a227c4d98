package com.cireda.ledger.store;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.storage.HistoryVisitor;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One state machine's database. It has no write-ahead log: after a crash or {@link #close} it
 * reopens at an earlier commit, no older than the last {@link #flush}, and the caller replays the
 * rest. Thread-safe; every operation throws {@link StoreException} on failure.
 */
public final class Store implements KeyValueReader, AutoCloseable {
  /** The file in a store's directory that lists its table files. */
  public static final String TABLE_RECORD_NAME = "tables";

  static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final LongAdder READ_ROW_COUNT = new LongAdder();

  private final Database database;
  private final Compactor compactor;
  private final AppendRate appendRate;
  private final WriteBuffer buffer;
  private final KeyFilters keyFilters;
  private final long openedCommitIndex;
  private final AtomicLong flushedIndex = new AtomicLong();
  private final PriorityQueue<ContentScan> uncapturedScans =
      new PriorityQueue<>(Comparator.comparingLong(ContentScan::getSystemTime));
  private volatile long nextCaptureTime = Long.MAX_VALUE;

  Store(
      Database database,
      Compactor compactor,
      AppendRate appendRate,
      int bufferBytes,
      int maxFilterBytes,
      Executor drainExecutor) {
    this.database = database;
    this.compactor = compactor;
    this.appendRate = appendRate;
    keyFilters = new KeyFilters(maxFilterBytes);
    try {
      database.detectEdit();
      byte[] stored = database.get(StoreKeys.STATE);
      StoreState state = stored == null ? StoreState.EMPTY : StoreState.decode(stored);
      buffer = new WriteBuffer(database, state, bufferBytes, drainExecutor);
      openedCommitIndex = state.commitIndex();
      flushedIndex.set(state.position().index());
    } catch (StoreException e) {
      database.close();
      throw e;
    }
  }

  /** Returns the lookups and scanned rows of all stores of this process. */
  public static long countReadRows() {
    return READ_ROW_COUNT.sum();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    READ_ROW_COUNT.increment();
    byte[] encodedKey = StoreKeys.encode(table, key);
    if (!keyFilters.mayContain(encodedKey)) {
      return null;
    }
    byte[] value = buffer.get(encodedKey);
    if (value == null) {
      keyFilters.recordMiss(encodedKey);
    }
    return value;
  }

  @Override
  public <T> T decodeValue(Table table, byte[] key, Function<ByteBuffer, T> decoder) {
    READ_ROW_COUNT.increment();
    byte[] encodedKey = StoreKeys.encode(table, key);
    if (!keyFilters.mayContain(encodedKey)) {
      return decoder.apply(ByteBuffer.allocate(0));
    }
    return buffer.decodeValue(
        encodedKey,
        value -> {
          if (!value.hasRemaining()) {
            keyFilters.recordMiss(encodedKey);
          }
          return decoder.apply(value);
        });
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
    if (limit.rowCount() <= 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return List.of();
    }
    List<Write> rows =
        buffer.scan(StoreKeys.encode(table, from), StoreKeys.encode(table, to), limit, reverse);
    READ_ROW_COUNT.add(Math.max(1, rows.size()));
    return rows.stream().map(row -> new Row(StoreKeys.decode(row.key()), row.value())).toList();
  }

  /** Visits nothing after this instance's first commit, whose rows may not be in a file yet. */
  @Override
  public synchronized void visitRecentHistory(Table table, HistoryVisitor visitor) {
    if (getState().commitIndex() == openedCommitIndex) {
      database.visitFlushedHistory(table, visitor);
    }
  }

  /** Returns the value of the latest {@link WriteSet#putAttachment}, or null. */
  public byte @Nullable [] getAttachment() {
    return buffer.get(StoreKeys.ATTACHMENT);
  }

  public Path getDirectory() {
    return database.getEditDetector().getDirectory();
  }

  public StoreState getState() {
    return buffer.getState();
  }

  /** Returns whether another program has opened the store since {@link #markVerified}. */
  public boolean isEdited() {
    return database.getEditDetector().isEdited();
  }

  /** Returns whether that program is known to have written rows, and not only read them. */
  public boolean hasForeignWrite() {
    return database.getEditDetector().hasForeignWrite();
  }

  /**
   * Returns whether that program has deleted or added table files, or replaced them by a
   * compaction.
   */
  public boolean hasLostTableFiles() {
    return database.getEditDetector().hasLostTableFiles();
  }

  /** Records that the content equals that of another replica. */
  public void markVerified() {
    database.getEditDetector().markVerified();
  }

  /** Returns the index that the store would at least have after a crash. */
  public long getFlushedIndex() {
    return flushedIndex.get();
  }

  /** Returns the latest failure of any operation on any thread, or null. */
  public @Nullable StoreException getFailure() {
    return database.getFailure();
  }

  /** Returns whether {@link #commit}, if called next, would only copy {@code writes} in memory. */
  public boolean canCommitWithoutWaiting(Position position, WriteSet writes) {
    return position.systemTime() <= nextCaptureTime && buffer.hasSpace(writes.getWrites());
  }

  /** Atomically applies {@code writes} as the effect of the entry at {@code position}. */
  public synchronized void commit(Position position, WriteSet writes) {
    database.checkOpen();
    StoreState state = getState();
    if (position.index() <= state.position().index()) {
      throw new IllegalArgumentException(
          "index " + position.index() + " is not after stored index " + state.position().index());
    }
    if (position.systemTime() > nextCaptureTime) {
      captureDueScans(position.systemTime() - 1);
    }
    long digest =
        (state.digest() + position.index()) * DIGEST_MULTIPLIER + writes.computeChecksum();
    keyFilters.addKeys(writes.getWrites());
    appendRate.addAppends(writes.getAppendCount());
    buffer.commit(writes.getWrites(), new StoreState(position, position.index(), digest));
  }

  /** Records that no entry after the last commit, up to {@code position}, concerns this store. */
  public synchronized void advancePosition(Position position) {
    StoreState state = getState();
    if (position.index() > state.position().index()) {
      buffer.commit(List.of(), new StoreState(position, state.commitIndex(), state.digest()));
    }
  }

  /** Replaces the attachment outside the log's order, for a store that starts a new cluster. */
  public synchronized void replaceAttachment(byte[] value) {
    buffer.commit(List.of(new Write(Write.Operation.PUT, StoreKeys.ATTACHMENT, value)), getState());
  }

  /**
   * Returns a scan of about {@code rangeBytes} of the content as of {@code systemTime}, or null if
   * the store is past that time. {@code start} is empty, or a replica's {@link
   * ContentScan.Result#nextStart}.
   */
  public synchronized @Nullable ContentScan openContentScan(
      long systemTime, ByteString start, long rangeBytes) {
    if (getState().position().systemTime() > systemTime) {
      return null;
    }
    var scan = new ContentScan(this, database, systemTime, start, rangeBytes);
    uncapturedScans.add(scan);
    nextCaptureTime = uncapturedScans.element().getSystemTime();
    return scan;
  }

  void captureScansThrough(long systemTime) {
    // Draining ahead, without the lock, leaves little for the commit that makes the capture.
    buffer.drainToDatabase();
    captureDueScans(systemTime);
  }

  private synchronized void captureDueScans(long systemTime) {
    while (!uncapturedScans.isEmpty() && uncapturedScans.element().getSystemTime() <= systemTime) {
      buffer.drainToDatabase();
      uncapturedScans.remove().captureContent(getState().commitIndex());
    }
    nextCaptureTime =
        uncapturedScans.isEmpty() ? Long.MAX_VALUE : uncapturedScans.element().getSystemTime();
  }

  synchronized void cancelScan(ContentScan scan) {
    uncapturedScans.remove(scan);
  }

  /** Makes every completed commit durable. */
  public void flush() {
    long index = getState().position().index();
    buffer.drainToDatabase();
    database.flush();
    flushedIndex.accumulateAndGet(index, Math::max);
  }

  /** Rewrites the store as one sorted run, which joins appended values and drops deleted ones. */
  public void compact() {
    buffer.drainToDatabase();
    compactor.mergeAllRuns();
  }

  /** Runs the merges that are due, which otherwise happens in the background. */
  void runDueMerges() {
    while (compactor.runMerges(Compactor.Urgency.DUE)) {}
  }

  void buildDueKeyFilters() {
    keyFilters.buildDueFilters(database, buffer, this);
  }

  /** Flushes, then hard-links a consistent copy into {@code directory}, which must not exist. */
  public void createCheckpoint(Path directory) {
    buffer.drainToDatabase();
    database.createCheckpoint(directory);
  }

  /** Reads every file and checks its checksums. */
  public void verifyChecksums() {
    database.verifyChecksums();
  }

  public long getStoredBytes() {
    return database.getStoredBytes();
  }

  /** Returns the memory that the open table files take outside the block cache. */
  long getTableReaderBytes() {
    return database.getTableReaderBytes();
  }

  /** Estimates the flushed size of {@code table}, with its share of index and filter blocks. */
  public long estimateBytes(Table table) {
    return database.estimateBytes(table);
  }

  /** Returns 0 while compaction keeps up, rising to 1 as the backlog slows reads. */
  public double getCompactionDebt() {
    return compactor.computeDebt();
  }

  /** Waits for running operations, and drops what has not been flushed. */
  @Override
  public void close() {
    database.close();
  }
}
