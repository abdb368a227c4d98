package com.cireda.ledger.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes in a byte array, each as a header, the key and the value.
 *
 * @param indexes where they start, in the order of their commits
 */
@SuppressWarnings("ArrayRecordComponent")
record WriteRecords(byte[] data, int[] indexes) {
  /** The header starts with the two links of a {@link WriteRing}. */
  static final int PREVIOUS_IN_BUCKET = 0;

  static final int PREVIOUS_IN_TABLE = 8;
  static final int HEADER_BYTES = 25;
  private static final int KEY_LENGTH = 16;
  private static final int VALUE_LENGTH = 20;
  private static final int OPERATION_TAG = 24;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Returns the indexes of the adjacent writes from {@code start} up to {@code end}. */
  static IntStream streamIndexes(byte[] data, int start, int end) {
    return IntStream.iterate(
        start,
        index -> index < end,
        index -> getValueStart(data, index) + getValueLength(data, index));
  }

  static int measureBytes(Write write) {
    return HEADER_BYTES + write.key().length + write.value().length;
  }

  static byte[] encodeWrites(List<Write> writes) {
    byte[] data =
        new byte[Math.toIntExact(writes.stream().mapToLong(WriteRecords::measureBytes).sum())];
    int index = 0;
    for (Write write : writes) {
      putWrite(data, index, write);
      index += measureBytes(write);
    }
    return data;
  }

  static void putWrite(byte[] data, int index, Write write) {
    byte[] key = write.key();
    INTS.set(data, index + KEY_LENGTH, key.length);
    INTS.set(data, index + VALUE_LENGTH, write.value().length);
    data[index + OPERATION_TAG] = write.operation().tag;
    System.arraycopy(key, 0, data, index + HEADER_BYTES, key.length);
    System.arraycopy(
        write.value(), 0, data, index + HEADER_BYTES + key.length, write.value().length);
  }

  static int getKeyLength(byte[] data, int index) {
    return (int) INTS.get(data, index + KEY_LENGTH);
  }

  static int getValueLength(byte[] data, int index) {
    return (int) INTS.get(data, index + VALUE_LENGTH);
  }

  static int getValueStart(byte[] data, int index) {
    return index + HEADER_BYTES + getKeyLength(data, index);
  }

  static Write.Operation getOperation(byte[] data, int index) {
    return Write.Operation.fromTag(data[index + OPERATION_TAG]);
  }

  static int compareKeys(byte[] data, int firstIndex, int secondIndex) {
    return Arrays.compareUnsigned(
        data,
        firstIndex + HEADER_BYTES,
        getValueStart(data, firstIndex),
        data,
        secondIndex + HEADER_BYTES,
        getValueStart(data, secondIndex));
  }
}
