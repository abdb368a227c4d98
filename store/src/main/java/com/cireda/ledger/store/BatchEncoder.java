package com.cireda.ledger.store;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Builds a write batch in RocksDB's serialized form, which is also the record format of its
 * write-ahead log and therefore stable. One JNI call per write cost a quarter of a fact's insert
 * (journal/ingestion.md). Its integers are encoded like those of Protocol Buffers.
 */
final class BatchEncoder {
  /** A sequence number, which RocksDB assigns, and the write count. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** A record that RocksDB only copies to its write-ahead log, which is off. */
  private static final byte LOG_DATA_TAG = 3;

  private static final int MAX_VARINT_BYTES = 5;

  /** A tag, a column family and two lengths. */
  private static final int MAX_WRITE_OVERHEAD_BYTES = 1 + 3 * MAX_VARINT_BYTES;

  private BatchEncoder() {}

  /**
   * Returns a batch with the effect of {@code records}: one write per key, in key order. Reorders
   * their indexes.
   */
  static byte[] encodeBatch(WriteRecords records, StoreState state, int factsFamilyId) {
    byte[] data = records.data();
    int[] writes = records.indexes();
    int byteCount = 0;
    for (int write : writes) {
      byteCount +=
          MAX_WRITE_OVERHEAD_BYTES
              + WriteRecords.getKeyLength(data, write)
              + WriteRecords.getValueLength(data, write);
    }
    KeySorter.sortByKey(data, writes);
    byte[] encodedState = state.encode();
    // The remainder is for the state's write and the padding.
    byte[] batch =
        new byte
            [HEADER_BYTES
                + byteCount
                + 2 * MAX_WRITE_OVERHEAD_BYTES
                + StoreKeys.STATE.length
                + encodedState.length];
    var output = CodedOutputStream.newInstance(batch, HEADER_BYTES, batch.length - HEADER_BYTES);
    int keyCount = 1;
    try {
      output.writeRawByte(Write.Operation.PUT.tag);
      output.writeUInt32NoTag(0);
      output.writeByteArrayNoTag(StoreKeys.STATE);
      output.writeByteArrayNoTag(encodedState);
      for (int start = 0, end; start < writes.length; start = end, keyCount++) {
        for (end = start + 1;
            end < writes.length && WriteRecords.compareKeys(data, writes[start], writes[end]) == 0;
            end++) {
          start =
              WriteRecords.getOperation(data, writes[end]) == Write.Operation.APPEND ? start : end;
        }
        encodeKey(data, writes, start, end, factsFamilyId, output);
      }
      padBatch(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, keyCount);
    return batch;
  }

  /**
   * Encodes the write at {@code start} and the appends that follow it, up to {@code end}, as one.
   */
  private static void encodeKey(
      byte[] data, int[] writes, int start, int end, int factsFamilyId, CodedOutputStream output)
      throws IOException {
    Write.Operation operation = WriteRecords.getOperation(data, writes[start]);
    if (operation == Write.Operation.DELETE && end > start + 1) {
      operation = Write.Operation.PUT;
    }
    int keyStart = writes[start] + WriteRecords.HEADER_BYTES;
    int keyLength = WriteRecords.getKeyLength(data, writes[start]);
    output.writeRawByte(operation.tag);
    output.writeUInt32NoTag(ColumnFamilies.isFactTable(data[keyStart]) ? factsFamilyId : 0);
    output.writeUInt32NoTag(keyLength);
    output.writeRawBytes(data, keyStart, keyLength);
    if (operation != Write.Operation.DELETE) {
      int valueLength = 0;
      for (int index = start; index < end; index++) {
        valueLength += WriteRecords.getValueLength(data, writes[index]);
      }
      output.writeUInt32NoTag(valueLength);
      for (int index = start; index < end; index++) {
        output.writeRawBytes(
            data,
            WriteRecords.getValueStart(data, writes[index]),
            WriteRecords.getValueLength(data, writes[index]));
      }
    }
  }

  /** Fills the array, because the Java API takes no length. */
  private static void padBatch(CodedOutputStream output) throws IOException {
    output.writeRawByte(LOG_DATA_TAG);
    int length = output.spaceLeft() - MAX_VARINT_BYTES;
    for (int index = 1; index < MAX_VARINT_BYTES; index++, length >>>= 7) {
      output.writeRawByte(length | 0x80);
    }
    output.writeRawByte(length);
  }
}
