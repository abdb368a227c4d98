package com.cireda.ledger.engine.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.model.Fact;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The latest link of each identifier, packed into arrays at about 45 bytes a link. Thread-safe.
 *
 * <p>A backfill names most patients once, so eviction by recency would gain nothing: the index
 * admits links until {@code maxBytes} is spent, and the others are read from the store.
 */
final class LinkIndex {
  /** Bounds the entries that one resize copies while it blocks the log's dispatcher. */
  private static final int STRIPES_PER_SOURCE = 16;

  /**
   * Several times the heap of a source's empty stripes, so that mistaken source ids take little of
   * it.
   */
  private static final int EMPTY_SOURCE_BYTES = 16 << 10;

  private final Map<String, Stripe[]> stripesBySource = new ConcurrentHashMap<>();
  private final AtomicLong remainingBytes;

  /** Keeps the compiler from removing the reads of {@link #prefetchLinks}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  LinkIndex(long maxBytes) {
    remainingBytes = new AtomicLong(maxBytes);
  }

  /**
   * Loads the slots and entries of the patients of {@code facts} into the processor's cache. A
   * lookup waits for two dependent misses, whereas those of these loops overlap.
   */
  void prefetchLinks(List<Fact> facts) {
    var stripes = new Stripe[facts.size()];
    long[] hashes = new long[facts.size()];
    int count = 0;
    for (Fact fact : facts) {
      Stripe[] sourceStripes = stripesBySource.get(fact.getSourceId());
      if (sourceStripes != null) {
        byte[] key = fact.getPatientId().getBytes(UTF_8);
        hashes[count] = computeHash(key, 0, key.length);
        stripes[count] = selectStripe(sourceStripes, hashes[count]);
        count++;
      }
    }
    int[] offsets = new int[count];
    for (int index = 0; index < count; index++) {
      offsets[index] = stripes[index].peekSlot(hashes[index]);
    }
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += stripes[index].peekEntry(offsets[index]);
    }
    prefetchedSum = sum;
  }

  /** Returns null if the identifier is not indexed, or its latest link is after {@code asOf}. */
  @Nullable String findMemberId(String sourceId, String patientId, long asOf) {
    Stripe[] stripes = stripesBySource.get(sourceId);
    if (stripes == null) {
      return null;
    }
    byte[] key = patientId.getBytes(UTF_8);
    long hash = computeHash(key, 0, key.length);
    return selectStripe(stripes, hash).findMemberId(hash, key, asOf);
  }

  /** Returns true only if the identifier has never been linked, once every link has been put. */
  boolean isAbsent(String sourceId, String patientId) {
    Stripe[] stripes = stripesBySource.get(sourceId);
    byte[] key = patientId.getBytes(UTF_8);
    long hash = computeHash(key, 0, key.length);
    return stripes == null ? !isBudgetSpent() : selectStripe(stripes, hash).isAbsent(hash, key);
  }

  boolean isBudgetSpent() {
    return remainingBytes.get() < 0;
  }

  /**
   * Records a link unless a later one is indexed. The state machine must call this for every link
   * before readers can see it, so that a reader's older link never replaces it.
   */
  void put(String sourceId, String patientId, String memberId, long systemTime) {
    Stripe[] stripes = stripesBySource.computeIfAbsent(sourceId, _ -> createStripes());
    if (stripes == null) {
      return;
    }
    byte[] key = patientId.getBytes(UTF_8);
    long hash = computeHash(key, 0, key.length);
    selectStripe(stripes, hash).put(hash, key, memberId.getBytes(UTF_8), systemTime);
  }

  /** Returns null once the budget is spent, which is permanent. */
  private Stripe @Nullable [] createStripes() {
    if (isBudgetSpent() || remainingBytes.addAndGet(-EMPTY_SOURCE_BYTES) < 0) {
      return null;
    }
    var stripes = new Stripe[STRIPES_PER_SOURCE];
    Arrays.setAll(stripes, _ -> new Stripe());
    return stripes;
  }

  private static Stripe selectStripe(Stripe[] stripes, long hash) {
    return stripes[(int) (hash >>> 28) & (STRIPES_PER_SOURCE - 1)];
  }

  private static long computeHash(byte[] bytes, int start, int length) {
    long hash = 0;
    for (int i = start; i < start + length; i++) {
      hash = (hash ^ bytes[i]) * 0x9E3779B97F4A7C15L;
    }
    return hash;
  }

  /** Entries (system time, two lengths, patient id, member id) and an open-addressing table. */
  private final class Stripe {
    private static final int HEADER_BYTES = Long.BYTES + 2;
    private static final int TYPICAL_ENTRY_BYTES = 28;
    private static final int MAX_ID_BYTES = 255;
    private static final long HIDDEN = Long.MAX_VALUE;

    // Offset zero marks an empty slot.
    private ByteBuffer entries = ByteBuffer.allocate(1).position(1);
    private int[] offsets = new int[2];
    private int entryCount;

    /** Permanent: after a refused link, an older one of that identifier must be refused too. */
    private boolean full;

    /** Takes no lock, so the result may be outdated. */
    int peekSlot(long hash) {
      int[] slots = offsets;
      return slots[getFirstSlot(hash, slots.length)];
    }

    /** Reads both ends of a typical entry, without a lock. */
    int peekEntry(int offset) {
      byte[] bytes = entries.array();
      int last = bytes.length - 1;
      return bytes[Math.min(offset, last)] + bytes[Math.min(offset + TYPICAL_ENTRY_BYTES, last)];
    }

    synchronized @Nullable String findMemberId(long hash, byte[] key, long asOf) {
      int offset = offsets[findSlot(hash, key)];
      if (offset == 0 || entries.getLong(offset) == HIDDEN || entries.getLong(offset) > asOf) {
        return null;
      }
      int memberIdLength = Byte.toUnsignedInt(entries.get(offset + Long.BYTES + 1));
      return new String(entries.array(), offset + HEADER_BYTES + key.length, memberIdLength, UTF_8);
    }

    synchronized boolean isAbsent(long hash, byte[] key) {
      return !full && offsets[findSlot(hash, key)] == 0;
    }

    synchronized void put(long hash, byte[] key, byte[] memberId, long systemTime) {
      int replaced = offsets[findSlot(hash, key)];
      if (replaced != 0) {
        if (entries.getLong(replaced) >= systemTime) {
          return;
        }
        // Hides the entry from every reader in case its successor is refused.
        entries.putLong(replaced, HIDDEN);
      }
      full =
          full
              || Math.max(key.length, memberId.length) > MAX_ID_BYTES
              || !ensureCapacity(HEADER_BYTES + key.length + memberId.length);
      if (!full) {
        offsets[findSlot(hash, key)] = entries.position();
        entryCount += replaced == 0 ? 1 : 0;
        entries.putLong(systemTime).put((byte) key.length).put((byte) memberId.length);
        entries.put(key).put(memberId);
      }
    }

    private boolean ensureCapacity(int entryBytes) {
      if (entries.remaining() < entryBytes) {
        int addedBytes = entries.capacity() / 4 + entryBytes;
        if (remainingBytes.addAndGet(-addedBytes) < 0) {
          return false;
        }
        entries = ByteBuffer.allocate(entries.capacity() + addedBytes).put(entries.flip());
      }
      if (2 * entryCount >= offsets.length) {
        if (remainingBytes.addAndGet((long) -Integer.BYTES * offsets.length) < 0) {
          return false;
        }
        doubleSlotCount();
      }
      return true;
    }

    private void doubleSlotCount() {
      int[] previous = offsets;
      offsets = new int[2 * previous.length];
      for (int offset : previous) {
        if (offset != 0) {
          int slot =
              getFirstSlot(
                  computeHash(entries.array(), offset + HEADER_BYTES, getKeyLength(offset)),
                  offsets.length);
          while (offsets[slot] != 0) {
            slot = (slot + 1) & (offsets.length - 1);
          }
          offsets[slot] = offset;
        }
      }
    }

    private int findSlot(long hash, byte[] key) {
      int slot = getFirstSlot(hash, offsets.length);
      while (offsets[slot] != 0 && !hasKey(offsets[slot], key)) {
        slot = (slot + 1) & (offsets.length - 1);
      }
      return slot;
    }

    private static int getFirstSlot(long hash, int slotCount) {
      return (int) (((hash >>> 32) * slotCount) >>> 32);
    }

    private int getKeyLength(int offset) {
      return Byte.toUnsignedInt(entries.get(offset + Long.BYTES));
    }

    private boolean hasKey(int offset, byte[] key) {
      int start = offset + HEADER_BYTES;
      return Arrays.equals(
          entries.array(), start, start + getKeyLength(offset), key, 0, key.length);
    }
  }
}
