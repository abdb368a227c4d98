package com.cireda.ledger.server.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.cireda.ledger.server.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/** The states of the cluster in which a node refuses requests although its replicas serve. */
public final class ClusterConditions {
  private ClusterConditions() {}

  /** Returns what a node whose cluster secret has {@code secretFingerprint} must wait for. */
  public static List<String> listWaitReasons(
      Topology topology, Reports reports, long secretFingerprint) {
    List<String> nodeIds = topology.members().stream().map(Topology.Member::id).toList();
    var reasons = new ArrayList<String>();
    // Among groups of equal size, every node chooses that of the first member.
    nodeIds.stream()
        .filter(id -> reports.getLast(id).hasSecretFingerprint())
        .collect(
            groupingBy(
                id -> reports.getLast(id).getSecretFingerprint(), LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .max(Comparator.comparingInt(group -> group.getValue().size()))
        .filter(group -> group.getKey() != secretFingerprint)
        .ifPresent(group ->
            reasons.add("an operator: clusterSecret differs from that of " + group.getValue()));
    if (nodeIds.stream()
        .anyMatch(id -> reports.isReachable(id) && reports.getLast(id).getLogFull())) {
      reasons.add("a majority of each partition's replicas, because the log is full");
    }
    return reasons;
  }
}
