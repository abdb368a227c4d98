package com.cireda.ledger.store;

import com.cireda.ledger.engine.Position;
import java.nio.ByteBuffer;

/**
 * What a store contains. It is written atomically with every write set.
 *
 * @param position the store holds the effects of every entry up to this one, and of no later one
 * @param commitIndex index of the last committed write set
 * @param digest rolling digest of all write sets; replicas with equal {@code commitIndex} agree
 */
public record StoreState(Position position, long commitIndex, long digest) {
  static final StoreState EMPTY = new StoreState(new Position(0, 0), 0, 0);

  /** Covers key layout, value encodings and this record. Release 0.4.0 wrote version 2. */
  static final int FORMAT_VERSION = 3;

  static StoreState decode(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    int formatVersion = buffer.getInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new StoreException(
          StoreException.Reason.UNSUPPORTED_FORMAT,
          "store has format version "
              + formatVersion
              + "; this release reads 1 to "
              + FORMAT_VERSION,
          null);
    }
    return new StoreState(
        new Position(buffer.getLong(), buffer.getLong()), buffer.getLong(), buffer.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(Integer.BYTES + 4 * Long.BYTES)
        .putInt(FORMAT_VERSION)
        .putLong(position.index())
        .putLong(position.systemTime())
        .putLong(commitIndex)
        .putLong(digest)
        .array();
  }
}
