package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.MemberEvent;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of all that apply needs for an ordinary sync. No result depends on its content.
 * Only syncs and {@link #addLoadedHead} add members, so background work evicts none. Thread-safe.
 */
public final class Heads {
  /** A member's latest event, whose first byte is 1 if the member may be pending. */
  public record Head(ByteSpan bytes, FlatEvent latest) {
    static Head of(FlatEvent latest, boolean mayBePending) {
      ByteSpan bytes = latest.encodeHead();
      bytes.data()[0] = (byte) (mayBePending ? 1 : 0);
      return new Head(bytes, latest);
    }

    public boolean mayBePending() {
      return bytes.data()[0] != 0;
    }
  }

  /**
   * By member: a pending mark and the latest event. By member and time: an earlier event whose
   * package a device may still cite. By device, with a second terminator: what {@code
   * DeviceSyncRecorder} needs of its last record.
   */
  private final ByteCache cache;

  /**
   * By member: the system time of its chart's last change, and a further byte if that is only an
   * upper bound.
   */
  private final ByteCache appendTimes;

  private final ProfileCache profiles;
  private final ChangeTimes changeTimes = new ChangeTimes();

  public Heads(long cacheBytes) {
    cache = new ByteCache(cacheBytes, 1);
    appendTimes = new ByteCache(cacheBytes / 4, 1);
    profiles = new ProfileCache(cacheBytes / 4);
  }

  ProfileCache getProfiles() {
    return profiles;
  }

  public @Nullable Head findHead(byte[] memberKey) {
    byte[] head = cache.get(memberKey, true);
    return head == null ? null : new Head(ByteSpan.of(head), FlatEvent.of(head));
  }

  public void planPrefetch(byte[] memberKey, ByteCache.Prefetch prefetch) {
    prefetch.addKey(cache, memberKey);
  }

  public @Nullable FlatEvent findEarlierEvent(byte[] eventKey) {
    Head head = findHead(eventKey);
    return head == null ? null : head.latest();
  }

  /** Replaces {@code previous}, which stays citable if {@code keepsPrevious}. */
  public synchronized void putHead(
      byte[] memberKey, long systemTime, ByteSpan event, Head previous, boolean keepsPrevious) {
    changeTimes.recordChange(memberKey, systemTime);
    if (keepsPrevious && previous.latest().hasPackage()) {
      cache.put(Keys.append(memberKey, previous.latest().systemTime()), previous.bytes());
    }
    cache.put(memberKey, event);
  }

  /** Records an event that no sync produced. */
  synchronized void replaceHead(byte[] memberKey, MemberEvent event) {
    long systemTime = event.getSystemTime();
    changeTimes.recordChange(memberKey, systemTime);
    Head head = findHead(memberKey);
    if (head != null) {
      putHead(memberKey, systemTime, FlatEvent.of(event).encodeHead(), head, true);
    }
  }

  /** Adds a head that was read after the commit of every slice up to {@code committedTime}. */
  synchronized void addLoadedHead(byte[] memberKey, long committedTime, Head head) {
    if (changeTimes.getLastRecorded(memberKey) <= committedTime) {
      cache.put(memberKey, head.bytes());
    }
  }

  void addEarlierEvent(byte[] memberKey, FlatEvent event) {
    cache.put(Keys.append(memberKey, event.systemTime()), event.encodeHead());
  }

  /** Returns whether the holder's append time is cached, as it is for a visited member. */
  public synchronized boolean recordFacts(
      byte[] holderKey, long systemTime, boolean isBlind, boolean becamePending) {
    changeTimes.recordChange(holderKey, systemTime);
    if (becamePending) {
      cache.replaceFirstByte(holderKey, (byte) 1);
    }
    boolean isVisited = appendTimes.get(holderKey, false) != null;
    if (isVisited) {
      putAppendTime(holderKey, systemTime, isBlind);
    }
    return isVisited;
  }

  /**
   * Returns a system time that follows or equals every append of the decided slices to the member's
   * chart, or {@link Long#MAX_VALUE}.
   */
  public synchronized long findLastAppendTime(byte[] memberKey) {
    byte[] time = appendTimes.get(memberKey, true);
    return time == null ? Long.MAX_VALUE : Longs.fromByteArray(time);
  }

  /** Whether the decided slices have certainly left a later block in the member's chart. */
  public synchronized boolean hasBlockAfter(byte[] memberKey, long systemTime) {
    byte[] time = appendTimes.get(memberKey, true);
    return time != null && time.length == Long.BYTES && Longs.fromByteArray(time) > systemTime;
  }

  /** Bounds the append time of a member with a new package, so that its renewal needs no read. */
  public synchronized void recordPackage(byte[] memberKey, long systemTime) {
    if (findLastAppendTime(memberKey) == Long.MAX_VALUE) {
      putAppendTime(memberKey, systemTime, /* isExact= */ false);
    }
  }

  /** Adds a time that was read after the commit of every slice up to {@code committedTime}. */
  synchronized void addLoadedAppendTime(byte[] memberKey, long committedTime, long appendTime) {
    if (changeTimes.getLastRecorded(memberKey) <= committedTime) {
      putAppendTime(memberKey, appendTime, /* isExact= */ true);
    }
  }

  private void putAppendTime(byte[] memberKey, long appendTime, boolean isExact) {
    appendTimes.put(
        memberKey,
        Arrays.copyOf(Longs.toByteArray(appendTime), isExact ? Long.BYTES : Long.BYTES + 1));
  }

  public void clearPendingMark(byte[] memberKey) {
    cache.replaceFirstByte(memberKey, (byte) 0);
  }

  /** Returns false also when that is not known. */
  public synchronized boolean isUnchangedSince(byte[] memberKey, long systemTime) {
    return changeTimes.isUnchangedSince(memberKey, systemTime);
  }

  public byte @Nullable [] findDeviceHead(byte[] deviceKey) {
    return cache.get(Keys.getSuccessor(deviceKey), true);
  }

  public void putDeviceHead(byte[] deviceKey, byte[] head) {
    cache.put(Keys.getSuccessor(deviceKey), head);
  }
}
