package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.DirectoryLock;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.HistoryFile;
import com.cireda.ledger.log.format.proto.CleanStop;
import com.cireda.ledger.log.state.Segment;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's log directory, locked for one process and tied to one format, cluster, history and node.
 * A log that is no longer used is moved to a subdirectory, and only an operator deletes it.
 */
public final class LogDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectory.class);
  private static final int FORMAT_VERSION = 1;
  private static final int READ_AHEAD_SEGMENT_COUNT = 8;

  private static final String RAFT_DIRECTORY = "raft";
  private static final String CLEAN_STOP_FILE = "clean-stop";

  /** Why a log is set aside, which names the subdirectory. */
  enum Reason {
    DAMAGED,
    REMOVED,
    SUPERSEDED
  }

  private final Path root;
  private final CommitMark commitMark;
  private final DirectoryLock lock;

  public LogDirectory(LogConfig config) throws IOException {
    root = Files.createDirectories(config.directory().toAbsolutePath());
    lock = new DirectoryLock(root);
    try {
      checkIdentity(
          "format "
              + FORMAT_VERSION
              + ", cluster "
              + config.clusterId()
              + ", node "
              + config.self().nodeId());
      adoptHistory(config.historyId());
      commitMark = new CommitMark(root.resolve("committed"));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Whether {@code root} holds the log that the successor {@code history} continues. */
  public static boolean holdsPredecessor(Path root, HistoryId history) throws IOException {
    return !HistoryFile.readRelatedHistory(root, history).equals(history)
        && Files.exists(root.resolve(RAFT_DIRECTORY));
  }

  /**
   * Decodes the first segments while the process is young. The optimizing compiler would otherwise
   * reach Ratis's checksum loop only after recovery has read the log four times.
   */
  public void readSegmentsAhead() {
    try {
      for (Segment segment :
          Segment.listSegments(getRaftDirectory()).stream()
              .limit(READ_AHEAD_SEGMENT_COUNT)
              .toList()) {
        if (!segment.isOpen()) {
          segment.readEntries(_ -> {});
        }
      }
    } catch (IOException | IllegalStateException _) {
      // The log is absent, or recovery will meet the same failure.
    }
  }

  public Path getVotersFile() {
    return root.resolve("voters");
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      commitMark.close();
    }
  }

  Path getRaftDirectory() {
    return root.resolve(RAFT_DIRECTORY);
  }

  CommitMark getCommitMark() {
    return commitMark;
  }

  /** Returns an empty record if no process has stopped gracefully. */
  CleanStop readCleanStop() {
    try {
      return CleanStop.parseFrom(Files.readAllBytes(root.resolve(CLEAN_STOP_FILE)));
    } catch (IOException _) {
      return CleanStop.getDefaultInstance();
    }
  }

  void writeCleanStop(CleanStop stop) throws IOException {
    DurableFiles.writeAtomically(root.resolve(CLEAN_STOP_FILE), stop.toByteArray());
  }

  boolean hasRaftDirectory() {
    return Files.exists(getRaftDirectory());
  }

  boolean hasDamagedCopy() {
    return Files.exists(getDirectory(Reason.DAMAGED));
  }

  long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }

  long countRaftBytes() {
    return countBytes(getRaftDirectory().toFile());
  }

  void moveRaftDirectoryAside(Reason reason) throws IOException {
    Path target = createAsidePath(reason);
    Files.move(getRaftDirectory(), target);
    DurableFiles.syncPath(getDirectory(reason));
    DurableFiles.syncPath(root);
    LOG.warn(
        "Moved this node's copy of the log to {}; delete it when the cluster is healthy", target);
  }

  /**
   * Cuts off the damaged end of the open segment, and keeps a copy of that file.
   *
   * @param isOnlyCopy whether damage or a missing entry is an error, because nothing can replace it
   */
  void repairSegments(boolean isOnlyCopy, boolean isVouched) throws IOException {
    long lastIndex = 0;
    for (Segment segment : Segment.listSegments(getRaftDirectory())) {
      if (!isOnlyCopy && !segment.isOpen()) {
        continue;
      }
      SegmentScan scan = SegmentScan.scanSegment(segment);
      if (scan.damaged() && isOnlyCopy && !(isVouched && segment.isOpen())) {
        throw new IOException(
            "%s is damaged from byte %d and has no other copy; %s"
                .formatted(
                    scan.file(),
                    scan.validByteCount(),
                    segment.isOpen()
                        ? "vouching for this node's disk discards the rest of that file"
                        : "restore a backup"));
      }
      if (scan.damaged()) {
        Files.copy(
            scan.file(),
            Files.createDirectory(createAsidePath(Reason.DAMAGED))
                .resolve(scan.file().getFileName()));
      }
      if (segment.isOpen()) {
        scan.repairFile();
      }
      lastIndex = scan.lastValidIndex();
    }
    if (isOnlyCopy && lastIndex < commitMark.getIndex()) {
      if (!isVouched) {
        throw new IOException(
            "the log ends at index %d, but index %d was committed and has no other copy; vouching for this node's disk accepts the loss"
                .formatted(lastIndex, commitMark.getIndex()));
      }
      commitMark.setIndex(lastIndex);
    }
  }

  private Path getDirectory(Reason reason) {
    return root.resolve(reason.name().toLowerCase(Locale.ROOT));
  }

  private Path createAsidePath(Reason reason) throws IOException {
    return DurableFiles.findUnusedPath(getDirectory(reason), RAFT_DIRECTORY);
  }

  /** The file is written last, so that a crash repeats the other steps. */
  private void adoptHistory(HistoryId history) throws IOException {
    if (!HistoryFile.readRelatedHistory(root, history).equals(history)) {
      Files.deleteIfExists(getVotersFile());
      if (hasRaftDirectory()) {
        moveRaftDirectoryAside(Reason.SUPERSEDED);
      }
    }
    HistoryFile.writeHistory(root, history);
  }

  private void checkIdentity(String expected) throws IOException {
    Path file = root.resolve("identity");
    if (!Files.exists(file)) {
      DurableFiles.writeAtomically(file, expected.getBytes(StandardCharsets.UTF_8));
    }
    String actual = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    if (!actual.equals(expected)) {
      throw new IOException(file + " names " + actual + "; expected " + expected);
    }
  }

  /** Uses {@link File}, which tolerates files that are deleted meanwhile. */
  private static long countBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(LogDirectory::countBytes).sum();
  }
}
