package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last {@link Exclusion} that each other voter has advertised to this process. It is kept in
 * memory only, because a rolled-back disk would revive an exclusion that has ended.
 */
public final class ExclusionWitness {
  private final Map<String, Caller> callersByNodeId = new HashMap<>();
  private List<Peer> voters = List.of();

  private static final class Caller {
    long runId;
    long runSeenNanos;
    Exclusion exclusion = Exclusion.getDefaultInstance();
    long leaseStartNanos;
  }

  /** Forgets everything if the voters have changed: a run could then recover without this node. */
  public synchronized void updateVoters(List<Peer> currentVoters) {
    if (!currentVoters.equals(voters)) {
      voters = currentVoters;
      callersByNodeId.clear();
    }
  }

  /** Returns the caller's last exclusion, unless its lease ended before this run's first poll. */
  public synchronized Exclusion recordPoll(String nodeId, long runId, long nowNanos) {
    Caller caller = callersByNodeId.computeIfAbsent(nodeId, _ -> new Caller());
    if (caller.runId != runId) {
      caller.runId = runId;
      caller.runSeenNanos = nowNanos;
      if (caller.exclusion.hasLeaseNanos()
          && nowNanos - caller.leaseStartNanos > caller.exclusion.getLeaseNanos()) {
        caller.exclusion = Exclusion.getDefaultInstance();
      }
    }
    return caller.exclusion;
  }

  /** Ignores a reply that a later run's poll has overtaken, since that run has not inherited it. */
  public synchronized void recordReply(NodeStatus reply, long requestedNanos) {
    Caller caller = callersByNodeId.get(reply.getNodeId());
    if (caller != null
        && reply.hasExclusion()
        && reply.getExclusion().getRunId() == caller.runId
        && requestedNanos - caller.runSeenNanos > 0) {
      caller.exclusion = reply.getExclusion();
      caller.leaseStartNanos = requestedNanos;
    }
  }
}
