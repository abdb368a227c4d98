package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.StatusRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The processes of each other node that have polled this process, in the order of their first
 * polls.
 */
final class Incarnations {
  private final Map<String, SequencedMap<Long, Long>> firstPollNanosByNodeId = new HashMap<>();
  private List<Peer> voters = List.of();

  /**
   * Adds the caller's previous incarnation to {@code reply}, if this node has seen it since the
   * voters last changed. Among other voters, an incarnation could have recovered without polling
   * this node.
   */
  synchronized void recordPoll(
      StatusRequest request, List<Peer> currentVoters, NodeStatus.Builder reply) {
    if (!currentVoters.equals(voters)) {
      voters = currentVoters;
      firstPollNanosByNodeId.clear();
    }
    SequencedMap<Long, Long> firstPollNanos =
        firstPollNanosByNodeId.computeIfAbsent(request.getNodeId(), _ -> new LinkedHashMap<>());
    reply.setFirstPollMonotonicNanos(
        firstPollNanos.computeIfAbsent(request.getIncarnation(), _ -> System.nanoTime()));
    List<Long> seen = List.copyOf(firstPollNanos.keySet());
    if (seen.size() > 1 && seen.getLast() == request.getIncarnation()) {
      reply.setPreviousCallerIncarnation(seen.get(seen.size() - 2));
    }
  }
}
