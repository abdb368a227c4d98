package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.cireda.ledger.server.config.NodeConfig;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The end of a sole voter's log, which the log of the grown cluster does not have. It stays on that
 * node, as encrypted segments numbered from 0, until the archive has it.
 */
public final class PredecessorEntries {
  private static final Logger LOG = LoggerFactory.getLogger(PredecessorEntries.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final NodeConfig config;
  private final Path directory;

  public PredecessorEntries(NodeConfig config) {
    this.config = config;
    directory = config.dataDir().resolve("unarchived");
  }

  /** Saves the retained entries through {@code lastIndex}, if the node has an archive. */
  public void saveEntries(ReplicatedLog log, long lastIndex)
      throws IOException, InterruptedException {
    long firstIndex = Math.max(1, log.getStatus().firstRetainedIndex());
    while (config.archiveUrl() != null && !config.archiveUrl().isEmpty()) {
      deleteEntries();
      Files.createDirectories(directory);
      try {
        writeSegments(log, firstIndex, lastIndex);
        return;
      } catch (LogTruncatedException e) {
        // A truncation was pending.
        firstIndex = e.getFirstRetainedIndex();
      }
    }
  }

  boolean isPresent() {
    return Files.exists(directory);
  }

  /**
   * Appends the saved entries that follow {@code head} to the archive of {@code writer}, and
   * deletes all. After an {@link IOException} they are kept for another attempt.
   */
  void moveToArchive(SegmentWriter writer, ArchiveHead head, ReplicatedLog log) throws IOException {
    ArchiveHead current = head;
    try (Archive saved = openSegments()) {
      int segmentCount = 0;
      while (saved.hasObject(formatName(segmentCount))) {
        segmentCount++;
      }
      List<ArchiveEntry> last = readEntries(saved, segmentCount - 1);
      // The entries of an old copy of the disk are not those that the cluster continued.
      if (!last.isEmpty()
          && LogArchiver.hasEntry(log, last.getLast().getIndex(), last.getLast().getSystemTime())) {
        for (int number = 0; number < segmentCount; number++) {
          current = appendEntries(writer, current, readEntries(saved, number));
        }
      }
    }
    deleteEntries();
  }

  private static ArchiveHead appendEntries(
      SegmentWriter writer, ArchiveHead head, List<ArchiveEntry> saved) throws IOException {
    List<ArchiveEntry> entries =
        saved.stream().dropWhile(entry -> entry.getIndex() < head.getLastIndex()).toList();
    return entries.size() > 1 && entries.getFirst().getSystemTime() == head.getLastSystemTime()
        ? writer.writeSegment(head, entries, ArchiveCheckpoint.getDefaultInstance())
        : head;
  }

  /** Returns none if the segment is damaged, which must not stop the archive. */
  private List<ArchiveEntry> readEntries(Archive saved, int number) {
    try {
      return saved.readSegment(formatName(number)).getEntriesList();
    } catch (IOException e) {
      LOG.warn("Cannot read the entries in {}: {}", directory, e.getMessage());
      return List.of();
    }
  }

  private void writeSegments(ReplicatedLog log, long firstIndex, long lastIndex)
      throws IOException, InterruptedException, LogTruncatedException {
    try (Archive saved = openSegments();
        LogTail tail =
            log.openTail(
                firstIndex,
                IntStream.range(0, config.partitionCount()).boxed().collect(Collectors.toSet()))) {
      var entries = new ArrayList<ArchiveEntry>();
      long byteCount = 0;
      int segmentCount = 0;
      while (true) {
        for (CommittedEntry entry : tail.poll(POLL_TIMEOUT)) {
          entries.add(ArchiveEntries.encodeEntry(entry));
          byteCount += entries.getLast().getSerializedSize();
          if (entry.index() >= lastIndex || byteCount >= LogArchiver.SEGMENT_BYTES) {
            saved.writeSegment(
                formatName(segmentCount++),
                ArchiveSegment.newBuilder().addAllEntries(entries).build());
            entries.subList(0, entries.size() - 1).clear();
            byteCount = 0;
          }
          if (entry.index() >= lastIndex) {
            return;
          }
        }
      }
    }
  }

  private Archive openSegments() throws IOException {
    return new Archive(
        directory.toAbsolutePath().toString(), Objects.requireNonNull(config.archiveKeyFile()));
  }

  private static String formatName(int number) {
    return "segment-" + number;
  }

  private void deleteEntries() throws IOException {
    if (isPresent()) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
