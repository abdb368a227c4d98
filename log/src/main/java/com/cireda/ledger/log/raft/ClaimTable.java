package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.Claims;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The keys that the entries of one leader's term have recently claimed. It has a fixed size and is
 * not replicated: whatever it has forgotten or never seen counts as a conflict.
 *
 * <p>Grants are numbered, because an entry's index is unknown until it is appended. Conflicts are
 * symmetric, so entries may be appended in another order than that of their grants. Thread-safe.
 */
final class ClaimTable {
  /**
   * About 1% of the heap, and at most 64 MiB. Under 1% of batches of 2,000 keys conflict falsely
   * when four keys per bucket have been claimed since their read.
   */
  static final int DEFAULT_BUCKET_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (12 << 10), 1 << 16, 1 << 19);

  private static final int SLOTS_PER_BUCKET = 16;
  private static final int MAX_READ_INDEX_COUNT = 1 << 16;

  // A slot is a grant's number, then a fingerprint of its key, then whether the claim is shared.
  private static final int TAG_BITS = 24;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final long SHARED = 1;

  /** Each bucket is ordered newest first, so an evicted claim is older than all that remain. */
  private final long[] slots;

  /** By log index, the number through which every grant's entry is at or before that index. */
  private final NavigableMap<Long, Long> visibleGrants = new TreeMap<>();

  /** The indexes of grants that completed before an earlier one. */
  private final Map<Long, Long> completedIndexes = new HashMap<>();

  private long lastGrant;

  /** {@code startIndex} is at or after every entry of earlier terms. */
  ClaimTable(int bucketCount, long startIndex) {
    slots = new long[bucketCount * SLOTS_PER_BUCKET];
    visibleGrants.put(startIndex, 0L);
  }

  /** Returns the number of a grant, which the caller must complete, or nothing on a conflict. */
  synchronized OptionalLong tryGrant(Claims claims) {
    Map.Entry<Long, Long> visible = visibleGrants.floorEntry(claims.readIndex());
    if (visible == null
        || hasConflict(claims.exclusiveKeys(), 0, visible.getValue())
        || hasConflict(claims.sharedKeys(), SHARED, visible.getValue())) {
      return OptionalLong.empty();
    }
    lastGrant++;
    insertKeys(claims.exclusiveKeys(), 0);
    insertKeys(claims.sharedKeys(), SHARED);
    return OptionalLong.of(lastGrant);
  }

  /** Records that the entry of {@code grant} is at or before {@code index}, or in no log. */
  synchronized void completeGrant(long grant, long index) {
    completedIndexes.put(grant, index);
    long next = visibleGrants.lastEntry().getValue() + 1;
    for (Long nextIndex; (nextIndex = completedIndexes.remove(next)) != null; next++) {
      visibleGrants.put(Math.max(nextIndex, visibleGrants.lastKey()), next);
      if (visibleGrants.size() > MAX_READ_INDEX_COUNT) {
        visibleGrants.pollFirstEntry();
      }
    }
  }

  private boolean hasConflict(long[] keys, long mode, long visibleGrant) {
    for (long key : keys) {
      int slot = findBucket(key);
      int end = slot + SLOTS_PER_BUCKET;
      // Exclusive claims of the key differ by 0, and shared ones by 1.
      long maxDifference = SHARED - mode;
      while (slots[slot] >>> TAG_BITS > visibleGrant) {
        if (((slots[slot] & TAG_MASK) ^ computeTag(key, 0)) <= maxDifference || ++slot == end) {
          return true;
        }
      }
    }
    return false;
  }

  private void insertKeys(long[] keys, long mode) {
    for (long key : keys) {
      int first = findBucket(key);
      long tag = computeTag(key, mode);
      // Replaces an earlier claim of the key, so that a hot key cannot fill its bucket.
      int shiftedCount = 0;
      while (shiftedCount < SLOTS_PER_BUCKET - 1
          && (slots[first + shiftedCount] & TAG_MASK) != tag) {
        shiftedCount++;
      }
      System.arraycopy(slots, first, slots, first + 1, shiftedCount);
      slots[first] = lastGrant << TAG_BITS | tag;
    }
  }

  private int findBucket(long key) {
    return (int) (((key >>> 32) * (slots.length / SLOTS_PER_BUCKET)) >>> 32) * SLOTS_PER_BUCKET;
  }

  private static long computeTag(long key, long mode) {
    return (key << 1 | mode) & TAG_MASK;
  }
}
