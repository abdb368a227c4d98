package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.storage.ByteCache;
import org.jspecify.annotations.Nullable;

/**
 * The serialized profiles of visited members. It holds only committed rows, so no result depends on
 * it. Thread-safe.
 */
final class ProfileCache {
  /** No profile is empty, since it has its member's id. */
  private static final byte[] REMOVED = new byte[0];

  private final ByteCache cache;
  private long lastWriteTime;

  ProfileCache(long maxBytes) {
    cache = new ByteCache(maxBytes, 1);
  }

  byte @Nullable [] findProfile(byte[] memberKey) {
    byte[] profile = cache.get(memberKey, true);
    return profile == null || profile.length == 0 ? null : profile;
  }

  /** Adds a row that was read after the commit of every slice up to {@code committedTime}. */
  synchronized void addProfile(byte[] memberKey, long committedTime, byte[] profile) {
    if (lastWriteTime <= committedTime) {
      cache.put(memberKey, profile);
    }
  }

  /** Must precede the commit of a new profile. */
  synchronized void recordWrite(byte[] memberKey, long systemTime) {
    lastWriteTime = systemTime;
    if (findProfile(memberKey) != null) {
      cache.put(memberKey, REMOVED);
    }
  }
}
