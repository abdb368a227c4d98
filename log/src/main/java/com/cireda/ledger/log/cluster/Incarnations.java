package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.proto.StatusRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The processes of each other node that have polled this process, in the order of their first
 * polls.
 */
final class Incarnations {
  private final Map<String, List<Long>> incarnationsByNodeId = new HashMap<>();
  private List<Peer> voters = List.of();

  /**
   * Returns the caller's previous incarnation, if this node has seen it since the voters last
   * changed. Among other voters, an incarnation could have recovered without polling this node.
   */
  synchronized OptionalLong recordPoll(StatusRequest request, List<Peer> currentVoters) {
    if (!currentVoters.equals(voters)) {
      voters = currentVoters;
      incarnationsByNodeId.clear();
    }
    List<Long> seen =
        incarnationsByNodeId.computeIfAbsent(request.getNodeId(), _ -> new ArrayList<>());
    if (!seen.contains(request.getIncarnation())) {
      seen.add(request.getIncarnation());
    }
    return seen.size() > 1 && seen.getLast() == request.getIncarnation()
        ? OptionalLong.of(seen.get(seen.size() - 2))
        : OptionalLong.empty();
  }
}
