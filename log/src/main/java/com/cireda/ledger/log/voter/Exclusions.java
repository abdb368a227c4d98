package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.raft.VoteGate;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The exclusions that bind one run of a voter. The invariant: while every witness of an exclusion
 * would still confirm it, no run of this voter exchanges a Raft message with an excluded voter. See
 * docs/log.md.
 *
 * <p>Any thread may call {@link #advertiseTo}; one thread calls the other methods.
 */
final class Exclusions {
  /** A lease binds for this fraction longer than witnesses count it, for different clock rates. */
  private static final int LEASE_MARGIN_DIVISOR = 9;

  /** Stores the binding exclusions, for a later run that an operator vouches for. */
  interface Store {
    void saveExclusions(List<Exclusion> exclusions) throws IOException;
  }

  private final long runId;
  private final VoteGate gate;
  private final Store store;

  /** The binding exclusions, each with the latest time from which a witness can count its lease. */
  private final Map<Exclusion, Long> leaseStartNanos = new LinkedHashMap<>();

  /** Null while the witnesses are to keep the exclusion of an earlier run. */
  private volatile @Nullable Exclusion advertised;

  private long sequence;

  Exclusions(long runId, VoteGate gate, Store store) {
    this.runId = runId;
    this.gate = gate;
    this.store = store;
  }

  /** Returns the default instance while this run has advertised none. */
  Exclusion getAdvertised() {
    return Objects.requireNonNullElse(advertised, Exclusion.getDefaultInstance());
  }

  boolean isAdvertised(Exclusion proposal) {
    return proposal.equals(
        getAdvertised().toBuilder()
            .clearRunId()
            .clearSequence()
            .clearTerm()
            .clearLastEntry()
            .build());
  }

  boolean excludesAnyReplier(List<NodeStatus> replies) {
    return replies.stream()
        .anyMatch(reply -> reply.getAvailable() && gate.isExcluded(reply.getNodeId()));
  }

  /** Starts, withdraws and releases exclusions, toward the {@link ExclusionPolicy}'s proposal. */
  void applyProposal(
      Exclusion proposal,
      boolean hasSilentVoter,
      List<NodeStatus> replies,
      Supplier<NodeStatus> readOwnStatus,
      long nowNanos)
      throws IOException {
    if (!gate.isRecovered()) {
      if (excludesAnyReplier(replies)) {
        withdrawExclusion(); // That voter may be the leader to catch up from.
      }
    } else if (proposal.getExcludedIdsCount() > 0) {
      if (!isAdvertised(proposal)) {
        startExclusion(proposal, readOwnStatus, nowNanos);
      }
    } else if (excludesAnyReplier(replies) || !hasSilentVoter || !isAdvertised(proposal)) {
      withdrawExclusion();
    }
    releaseEnded(replies, nowNanos);
  }

  /** Returns the exclusion for the reply to a poll, and renews its lease for a witness. */
  synchronized @Nullable Exclusion advertiseTo(String callerId, long nowNanos) {
    Exclusion current = advertised;
    if (current != null && current.getWitnessIdsList().contains(callerId)) {
      leaseStartNanos.merge(current, nowNanos, (last, next) -> next - last > 0 ? next : last);
    }
    return current;
  }

  synchronized List<Exclusion> listBinding() {
    return List.copyOf(leaseStartNanos.keySet());
  }

  /** Adopts the exclusions of earlier runs. This precedes the run's first Raft message. */
  void inheritExclusions(List<Exclusion> earlier, long runStartNanos) throws IOException {
    earlier.stream()
        .filter(exclusion -> exclusion.getExcludedIdsCount() > 0)
        .forEach(exclusion -> bindExclusion(exclusion, runStartNanos));
    store.saveExclusions(listBinding());
  }

  /**
   * Advertises {@code proposal}. If an exclusion of other voters still binds, withdraws that
   * instead: a run that recovered through the new witnesses would not learn of it.
   *
   * @param readOwnStatus reads the term and the last entry after all Raft messages in progress
   */
  void startExclusion(Exclusion proposal, Supplier<NodeStatus> readOwnStatus, long nowNanos)
      throws IOException {
    if (!listBinding().stream()
        .allMatch(binding -> binding.getWitnessIdsList().equals(proposal.getWitnessIdsList()))) {
      withdrawExclusion();
      return;
    }
    bindExclusion(proposal, nowNanos);
    try {
      NodeStatus own = readOwnStatus.get();
      Exclusion exclusion =
          proposal.toBuilder()
              .setRunId(runId)
              .setSequence(++sequence)
              .setTerm(own.getTerm())
              .setLastEntry(own.getLastEntry())
              .build();
      store.saveExclusions(listBinding());
      bindExclusion(exclusion, nowNanos);
      advertised = exclusion;
    } finally {
      var _ = releaseIf(proposal::equals);
    }
  }

  /** Asks the witnesses to drop this voter's exclusions, which bind until one of them has. */
  void withdrawExclusion() {
    Exclusion current = advertised;
    if (current == null || current.getExcludedIdsCount() > 0) {
      advertised = Exclusion.newBuilder().setRunId(runId).setSequence(++sequence).build();
    }
  }

  /** Releases the exclusions whose lease has ended, or that a witness has replaced. */
  void releaseEnded(List<NodeStatus> replies, long nowNanos) throws IOException {
    if (releaseIf(
        exclusion ->
            hasExpired(exclusion, nowNanos)
                || replies.stream().anyMatch(reply -> hasReplaced(reply, exclusion)))) {
      store.saveExclusions(listBinding());
    }
  }

  /** Never releases the advertised exclusion. Returns whether it released any. */
  synchronized boolean releaseIf(Predicate<Exclusion> hasEnded) {
    boolean hasReleased =
        leaseStartNanos
            .keySet()
            .removeIf(exclusion -> !exclusion.equals(advertised) && hasEnded.test(exclusion));
    if (hasReleased) {
      updateGate();
    }
    return hasReleased;
  }

  private synchronized void bindExclusion(Exclusion exclusion, long startNanos) {
    leaseStartNanos.put(exclusion, startNanos);
    updateGate();
  }

  private void updateGate() {
    gate.setExcludedIds(
        leaseStartNanos.keySet().stream()
            .flatMap(exclusion -> exclusion.getExcludedIdsList().stream())
            .collect(Collectors.toSet()));
  }

  private boolean hasExpired(Exclusion exclusion, long nowNanos) {
    long leaseNanos = exclusion.getLeaseNanos();
    return exclusion.hasLeaseNanos()
        && nowNanos - leaseStartNanos.getOrDefault(exclusion, nowNanos)
            > leaseNanos + leaseNanos / LEASE_MARGIN_DIVISOR;
  }

  private boolean hasReplaced(NodeStatus reply, Exclusion exclusion) {
    Exclusion held = reply.getCallerExclusion();
    return exclusion.getWitnessIdsList().contains(reply.getNodeId())
        && held.getRunId() == runId
        && (exclusion.getRunId() != runId || held.getSequence() > exclusion.getSequence());
  }
}
