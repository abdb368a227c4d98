package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;

/** Links a new segment into an archive that keeps {@code retentionWeeks}. */
record SegmentWriter(Archive archive, int retentionWeeks) {
  /**
   * Writes {@code entries} and the new head, which it returns. The segment gets {@code checkpoint}
   * if that is new and the archive has all of its entries. Fails unless {@code head} is still the
   * archive's.
   */
  ArchiveHead writeSegment(
      ArchiveHead head, List<ArchiveEntry> entries, ArchiveCheckpoint checkpoint)
      throws IOException {
    ArchiveHead stored = archive.findHead().orElse(ArchiveHead.getDefaultInstance());
    if (!stored.getSegmentName().equals(head.getSegmentName())) {
      throw stored.getLastSystemTime() >= head.getLastSystemTime()
          ? new SupersededHeadException()
          : new IOException("its head was removed, or replaced by an earlier one");
    }
    ArchiveEntry last = entries.getLast();
    int generation = Generations.computeNumber(last.getSystemTime());
    String name = Archive.createSegmentName(last.getSystemTime());
    var segment =
        ArchiveSegment.newBuilder()
            .setPreviousName(head.getSegmentName())
            .setPreviousAccessChange(head.getLastAccessChange())
            .addAllEntries(entries);
    var next =
        head.toBuilder()
            .setFormatVersion(Archive.FORMAT_VERSION)
            .setSegmentName(name)
            .setLastIndex(last.getIndex())
            .setLastSystemTime(last.getSystemTime());
    if (head.getLastIndex() != 0 && head.getLastIndex() != entries.getFirst().getIndex()) {
      next.setGapEndTime(entries.getFirst().getSystemTime());
    }
    Generations.addSegment(next, generation, entries.getFirst().getIndex());
    for (long systemTime :
        AccessChanges.extractChanges(entries).tailMap(head.getLastSystemTime() + 1).keySet()) {
      next.getLastAccessChangeBuilder().setSegmentName(name).setSystemTime(systemTime);
    }
    for (ArchiveEntry entry : entries) {
      ByteString topology = EntryControl.parseFrom(entry.getControl()).getTopology();
      if (!topology.isEmpty()) {
        next.setTopology(
            ByteString.copyFrom(
                Topology.decode(topology.toByteArray())
                    .withEntryTime(entry.getSystemTime())
                    .encode()));
      }
    }
    if (checkpoint.getSystemTime() > head.getCheckpointSystemTime()
        && checkpoint.getMinIndex() >= head.getFirstIndex()
        && checkpoint.getIndex() <= last.getIndex()
        && Generations.isRetained(head, checkpoint)) {
      segment.setCheckpoint(checkpoint);
      next.setCheckpointSystemTime(checkpoint.getSystemTime())
          .addCheckpointsBuilder()
          .setSegmentName(name)
          .setSystemTime(checkpoint.getSystemTime())
          .setGeneration(checkpoint.getGeneration())
          .setMinIndex(checkpoint.getMinIndex())
          .setIsVerified(true);
      Generations.removeExpired(next, retentionWeeks);
    }
    archive.writeSegment(name, segment.setHead(next).build());
    if (!head.getSegmentName().isEmpty() && !archive.hasObjectsOf(head)) {
      throw new IOException("its earlier objects were removed");
    }
    archive.writeHead(next.build());
    return next.build();
  }
}
