package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.topology.Topology;
import java.util.ArrayList;
import java.util.List;

/** The states of the cluster in which a node refuses requests although its replicas serve. */
public final class ClusterConditions {
  public static final String FULL_LOG_REASON =
      "a majority of each partition's replicas, because the log is full";

  private ClusterConditions() {}

  /** Returns what a node whose cluster secret has {@code secretFingerprint} must wait for. */
  public static List<String> listWaitReasons(
      Topology topology, Reports reports, long secretFingerprint) {
    List<String> nodeIds = topology.members().stream().map(Topology.Member::id).toList();
    var reasons = new ArrayList<String>();
    if (!SecretAgreement.isInForce(secretFingerprint, topology, reports)) {
      reasons.add(
          "an operator: this node's clusterSecret is not in force; give it the current one, or give its own to most nodes and voters");
    }
    if (nodeIds.stream()
        .anyMatch(id -> reports.isReachable(id) && reports.getLast(id).getLogFull())) {
      reasons.add(FULL_LOG_REASON);
    }
    return reasons;
  }
}
