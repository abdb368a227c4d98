package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One node's access to the cluster's log. Every method works on voters and non-voters, from any
 * thread. Futures complete on I/O threads, so dependent stages must not block.
 */
public interface ReplicatedLog extends AutoCloseable {
  /**
   * Commits {@code entry} at most once, retrying across leader changes. Concurrent submissions are
   * ordered arbitrarily. The future fails only with {@link SubmitException}.
   *
   * @throws IllegalArgumentException if the entry exceeds {@link LogEntry#MAX_BYTES}
   */
  CompletableFuture<Receipt> submit(LogEntry entry);

  /**
   * Returns the receipt of an empty entry that follows every entry acknowledged before this call.
   * Concurrent calls share one entry.
   */
  CompletableFuture<Receipt> submitBarrier();

  /** Opens a tail whose first entry has {@code firstIndex}, which is at least 1. */
  default LogTail openTail(long firstIndex, Set<Integer> partitions) {
    return openTail(firstIndex, 0, partitions);
  }

  /**
   * Opens a tail that continues the state which the caller has derived from earlier entries.
   *
   * @param previousTimeMicros the system time of the entry before {@code firstIndex}; 0 if unknown
   */
  LogTail openTail(long firstIndex, long previousTimeMicros, Set<Integer> partitions);

  /**
   * Lets this node discard its copy of the entries up to and including {@code index}, in the
   * background. Call it on every node; it does nothing on a non-voter.
   */
  void truncateThrough(long index);

  /**
   * Returns the state after the committed entry at {@code index}.
   *
   * @throws LogTruncatedException if every voter has truncated past {@code index}
   */
  LogState exportState(long index) throws IOException, LogTruncatedException;

  /**
   * Returns the system time of the committed entry at {@code index}. Two logs that have forked
   * differ in it, so it proves that state derived from that entry belongs to this log.
   *
   * @throws LogTruncatedException if every voter has truncated past {@code index}
   */
  long readSystemTime(long index) throws IOException, LogTruncatedException;

  /**
   * Stops the ticks while this node leads, so that an idle log does not grow. Time then stands
   * still.
   */
  void setTicksSuspended(boolean isSuspended);

  /** Whether a current leader has suspended its ticks, and has no entry after {@code index}. */
  boolean isIdleAt(long index);

  LogStatus getStatus();

  NodeMonitor getMonitor();

  /** Returns the time of the majority's clocks, without a simulated offset. It does not block. */
  InstantSource getClock();

  /**
   * Changes the voters one at a time and returns when that is committed. Added nodes must be
   * running. A failure can leave an intermediate set. At least three voters must remain, and a log
   * with one voter cannot change: see {@link HistoryId}.
   */
  void setVoters(List<Peer> voters) throws IOException;

  /** Makes another voter the leader, if this node leads and is not the only voter. */
  void handOverLeadership() throws IOException;

  /**
   * Ends this voter's recovery on the operator's word that its directory is the one it last ran
   * with. If that is false, acknowledged entries can be lost.
   *
   * @throws IllegalStateException if this node has no copy of the log, unless it waits to create a
   *     grown cluster's
   */
  void vouchForDisk();

  /**
   * Records on a sole voter's disk that its next process must continue with the successor history.
   */
  void recordSuccessor() throws IOException;

  /** Transfers leadership if possible, then stops. Pending submissions fail. */
  @Override
  void close();
}
