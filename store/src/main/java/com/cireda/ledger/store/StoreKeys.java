package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/** RocksDB keys: a table id followed by the core's key. Id 0 holds the store's own metadata. */
final class StoreKeys {
  static final byte[] STATE = {0, 1};
  static final byte[] ATTACHMENT = {0, 2};

  /** RocksDB's sequence number after the last batch; negative while an edit is unverified. */
  static final byte[] SEQUENCE = {0, 3};

  static final byte[] FIRST_ROW = {1};

  /** The tables whose keys start with an id, and that are scanned by that id. */
  private static final BitSet GROUPED_TABLE_IDS =
      Stream.of(
              Table.EVENTS,
              Table.VERSIONS,
              Table.WITHDRAWALS,
              Table.DEVICE_SYNCS,
              Table.INHERITED_ACTIONS,
              Table.CLINICIAN_VISITS,
              Table.MEMBER_VISITS)
          .mapToInt(Table::getId)
          .collect(BitSet::new, BitSet::set, BitSet::or);

  private StoreKeys() {}

  /** Hashes the key's group: its table and id in a grouped table, and otherwise the whole key. */
  static int hashGroup(byte[] encoded) {
    int length = Math.min(findIdEnd(encoded) + 1, encoded.length);
    int hash = 0;
    for (int index = 0; index < length; index++) {
      hash = 257 * hash + encoded[index];
    }
    return hash;
  }

  /** Returns whether every key between the two bounds is in the group of {@code from}. */
  static boolean isWithinOneGroup(byte[] from, byte[] to) {
    return Arrays.mismatch(from, to) > findIdEnd(from);
  }

  /** Returns the index of the zero that ends a grouped key's id, or else the key's length. */
  private static int findIdEnd(byte[] encoded) {
    if (encoded[0] == Table.DEPENDENCIES_BY_TARGET.getId()) {
      // A target's id is unique only within its source, whose id precedes it.
      return findZero(encoded, Math.min(findZero(encoded, 1) + 1, encoded.length));
    }
    return GROUPED_TABLE_IDS.get(Byte.toUnsignedInt(encoded[0]))
        ? findZero(encoded, 1)
        : encoded.length;
  }

  private static int findZero(byte[] encoded, int startIndex) {
    int index = startIndex;
    while (index < encoded.length && encoded[index] != 0) {
      index++;
    }
    return index;
  }

  static byte[] encode(Table table, byte[] key) {
    byte[] encoded = new byte[key.length + 1];
    encoded[0] = table.getId();
    System.arraycopy(key, 0, encoded, 1, key.length);
    return encoded;
  }

  static byte[] decode(byte[] encoded) {
    return Arrays.copyOfRange(encoded, 1, encoded.length);
  }
}
