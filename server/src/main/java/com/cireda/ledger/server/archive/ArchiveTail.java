package com.cireda.ledger.server.archive;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.server.archive.wire.AccessChange;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.service.transaction.Registers;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a restore: the archived ones up to the plan's time, an empty one at exactly that
 * time, and then the given changes at their own times. It follows the registers that hold devices'
 * cursors. The others hold indexes, of which a condition needs only an upper bound.
 */
final class ArchiveTail implements LogTail {
  /** A round must fit into a partition's queue, because its imports wait for the round's end. */
  private static final int MAX_ROUND_ENTRY_COUNT = 256;

  /** Reads the entries of one segment. */
  interface SegmentReader {
    List<ArchiveEntry> readEntries() throws IOException;
  }

  private final long endTime;
  private final long checkpointIndex;
  private final long maxChangeTime;
  private final Iterator<SegmentReader> segments;
  private final Iterator<AccessChange> appendedChanges;
  private final Map<String, Long> registers;
  private final Queue<ArchiveEntry> unread = new ArrayDeque<>();
  private Position position;

  /**
   * Continues after {@code start}, or at the first of the entries.
   *
   * @param state the log's at the checkpoint
   */
  ArchiveTail(
      Position start,
      LogState state,
      List<SegmentReader> segments,
      long endTime,
      List<AccessChange> appendedChanges) {
    position = start;
    this.segments = segments.iterator();
    this.appendedChanges = appendedChanges.iterator();
    this.endTime = endTime;
    checkpointIndex = state.index();
    registers = new HashMap<>(state.registers());
    // A change after a jump of the clock must not move the restored cluster's time.
    maxChangeTime =
        TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) + state.clockOffsetMicros();
  }

  /** Returns an empty list only after the last entry. */
  @Override
  public List<CommittedEntry> poll(Duration timeout) {
    var round = new ArrayList<CommittedEntry>();
    try {
      for (ArchiveEntry entry = readEntry();
          entry != null;
          entry = round.size() < MAX_ROUND_ENTRY_COUNT ? unread.poll() : null) {
        position = new Position(entry.getIndex(), entry.getSystemTime());
        if (entry.getIndex() > checkpointIndex) {
          updateCursor(entry);
        }
        round.add(ArchiveEntries.decodeEntry(entry));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return round;
  }

  /** Returns the position of the last entry that was polled. */
  Position getPosition() {
    return position;
  }

  Map<String, Long> getRegisters() {
    return registers;
  }

  @Override
  public void close() {}

  private @Nullable ArchiveEntry readEntry() throws IOException {
    while (unread.isEmpty() && segments.hasNext()) {
      segments.next().readEntries().stream()
          .filter(entry -> entry.getIndex() > position.index() && entry.getSystemTime() <= endTime)
          .forEach(unread::add);
    }
    if (!unread.isEmpty()) {
      return unread.remove();
    }
    var entry = ArchiveEntry.newBuilder().setIndex(position.index() + 1).setAdmitted(true);
    if (position.systemTime() < endTime) {
      return entry.setSystemTime(endTime).build();
    }
    if (!appendedChanges.hasNext()) {
      return null;
    }
    AccessChange change = appendedChanges.next();
    return entry
        .setSystemTime(
            Math.max(position.systemTime() + 1, Math.min(change.getSystemTime(), maxChangeTime)))
        .setBroadcast(change.getChange())
        .build();
  }

  private void updateCursor(ArchiveEntry entry) throws IOException {
    for (ByteString slice : entry.getSlicesMap().values()) {
      DeviceSync sync = Slice.parseFrom(slice).getDeviceSync();
      if (sync.getFirstSequence() != 0) {
        registers.put(Registers.formatCursor(sync.getDeviceId()), sync.getAcknowledgedThrough());
      }
    }
  }
}
