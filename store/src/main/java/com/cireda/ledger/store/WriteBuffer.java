package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.store.Write.Operation;
import com.cireda.ledger.store.WriteRing.Range;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The commits that RocksDB has not received yet, and reads that include them. A commit only copies
 * its writes to a ring. A background thread drains the ring in large sorted batches, which cost
 * RocksDB a fraction of small random ones and delay no sync (journal/storage-layout.md).
 *
 * <p>One thread at a time commits. Readers take no lock, because they and the drains may run at low
 * priority (journal/storage-engine.md).
 */
final class WriteBuffer {
  /** The end of the latest commit in the ring, and the state after it. */
  private record Head(long end, StoreState state) {}

  /**
   * Where the writes that the database lacks start: at {@code start} while its sequence number is
   * {@code sequence}, and at {@code nextStart} after the batch that raises it.
   */
  private record Tail(long sequence, long start, long nextStart) {}

  private final Database database;
  private final Executor drainExecutor;
  private final WriteRing ring;
  private final long drainThresholdBytes;
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private volatile Head head;
  private volatile Tail tail;
  private StoreState drainedState;

  WriteBuffer(Database database, StoreState state, int byteCount, Executor drainExecutor) {
    this.database = database;
    this.drainExecutor = drainExecutor;
    ring = new WriteRing(byteCount);
    // Partitions fill at the same rate, so equal thresholds would drain them all at once.
    drainThresholdBytes = ThreadLocalRandom.current().nextLong(byteCount / 3, byteCount / 2);
    head = new Head(WriteRing.FIRST_OFFSET, state);
    tail = new Tail(database.getSequence(), head.end(), head.end());
    drainedState = state;
  }

  StoreState getState() {
    return head.state();
  }

  boolean hasSpace(List<Write> writes) {
    return ring.hasSpace(head.end(), writes);
  }

  /** Makes {@code writes} and {@code state} visible together. Waits only if the ring is full. */
  void commit(List<Write> writes, StoreState state) {
    long end = head.end();
    if (!ring.hasSpace(end, writes)) {
      drainToDatabase();
    }
    if (!ring.hasSpace(end, writes)) {
      writeThrough(writes, state);
      return;
    }
    head = new Head(ring.addWrites(end, writes), state);
    if (head.end() - tail.start() >= drainThresholdBytes && !drainScheduled.getAndSet(true)) {
      drainExecutor.execute(this::drainInBackground);
    }
  }

  /** Writes every completed commit to the database. */
  synchronized void drainToDatabase() {
    Head last = head;
    if (last.end() > tail.start() || !last.state().equals(drainedState)) {
      writeBatch(ring.listRecords(new Range(tail.start(), last.end())), last);
    }
  }

  private void drainInBackground() {
    try {
      drainToDatabase();
      drainScheduled.set(false);
    } catch (StoreException _) {
      // The database has recorded the failure, and a commit that finds the ring full throws it.
    }
  }

  /** Bypasses the ring, which is empty, for a commit that does not fit into it. */
  private synchronized void writeThrough(List<Write> writes, StoreState state) {
    var next = new Head(head.end(), state);
    byte[] data = WriteRecords.encodeWrites(writes);
    writeBatch(
        new WriteRecords(data, WriteRecords.streamIndexes(data, 0, data.length).toArray()), next);
    head = next;
  }

  private void writeBatch(WriteRecords records, Head last) {
    byte[] batch = database.encodeBatch(records, last.state());
    tail = new Tail(tail.sequence(), tail.start(), last.end());
    database.writeBatch(batch);
    tail = new Tail(database.getSequence(), last.end(), last.end());
    drainedState = last.state();
    ring.releaseBefore(last.end());
  }

  byte @Nullable [] get(byte[] key) {
    long sequence = database.getSequence();
    List<Write> writes = ring.findWrites(key, findUndrainedRange(sequence));
    byte[] stored =
        writes.isEmpty() || writes.getLast().operation() == Operation.APPEND
            ? database.get(key)
            : null;
    VarHandle.acquireFence();
    if (database.getSequence() != sequence) {
      // A batch has moved writes from the ring to the database, which could apply an append twice.
      List<Write> rows = scan(key, Keys.getSuccessor(key), ScanLimit.ofRows(1), false);
      return rows.isEmpty() ? null : rows.getFirst().value();
    }
    if (writes.isEmpty()) {
      return stored;
    }
    if (stored != null) {
      writes.add(new Write(Operation.PUT, key, stored));
    }
    Write combined = Write.combine(writes);
    return combined.operation() == Operation.DELETE ? null : combined.value();
  }

  /** As {@link Store#decodeValue}. */
  <T> T decodeValue(byte[] key, Function<ByteBuffer, T> decoder) {
    while (true) {
      try (Arena arena = Arena.ofConfined()) {
        long sequence = database.getSequence();
        List<Write> writes = ring.findWrites(key, findUndrainedRange(sequence));
        ByteBuffer stored =
            writes.isEmpty() || writes.getLast().operation() == Operation.APPEND
                ? database.getLargeValue(key, arena)
                : ByteBuffer.allocate(0);
        VarHandle.acquireFence();
        if (database.getSequence() == sequence) {
          if (writes.isEmpty()) {
            return decoder.apply(stored);
          }
          byte[] suffix = Write.combine(writes).value();
          ByteBuffer joined =
              arena.allocate((long) stored.remaining() + suffix.length).asByteBuffer();
          return decoder.apply(joined.put(stored).put(suffix).flip());
        }
      }
    }
  }

  /**
   * Returns, as puts or appends, whole rows with {@code from <= key < to} up to {@code limit}. A
   * batch that is written while the ring is read causes a retry, and it leaves the ring nearly
   * empty.
   */
  List<Write> scan(byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
    long maxStoredBytes = limit.byteCount();
    while (true) {
      long sequence = database.getSequence();
      List<Write> writes = ring.findWrites(from, to, findUndrainedRange(sequence));
      VarHandle.acquireFence();
      // Each deletion can hide one stored row.
      var storedLimit =
          new ScanLimit(
              Math.clamp(limit.rowCount() + countDeletions(writes), 0, Integer.MAX_VALUE),
              maxStoredBytes);
      List<Write> stored = database.scanAtSequence(sequence, from, to, storedLimit, reverse);
      if (stored == null) {
        continue;
      }
      if (writes.isEmpty() && maxStoredBytes == limit.byteCount()) {
        return stored;
      }
      boolean isPartial =
          storedLimit.isReachedBy(
              stored.size(), stored.stream().mapToLong(row -> row.value().length).sum());
      if (isPartial) {
        writes.removeIf(write ->
            Arrays.compareUnsigned(write.key(), stored.getLast().key()) * (reverse ? -1 : 1) > 0);
      }
      writes.addAll(stored);
      List<Write> combined = Write.combineByKey(writes);
      var rows = new ArrayList<Write>();
      long valueBytes = 0;
      for (Write row : reverse ? combined.reversed() : combined) {
        if (row.operation() != Operation.DELETE) {
          rows.add(row);
          valueBytes += row.value().length;
          if (limit.isReachedBy(rows.size(), valueBytes)) {
            return rows;
          }
        }
      }
      if (!isPartial) {
        return rows;
      }
      // The ring has deleted or shortened rows that counted toward the byte limit.
      maxStoredBytes *= 2;
    }
  }

  private static long countDeletions(List<Write> writes) {
    long count = 0;
    for (Write write : writes) {
      count += write.operation() == Operation.DELETE ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the ring's range that complements the database for as long as it is at {@code
   * sequence}.
   */
  private Range findUndrainedRange(long sequence) {
    Tail current = tail;
    long start = sequence > current.sequence() ? current.nextStart() : current.start();
    return new Range(start, head.end());
  }
}
