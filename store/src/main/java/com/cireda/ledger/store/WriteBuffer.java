package com.cireda.ledger.store;

import com.cireda.ledger.store.Write.Operation;
import com.cireda.ledger.store.WriteRing.Range;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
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
 * <p>One thread at a time commits. Readers almost never wait, so a drain may run at idle priority.
 */
final class WriteBuffer {
  private static final int MAX_OPTIMISTIC_READS = 4;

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
    Head drained = head;
    if (drained.end() > tail.start() || !drained.state().equals(drainedState)) {
      writeBatch(ring.listWrites(new Range(tail.start(), drained.end())), drained);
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

  /** Bypasses the ring, which is empty, for a commit that is larger than it. */
  private synchronized void writeThrough(List<Write> writes, StoreState state) {
    var next = new Head(head.end(), state);
    writeBatch(new ArrayList<>(writes.reversed()), next);
    head = next;
  }

  private void writeBatch(List<Write> newestFirst, Head written) {
    newestFirst.addFirst(new Write(Operation.PUT, StoreKeys.STATE, written.state().encode()));
    List<Write> batch = Write.combineByKey(newestFirst);
    tail = new Tail(tail.sequence(), tail.start(), written.end());
    database.writeBatch(batch);
    tail = new Tail(database.getSequence(), written.end(), written.end());
    drainedState = written.state();
    ring.releaseBefore(written.end());
  }

  byte @Nullable [] get(byte[] key) {
    return readConsistently(range -> {
      List<Write> writes = ring.findWrites(key, range);
      if (writes.isEmpty() || writes.getLast().operation() == Operation.APPEND) {
        byte[] stored = database.get(key);
        if (writes.isEmpty()) {
          return stored;
        } else if (stored != null) {
          writes.add(new Write(Operation.PUT, key, stored));
        }
      }
      Write combined = Write.combine(writes);
      return combined.operation() == Operation.DELETE ? null : combined.value();
    });
  }

  /** As {@link Database#scan}. */
  List<Write> scan(byte[] from, byte[] to, int limit, boolean reverse) {
    return readConsistently(range -> {
      List<Write> writes = ring.findWrites(from, to, range);
      if (writes.isEmpty()) {
        return database.scan(from, to, limit, reverse);
      }
      // Each deletion can hide one stored row.
      long storedLimit =
          limit + writes.stream().filter(write -> write.operation() == Operation.DELETE).count();
      writes.addAll(database.scan(from, to, storedLimit, reverse));
      List<Write> rows = Write.combineByKey(writes);
      return (reverse ? rows.reversed() : rows)
          .stream().filter(row -> row.operation() != Operation.DELETE).limit(limit).toList();
    });
  }

  /**
   * Runs {@code read} on the ring's range that complements the database, and again if a batch moved
   * writes between the two meanwhile, which could apply an append twice.
   */
  private <T extends @Nullable Object> T readConsistently(Function<Range, T> read) {
    long sequence = database.getSequence();
    for (int attempt = 0; attempt < MAX_OPTIMISTIC_READS; attempt++) {
      Tail current = tail;
      long start = sequence > current.sequence() ? current.nextStart() : current.start();
      T result = read.apply(new Range(start, head.end()));
      VarHandle.acquireFence();
      long sequenceBefore = sequence;
      sequence = database.getSequence();
      if (sequence == sequenceBefore) {
        return result;
      }
    }
    // A read that outlasts the interval between two drains would never finish beside them.
    synchronized (this) {
      return read.apply(new Range(tail.start(), head.end()));
    }
  }
}
