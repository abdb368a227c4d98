package com.cireda.ledger.store;

import static com.cireda.ledger.store.WriteRecords.HEADER_BYTES;
import static com.cireda.ledger.store.WriteRecords.PREVIOUS_IN_BUCKET;
import static com.cireda.ledger.store.WriteRecords.PREVIOUS_IN_TABLE;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.store.Write.Operation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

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

  private static final int BYTES_PER_BUCKET = 128;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int TABLE_COUNT = Byte.MAX_VALUE + 1;

  private final byte[] data;
  private final AtomicLongArray lastByBucket;
  private final AtomicLongArray lastByTable = new AtomicLongArray(TABLE_COUNT);
  private volatile long releasedOffset = FIRST_OFFSET;

  /** Where the writes ended before the latest wrap-around. */
  private volatile int wrapIndex;

  /** Stored so that the compiler keeps the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** The offsets from {@code start} up to, but without, {@code end}. */
  record Range(long start, long end) {}

  WriteRing(int byteCount) {
    data = new byte[byteCount];
    lastByBucket = new AtomicLongArray(byteCount / BYTES_PER_BUCKET);
  }

  /** Returns whether {@code writes} fit between {@code end} and the first unreleased write. */
  boolean hasSpace(long end, List<Write> writes) {
    long byteCount = measureBytes(writes);
    return findContiguousOffset(end, byteCount) + byteCount - releasedOffset <= data.length;
  }

  /** Adds {@code writes}, for which there must be space, at {@code end}; returns the new end. */
  long addWrites(long end, List<Write> writes) {
    long byteCount = measureBytes(writes);
    long offset = findContiguousOffset(end, byteCount);
    int index = toIndex(offset);
    if (index == 0) {
      wrapIndex = toIndex(end - 1) + 1;
    }
    int[] buckets = new int[writes.size()];
    Arrays.setAll(buckets, number -> findBucket(writes.get(number).key()));
    prefetchTargets(buckets, index, index + (int) byteCount);
    for (int number = 0; number < buckets.length; number++) {
      Write write = writes.get(number);
      byte[] key = write.key();
      int bucket = buckets[number];
      WriteRecords.putWrite(data, index, write);
      LONGS.set(data, index + PREVIOUS_IN_BUCKET, lastByBucket.getPlain(bucket));
      LONGS.set(data, index + PREVIOUS_IN_TABLE, lastByTable.getPlain(key[0]));
      lastByBucket.setRelease(bucket, offset);
      lastByTable.setRelease(key[0], offset);
      offset += WriteRecords.measureBytes(write);
      index += WriteRecords.measureBytes(write);
    }
    return offset;
  }

  /** These loads overlap, whereas each write would wait for its own. */
  private void prefetchTargets(int[] buckets, int startIndex, int endIndex) {
    long sum = 0;
    for (int bucket : buckets) {
      sum += lastByBucket.getPlain(bucket);
    }
    for (int index = startIndex; index < endIndex; index += CACHE_LINE_BYTES) {
      sum += data[index];
    }
    prefetchedSum = sum;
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

  /** Returns a view of the writes in {@code range}, which is valid until that is released. */
  WriteRecords listRecords(Range range) {
    int start = toIndex(range.start());
    long length = range.end() - range.start();
    int firstEnd = start + length > data.length ? wrapIndex : start + (int) length;
    int wrappedBytes = (int) Math.max(0, start + length - data.length);
    return new WriteRecords(
        data,
        IntStream.concat(
                WriteRecords.streamIndexes(data, start, firstEnd),
                WriteRecords.streamIndexes(data, 0, wrappedBytes))
            .toArray());
  }

  private interface Visitor {
    /** Returns whether to continue with the previous write. */
    boolean visitWrite(int index, int keyLength, int valueLength);
  }

  private void visitChain(long lastOffset, int linkField, Range range, Visitor visitor) {
    for (long offset = lastOffset; offset >= range.start(); ) {
      int index = toIndex(offset);
      long previousOffset = (long) LONGS.get(data, index + linkField);
      int keyLength = WriteRecords.getKeyLength(data, index);
      int valueLength = WriteRecords.getValueLength(data, index);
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
        WriteRecords.getOperation(data, index),
        Arrays.copyOfRange(data, index + HEADER_BYTES, valueStart),
        Arrays.copyOfRange(data, valueStart, valueStart + valueLength));
  }

  /** Skips the rest of the array if {@code byteCount} bytes would wrap around. */
  private long findContiguousOffset(long offset, long byteCount) {
    int remaining = data.length - toIndex(offset);
    return byteCount <= remaining ? offset : offset + remaining;
  }

  private static long measureBytes(List<Write> writes) {
    long byteCount = 0;
    for (Write write : writes) {
      byteCount += WriteRecords.measureBytes(write);
    }
    return byteCount;
  }

  private int toIndex(long offset) {
    return (int) (offset % data.length);
  }

  private int findBucket(byte[] key) {
    return Keys.getSlot(StoreKeys.hashGroup(key), lastByBucket.length());
  }
}
