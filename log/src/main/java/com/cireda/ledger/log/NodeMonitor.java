package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The polls by which nodes watch each other. They also carry one opaque attachment per node, so the
 * application needs no polls of its own. No method blocks.
 */
public interface NodeMonitor {
  /** Distances within one such step are equally near. */
  long DISTANCE_STEP_NANOS = 10_000_000;

  /** Sets the nodes that are polled besides the voters. */
  void setMembers(List<Peer> members);

  /**
   * States that all other nodes are dead or removed, so that a restart of most voters need not wait
   * for them. Call it only while this node follows the log.
   */
  void setLiveNodes(Set<String> nodeIds);

  /** Makes every voter with a lower {@code penalty} a better leader than this node. */
  void setLeadershipPenalty(int penalty);

  /** Returns the lowest index in the leader's copy of the log, or 0 without a leader. */
  long getLeaderFirstRetainedIndex();

  /** Replaces what this node's replies carry. The array must not be modified. */
  void publishAttachment(byte[] attachment);

  /**
   * Returns what the node last published, which is empty if it is unreachable, or null until its
   * first poll has ended.
   */
  @Nullable Attachment findAttachment(String nodeId);

  Health getHealth(String nodeId);

  /** Whether the node's copy of the log has recovered, so that it may vote. */
  boolean hasRecoveredLog(String nodeId);

  /** Returns the shortest recent round trip to the node; 0 if it has never replied. */
  long getDistanceNanos(String nodeId);

  /** Returns the round trips of a commit: to the leader, and from there to a majority. */
  long getCommitDistanceNanos();

  /** Returns the distance in whole steps, which is 0 within a site. */
  default long getDistanceRank(String nodeId) {
    return getDistanceNanos(nodeId) / DISTANCE_STEP_NANOS;
  }

  /** A node's attachment, whose {@code version} changes with each publication. */
  record Attachment(long version, ByteBuffer content) {}
}
