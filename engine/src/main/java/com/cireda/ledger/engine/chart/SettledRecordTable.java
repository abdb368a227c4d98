package com.cireda.ledger.engine.chart;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The settled records of a snapshot, in 12 bytes each, sorted by the hash code of their ids. */
final class SettledRecordTable {
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;

  /** A stored time has this many fewer bits, which leaves units of about 17 seconds. */
  private static final int TIME_SHIFT = 24;

  /**
   * One record.
   *
   * @param number its rank in the timeline, or zero if its identifier was unlinked
   * @param hasFact whether it has an effective, relevant fact
   * @param earliestTime no revision of it is in an earlier block
   */
  record Entry(int idHash, int number, boolean hasFact, long earliestTime) {}

  private final ByteBuffer entries;

  SettledRecordTable(ByteString encoded) {
    entries = encoded.asReadOnlyByteBuffer().slice();
  }

  List<Entry> findEntries(int idHash) {
    var found = new ArrayList<Entry>(0);
    for (int index = findIndex(idHash); index < size() && getHash(index) == idHash; index++) {
      int rank = entries.getInt(index * ENTRY_BYTES + Integer.BYTES);
      long time = Integer.toUnsignedLong(entries.getInt(index * ENTRY_BYTES + 2 * Integer.BYTES));
      found.add(new Entry(idHash, rank >>> 1, (rank & 1) != 0, time << TIME_SHIFT));
    }
    return found;
  }

  /** Lists the id hashes of the records that have a fact. */
  int[] listFactHashes() {
    return IntStream.range(0, size())
        .filter(index -> (entries.getInt(index * ENTRY_BYTES + Integer.BYTES) & 1) != 0)
        .map(this::getHash)
        .toArray();
  }

  ByteString encodeWith(List<Entry> added) {
    ByteBuffer output = ByteBuffer.allocate(entries.limit() + added.size() * ENTRY_BYTES);
    int copiedCount = 0;
    for (Entry entry : added.stream().sorted(Comparator.comparingInt(Entry::idHash)).toList()) {
      int index = findIndex(entry.idHash());
      copyEntries(copiedCount, index, output);
      copiedCount = index;
      output
          .putInt(entry.idHash())
          .putInt((entry.number() << 1) | (entry.hasFact() ? 1 : 0))
          .putInt((int) Math.clamp(entry.earliestTime() >> TIME_SHIFT, 0, 0xffffffffL));
    }
    copyEntries(copiedCount, size(), output);
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  /** Each of {@code idHashes} must have exactly one entry. */
  ByteString encodeWithout(Set<Integer> idHashes) {
    ByteBuffer output = ByteBuffer.allocate(entries.limit() - idHashes.size() * ENTRY_BYTES);
    int copiedCount = 0;
    for (int index : idHashes.stream().mapToInt(this::findIndex).sorted().toArray()) {
      copyEntries(copiedCount, index, output);
      copiedCount = index + 1;
    }
    copyEntries(copiedCount, size(), output);
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  private void copyEntries(int fromIndex, int toIndex, ByteBuffer output) {
    output.put(entries.slice(fromIndex * ENTRY_BYTES, (toIndex - fromIndex) * ENTRY_BYTES));
  }

  /** Returns the index of the first entry whose hash is at least {@code idHash}. */
  private int findIndex(int idHash) {
    return IdHashes.findIndex(entries, ENTRY_BYTES, idHash);
  }

  private int getHash(int index) {
    return entries.getInt(index * ENTRY_BYTES);
  }

  private int size() {
    return entries.limit() / ENTRY_BYTES;
  }
}
