package com.cireda.ledger.store;

import com.cireda.ledger.store.Write.Operation;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.rocksdb.WriteBatch;

/**
 * Builds a write batch in RocksDB's serialized form, which is also the record format of its
 * write-ahead log and therefore stable. One JNI call per write cost a quarter of a fact's insert
 * (journal/ingestion.md). Its integers are encoded like those of Protocol Buffers.
 */
final class BatchEncoder {
  /** A sequence number, which RocksDB assigns, and the write count. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private BatchEncoder() {}

  /** The caller closes the batch. */
  static WriteBatch encodeBatch(List<Write> writes, int factsFamilyId) {
    int byteCount = HEADER_BYTES;
    for (Write write : writes) {
      byteCount +=
          1
              + CodedOutputStream.computeUInt32SizeNoTag(selectFamilyId(write, factsFamilyId))
              + CodedOutputStream.computeByteArraySizeNoTag(write.key())
              + (hasValue(write) ? CodedOutputStream.computeByteArraySizeNoTag(write.value()) : 0);
    }
    byte[] bytes = new byte[byteCount];
    var output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeFixed64NoTag(0);
      output.writeFixed32NoTag(writes.size());
      for (Write write : writes) {
        output.writeRawByte(write.operation().tag);
        output.writeUInt32NoTag(selectFamilyId(write, factsFamilyId));
        output.writeByteArrayNoTag(write.key());
        if (hasValue(write)) {
          output.writeByteArrayNoTag(write.value());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new WriteBatch(bytes);
  }

  private static int selectFamilyId(Write write, int factsFamilyId) {
    return ColumnFamilies.isFactKey(write.key()) ? factsFamilyId : 0;
  }

  private static boolean hasValue(Write write) {
    return write.operation() != Operation.DELETE;
  }
}
