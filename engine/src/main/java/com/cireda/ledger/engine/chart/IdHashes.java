package com.cireda.ledger.engine.chart;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A set of record ids' hash codes, stored as sorted 32-bit integers and searched in place. */
final class IdHashes {
  private IdHashes() {}

  static boolean contains(ByteString sortedHashes, int hash) {
    ByteBuffer hashes = sortedHashes.asReadOnlyByteBuffer().slice();
    int offset = findIndex(hashes, Integer.BYTES, hash) * Integer.BYTES;
    return offset < hashes.limit() && hashes.getInt(offset) == hash;
  }

  /** Returns the index of the first of the entries that starts with at least {@code hash}. */
  static int findIndex(ByteBuffer entries, int entryBytes, int hash) {
    int low = 0;
    for (int high = entries.limit() / entryBytes; low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries.getInt(middle * entryBytes) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether the set has the hash code of a proper prefix of {@code id}. */
  static boolean containsPrefix(ByteString sortedHashes, String id) {
    int hash = 0;
    for (int index = 0; index < id.length() - 1 && !sortedHashes.isEmpty(); index++) {
      hash = 31 * hash + id.charAt(index); // As String.hashCode specifies.
      if (contains(sortedHashes, hash)) {
        return true;
      }
    }
    return false;
  }

  static ByteString addHashes(ByteString sortedHashes, int[] added) {
    if (added.length == 0) {
      return sortedHashes;
    }
    int[] sortedAdded = added.clone();
    Arrays.sort(sortedAdded);
    int earlierCount = sortedHashes.size() / Integer.BYTES;
    int[] hashes = new int[earlierCount + added.length];
    sortedHashes.asReadOnlyByteBuffer().asIntBuffer().get(hashes, 0, earlierCount);
    System.arraycopy(sortedAdded, 0, hashes, earlierCount, added.length);
    Arrays.sort(hashes); // Merges the two runs.
    int count = 1;
    for (int hash : hashes) {
      if (hash != hashes[count - 1]) {
        hashes[count++] = hash;
      }
    }
    ByteBuffer encoded = ByteBuffer.allocate(count * Integer.BYTES);
    encoded.asIntBuffer().put(hashes, 0, count);
    return UnsafeByteOperations.unsafeWrap(encoded.array());
  }
}
