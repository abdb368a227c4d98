package com.cireda.ledger.engine.partition;

import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.catalog.RoutedFacts;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.rules.SetBits;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.HolderFacts;
import com.google.common.primitives.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The latest changes of each chart that a sync has asked for, with which a gateway validates or
 * extends its cached summary. No stored row depends on it. Thread-safe.
 */
public final class ChartWatches {
  private static final int MAX_MEMBER_COUNT = 20_000;

  /** Bounds the work of an extension, which runs on an event loop. */
  private static final int MAX_MEMBER_BYTES = 4 << 10;

  private static final int QUEUE_ENTRY_BYTES = 64;

  /**
   * Blocks are pushed once, and for this long also to the gateways of the member's other devices.
   */
  private static final long REPEAT_MICROS = TimeUnit.SECONDS.toMicros(10);

  private static final byte[] NO_BYTES = new byte[0];

  /**
   * What a sync's gateway learns about one chart.
   *
   * @param changedAt no fact up to the sync follows it
   * @param blocks a serialized {@code Chart} with every block after {@code completeAfter}
   */
  public record Changes(long changedAt, long completeAfter, ByteSpan blocks) {
    public static Changes ofUnknown(long systemTime) {
      return new Changes(systemTime, systemTime, ByteSpan.EMPTY);
    }
  }

  private static final class Watch {
    long changedAt;
    long completeAfter;
    byte[] blocks = NO_BYTES;
    boolean isQueued;

    Watch(long changedAt) {
      this.changedAt = changedAt;
      completeAfter = changedAt;
    }
  }

  /**
   * In order of insertion: an order of access would rewrite old objects' references in every sync.
   */
  private final SequencedMap<String, Watch> watches = new LinkedHashMap<>();

  /** Has every watch with blocks, oldest first. */
  private final Queue<Watch> queue = new ArrayDeque<>();

  private final long maxBytes;
  private long byteCount;
  private long lastChangeTime;

  ChartWatches(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Must see every append to a chart of this partition. */
  synchronized void recordChange(HolderFacts group, long systemTime) {
    lastChangeTime = Math.max(lastChangeTime, systemTime);
    Watch watch = watches.get(group.getHolder());
    if (watch == null) {
      return;
    }
    // All bits are set if the chart did more than append the block.
    boolean isKept =
        group.getSetBits() != SetBits.ALL && group.getBlock().size() <= MAX_MEMBER_BYTES;
    if (watch.blocks.length + group.getBlock().size() > MAX_MEMBER_BYTES) {
      dropBlocks(watch);
    }
    watch.changedAt = Math.max(watch.changedAt, systemTime);
    if (isKept) {
      addBlock(watch, RoutedFacts.encodeChartSuffix(group, systemTime));
    } else {
      dropBlocks(watch);
    }
  }

  /**
   * Returns a time that no change follows. Every change up to {@code appliedTime} must have been
   * applied.
   */
  public synchronized long watchChart(String memberId, long appliedTime) {
    return getWatch(memberId, appliedTime).changedAt;
  }

  /** Returns {@code rows} and, if {@code slice} asks for it, a row with each member's changes. */
  List<byte[]> addChangeRow(List<byte[]> rows, SyncSlice slice, long systemTime) {
    if (!slice.reportsChartChanges) {
      return rows;
    }
    var row = new WireWriter(32 * slice.memberSyncs.size());
    for (FlatMemberSync sync : slice.memberSyncs) {
      appendChanges(Keys.decodeId(sync.memberKey()), systemTime, row);
    }
    var extended = new ArrayList<>(rows);
    extended.add(row.toByteArray());
    return extended;
  }

  /** Reads the changes of the member at {@code rowIndex} of a slice from its last pushed row. */
  public static Changes readChanges(byte[] changeRow, int rowIndex) {
    var input = new WireReader(ByteSpan.of(changeRow));
    for (int index = 0; ; index++) {
      var changes = new Changes(input.readVarint(), input.readVarint(), input.readBytes());
      if (index == rowIndex) {
        return changes;
      }
    }
  }

  private synchronized void appendChanges(String memberId, long systemTime, WireWriter row) {
    Watch watch = getWatch(memberId, systemTime);
    row.appendVarint(Math.min(systemTime, watch.changedAt));
    row.appendVarint(watch.completeAfter);
    row.appendDelimited(ByteSpan.of(watch.blocks));
    if (watch.blocks.length > 0 && systemTime - watch.changedAt > REPEAT_MICROS) {
      dropBlocks(watch);
    }
  }

  private Watch getWatch(String memberId, long appliedTime) {
    Watch watch = watches.get(memberId);
    if (watch == null) {
      watch = new Watch(Math.max(appliedTime, lastChangeTime));
      watches.put(memberId, watch);
      if (watches.size() > MAX_MEMBER_COUNT) {
        watches.pollFirstEntry();
      }
    }
    return watch;
  }

  private void addBlock(Watch watch, byte[] suffix) {
    watch.blocks = Bytes.concat(watch.blocks, suffix);
    byteCount += suffix.length;
    if (!watch.isQueued) {
      watch.isQueued = queue.add(watch);
      byteCount += QUEUE_ENTRY_BYTES;
    }
    while (byteCount > maxBytes || (!queue.isEmpty() && queue.element().blocks.length == 0)) {
      Watch oldest = queue.remove();
      oldest.isQueued = false;
      byteCount -= QUEUE_ENTRY_BYTES;
      dropBlocks(oldest);
    }
  }

  private void dropBlocks(Watch watch) {
    byteCount -= watch.blocks.length;
    watch.blocks = NO_BYTES;
    watch.completeAfter = watch.changedAt;
  }
}
