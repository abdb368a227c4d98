package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when a healthy leader hands over: to a voter with a lower leadership penalty, then to the
 * preferred zone, and otherwise to a voter that is much nearer to a majority. For one thread;
 * journal/zones.md has the reasons.
 */
final class LeaderPlacement {
  /** Orders the voters from the best placed leader to the worst. */
  static final Comparator<NodeStatus> BEST_FIRST =
      Comparator.comparingInt(NodeStatus::getLeadershipPenalty)
          .thenComparing(status -> !status.getInPreferredZone())
          .thenComparingLong(
              status -> status.getMajorityDistanceNanos() / NodeMonitor.DISTANCE_STEP_NANOS);

  /** A voter that has just returned still replays its stores, and may fail again. */
  static final Duration MIN_DELAY = Duration.ofSeconds(30);

  /** The delay doubles with each handover, so that a voter that cannot stay leader costs few. */
  private static final int MAX_DOUBLING_COUNT = 5;

  private static final Duration BACKOFF_LIFETIME = Duration.ofHours(1);
  private static final Duration MIN_GAIN = Duration.ofMillis(20);

  private final Map<String, Long> betterSinceNanos = new HashMap<>();
  private int handoverCount;
  private long lastHandoverNanos;

  /** {@code candidates} are the healthy voters that keep up, and empty unless {@code own} leads. */
  Optional<String> chooseSuccessor(NodeStatus own, List<NodeStatus> candidates, long nowNanos) {
    List<String> betterIds =
        candidates.stream()
            .filter(candidate -> isBetter(candidate, own))
            .sorted(BEST_FIRST)
            .map(NodeStatus::getNodeId)
            .toList();
    betterSinceNanos.keySet().retainAll(betterIds);
    betterIds.forEach(id -> betterSinceNanos.putIfAbsent(id, nowNanos));
    if (nowNanos - lastHandoverNanos > BACKOFF_LIFETIME.toNanos()) {
      handoverCount = 0;
    }
    int doublingCount =
        own.getLeadershipPenalty() > 0 ? 0 : Math.min(handoverCount, MAX_DOUBLING_COUNT);
    long delayNanos = MIN_DELAY.toNanos() << doublingCount;
    Optional<String> successorId =
        betterIds.stream()
            .filter(id -> nowNanos - betterSinceNanos.getOrDefault(id, nowNanos) >= delayNanos)
            .findFirst();
    if (successorId.isPresent()) {
      betterSinceNanos.clear();
      handoverCount++;
      lastHandoverNanos = nowNanos;
    }
    return successorId;
  }

  private static boolean isBetter(NodeStatus candidate, NodeStatus own) {
    if (candidate.getLeadershipPenalty() != own.getLeadershipPenalty()) {
      return candidate.getLeadershipPenalty() < own.getLeadershipPenalty();
    }
    return candidate.getInPreferredZone() == own.getInPreferredZone()
        ? own.getMajorityDistanceNanos() - candidate.getMajorityDistanceNanos() > MIN_GAIN.toNanos()
        : candidate.getInPreferredZone();
  }
}
