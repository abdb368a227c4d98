package com.cireda.ledger.log.voter;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a voter's files for a session. Only content that was read can count as damage: an I/O
 * error fails the attempt, and discards nothing that the cluster needs.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  /** Attempts are one second apart. */
  private static final int MAX_FAILED_READ_COUNT = 5;

  private final LogDirectory directory;
  private final CommitMark commitMark;
  private int failedReadCount;

  LogRepair(LogDirectory directory) {
    this.directory = directory;
    commitMark = directory.getCommitMark();
  }

  /**
   * Reads this voter's log. A bad sector counts as damage once it has failed repeatedly.
   *
   * @param isRedundant whether a majority without this voter has all its entries and commits others
   */
  StoredLog readLog(boolean isRedundant) throws IOException, DamagedLogException {
    try {
      StoredLog log =
          StoredLog.readLog(directory.resolveGroupDirectory(directory.getRaftDirectory()));
      failedReadCount = 0;
      return log;
    } catch (IOException e) {
      failedReadCount = isRedundant ? failedReadCount + 1 : 0;
      if (failedReadCount <= MAX_FAILED_READ_COUNT) {
        throw e;
      }
      failedReadCount = 0;
      throw new DamagedLogException("it stays unreadable: " + e.getMessage());
    }
  }

  /**
   * Whether the disk has everything that its voter acknowledged or voted for, as far as it shows.
   */
  boolean isIntact(StoredLog log) {
    return log.hasIntactTerm()
        && log.getEnding() != SegmentScan.Ending.DAMAGED
        && !endsBeforeCommitMark(log);
  }

  /**
   * Throws if a sole voter's log may lack acknowledged entries, unless an operator accepts that.
   */
  void checkOnlyCopy(StoredLog log, boolean isVouched) throws IOException {
    String problem = findPossibleLoss(log);
    if (problem == null) {
      return;
    }
    if (!isVouched) {
      throw new IOException(
          problem
              + " and has no other copy; vouching for this node's disk accepts the loss of any entries after index "
              + log.getLastIndex());
    }
    commitMark.resetIndex(Math.max(0, log.getLastIndex()));
  }

  private @Nullable String findPossibleLoss(StoredLog log) {
    SegmentScan.Ending ending = log.getEnding();
    boolean isComplete =
        !endsBeforeCommitMark(log)
            && switch (commitMark.getPrecision()) {
              case EXACT -> true;
              case LOWER_BOUND -> ending != SegmentScan.Ending.DAMAGED;
              case MISSING -> ending == SegmentScan.Ending.CLEAN;
              case DAMAGED -> ending == SegmentScan.Ending.CLEAN && log.hasOpenEntries();
            };
    if (isComplete) {
      return null;
    }
    if (ending != SegmentScan.Ending.CLEAN) {
      return log.segments().getLast().describeDamage();
    }
    return endsBeforeCommitMark(log)
        ? "the log ends at index %d, but index %d was committed"
            .formatted(log.getLastIndex(), commitMark.getIndex())
        : "the file commit-mark is damaged, and the log has no open segment";
  }

  private boolean endsBeforeCommitMark(StoredLog log) {
    return Math.max(0, log.getLastIndex()) < commitMark.getIndex();
  }

  /** As {@link StoredLog#repairFiles}, but first records a loss and keeps the damaged segment. */
  boolean repairLog(StoredLog log) throws IOException {
    if (log.getEnding() != SegmentScan.Ending.CLEAN) {
      SegmentScan last = log.segments().getLast();
      LOG.warn("{}; the log is cut after index {}", last.describeDamage(), log.getLastIndex());
      if (log.getEnding() == SegmentScan.Ending.DAMAGED) {
        directory.markIncomplete();
      }
      directory.keepDamagedFile(last.segment().file());
    } else if (endsBeforeCommitMark(log)) {
      LOG.warn(
          "The log ends at index {}, but index {} was committed",
          log.getLastIndex(),
          commitMark.getIndex());
    }
    return log.repairFiles();
  }

  /**
   * Moves the log that was last set aside back, if it is usable. Release 0.2.0 set intact logs
   * aside after a read error, and for an empty term or MD5 file.
   */
  void restoreUsableLog() throws IOException {
    Path copy = directory.findLatestDamagedLog();
    if (copy == null) {
      return;
    }
    try {
      if (StoredLog.readLog(directory.resolveGroupDirectory(copy)).getLastIndex() >= 0) {
        LOG.warn("{} is usable and becomes this node's log again", copy);
        directory.restoreRaftDirectory(copy);
      }
    } catch (DamagedLogException e) {
      LOG.info("{} stays set aside: {}", copy, e.getMessage());
    }
  }
}
