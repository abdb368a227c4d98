package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.storage.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A thread-safe set of member ids in two primitive arrays. A backlog has up to millions of ids that
 * live for a minute, which the garbage collector would copy in every pause if they were objects.
 */
public final class MemberIdSet {
  private static final int MIN_SLOT_COUNT = 64;
  private static final int EMPTY = 0;
  private static final int REMOVED = -1;

  /** Zero-terminated ids. Offset zero is unused, because it marks an empty slot. */
  private byte[] data = new byte[1];

  private int usedByteCount = 1;

  /** An id's hash in the high half, so that a probe rarely reads {@link #data}, and its offset. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int usedSlotCount;
  private int size;

  public synchronized int size() {
    return size;
  }

  public synchronized boolean contains(String memberId) {
    return size > 0 && slots[findSlot(Keys.encode(memberId))] != EMPTY;
  }

  /** Returns whether {@code memberId} was absent. */
  public synchronized boolean add(String memberId) {
    byte[] key = Keys.encode(memberId);
    if (slots[findSlot(key)] != EMPTY) {
      return false;
    }
    if (2 * usedSlotCount >= slots.length) {
      rehash();
    }
    insertKey(key);
    size++;
    return true;
  }

  /** Returns whether {@code memberId} was present. */
  public synchronized boolean remove(String memberId) {
    int slot = findSlot(Keys.encode(memberId));
    if (slots[slot] == EMPTY) {
      return false;
    }
    slots[slot] = REMOVED;
    size--;
    if (slots.length > MIN_SLOT_COUNT && size < slots.length / 64) {
      rehash();
    }
    return true;
  }

  /** Returns a copy in no particular order. */
  public List<String> toList() {
    return listKeys().stream().map(Keys::decodeId).toList();
  }

  private synchronized List<byte[]> listKeys() {
    var keys = new ArrayList<byte[]>(size);
    for (long slot : slots) {
      int offset = (int) slot;
      if (offset > 0) {
        int end = offset;
        while (data[end] != 0) {
          end++;
        }
        keys.add(Arrays.copyOfRange(data, offset, end + 1));
      }
    }
    return keys;
  }

  /** Drops removed ids and restores a load factor of one quarter. */
  private void rehash() {
    List<byte[]> keys = listKeys();
    slots = new long[Math.max(MIN_SLOT_COUNT, 4 * size)];
    data = new byte[slots.length];
    usedByteCount = 1;
    usedSlotCount = 0;
    keys.forEach(this::insertKey);
  }

  private void insertKey(byte[] key) {
    if (usedByteCount + key.length > data.length) {
      data = Arrays.copyOf(data, 2 * (usedByteCount + key.length));
    }
    slots[findSlot(key)] = (long) Arrays.hashCode(key) << 32 | usedByteCount;
    System.arraycopy(key, 0, data, usedByteCount, key.length);
    usedByteCount += key.length;
    usedSlotCount++;
  }

  /** Returns the slot of {@code key}, or the empty slot that ends its probe sequence. */
  private int findSlot(byte[] key) {
    int hash = Arrays.hashCode(key);
    int slot = Keys.getSlot(hash, slots.length);
    while (slots[slot] != EMPTY
        && !((int) (slots[slot] >> 32) == hash && hasKey((int) slots[slot], key))) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean hasKey(int offset, byte[] key) {
    return offset != REMOVED
        && offset + key.length <= usedByteCount
        && Arrays.equals(data, offset, offset + key.length, key, 0, key.length);
  }
}
