package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.archive.wire.ArchiveEntry;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the log's entries to an archive. For one thread; after a failure, open another. */
final class LogArchiver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogArchiver.class);
  static final int SEGMENT_BYTES = 8 << 20;
  private static final Duration SEGMENT_DURATION = Duration.ofSeconds(5);
  private static final Duration PREDECESSOR_POLL_INTERVAL = Duration.ofSeconds(1);

  private final SegmentWriter writer;
  private final ReplicatedLog log;
  private final ArchiveClock clock;
  private final BooleanSupplier awaitsPredecessor;
  private final Set<Integer> partitions;
  private final List<ArchiveEntry> entries = new ArrayList<>();
  private final HeadTopology headTopology;
  private ArchiveHead head;
  private LogTail tail;
  private volatile ArchiveCheckpoint checkpoint = ArchiveCheckpoint.getDefaultInstance();

  /**
   * Continues at {@code head}, which has no segment if the archive is empty.
   *
   * @param awaitsPredecessor whether a node may still archive entries that the log lacks
   */
  LogArchiver(
      SegmentWriter writer,
      ArchiveHead head,
      ReplicatedLog log,
      int partitionCount,
      BooleanSupplier awaitsPredecessor,
      ArchiveClock clock)
      throws IOException {
    this.head = head;
    this.clock = clock;
    this.awaitsPredecessor = awaitsPredecessor;
    this.writer = writer;
    this.log = log;
    headTopology = new HeadTopology(log);
    partitions = IntStream.range(0, partitionCount).boxed().collect(Collectors.toSet());
    if (head.getLastIndex() > log.submitBarrier().join().index()) {
      throw createForkException();
    }
    tail = head.getLastIndex() == 0 ? skipToEnd() : log.openTail(head.getLastIndex(), partitions);
  }

  /** Offers {@code uploaded} to the next segments. Thread-safe. */
  void setCheckpoint(ArchiveCheckpoint uploaded) {
    checkpoint = uploaded;
  }

  /** Thread-safe. */
  ArchiveCheckpoint getCheckpoint() {
    return checkpoint;
  }

  /**
   * Collects and writes one segment, and returns the new head.
   *
   * @param damageIndex as after a gap, the head needs a checkpoint from this index on
   * @param topology the latest that this node has applied
   */
  ArchiveHead appendSegment(long damageIndex, Topology topology)
      throws IOException, InterruptedException {
    headTopology.offerTopology(head, topology);
    try {
      collectEntries();
    } catch (LogTruncatedException _) {
      recoverFromTruncation();
    }
    if (entries.size() < 2) {
      return head;
    }
    if (entries.getFirst().getIndex() == head.getLastIndex()
        && entries.getFirst().getSystemTime() != head.getLastSystemTime()) {
      throw createForkException();
    }
    if (head.getFirstIndex() < damageIndex) {
      head = head.toBuilder().setFirstIndex(damageIndex).clearCheckpointSystemTime().build();
    }
    head =
        writer.writeSegment(
            headTopology.addTopology(head, entries.getLast().getIndex()), entries, checkpoint);
    entries.subList(0, entries.size() - 1).clear();
    return head;
  }

  @Override
  public void close() {
    tail.close();
  }

  private void collectEntries() throws InterruptedException, LogTruncatedException {
    long deadlineNanos = clock.getNanos() + SEGMENT_DURATION.toNanos();
    long byteCount = 0;
    for (long remainingNanos = SEGMENT_DURATION.toNanos();
        remainingNanos > 0 && byteCount < SEGMENT_BYTES;
        remainingNanos = deadlineNanos - clock.getNanos()) {
      for (CommittedEntry entry : tail.poll(Duration.ofNanos(remainingNanos))) {
        entries.add(ArchiveEntries.encodeEntry(entry));
        byteCount += entries.getLast().getSerializedSize();
      }
    }
  }

  /** Returns the latest time that {@code head} restores unless it is damaged, or zero. */
  static long getRestorableTime(ArchiveHead head) {
    return head.getCheckpointSystemTime() != 0 ? head.getLastSystemTime() : head.getTimeBeforeGap();
  }

  /** Whether {@code log} has this entry, or starts right after it. */
  static boolean hasEntry(ReplicatedLog log, long index, long systemTime) throws IOException {
    try {
      return log.readSystemTime(index) == systemTime;
    } catch (LogTruncatedException _) {
      return false;
    }
  }

  private void recoverFromTruncation() throws IOException, InterruptedException {
    // Read before the head, which such a node advances before it stops reporting its entries.
    boolean isAwaited = awaitsPredecessor.getAsBoolean();
    ArchiveHead stored = writer.archive().findHead().orElse(head);
    if (stored.getLastIndex() > head.getLastIndex()
        && stored.getHistoryId().equals(head.getHistoryId())) {
      head = stored;
      replaceTail(head.getLastIndex());
    } else if (entries.isEmpty()
        && head.getLastIndex() != 0
        && hasEntry(log, head.getLastIndex(), head.getLastSystemTime())) {
      replaceTail(head.getLastIndex() + 1);
      entries.add(writer.archive().readSegment(head.getSegmentName()).getEntriesList().getLast());
    } else if (isAwaited && head.getLastIndex() != 0) {
      replaceTail(head.getLastIndex());
      clock.sleep(PREDECESSOR_POLL_INTERVAL);
    } else {
      LOG.warn(
          "The log was truncated after the archive's index {}, so the archive has a gap until its next checkpoint",
          head.getLastIndex());
      tail.close();
      tail = skipToEnd();
    }
  }

  private void replaceTail(long firstIndex) {
    entries.clear();
    tail.close();
    tail = log.openTail(firstIndex, partitions);
  }

  private LogTail skipToEnd() {
    entries.clear();
    head =
        head.toBuilder()
            .setTimeBeforeGap(getRestorableTime(head))
            .setFirstIndex(log.submitBarrier().join().index())
            .clearCheckpointSystemTime()
            .build();
    return log.openTail(head.getFirstIndex(), partitions);
  }

  private IOException createForkException() {
    return new IOException(
        "its entry %d is not in this cluster's log, as after a start from old disks; restore from it, or set a new archiveUrl"
            .formatted(head.getLastIndex()));
  }
}
