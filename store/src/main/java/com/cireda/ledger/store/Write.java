package com.cireda.ledger.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One change of one RocksDB key. A deletion has an empty value. */
@SuppressWarnings("ArrayRecordComponent")
record Write(Operation operation, byte[] key, byte[] value) {
  /** The tags are RocksDB's record types with a column family id. They also enter the digest. */
  enum Operation {
    DELETE(4),
    PUT(5),
    APPEND(6);

    final byte tag;

    Operation(int tag) {
      this.tag = (byte) tag;
    }

    static Operation fromTag(byte tag) {
      return tag == PUT.tag ? PUT : tag == APPEND.tag ? APPEND : DELETE;
    }
  }

  /** Returns one write per key, in key order, with the same effect. */
  static List<Write> combineByKey(List<Write> newestFirst) {
    Write[] sorted = newestFirst.toArray(Write[]::new);
    Arrays.sort(sorted, (first, second) -> Arrays.compareUnsigned(first.key, second.key));
    var combined = new ArrayList<Write>(sorted.length);
    for (int start = 0, end; start < sorted.length; start = end) {
      end = start + 1;
      while (end < sorted.length && Arrays.equals(sorted[start].key, sorted[end].key)) {
        end++;
      }
      combined.add(
          end == start + 1 ? sorted[start] : combine(Arrays.asList(sorted).subList(start, end)));
    }
    return combined;
  }

  /** Returns the write that has the same effect as one or more writes of one key. */
  static Write combine(List<Write> newestFirst) {
    int oldest = 0;
    int byteCount = newestFirst.getFirst().value.length;
    while (newestFirst.get(oldest).operation == Operation.APPEND
        && oldest + 1 < newestFirst.size()) {
      byteCount += newestFirst.get(++oldest).value.length;
    }
    Write base = newestFirst.get(oldest);
    if (oldest == 0) {
      return base;
    }
    ByteBuffer value = ByteBuffer.allocate(byteCount);
    for (int index = oldest; index >= 0; index--) {
      value.put(newestFirst.get(index).value);
    }
    return new Write(
        base.operation == Operation.APPEND ? Operation.APPEND : Operation.PUT,
        base.key,
        value.array());
  }
}
