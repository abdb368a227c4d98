package com.cireda.ledger.log;

/**
 * Hashes of the keys that an entry read at {@code readIndex} and may write. The entry is void if
 * one after {@code readIndex} claimed any of these keys, unless both claims are shared. It may also
 * be void because {@code readIndex} is older than the claims that the leader retains.
 *
 * <p>Unlike a register, a key takes no space in the log. The arrays must not be modified.
 */
@SuppressWarnings("ArrayRecordComponent") // Claims are never compared.
public record Claims(long readIndex, long[] exclusiveKeys, long[] sharedKeys) {
  public static final Claims NONE = new Claims(0, new long[0], new long[0]);

  public int countKeys() {
    return exclusiveKeys.length + sharedKeys.length;
  }
}
