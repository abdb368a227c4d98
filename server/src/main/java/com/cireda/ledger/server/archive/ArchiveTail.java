package com.cireda.ledger.server.archive;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.service.Registers;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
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
import org.jspecify.annotations.Nullable;

/**
 * The entries of a restore: the archived ones up to the plan's time, an empty one at exactly that
 * time, and then the given changes. It follows the registers that hold devices' cursors. The others
 * hold indexes, of which a condition needs only an upper bound.
 */
final class ArchiveTail implements LogTail {
  /** A round must fit into a partition's queue, because its imports wait for the round's end. */
  private static final int MAX_ROUND_ENTRY_COUNT = 256;

  private final Archive archive;
  private final long endTime;
  private final long checkpointIndex;
  private final Iterator<String> segmentNames;
  private final Iterator<CatalogChange> appendedChanges;
  private final Map<String, Long> registers;
  private final Queue<ArchiveEntry> unread = new ArrayDeque<>();
  private Position position = new Position(0, 0);

  ArchiveTail(Archive archive, RestorePlan plan, List<CatalogChange> appendedChanges) {
    this.archive = archive;
    this.appendedChanges = appendedChanges.iterator();
    endTime = plan.systemTime();
    checkpointIndex = plan.checkpoint().getIndex();
    segmentNames = plan.segmentNames().iterator();
    registers = new HashMap<>(plan.checkpoint().getRegistersMap());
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
    while (unread.isEmpty() && segmentNames.hasNext()) {
      archive.readSegment(segmentNames.next()).getEntriesList().stream()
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
    return appendedChanges.hasNext()
        ? entry
            .setSystemTime(position.systemTime() + 1)
            .setBroadcast(appendedChanges.next().toByteString())
            .build()
        : null;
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
