package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of all that apply needs for an ordinary sync. No result depends on its content.
 * Only syncs and {@link #addLoadedHead} add members, so background work evicts none. Thread-safe.
 */
final class Heads {
  /** A member's latest event. It is pending only if {@code mayBePending}. */
  record Head(FlatEvent latest, boolean mayBePending) {}

  /**
   * By member: a pending mark and the latest event. By member and time: an earlier event whose
   * package a device may still cite. By device, with a second terminator: its cursor.
   */
  private final ByteCache cache;

  private final ChangeTimes changeTimes = new ChangeTimes();

  Heads(long cacheBytes) {
    cache = new ByteCache(cacheBytes, 1);
  }

  @Nullable Head findHead(byte[] memberKey) {
    byte[] head = cache.get(memberKey, true);
    return head == null
        ? null
        : new Head(FlatEvent.of(new ByteSpan(head, 1, head.length)), head[0] != 0);
  }

  @Nullable FlatEvent findEarlierEvent(byte[] eventKey) {
    Head head = findHead(eventKey);
    return head == null ? null : head.latest();
  }

  /** Replaces {@code previous}, which stays citable if {@code keepsPrevious}. */
  synchronized void putHead(
      byte[] memberKey,
      long systemTime,
      ByteSpan event,
      FlatEvent previous,
      boolean keepsPrevious) {
    changeTimes.recordChange(memberKey, systemTime);
    if (keepsPrevious && previous.hasPackage()) {
      cache.put(Keys.append(memberKey, previous.systemTime()), encodeHead(previous.bytes(), false));
    }
    cache.put(memberKey, encodeHead(event, false));
  }

  /** Records an event that no sync produced. */
  synchronized void replaceHead(byte[] memberKey, long systemTime, ByteSpan event) {
    changeTimes.recordChange(memberKey, systemTime);
    Head head = findHead(memberKey);
    if (head != null) {
      putHead(memberKey, systemTime, event, head.latest(), true);
    }
  }

  /** Adds a head that was read after the commit of every slice up to {@code committedTime}. */
  synchronized void addLoadedHead(byte[] memberKey, long committedTime, Head head) {
    if (changeTimes.getLastRecorded(memberKey) <= committedTime) {
      cache.put(memberKey, encodeHead(head.latest().bytes(), head.mayBePending()));
    }
  }

  void addEarlierEvent(byte[] memberKey, FlatEvent event) {
    cache.put(Keys.append(memberKey, event.systemTime()), encodeHead(event.bytes(), false));
  }

  synchronized void recordFacts(byte[] holderKey, long systemTime, boolean becamePending) {
    changeTimes.recordChange(holderKey, systemTime);
    if (becamePending) {
      cache.replaceFirstByte(holderKey, (byte) 1);
    }
  }

  void clearPendingMark(byte[] memberKey) {
    cache.replaceFirstByte(memberKey, (byte) 0);
  }

  /** Returns false also when that is not known. */
  synchronized boolean isUnchangedSince(byte[] memberKey, long systemTime) {
    return changeTimes.isUnchangedSince(memberKey, systemTime);
  }

  OptionalLong findCursor(byte[] deviceKey) {
    byte[] cursor = cache.get(Keys.getSuccessor(deviceKey), true);
    return cursor == null ? OptionalLong.empty() : OptionalLong.of(Keys.decodeNumber(cursor));
  }

  void putCursor(byte[] deviceKey, long cursor) {
    cache.put(Keys.getSuccessor(deviceKey), Keys.encode(cursor));
  }

  private static byte[] encodeHead(ByteSpan event, boolean isPending) {
    byte[] head = new byte[1 + event.getLength()];
    head[0] = (byte) (isPending ? 1 : 0);
    System.arraycopy(event.data(), event.start(), head, 1, event.getLength());
    return head;
  }
}
