package com.cireda.ledger.store;

import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.store.Write.Operation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Recent writes in one circular array, addressed by offsets that only grow. Each write links to the
 * previous one of its hash bucket and of its table, so adding it costs one cache miss and creates
 * no object, and freeing a range costs nothing.
 *
 * <p>One thread at a time adds. Readers take no lock; one that reads a range which is released
 * meanwhile gets an arbitrary result, which it must discard.
 */
final class WriteRing {
  /** Lower offsets mark the end of a chain. */
  static final long FIRST_OFFSET = 1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // The fields of a write's header. Its key and value follow.
  private static final int PREVIOUS_IN_BUCKET = 0;
  private static final int PREVIOUS_IN_TABLE = 8;
  private static final int KEY_LENGTH = 16;
  private static final int VALUE_LENGTH = 20;
  private static final int OPERATION_TAG = 24;
  private static final int HEADER_BYTES = 25;

  private static final int BYTES_PER_BUCKET = 128;
  private static final int TABLE_COUNT = Byte.MAX_VALUE + 1;

  private final byte[] data;
  private final AtomicLongArray lastByBucket;
  private final AtomicLongArray lastByTable = new AtomicLongArray(TABLE_COUNT);
  private volatile long releasedOffset = FIRST_OFFSET;

  /** The offsets from {@code start} up to, but without, {@code end}. */
  record Range(long start, long end) {}

  WriteRing(int byteCount) {
    data = new byte[byteCount];
    lastByBucket = new AtomicLongArray(byteCount / BYTES_PER_BUCKET);
  }

  /** Returns whether {@code writes} fit between {@code end} and the first unreleased write. */
  boolean hasSpace(long end, List<Write> writes) {
    long offset = end;
    for (Write write : writes) {
      offset = findContiguousOffset(offset, write) + measureBytes(write);
    }
    return offset - releasedOffset <= data.length;
  }

  /** Adds {@code writes}, for which there must be space, at {@code end}; returns the new end. */
  long addWrites(long end, List<Write> writes) {
    long offset = end;
    for (Write write : writes) {
      offset = findContiguousOffset(offset, write);
      byte[] key = write.key();
      int bucket = findBucket(key);
      int index = toIndex(offset);
      LONGS.set(data, index + PREVIOUS_IN_BUCKET, lastByBucket.getPlain(bucket));
      LONGS.set(data, index + PREVIOUS_IN_TABLE, lastByTable.getPlain(key[0]));
      INTS.set(data, index + KEY_LENGTH, key.length);
      INTS.set(data, index + VALUE_LENGTH, write.value().length);
      data[index + OPERATION_TAG] = write.operation().tag;
      System.arraycopy(key, 0, data, index + HEADER_BYTES, key.length);
      System.arraycopy(
          write.value(), 0, data, index + HEADER_BYTES + key.length, write.value().length);
      lastByBucket.setRelease(bucket, offset);
      lastByTable.setRelease(key[0], offset);
      offset += measureBytes(write);
    }
    return offset;
  }

  /** Lets later writes overwrite those before {@code offset}. */
  void releaseBefore(long offset) {
    releasedOffset = offset;
  }

  /** Returns the writes that determine the value of {@code key}, newest first. */
  List<Write> findWrites(byte[] key, Range range) {
    var writes = new ArrayList<Write>();
    visitChain(
        lastByBucket.getAcquire(findBucket(key)),
        PREVIOUS_IN_BUCKET,
        range,
        (index, keyLength, valueLength) -> {
          if (compareKey(index, keyLength, key) != 0) {
            return true;
          }
          writes.add(readWrite(index, keyLength, valueLength));
          return writes.getLast().operation() == Operation.APPEND;
        });
    return writes;
  }

  /** Returns the writes with {@code from <= key < to}, which are of one table, newest first. */
  List<Write> findWrites(byte[] from, byte[] to, Range range) {
    boolean isOneBucket = StoreKeys.isWithinOneGroup(from, to);
    var writes = new ArrayList<Write>();
    visitChain(
        isOneBucket ? lastByBucket.getAcquire(findBucket(from)) : lastByTable.getAcquire(from[0]),
        isOneBucket ? PREVIOUS_IN_BUCKET : PREVIOUS_IN_TABLE,
        range,
        (index, keyLength, valueLength) ->
            compareKey(index, keyLength, from) < 0
                || compareKey(index, keyLength, to) >= 0
                || writes.add(readWrite(index, keyLength, valueLength)));
    return writes;
  }

  /** Returns all writes by table, and newest first within a table. */
  List<Write> listWrites(Range range) {
    var writes = new ArrayList<Write>();
    for (int table = 0; table < TABLE_COUNT; table++) {
      visitChain(
          lastByTable.getAcquire(table),
          PREVIOUS_IN_TABLE,
          range,
          (index, keyLength, valueLength) -> writes.add(readWrite(index, keyLength, valueLength)));
    }
    return writes;
  }

  private interface Visitor {
    /** Returns whether to continue with the previous write. */
    boolean visitWrite(int index, int keyLength, int valueLength);
  }

  private void visitChain(long lastOffset, int linkField, Range range, Visitor visitor) {
    for (long offset = lastOffset; offset >= range.start(); ) {
      int index = toIndex(offset);
      long previousOffset = (long) LONGS.get(data, index + linkField);
      int keyLength = (int) INTS.get(data, index + KEY_LENGTH);
      int valueLength = (int) INTS.get(data, index + VALUE_LENGTH);
      // The header is trusted only if it had not been released, and so overwritten, when read.
      VarHandle.acquireFence();
      if (offset < releasedOffset
          || (offset < range.end() && !visitor.visitWrite(index, keyLength, valueLength))) {
        return;
      }
      offset = previousOffset;
    }
  }

  private int compareKey(int index, int keyLength, byte[] other) {
    int start = index + HEADER_BYTES;
    return Arrays.compareUnsigned(data, start, start + keyLength, other, 0, other.length);
  }

  private Write readWrite(int index, int keyLength, int valueLength) {
    int valueStart = index + HEADER_BYTES + keyLength;
    return new Write(
        Operation.fromTag(data[index + OPERATION_TAG]),
        Arrays.copyOfRange(data, index + HEADER_BYTES, valueStart),
        Arrays.copyOfRange(data, valueStart, valueStart + valueLength));
  }

  /** Skips the rest of the array if {@code write} would wrap around. */
  private long findContiguousOffset(long offset, Write write) {
    int remaining = data.length - toIndex(offset);
    return measureBytes(write) <= remaining ? offset : offset + remaining;
  }

  private static long measureBytes(Write write) {
    return (long) HEADER_BYTES + write.key().length + write.value().length;
  }

  private int toIndex(long offset) {
    return (int) (offset % data.length);
  }

  private int findBucket(byte[] key) {
    return Keys.getSlot(StoreKeys.hashGroup(key), lastByBucket.length());
  }
}
