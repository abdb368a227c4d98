package com.cireda.ledger.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32C;

/**
 * A Bloom filter whose bits for one key are in one word, so that an operation costs one cache miss.
 * Thread-safe.
 */
final class KeyFilter {
  /** At this load, 2% of absent keys pass. */
  private static final int KEYS_PER_WORD = 6;

  private final AtomicLongArray words;
  private final AtomicInteger keyCount = new AtomicInteger();

  KeyFilter(int byteCount) {
    words = new AtomicLongArray(byteCount / Long.BYTES);
  }

  void addKey(byte[] key) {
    long hash = hashKey(key);
    long bits = selectBits(hash);
    if ((words.getAndAccumulate(selectWord(hash), bits, (word, added) -> word | added) & bits)
        != bits) {
      keyCount.incrementAndGet();
    }
  }

  boolean mayContain(byte[] key) {
    long hash = hashKey(key);
    return (selectBits(hash) & ~words.get(selectWord(hash))) == 0;
  }

  boolean isFull() {
    return keyCount.get() > KEYS_PER_WORD * words.length();
  }

  int getByteCount() {
    return words.length() * Long.BYTES;
  }

  private int selectWord(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length());
  }

  private static long selectBits(long hash) {
    return 1L << (hash >>> 16) | 1L << (hash >>> 22) | 1L << (hash >>> 28) | 1L << (hash >>> 34);
  }

  private static long hashKey(byte[] key) {
    var checksum = new CRC32C();
    checksum.update(key, 0, key.length);
    return checksum.getValue() * Store.DIGEST_MULTIPLIER;
  }
}
