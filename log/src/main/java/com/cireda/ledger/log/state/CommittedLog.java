package com.cireda.ledger.log.state;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.format.EntryFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** Reads this voter's committed entries. */
public final class CommittedLog {
  private static final int MAX_BATCH_ENTRIES = 1_024;

  /** Of the parts that a tail gets, which in a large cluster are a fraction of those decoded. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int MAX_DECODED_BYTES = 8 << 20;

  /** A tail within this many entries of the end reads Ratis's cache. */
  private static final int MAX_CACHED_LAG = 512;

  private final ClosedSegments closedSegments;
  private final OutcomeHistory history;
  private final RaftLog raftLog;
  private final Consumer<Throwable> failureListener;
  private final PartsCache partsCache = new PartsCache();

  CommittedLog(
      OutcomeHistory history,
      RaftLog raftLog,
      Path segmentDirectory,
      Consumer<Throwable> failureListener) {
    this.closedSegments = new ClosedSegments(segmentDirectory);
    this.history = history;
    this.raftLog = raftLog;
    this.failureListener = failureListener;
  }

  public long getFirstIndex() {
    return history.getFirstIndex();
  }

  public long getLastIndex() {
    return history.getLastIndex();
  }

  /**
   * Returns a bounded batch from {@code firstIndex} on, or nothing after the timeout. {@code
   * previousTimeMicros} is as in {@link OutcomeHistory#awaitOutcomes}.
   */
  public List<CommittedEntry> readEntries(
      long firstIndex, long previousTimeMicros, BitSet partitions, long timeoutNanos)
      throws IOException, InterruptedException, LogTruncatedException {
    List<Outcome> outcomes =
        history.awaitOutcomes(firstIndex, previousTimeMicros, MAX_BATCH_ENTRIES, timeoutNanos);
    List<CommittedEntry> entries = new ArrayList<>(outcomes.size());
    List<LogEntryProto> segment =
        getLastIndex() - firstIndex > MAX_CACHED_LAG
            ? closedSegments.readFrom(firstIndex, getLastIndex())
            : List.of();
    int count = segment.isEmpty() ? outcomes.size() : Math.min(outcomes.size(), segment.size());
    long byteCount = 0;
    long decodedBytes = 0;
    for (int i = 0;
        i < count && byteCount < MAX_BATCH_BYTES && decodedBytes < MAX_DECODED_BYTES;
        i++) {
      Outcome outcome = outcomes.get(i);
      long index = firstIndex + i;
      LogEntryProto stored = null;
      if (outcome.admitted()) {
        stored = segment.isEmpty() ? loadEntry(raftLog, index, failureListener) : segment.get(i);
      }
      if (stored != null && stored.hasStateMachineLogEntry()) {
        ByteBuffer parts = partsCache.getParts(index, getPayload(stored));
        decodedBytes += parts.remaining();
        entries.add(EntryFormat.decodeParts(parts, index, outcome.systemTimeMicros(), partitions));
        byteCount += countBytes(entries.getLast());
      } else {
        entries.add(
            new CommittedEntry(
                index, outcome.systemTimeMicros(), outcome.admitted(), List.of(), null, null));
      }
    }
    if (!segment.isEmpty() && entries.size() == segment.size()) {
      closedSegments.releaseSegment(entries.getLast().index());
    }
    return entries;
  }

  /** Returns the state after {@code index}, waiting for that entry to be applied. */
  public LogState awaitState(long index, boolean omitRegisters, long timeoutNanos)
      throws IOException, InterruptedException, LogTruncatedException {
    if (index > getLastIndex() && history.awaitOutcomes(index, 0, 1, timeoutNanos).isEmpty()) {
      throw new IOException("index " + index + " is not committed");
    }
    return omitRegisters ? history.getStateWithoutRegisters(index) : history.computeState(index);
  }

  static ByteBuffer getPayload(LogEntryProto entry) {
    return entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer().slice();
  }

  private static long countBytes(CommittedEntry entry) {
    ByteBuffer broadcast = entry.broadcast();
    long byteCount = broadcast == null ? 0 : broadcast.remaining();
    for (Slice slice : entry.slices()) {
      byteCount += slice.data().remaining();
    }
    return byteCount;
  }

  /** Reads an entry, and passes a failure of the storage to {@code failureListener} too. */
  public static LogEntryProto loadEntry(
      RaftLog raftLog, long index, Consumer<Throwable> failureListener)
      throws IOException, InterruptedException {
    LogEntryProto entry;
    try {
      entry = raftLog.get(index);
    } catch (IOException | IllegalStateException | IllegalArgumentException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException("interrupted while reading entry " + index);
      }
      // A read also fails when it races with closing or with the deletion of its segment.
      if (raftLog.isOpened() && index > raftLog.getSnapshotIndex()) {
        failureListener.accept(e);
      }
      throw new IOException("cannot read entry " + index, e);
    }
    if (entry == null) {
      throw new IOException("entry " + index + " is not in this voter's log");
    }
    return entry;
  }
}
