package com.cireda.ledger.server.runtime;

import com.cireda.ledger.engine.catalog.Suspensions.Suspension;
import com.cireda.ledger.server.topology.PartitionNames;
import com.cireda.ledger.server.topology.Zones;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster. Counts and sizes cover this node's replicas.
 *
 * @param waitingFor what this node or the cluster is waiting for; empty when both are healthy
 * @param settled whether no move of a replica or a vote is planned or in progress
 * @param appliedIndex the highest log index that all serving replicas of this node have applied
 * @param systemTimeMicros the system time up to which they have applied every entry
 * @param clockSkewMillis how far this node's clock and each reachable voter's are ahead of the
 *     majority's
 * @param voterRecordFailure why this node's record of the voters is out of date
 * @param singleZonePartitions those that have yet to get a replica in a second zone
 */
public record NodeStatus(
    String nodeId,
    boolean ready,
    List<String> waitingFor,
    boolean settled,
    @Nullable String leaderId,
    int voterCount,
    long appliedIndex,
    long systemTimeMicros,
    long pendingRecomputeCount,
    long storedBytes,
    long factBytes,
    Map<String, Long> clockSkewMillis,
    List<Member> nodes,
    List<ZoneStatus> zones,
    @Nullable String preferredLeaderZone,
    List<Suspension> suspensions,
    @Nullable String voterRecordFailure,
    List<Integer> singleZonePartitions) {
  /** Starts the item of {@code waitingFor} that names the partitions which no node serves. */
  public static final String UNSERVED_PREFIX = "a serving replica of ";

  /** Above the delay with which a clock reading can arrive. */
  private static final long TOLERATED_SKEW_MILLIS = 2000;

  /** Describes the faults that delay nothing yet, but need an operator. */
  public List<String> listWarnings() {
    Stream<String> degraded =
        listDegradedNodes().stream()
            .map(node -> "node %s is degraded: %s".formatted(node.id(), node.health()));
    return Stream.of(
            degraded,
            Optional.ofNullable(voterRecordFailure).stream(),
            listClockWarnings().stream(),
            findZoneWarning().stream(),
            findPlacementWarning().stream(),
            findPreferenceWarning().stream(),
            streamSuspensionWarnings())
        .flatMap(warnings -> warnings)
        .toList();
  }

  private Optional<String> findZoneWarning() {
    if (!Zones.isMultiZone(
        nodes.stream().filter(node -> node.state().equals("active")).map(Member::zone))) {
      return Optional.empty();
    }
    return Zones.findMajorityZone(nodes.stream().filter(Member::voter).map(Member::zone))
        .map(
            "zone %s has a majority of the voters, so losing it can lose acknowledged writes; start the nodes of the other zones"
                ::formatted);
  }

  private Optional<String> findPlacementWarning() {
    return singleZonePartitions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "every replica of %s is in one zone, so losing that zone can lose acknowledged writes; wait until the replicas have moved"
                .formatted(PartitionNames.formatRanges(singleZonePartitions)));
  }

  private Stream<String> streamSuspensionWarnings() {
    return suspensions.stream()
        .filter(suspension -> !suspension.hasEnded())
        .map(suspension ->
            "member %s is suspended and gets no advice, because applying its data fails with %s"
                .formatted(suspension.memberId(), suspension.failure()));
  }

  private Optional<String> findPreferenceWarning() {
    return Optional.ofNullable(preferredLeaderZone)
        .filter(zone ->
            ready
                && !zone.isEmpty()
                && nodes.stream().noneMatch(node -> node.voter() && node.zone().equals(zone)))
        .map("preferredLeaderZone is %s, but no voter is in that zone"::formatted);
  }

  public List<Member> listDegradedNodes() {
    return nodes.stream().filter(node -> node.health().startsWith("slow")).toList();
  }

  private List<String> listClockWarnings() {
    return clockSkewMillis.entrySet().stream()
        .filter(skew -> Math.abs(skew.getValue()) > TOLERATED_SKEW_MILLIS)
        .map(skew ->
            "the clock of %s is %d s %s the majority's"
                .formatted(
                    skew.getKey(),
                    Math.round(Math.abs(skew.getValue()) / 1000.0),
                    skew.getValue() > 0 ? "ahead of" : "behind"))
        .toList();
  }

  /**
   * A member of the cluster.
   *
   * @param state {@code active}, {@code draining} or {@code removing}
   * @param voting whether it is a voter whose log has recovered
   * @param ready whether its gateway accepts requests
   * @param health the failure detector's verdict
   * @param roundTripMillis the shortest recent round trip from this node
   * @param replicaCount replicas assigned to the node, including those being copied
   * @param servingReplicaCount replicas that answer queries, as last reported
   */
  public record Member(
      String id,
      String zone,
      String url,
      String state,
      boolean voter,
      boolean voting,
      boolean reachable,
      boolean ready,
      String health,
      long roundTripMillis,
      long appliedIndex,
      int replicaCount,
      int servingReplicaCount) {}
}
