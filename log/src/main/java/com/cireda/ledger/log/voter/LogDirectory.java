package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.file.DirectoryLock;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.HistoryFile;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.state.Segment;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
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
  private static final String INCOMPLETE_FILE = "incomplete";
  private static final Pattern IDENTITY_PATTERN =
      Pattern.compile("format \\d+, cluster .+, node .+");

  /** Why a log is set aside, which names the subdirectory. */
  enum Reason {
    DAMAGED,
    REMOVED,
    SUPERSEDED
  }

  private final Path root;
  private final CommitMark commitMark;
  private final DirectoryLock lock;
  private final String groupName;
  private volatile boolean isMarkedIncomplete;

  public LogDirectory(LogConfig config) throws IOException {
    root = Files.createDirectories(config.directory().toAbsolutePath());
    groupName = RaftSession.getGroupId(config).toString();
    lock = new DirectoryLock(root);
    try {
      checkIdentity(
          config.historyId(),
          "format "
              + FORMAT_VERSION
              + ", cluster "
              + config.clusterId()
              + ", node "
              + config.self().nodeId());
      commitMark = new CommitMark(root);
      adoptHistory(config.historyId());
      isMarkedIncomplete = DurableFiles.exists(root.resolve(INCOMPLETE_FILE));
      DurableFiles.syncPath(root.resolve(".."));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Whether {@code root} holds the log that the successor {@code history} continues. */
  public static boolean holdsPredecessor(Path root, HistoryId history) throws IOException {
    return !HistoryFile.readRelatedHistory(root, history).equals(history)
        && DurableFiles.exists(root.resolve(RAFT_DIRECTORY));
  }

  /**
   * Decodes the first segments while the process is young. The optimizing compiler would otherwise
   * reach Ratis's checksum loop only after recovery has read the log four times.
   */
  public void readSegmentsAhead() {
    try {
      for (Segment segment :
          Segment.listSegments(
                  resolveGroupDirectory(getRaftDirectory()).resolve(StoredLog.SEGMENT_DIRECTORY))
              .stream()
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

  /** Returns the subdirectory in which Ratis keeps this cluster's log. */
  Path resolveGroupDirectory(Path raftDirectory) {
    return raftDirectory.resolve(groupName);
  }

  /** Whether damage has removed entries that this voter may have acknowledged. */
  boolean isMarkedIncomplete() {
    return isMarkedIncomplete;
  }

  void markIncomplete() throws IOException {
    DurableFiles.writeAtomically(root.resolve(INCOMPLETE_FILE), new byte[0]);
    isMarkedIncomplete = true;
  }

  /** Records that the log has caught up, or that an operator has accepted its loss. */
  void markComplete(LongSupplier lastIndex) throws IOException {
    // Read first, because the log is never behind a mark that its session has raised.
    long markedIndex = commitMark.getIndex();
    if (lastIndex.getAsLong() < markedIndex) {
      commitMark.resetIndex(0);
    }
    Files.deleteIfExists(root.resolve(INCOMPLETE_FILE));
    isMarkedIncomplete = false;
  }

  /** Also true on an I/O error, so that this node never wrongly reports an empty log. */
  boolean hasRaftDirectory() {
    return !Files.notExists(getRaftDirectory());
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
    if (reason != Reason.DAMAGED) {
      commitMark.resetIndex(0);
    }
    Path target = createAsidePath(reason);
    Files.move(getRaftDirectory(), target);
    DurableFiles.syncPath(getDirectory(reason));
    DurableFiles.syncPath(root);
    LOG.warn(
        "Moved this node's copy of the log to {}; delete it when the cluster is healthy", target);
  }

  /** The copy is named by its content, so a repair that fails and repeats keeps only one. */
  void keepDamagedFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    String name = "%s.%08x".formatted(file.getFileName(), Arrays.hashCode(content));
    Files.write(Files.createDirectories(getDirectory(Reason.DAMAGED)).resolve(name), content);
  }

  /** Returns the whole log that was last set aside as damaged, if there is one. */
  @Nullable Path findLatestDamagedLog() throws IOException {
    // An operator's deletions free lower numbers, so the names give no order.
    var logsByTime = new TreeMap<FileTime, Path>();
    for (Path copy : DurableFiles.listFiles(getDirectory(Reason.DAMAGED))) {
      if (Files.isDirectory(resolveGroupDirectory(copy))) {
        logsByTime.put(Files.getLastModifiedTime(resolveGroupDirectory(copy)), copy);
      }
    }
    return logsByTime.isEmpty() ? null : logsByTime.lastEntry().getValue();
  }

  void restoreRaftDirectory(Path copy) throws IOException {
    Files.move(copy, getRaftDirectory());
    DurableFiles.syncPath(root);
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
      // The successor must neither count these copies as a lost log, nor use one as its own.
      if (DurableFiles.exists(getDirectory(Reason.DAMAGED))) {
        Files.move(
            getDirectory(Reason.DAMAGED),
            DurableFiles.findUnusedPath(getDirectory(Reason.SUPERSEDED), "damaged"));
      }
      if (hasRaftDirectory()) {
        moveRaftDirectoryAside(Reason.SUPERSEDED);
      }
    }
    HistoryFile.writeHistory(root, history);
  }

  private void checkIdentity(HistoryId history, String expected) throws IOException {
    Path file = root.resolve("identity");
    ChecksummedFile stored = ChecksummedFile.readFile(file);
    String actual = stored.getText().strip();
    if (stored.isVerified() || IDENTITY_PATTERN.matcher(actual).matches()) {
      if (!actual.equals(expected)) {
        throw new IOException(file + " names " + actual + "; expected " + expected);
      }
    } else if (stored.getState() != ChecksummedFile.State.MISSING) {
      LOG.warn("{} is damaged and is written again", file);
    }
    // The history identifies the cluster too, and another cluster's directory must stay unchanged.
    var _ = HistoryFile.readRelatedHistory(root, history);
    if (!stored.isVerified()) {
      ChecksummedFile.writeFile(file, expected.getBytes(StandardCharsets.UTF_8));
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
