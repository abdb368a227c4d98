package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.HistoryVisitor;
import com.cireda.ledger.engine.storage.Keys;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refills the heads of a partition that has just opened with the members of its latest syncs. The
 * latest events are thus the heads' checkpoint, which costs no write (journal/restart.md).
 */
public final class HeadPreloader implements HistoryVisitor {
  /** How far back a member's last sync and package are looked for. */
  private static final int MAX_EVENTS_PER_MEMBER = 3;

  /** Visiting this many rows costs as much as reading one head when it is needed. */
  private static final int ROWS_PER_HEAD = 8;

  private static final int MAX_REMAINING_ROW_COUNT = 4096;

  private static final class Progress {
    /** The latest event, until a sync shows that the member is worth caching. */
    @Nullable FlatEvent uncachedHead;

    int eventCount;
    boolean hasPackage;
  }

  private final Heads heads;
  private final PendingMembers pending;
  private final Map<ByteBuffer, Progress> progressByMember = new HashMap<>();
  private int remainingRowCount = MAX_REMAINING_ROW_COUNT;
  private long remainingBytes;

  public HeadPreloader(Heads heads, PendingMembers pending, long cacheBytes) {
    this.heads = heads;
    this.pending = pending;
    remainingBytes = cacheBytes / 2;
  }

  @Override
  public Step visitRow(byte[] memberKey, Supplier<byte[]> value) {
    if (remainingRowCount-- <= 0 || remainingBytes <= 0) {
      return Step.STOP;
    }
    Progress progress =
        progressByMember.computeIfAbsent(ByteBuffer.wrap(memberKey), _ -> new Progress());
    if (!isComplete(progress)) {
      addEvent(memberKey, value.get(), progress);
    }
    return isComplete(progress) ? Step.NEXT_ID : Step.NEXT_ROW;
  }

  private static boolean isComplete(Progress progress) {
    return progress.hasPackage || progress.eventCount == MAX_EVENTS_PER_MEMBER;
  }

  private void addEvent(byte[] memberKey, byte[] row, Progress progress) {
    FlatEvent event = FlatEvent.of(row);
    progress.hasPackage = event.hasPackage();
    if (progress.eventCount++ == 0) {
      progress.uncachedHead = event;
    } else if (event.hasPackage()) {
      heads.addEarlierEvent(memberKey, event);
      remainingBytes -= row.length;
    }
    if (progress.uncachedHead != null && event.deviceId().getLength() > 0) {
      boolean isPending = pending.contains(Keys.decodeId(memberKey));
      heads.addLoadedHead(memberKey, 0, Heads.Head.of(progress.uncachedHead, isPending));
      progress.uncachedHead = null;
      remainingBytes -= row.length;
      remainingRowCount = Math.min(MAX_REMAINING_ROW_COUNT, remainingRowCount + ROWS_PER_HEAD);
    }
  }
}
