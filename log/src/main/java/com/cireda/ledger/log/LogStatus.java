package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the log.
 *
 * @param voters the newest known ones, even if their change has not committed
 * @param committedVoters the voters after the last complete change
 * @param committedIndex the highest index that this node knows to be committed
 * @param firstRetainedIndex the lowest index in this node's own copy; 0 on a non-voter
 * @param retainedBytes the size of this node's own copy; 0 on a non-voter
 * @param clockSkews how far this node's clock and each reachable voter's are ahead of the
 *     majority's
 * @param waitingFor what this node is waiting for, in words; empty when it is healthy
 * @param voterRecordFailure why this node's record of the voters is out of date
 */
public record LogStatus(
    Role role,
    @Nullable String leaderId,
    long term,
    List<Peer> voters,
    List<Peer> committedVoters,
    long committedIndex,
    long firstRetainedIndex,
    long retainedBytes,
    Map<String, Duration> clockSkews,
    List<String> waitingFor,
    @Nullable String voterRecordFailure) {
  /** Starts the item of {@code waitingFor} of a sole voter whose history has a successor. */
  public static final String SUPERSEDED_PREFIX =
      "a restart with the current node.json, because the cluster continues with historyId ";

  public enum Role {
    LEADER,
    FOLLOWER,
    /** A voter that has restarted and may not vote yet. */
    RECOVERING,
    NON_VOTER
  }
}
