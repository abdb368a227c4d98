package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;

/**
 * An upper bound on the system time of each member's last change. Hash collisions and restarts only
 * raise a bound, so replicas may differ in it. Not thread-safe.
 */
final class ChangeTimes {
  private static final int SLOT_COUNT = 2048;

  private final long[] times = new long[SLOT_COUNT];

  /** Changes before this instance's first one are unknown. */
  private long firstChangeTime = Long.MAX_VALUE;

  /** Changes of different members may arrive out of order. */
  void recordChange(byte[] memberKey, long systemTime) {
    firstChangeTime = Math.min(firstChangeTime, systemTime);
    int slot = findSlot(memberKey);
    times[slot] = Math.max(times[slot], systemTime);
  }

  long getLastRecorded(byte[] memberKey) {
    return times[findSlot(memberKey)];
  }

  boolean isUnchangedSince(byte[] memberKey, long systemTime) {
    return firstChangeTime <= systemTime && getLastRecorded(memberKey) <= systemTime;
  }

  private static int findSlot(byte[] memberKey) {
    return Keys.getSlot(ByteSpan.of(memberKey).hashCode(), SLOT_COUNT);
  }
}
