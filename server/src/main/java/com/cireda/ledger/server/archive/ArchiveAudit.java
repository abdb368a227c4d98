package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import java.io.IOException;
import java.time.Duration;

/** Reads the objects that a restore to the archive's end needs, at a limited rate. */
final class ArchiveAudit {
  private static final long BYTES_PER_SECOND = 1 << 20;
  private static final Duration OBJECT_DELAY = Duration.ofMillis(50);

  private ArchiveAudit() {}

  /** Throws a {@link DamagedObjectException} for the first damaged one. */
  static void auditObjects(Archive archive, ArchiveHead head, ArchiveClock clock)
      throws IOException, InterruptedException {
    ArchiveHead.Checkpoint latest = head.getCheckpointsList().getLast();
    for (String name = head.getSegmentName(); !name.isEmpty(); ) {
      ArchiveSegment segment = archive.readSegment(name);
      pauseAfter(segment.getSerializedSize(), clock);
      name =
          segment.getEntries(0).getIndex() <= latest.getMinIndex() ? "" : segment.getPreviousName();
    }
    for (String partName :
        RestorePlan.listPartNames(archive.readSegment(latest.getSegmentName()).getCheckpoint())) {
      pauseAfter(archive.readObject(partName).length, clock);
    }
  }

  private static void pauseAfter(long byteCount, ArchiveClock clock) throws InterruptedException {
    clock.sleep(OBJECT_DELAY.plus(Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND)));
  }
}
