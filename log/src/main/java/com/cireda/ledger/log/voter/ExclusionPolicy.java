package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Chooses whom a voter excludes, and with which lease. Every choice is safe; it decides only which
 * further fault needs an operator. For one thread. See journal/restart-during-outage.md.
 */
final class ExclusionPolicy {
  /** One failed poll, or a pause of this process, must not exclude the leader. */
  static final Duration MIN_SILENCE = Duration.ofMillis(500);

  /** How soon a crashed voter must poll its only witness, and how long that one's loss blocks. */
  static final Duration LEASE = Duration.ofSeconds(12);

  /** A stopped voter needs its witness anyway, so this only delays a vouch. */
  static final Duration STOP_LEASE = Duration.ofSeconds(45);

  /** After this, a slow restart is likelier than the witness's loss and the other's return. */
  static final Duration LONG_OUTAGE = Duration.ofMinutes(5);

  /** A stopping voter waits for the others, unless all have been silent for this long. */
  static final Duration MAX_ISOLATION = Duration.ofSeconds(5);

  private final Map<String, Long> silentSinceNanos = new ConcurrentHashMap<>();
  private final Set<String> reachedIds = new HashSet<>();
  private int excludedCount;
  private boolean hasSeenRunningVoterLast;
  private boolean isBrieflyIsolated;

  /** Returns for how long each unreachable voter has been silent. Any thread may call this. */
  Map<String, Long> measureSilences(long nowNanos) {
    return silentSinceNanos.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> nowNanos - entry.getValue()));
  }

  /** Whether a voter was unreachable at the last proposal. */
  boolean hasSilentVoter() {
    return !silentSinceNanos.isEmpty();
  }

  /** Whether the voters that were unreachable at the last proposal are excluded if they stay so. */
  boolean isExclusionPending() {
    return excludedCount > 0 && silentSinceNanos.size() == excludedCount;
  }

  /** Whether no voter was reachable at the last proposal, although one has just been running. */
  boolean isBrieflyIsolated() {
    return isBrieflyIsolated;
  }

  /**
   * Returns the excluded voters, the witnesses and the lease. No voter is excluded while a restart
   * would recover without that.
   *
   * @param replies the current replies of other nodes
   * @param current the advertised exclusion
   */
  Exclusion proposeExclusion(
      NodeStatus own, List<NodeStatus> replies, Exclusion current, long nowNanos) {
    VoterSet voters = own.getVoters();
    List<String> otherIds =
        Protos.listMembers(voters).stream()
            .map(Peer::nodeId)
            .filter(id -> !id.equals(own.getNodeId()))
            .toList();
    List<NodeStatus> reachable =
        replies.stream()
            .filter(reply -> reply.getAvailable() && otherIds.contains(reply.getNodeId()))
            .toList();
    updateSilences(otherIds, reachable, nowNanos);
    int witnessCount = voters.getCurrentCount() / 2;
    boolean reachesRunningVoter = !reachable.stream().allMatch(NodeStatus::getStopping);
    if (!reachable.isEmpty()) {
      hasSeenRunningVoterLast = reachesRunningVoter;
    }
    isBrieflyIsolated =
        reachable.isEmpty()
            && hasSeenRunningVoterLast
            && !otherIds.stream().allMatch(id -> isSilentFor(id, MAX_ISOLATION, nowNanos));
    boolean isFullStop = own.getStopping() && !reachesRunningVoter && !isBrieflyIsolated;
    excludedCount = isFullStop ? 0 : otherIds.size() - witnessCount;
    if (excludedCount <= 0
        || !Protos.isMember(voters, own.getNodeId())
        || voters.getPreviousCount() > 0
        || own.getLastEntry().getTerm() == 0) {
      return Exclusion.getDefaultInstance();
    }

    // An exclusion outlasts the restart of a witness.
    List<String> excludedIds =
        current.getExcludedIdsCount() == excludedCount
                && silentSinceNanos.keySet().containsAll(current.getExcludedIdsList())
            ? current.getExcludedIdsList()
            : otherIds.stream().filter(id -> isSilentFor(id, MIN_SILENCE, nowNanos)).toList();
    if (excludedIds.size() == excludedCount) {
      Exclusion.Builder proposal = createProposal(otherIds, excludedIds);
      // Any one witness can end an exclusion, so only a sole witness's loss needs a lease.
      if (witnessCount == 1
          && !own.getStopping()
          && !isSilentFor(excludedIds.getFirst(), LONG_OUTAGE, nowNanos)) {
        proposal.setLeaseNanos(LEASE.toNanos());
      }
      return proposal.build();
    }
    if (own.getStopping() && witnessCount == 1 && silentSinceNanos.isEmpty()) {
      NodeStatus excluded =
          Collections.max(
              reachable,
              Comparator.comparing(NodeStatus::getStopping)
                  .thenComparing(reply -> !reply.getLeader())
                  .thenComparing(NodeStatus::getNodeId));
      return createProposal(otherIds, List.of(excluded.getNodeId()))
          .setLeaseNanos(STOP_LEASE.toNanos())
          .build();
    }
    return Exclusion.getDefaultInstance();
  }

  /** An outage that began before this run counts from when the reachable voters noticed it. */
  private void updateSilences(List<String> otherIds, List<NodeStatus> reachable, long nowNanos) {
    List<String> reachableIds = reachable.stream().map(NodeStatus::getNodeId).toList();
    List<String> silentIds = otherIds.stream().filter(id -> !reachableIds.contains(id)).toList();
    reachedIds.addAll(reachableIds);
    silentSinceNanos.keySet().retainAll(silentIds);
    for (String id : silentIds) {
      long reportedNanos =
          reachedIds.contains(id)
              ? 0
              : reachable.stream()
                  .mapToLong(reply -> reply.getSilenceNanosOrDefault(id, 0))
                  .max()
                  .orElse(0);
      silentSinceNanos.merge(
          id,
          nowNanos - reportedNanos,
          (known, reported) -> reported - known < 0 ? reported : known);
    }
  }

  private boolean isSilentFor(String nodeId, Duration duration, long nowNanos) {
    return nowNanos - silentSinceNanos.getOrDefault(nodeId, nowNanos) >= duration.toNanos();
  }

  private static Exclusion.Builder createProposal(List<String> otherIds, List<String> excludedIds) {
    return Exclusion.newBuilder()
        .addAllExcludedIds(excludedIds)
        .addAllWitnessIds(otherIds.stream().filter(id -> !excludedIds.contains(id)).toList());
  }
}
