package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.Keys;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import java.util.concurrent.atomic.AtomicLongArray;

/** The members without a probable match, so that their repeated syncs read no store. */
final class UnmatchedMemberCache {

  private static final int SLOT_COUNT = 1 << 18;

  /** {@code slots} are those of the keys whose change can give the member a match. */
  private static final class Check {
    final long systemTime;
    final int[] slots;

    Check(long systemTime, int[] slots) {
      this.systemTime = systemTime;
      this.slots = slots;
    }
  }

  private final Cache<String, Check> checks;

  /** By the hash of a key, the system time of its last change. */
  private final AtomicLongArray changeTimes = new AtomicLongArray(SLOT_COUNT);

  private final long openedAt;

  UnmatchedMemberCache(long openedAt, long maxMemberCount) {
    checks = CacheBuilder.newBuilder().maximumSize(maxMemberCount).build();
    this.openedAt = openedAt;
  }

  boolean contains(String memberId, long asOf) {
    Check check = checks.getIfPresent(memberId);
    if (check == null || check.systemTime > asOf || check.systemTime < openedAt) {
      return false;
    }
    for (int slot : check.slots) {
      if (changeTimes.get(slot) > check.systemTime) {
        return false;
      }
    }
    return true;
  }

  void addMember(String memberId, Iterable<String> keys, long asOf) {
    int[] slots = Streams.stream(keys).mapToInt(UnmatchedMemberCache::getSlot).toArray();
    checks
        .asMap()
        .merge(
            memberId,
            new Check(asOf, slots),
            (stored, added) -> stored.systemTime > added.systemTime ? stored : added);
  }

  void invalidateKey(String key, long systemTime) {
    changeTimes.set(getSlot(key), systemTime);
  }

  private static int getSlot(String key) {
    return Keys.getSlot(key.hashCode(), SLOT_COUNT);
  }
}
