package com.cireda.ledger.server.cluster;

import static java.util.stream.Collectors.groupingBy;

import com.cireda.ledger.server.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The states of the cluster in which a node refuses requests although its replicas serve. */
public final class ClusterConditions {
  private ClusterConditions() {}

  /** Returns what a node whose cluster secret has {@code secretFingerprint} must wait for. */
  public static List<String> listWaitReasons(
      Topology topology, Reports reports, long secretFingerprint) {
    List<String> nodeIds = topology.members().stream().map(Topology.Member::id).toList();
    var reasons = new ArrayList<String>();
    Map<Long, List<String>> idsByFingerprint =
        nodeIds.stream()
            .filter(id -> reports.getLast(id).hasSecretFingerprint())
            .collect(groupingBy(id -> reports.getLast(id).getSecretFingerprint()));
    // Of two groups of equal size, only one that is already serving continues.
    Comparator<List<String>> rank =
        Comparator.<List<String>>comparingInt(List::size)
            .thenComparing(ids -> ids.stream().anyMatch(id -> reports.getLast(id).getReady()));
    List<String> ownIds = idsByFingerprint.getOrDefault(secretFingerprint, List.of());
    idsByFingerprint.forEach((fingerprint, ids) -> {
      if (fingerprint != secretFingerprint && rank.compare(ids, ownIds) >= 0) {
        reasons.add("an operator: clusterSecret differs from that of " + ids);
      }
    });
    if (nodeIds.stream()
        .anyMatch(id -> reports.isReachable(id) && reports.getLast(id).getLogFull())) {
      reasons.add("a majority of each partition's replicas, because the log is full");
    }
    return reasons;
  }
}
