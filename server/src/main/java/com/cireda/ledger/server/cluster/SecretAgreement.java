package com.cireda.ledger.server.cluster;

import static java.util.stream.Collectors.groupingBy;

import com.cireda.ledger.server.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which cluster secret is in force while the nodes' configurations differ. */
public final class SecretAgreement {
  /** A node that is starting, or whose first poll failed, must not count as stopped. */
  static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(30);

  private SecretAgreement() {}

  /** Until the topology records a secret, one is in force only if no node reports another. */
  public static boolean isInForce(long fingerprint, Topology topology, Reports reports) {
    Long recorded = topology.secretFingerprint();
    return recorded == null
        ? Set.of(fingerprint).containsAll(groupMembers(topology, reports).keySet())
        : recorded == fingerprint;
  }

  /**
   * Returns {@code topology} with the secret of the largest group of members, if that has no equal
   * and includes a majority of {@code voterIds}. Otherwise the recorded secret stays in force. A
   * replaced secret also needs a majority of all members.
   */
  static Topology planSecret(Topology topology, Set<String> voterIds, Reports reports) {
    if (!topology.members().stream().allMatch(member -> reports.isKnown(member.id()))) {
      return topology;
    }
    Map<Long, List<String>> idsByFingerprint = groupMembers(topology, reports);
    long unreportedCount =
        topology.members().stream()
            .map(Topology.Member::id)
            .filter(id ->
                !reports.getLast(id).hasSecretFingerprint()
                    && !reports.isSilentFor(id, FIRST_REPORT_TIMEOUT))
            .count();
    for (var group : idsByFingerprint.entrySet()) {
      // An unreachable node may have changed its secret since its last report.
      List<String> nodeIds = group.getValue().stream().filter(reports::isReachable).toList();
      boolean wasReplaced = topology.replacedFingerprints().contains(group.getKey());
      int largestOtherCount =
          idsByFingerprint.values().stream()
              .filter(other -> !other.equals(group.getValue()))
              .mapToInt(List::size)
              .max()
              .orElse(0);
      if ((!wasReplaced || nodeIds.size() > topology.members().size() / 2)
          && nodeIds.stream().filter(voterIds::contains).count() > voterIds.size() / 2
          && largestOtherCount + unreportedCount < nodeIds.size()) {
        return topology.withSecretFingerprint(group.getKey());
      }
    }
    return topology;
  }

  private static Map<Long, List<String>> groupMembers(Topology topology, Reports reports) {
    return topology.members().stream()
        .map(Topology.Member::id)
        .filter(id -> reports.getLast(id).hasSecretFingerprint())
        .collect(groupingBy(id -> reports.getLast(id).getSecretFingerprint()));
  }
}
