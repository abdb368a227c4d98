package com.cireda.ledger.store;

import java.util.Arrays;

/**
 * A stable sort of {@link WriteRecords} by key. It sorts four bytes of each key at a time in a
 * primitive array, because a comparison sort would read two scattered keys in each comparison.
 */
final class KeySorter {
  private static final int MIN_PACKED_COUNT = 6;
  private static final int INDEX_BITS = 28;
  private static final int LENGTH_BITS = 4;

  /** The packed length of a key that continues after the packed bytes. */
  private static final int CONTINUED = Integer.BYTES + 1;

  private KeySorter() {}

  /** Sorts {@code writes}, which are indexes into {@code data}. */
  static void sortByKey(byte[] data, int[] writes) {
    sortRange(data, writes, 0, writes.length, 0);
  }

  /** Sorts a range whose keys share their first {@code depth} bytes. */
  private static void sortRange(byte[] data, int[] writes, int from, int to, int depth) {
    if (to - from < MIN_PACKED_COUNT) {
      for (int sortedEnd = from + 1; sortedEnd < to; sortedEnd++) {
        int write = writes[sortedEnd];
        int index = sortedEnd;
        for (;
            index > from && WriteRecords.compareKeys(data, writes[index - 1], write) > 0;
            index--) {
          writes[index] = writes[index - 1];
        }
        writes[index] = write;
      }
      return;
    }
    int[] unsorted = Arrays.copyOfRange(writes, from, to);
    long[] packed = new long[unsorted.length];
    for (int index = 0; index < packed.length; index++) {
      packed[index] = (packKey(data, unsorted[index], depth) << INDEX_BITS) | index;
    }
    Arrays.sort(packed);
    for (int index = 0; index < packed.length; index++) {
      writes[from + index] = unsorted[(int) packed[index] & ((1 << INDEX_BITS) - 1)];
    }
    for (int start = 0, end; start < packed.length; start = end) {
      long part = packed[start] >> INDEX_BITS;
      end = start + 1;
      while (end < packed.length && packed[end] >> INDEX_BITS == part) {
        end++;
      }
      if (end - start > 1 && (part & ((1 << LENGTH_BITS) - 1)) == CONTINUED) {
        sortRange(data, writes, from + start, from + end, depth + Integer.BYTES);
      }
    }
  }

  /** Returns a number that orders the key by its four bytes at {@code depth}, then by length. */
  private static long packKey(byte[] data, int write, int depth) {
    int keyLength = WriteRecords.getKeyLength(data, write);
    int bytes = 0;
    for (int index = depth; index < depth + Integer.BYTES; index++) {
      bytes =
          (bytes << Byte.SIZE)
              | (index < keyLength ? data[write + WriteRecords.HEADER_BYTES + index] & 0xff : 0);
    }
    return ((long) (bytes ^ Integer.MIN_VALUE) << LENGTH_BITS)
        | Math.min(keyLength - depth, CONTINUED);
  }
}
