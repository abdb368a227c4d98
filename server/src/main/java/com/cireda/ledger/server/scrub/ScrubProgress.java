package com.cireda.ledger.server.scrub;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far the ranges of one open store have been compared. The position is saved in the store's
 * directory, so that a node that restarts more often than a pass ends still reaches every range.
 * One thread updates it; any may read its finding and {@link #isCompared}.
 */
final class ScrubProgress {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubProgress.class);
  private static final Duration PASS_INTERVAL = Duration.ofDays(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final Path positionFile;

  /** By the start of the range. */
  private final SequencedMap<ByteString, Finding> differences = new LinkedHashMap<>();

  private ByteString position = ByteString.EMPTY;

  /** Whether this pass began before the store was opened, so that another must follow. */
  private boolean isResumed;

  private long dueNanos = System.nanoTime();
  private volatile boolean hasCompletePass;
  private volatile Finding finding = Finding.NO_DIFFERENCE;

  /** A store that {@code isEdited} serves only after a complete pass, so it resumes none. */
  ScrubProgress(Path storeDirectory, boolean isEdited) {
    positionFile = storeDirectory.resolve("scrub-position");
    try {
      ChecksummedFile saved = ChecksummedFile.readFile(positionFile);
      if (!isEdited && saved.isVerified()) {
        position = ByteString.copyFrom(saved.getContent());
      }
    } catch (IOException e) {
      LOG.info("Cannot read {}; the scrub starts at the first range", positionFile, e);
    }
    isResumed = !position.isEmpty();
  }

  Finding getFinding() {
    return finding;
  }

  boolean isCompared() {
    return hasCompletePass || finding != Finding.NO_DIFFERENCE;
  }

  boolean isDue() {
    return System.nanoTime() - dueNanos >= 0;
  }

  ByteString getNextStart() {
    return differences.isEmpty() ? position : differences.firstEntry().getKey();
  }

  void scheduleRetry() {
    dueNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  void recordDifference(ByteString start, Finding difference) {
    differences.put(start, difference);
    updateFinding();
    scheduleRetry();
  }

  /**
   * Records that the range from {@code start} to {@code nextStart} is equal on the replicas. Only
   * the node that {@code isInitiator} continues at once, so that the next range is hashed once.
   */
  void recordAgreement(ByteString start, ByteString nextStart, boolean isInitiator) {
    differences.remove(start);
    updateFinding();
    if (ORDER.compare(start, position) > 0
        || (!nextStart.isEmpty() && ORDER.compare(nextStart, position) <= 0)) {
      return;
    }
    savePosition(nextStart);
    Duration delay = isInitiator ? Duration.ZERO : RETRY_DELAY;
    if (nextStart.isEmpty()) {
      hasCompletePass |= !isResumed;
      delay = isResumed || !differences.isEmpty() ? delay : PASS_INTERVAL;
      isResumed = false;
    }
    dueNanos = System.nanoTime() + delay.toNanos();
  }

  private void updateFinding() {
    finding =
        differences.containsValue(Finding.OUTVOTED)
            ? Finding.OUTVOTED
            : differences.isEmpty() ? Finding.NO_DIFFERENCE : Finding.UNDECIDED;
  }

  private void savePosition(ByteString newPosition) {
    if (position.equals(newPosition)) {
      return;
    }
    position = newPosition;
    try {
      if (position.isEmpty()) {
        Files.deleteIfExists(positionFile);
      } else {
        ChecksummedFile.writeFile(positionFile, position.toByteArray());
      }
    } catch (IOException e) {
      LOG.info("Cannot write {}; a restart will repeat ranges: {}", positionFile, e.toString());
    }
  }
}
