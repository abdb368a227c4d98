package com.cireda.ledger.log.cluster;

import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Judges every node by its delay: the longer of its round trip to a majority of the voters and its
 * log's sync, which is what a commit would take if it led. Delays are compared with the median
 * voter's, so load or distance that affects all nodes degrades none. One thread updates it.
 */
final class FailureDetector {
  /** A delay is excessive above this plus twice the median. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a delay must be excessive to degrade a node. One short pause stays below this. */
  private static final long DEGRADATION_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** Time with a normal delay cancels this many times less of the time with an excessive one. */
  private static final int RECOVERY_FACTOR = 4;

  private final String selfId;
  private final Map<String, Suspicion> suspicions = new ConcurrentHashMap<>();
  private volatile Map<String, Health> healthByNodeId = Map.of();

  private record Suspicion(long incarnation, long excessNanos, Health health) {}

  FailureDetector(String selfId) {
    this.selfId = selfId;
  }

  Health getHealth(String nodeId) {
    return healthByNodeId.getOrDefault(nodeId, Health.UNRESPONSIVE);
  }

  /**
   * @param statuses the last status of each polled node and of this one, however old
   * @param pendingNanos for how long this node has been waiting for each node's reply
   * @param stepNanos the interval of the calls, which leaves out any pause of this process
   */
  void updateHealth(
      List<String> voterIds,
      Map<String, NodeStatus> statuses,
      ToLongFunction<String> pendingNanos,
      long stepNanos) {
    var observers = new HashMap<>(statuses);
    observers.keySet().removeIf(id -> pendingNanos.applyAsLong(id) > DEGRADATION_NANOS);
    ToLongFunction<String> roundTrip =
        id ->
            selectMajorityDelay(
                voterIds, id, voterId -> findRoundTripNanos(observers, id, voterId));
    ToLongFunction<String> sync =
        id -> observers.getOrDefault(id, NodeStatus.getDefaultInstance()).getSyncNanos();
    long medianNanos =
        selectMajorityDelay(
            voterIds, "", id -> Math.max(roundTrip.applyAsLong(id), sync.applyAsLong(id)));
    long limitNanos = TOLERANCE_NANOS + 2 * medianNanos;

    suspicions.keySet().retainAll(statuses.keySet());

    var updated = new HashMap<String, Health>();
    statuses.forEach((id, status) -> {
      Health observed =
          roundTrip.applyAsLong(id) > limitNanos
              ? Health.SLOW_RESPONSES
              : sync.applyAsLong(id) > limitNanos ? Health.SLOW_DISK : Health.HEALTHY;
      updated.put(id, updateSuspicion(status, observed, stepNanos));
    });
    if (voterIds.stream().filter(id -> updated.get(id) == Health.HEALTHY).count()
        <= voterIds.size() / 2) {
      updated.replaceAll((_, _) -> Health.HEALTHY); // Every commit needs one of the slow voters.
    }
    // The reply of a distant node is not overdue, unless the median itself reflects a partition.
    long overdueNanos = Math.min(limitNanos, 3 * TOLERANCE_NANOS);
    updated.replaceAll((id, health) -> {
      long waitNanos =
          id.equals(selfId)
              ? selectMajorityDelay(voterIds, id, pendingNanos)
              : pendingNanos.applyAsLong(id);
      return waitNanos > (health.isDegraded() ? DEGRADATION_NANOS : overdueNanos)
          ? Health.UNRESPONSIVE
          : health;
    });
    healthByNodeId = updated;
  }

  /** Whether the node has long been far slower than the others, or has not answered at all. */
  boolean isPersistentlySlow(String nodeId) {
    Suspicion suspicion = suspicions.get(nodeId);
    return suspicion != null
        && suspicion.health().isDegraded()
        && getHealth(nodeId) != Health.HEALTHY;
  }

  private Health updateSuspicion(NodeStatus status, Health observed, long stepNanos) {
    Suspicion last = suspicions.get(status.getNodeId());
    if (last == null || last.incarnation() != status.getIncarnation()) {
      last = new Suspicion(status.getIncarnation(), 0, Health.HEALTHY);
    }
    long changeNanos = observed.isDegraded() ? stepNanos : -stepNanos / RECOVERY_FACTOR;
    long excessNanos = Math.clamp(last.excessNanos() + changeNanos, 0, DEGRADATION_NANOS);
    // Between the bounds the verdict stays, so that it cannot flap.
    Health health = excessNanos == 0 || excessNanos == DEGRADATION_NANOS ? observed : last.health();
    suspicions.put(status.getNodeId(), new Suspicion(last.incarnation(), excessNanos, health));
    return health;
  }

  /** Takes the worse of the two directions' measurements. */
  private static long findRoundTripNanos(
      Map<String, NodeStatus> observers, String firstId, String secondId) {
    NodeStatus absent = NodeStatus.getDefaultInstance();
    long nanos =
        Math.max(
            observers.getOrDefault(firstId, absent).getRoundTripNanosOrDefault(secondId, -1),
            observers.getOrDefault(secondId, absent).getRoundTripNanosOrDefault(firstId, -1));
    return nanos < 0 ? Integer.MAX_VALUE : nanos;
  }

  /** Returns the delay within which a majority of the voters is, counting {@code ownId} as 0. */
  private static long selectMajorityDelay(
      List<String> voterIds, String ownId, ToLongFunction<String> getDelay) {
    long[] delays = new long[voterIds.size()];
    Arrays.setAll(
        delays, i -> voterIds.get(i).equals(ownId) ? 0 : getDelay.applyAsLong(voterIds.get(i)));
    Arrays.sort(delays);
    return delays[delays.length / 2];
  }
}
