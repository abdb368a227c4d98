package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.state.ConfigurationFiles;
import com.cireda.ledger.log.state.Segment;
import com.cireda.ledger.log.state.SnapshotFile;
import com.cireda.ledger.log.state.TermFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verified content of Ratis's directory. Reading it changes no file.
 *
 * @param snapshot the newest intact one; null if the log is empty
 */
record StoredLog(
    Path groupDirectory,
    List<SegmentScan> segments,
    @Nullable SnapshotFile snapshot,
    boolean hasIntactTerm) {
  private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);
  static final String SEGMENT_DIRECTORY = "current";
  private static final String SNAPSHOT_DIRECTORY = "sm";

  /**
   * Reads every file of the log in {@code groupDirectory}.
   *
   * @throws DamagedLogException if cutting off the end of the last segment does not give a log
   */
  static StoredLog readLog(Path groupDirectory) throws IOException, DamagedLogException {
    Path segmentDirectory = groupDirectory.resolve(SEGMENT_DIRECTORY);
    var segments = new ArrayList<SegmentScan>();
    for (Segment segment : Segment.listSegments(segmentDirectory)) {
      segments.add(SegmentScan.scanSegment(segment));
    }
    List<SnapshotFile> snapshots =
        SnapshotFile.listSnapshots(groupDirectory.resolve(SNAPSHOT_DIRECTORY));
    var log =
        new StoredLog(
            groupDirectory,
            segments,
            findIntactSnapshot(snapshots),
            new TermFile(segmentDirectory).isIntact());
    if (!snapshots.isEmpty()
        && !snapshots.getLast().equals(log.snapshot)
        && !log.canReplayThrough(snapshots.getLast().index())) {
      throw new DamagedLogException(snapshots.getLast().file() + " is damaged");
    }
    log.checkContinuity();
    return log;
  }

  private static @Nullable SnapshotFile findIntactSnapshot(List<SnapshotFile> snapshots)
      throws IOException {
    for (SnapshotFile candidate : snapshots.reversed()) {
      if (candidate.readState().isPresent()) {
        return candidate;
      }
    }
    return null;
  }

  private boolean canReplayThrough(long index) {
    return !segments.isEmpty()
        && segments.getFirst().segment().firstIndex() <= getSnapshotIndex() + 1
        && getLastIndex() >= index;
  }

  private void checkContinuity() throws DamagedLogException {
    List<SegmentScan> needed = segments.stream().filter(scan -> !isObsolete(scan)).toList();
    for (int i = 0; i < needed.size(); i++) {
      SegmentScan scan = needed.get(i);
      long firstIndex = scan.segment().firstIndex();
      if (i == 0
          ? firstIndex > getSnapshotIndex() + 1
          : firstIndex != needed.get(i - 1).lastValidIndex() + 1) {
        throw new DamagedLogException(
            "the part of the log before " + scan.segment().file() + " is missing");
      }
      if (i < needed.size() - 1
          && (scan.ending() != SegmentScan.Ending.CLEAN || scan.segment().isOpen())) {
        throw new DamagedLogException(scan.describeDamage());
      }
    }
  }

  /** A crash can leave segments that the snapshot has replaced. */
  private boolean isObsolete(SegmentScan scan) {
    return scan.segment().lastIndex().orElse(scan.lastValidIndex()) < getSnapshotIndex();
  }

  private long getSnapshotIndex() {
    return snapshot == null ? -1 : snapshot.index();
  }

  long getLastIndex() {
    return Math.max(
        getSnapshotIndex(), segments.isEmpty() ? -1 : segments.getLast().lastValidIndex());
  }

  long getLastTerm() {
    return segments.stream()
        .mapToLong(SegmentScan::lastTerm)
        .reduce(snapshot == null ? 0 : snapshot.term(), Math::max);
  }

  SegmentScan.Ending getEnding() {
    return segments.isEmpty() ? SegmentScan.Ending.CLEAN : segments.getLast().ending();
  }

  /** Whether the log ends as that of a running voter does, with entries in an open segment. */
  boolean hasOpenEntries() {
    return !segments.isEmpty()
        && segments.getLast().segment().isOpen()
        && segments.getLast().lastTerm() > 0;
  }

  /**
   * Leaves only intact, synced files, without the damaged end of the last segment.
   *
   * @return whether they name the log's voters
   */
  boolean repairFiles() throws IOException {
    Path segmentDirectory = Files.createDirectories(groupDirectory.resolve(SEGMENT_DIRECTORY));
    Path snapshotDirectory = Files.createDirectories(groupDirectory.resolve(SNAPSHOT_DIRECTORY));
    new TermFile(segmentDirectory).repairFile(getLastTerm());
    boolean hasVoters =
        new ConfigurationFiles(segmentDirectory)
            .repairFiles(
                segments.stream().flatMap(scan -> scan.configurations().stream()).toList(),
                getSnapshotIndex());
    for (SnapshotFile stored : SnapshotFile.listSnapshots(snapshotDirectory)) {
      if (stored.index() > getSnapshotIndex()) {
        LOG.warn("{} is damaged; the log is replayed from the previous snapshot", stored.file());
        stored.deleteFiles();
      }
    }
    if (snapshot != null) {
      snapshot.writeState(snapshot.requireState());
    }
    for (SegmentScan scan : segments) {
      if (scan.lastValidIndex() < getSnapshotIndex()) {
        Files.delete(scan.segment().file());
      } else if (scan.segment().isOpen() || scan.ending() != SegmentScan.Ending.CLEAN) {
        scan.rewriteIntactPart();
      }
    }
    DurableFiles.syncPath(segmentDirectory);
    return hasVoters;
  }
}
