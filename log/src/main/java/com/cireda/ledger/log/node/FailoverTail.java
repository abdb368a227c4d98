package com.cireda.ledger.log.node;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.state.CommittedLog;
import com.cireda.ledger.log.voter.Voter;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the node's own copy of the log while that keeps up, and other voters' otherwise. */
final class FailoverTail implements LogTail {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverTail.class);

  /** How long one source is waited for before the choice is made again. */
  private static final long WAIT_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Voter voter;
  private final BitSet partitions;
  private final RemoteReader remoteReader;
  private final LagDetector localLag;
  private long nextIndex;
  private long previousTimeMicros;
  private long lastBatchIndex;

  FailoverTail(
      Voter voter,
      ClusterView view,
      RemoteReader remoteReader,
      BitSet partitions,
      long firstIndex,
      long previousTimeMicros) {
    this.voter = voter;
    this.remoteReader = remoteReader;
    this.partitions = partitions;
    this.localLag = new LagDetector(view);
    this.nextIndex = firstIndex;
    this.previousTimeMicros = previousTimeMicros;
  }

  @Override
  public List<CommittedEntry> poll(Duration timeout)
      throws InterruptedException, LogTruncatedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    List<CommittedEntry> entries;
    do {
      entries = readEntries(Math.clamp(deadlineNanos - System.nanoTime(), 0, WAIT_STEP_NANOS));
    } while (entries.isEmpty() && deadlineNanos - System.nanoTime() > 0);
    if (!entries.isEmpty()) {
      lastBatchIndex = nextIndex;
      nextIndex += entries.size();
      previousTimeMicros = entries.getLast().systemTimeMicros();
    }
    return entries;
  }

  @Override
  public void close() {
    remoteReader.close();
  }

  private List<CommittedEntry> readEntries(long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    RaftSession session = voter.getSession();
    if (session != null && isUsable(session.getCommittedLog())) {
      try {
        List<CommittedEntry> entries =
            session
                .getCommittedLog()
                .readEntries(nextIndex, previousTimeMicros, partitions, timeoutNanos);
        if (entries.isEmpty()) {
          localLag.recordMiss(nextIndex);
        } else {
          localLag.reset();
        }
        return entries;
      } catch (IOException | LogTruncatedException e) {
        LOG.debug("Reading index {} from another voter", nextIndex, e);
      }
    }
    return remoteReader.readEntries(nextIndex, previousTimeMicros, timeoutNanos);
  }

  private boolean isUsable(CommittedLog log) {
    // After a lag, the own copy is used again once it has reached the latest remote batch.
    if (localLag.isLagging()
        && log.getLastIndex() >= Math.max(lastBatchIndex, localLag.getMissedIndex())) {
      localLag.reset();
    }
    return nextIndex >= log.getFirstIndex() && !localLag.isLagging();
  }
}
