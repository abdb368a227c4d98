package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RecoveryTerms;
import com.cireda.ledger.log.raft.VoterSteps;
import com.cireda.ledger.log.voter.ModelNode.Disk;
import com.cireda.ledger.log.voter.ModelNode.Knowledge;
import com.cireda.ledger.log.voter.ModelNode.LeaderState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.function.Executable;

/**
 * Raft with Ratis's joint configurations and disks that roll back. Recovery and the steps of a
 * change are decided by the production {@link RecoveryPolicy}, {@link Exclusions}, {@code
 * ExclusionWitness}, {@code VoteGate} and {@link VoterSteps}. An action whose precondition is false
 * does nothing.
 *
 * <p>Not modelled: snapshots, damaged files, vouches, delayed appends and clock drift.
 */
final class ProtocolModel {
  /** A defect that the model must detect. */
  enum Mutant {
    NONE,
    /** A restarted voter trusts its disk, as in plain Raft. */
    NO_RECOVERY,
    /** A recovered majority suffices without the leader's reply. */
    NO_LEADER_REPLY,
    /** A reply counts although it predates another voter's restart. */
    STALE_REPLIES,
    /** A voter is added without an announcement. */
    NO_ANNOUNCEMENT,
    /** Recovery needs no reply from an announced node. */
    IGNORED_ANNOUNCEMENT,
    /** A voter exchanges Raft messages with voters that it has excluded. */
    UNENFORCED_EXCLUSION,
    /** A restarted voter is not bound by its earlier run's exclusion. */
    NO_INHERITANCE,
    /** An exclusion omits the log that the voter had at its start. */
    NO_LAST_ENTRY,
    /** A withdrawn exclusion ends before a witness has dropped it. */
    EARLY_RELEASE,
    /** A witness confirms an exclusion after its lease. */
    IGNORED_LEASE,
    /** A voter starts an exclusion while one with other witnesses still binds it. */
    OVERLAPPING_EXCLUSIONS,
    /** Recovery ignores the voter record. */
    NO_VOTER_RECORD,
    /** Recovery needs no reply from a configured node, even if that was not dead. */
    NO_CONFIGURED_WAIT,
    /** A voter that catches up votes for a log that does not reach its target. */
    VOTE_BELOW_TARGET,
    /** Empty voters create a log although a voter record has a term. */
    CREATION_IGNORES_RECORD,
    /** Empty voters create a log before every configured node has replied. */
    CREATION_IGNORES_NON_VOTERS,
    /** Liveness: a voter that catches up never votes. */
    NO_VOTE_DURING_CATCH_UP,
    /** Liveness: each run measures an outage from its own start. */
    OUTAGE_STARTS_WITH_RUN
  }

  /** Which disks may roll back. */
  enum Assumption {
    /** No majority of the current voters, and no whole quorum that stored an entry. */
    A2,
    /**
     * No majority of the current voters. That is weaker than A2, and suffices for four nodes except
     * while two voters replace the third, which this mode omits.
     */
    CURRENT_MAJORITY,
    /** Any disks, while one current voter keeps every committed entry. All nodes count as dead. */
    ONE_COPY,
    /**
     * As {@link #ONE_COPY}, but the voter records are lost too, and nodes are marked as dead. No
     * disk returns to a time when it had marked a node that has since become a voter, which is K2.
     */
    WHOLE_VOLUME
  }

  static final long LEASE_NANOS = 10_000;

  private static final HistoryId HISTORY = new HistoryId("model");

  final List<Peer> peers;
  final Disk emptyDisk;
  private final ModelEntry createdLog;
  private final Mutant mutant;
  private final Assumption assumption;
  private final List<ModelNode> nodes = new ArrayList<>();

  /** The logs that each node has lost to rollbacks since it last recovered. */
  private final Map<Peer, List<ModelEntry>> lostLogs = new HashMap<>();

  private ModelEntry committed;
  private boolean hasDiverged;
  private boolean hasAwaitedForgottenVoter;
  private long logicalTime;
  private int exclusionRecoveryCount;

  /** Node 0 leads term 1, and the first {@code voterCount} nodes have its first entry. */
  ProtocolModel(int nodeCount, int voterCount, Assumption assumption, Mutant mutant) {
    this.mutant = mutant;
    this.assumption = assumption;
    peers =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Peer(Character.toString('A' + index), "host", index))
            .toList();
    List<Peer> voters = peers.subList(0, voterCount);
    ModelEntry emptyLog = ModelEntry.createEmptyLog(voters);
    var knowledge = new Knowledge(emptyLog, Announcement.getDefaultInstance());
    emptyDisk = new Disk(emptyLog, 0, null, knowledge);
    createdLog = emptyLog.appendEntry(0, voters, List.of());
    committed = emptyLog.appendEntry(1, voters, List.of());
    var voterDisk = new Disk(committed, 1, peers.getFirst(), knowledge);
    peers.forEach(peer ->
        nodes.add(
            new ModelNode(peer, ++logicalTime, voters.contains(peer) ? voterDisk : emptyDisk)));
    nodes.subList(0, voterCount).forEach(ProtocolModel::trustDisk);
    var leaderState = new LeaderState();
    leaderState.committed = committed;
    nodes.getFirst().leaderState = leaderState;
  }

  ModelNode getNode(int index) {
    return nodes.get(index);
  }

  ModelEntry getCommitted() {
    return committed;
  }

  /** Whether a leader has committed a log that lacks an entry which was committed before. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  boolean hasAwaitedForgottenVoter() {
    return hasAwaitedForgottenVoter;
  }

  /** Returns how many recoveries would have waited without an exclusion. */
  int getExclusionRecoveryCount() {
    return exclusionRecoveryCount;
  }

  void advanceTime(long nanos) {
    logicalTime += nanos;
    nodes.forEach(node -> runUnchecked(() -> node.exclusions.releaseEnded(List.of(), logicalTime)));
  }

  /** Excludes the largest possible minority, in the order of {@code candidates}. */
  void startExclusion(ModelNode node, List<Peer> candidates, boolean hasLease) {
    ModelEntry known = node.knowledge.log();
    if (!node.gate.isRecovered()
        || !known.previousVoters.isEmpty()
        || !known.hasMember(node.peer)) {
      return;
    }
    List<String> otherIds =
        Stream.concat(candidates.stream(), peers.stream())
            .distinct()
            .filter(peer -> known.hasMember(peer) && !peer.equals(node.peer))
            .map(Peer::nodeId)
            .toList();
    int excludedCount = otherIds.size() / 2;
    Exclusion.Builder proposal =
        Exclusion.newBuilder()
            .addAllExcludedIds(otherIds.stream().limit(excludedCount).sorted().toList())
            .addAllWitnessIds(otherIds.stream().skip(excludedCount).sorted().toList());
    if (hasLease) {
      proposal.setLeaseNanos(LEASE_NANOS);
    }
    NodeStatus own =
        mutant == Mutant.NO_LAST_ENTRY
            ? node.getStatus().toBuilder().setLastEntry(Protos.EMPTY_LOG).build()
            : node.getStatus();
    List<Exclusion> hidden =
        mutant == Mutant.OVERLAPPING_EXCLUSIONS ? node.exclusions.listBinding() : List.of();
    if (!hidden.isEmpty()) {
      node.exclusions.withdrawExclusion();
      var _ = node.exclusions.releaseIf(_ -> true);
    }
    runUnchecked(() -> node.exclusions.startExclusion(proposal.build(), () -> own, logicalTime));
    runUnchecked(() -> node.exclusions.inheritExclusions(hidden, logicalTime));
  }

  /** Lets the production {@link ExclusionPolicy} choose, instead of the schedule. */
  void updateExclusions(ModelNode node) {
    if (node.gate.getTerms() == null) {
      return;
    }
    NodeStatus own = node.getStatus().toBuilder().setVoters(node.knowledge.toVoterSet()).build();
    List<NodeStatus> replies = node.reports.values().stream().map(StatusReport::status).toList();
    ExclusionPolicy policy = node.exclusionPolicy;
    Exclusion proposal =
        policy.proposeExclusion(own, replies, node.exclusions.getAdvertised(), logicalTime);
    runUnchecked(() ->
        node.exclusions.applyProposal(
            proposal, policy.hasSilentVoter(), replies, () -> own, logicalTime));
    var _ = node.exclusions.releaseIf(_ -> mutant == Mutant.EARLY_RELEASE);
  }

  void withdrawExclusion(ModelNode node) {
    if (node.gate.getTerms() != null) {
      node.exclusions.withdrawExclusion();
      var _ = node.exclusions.releaseIf(_ -> mutant == Mutant.EARLY_RELEASE);
    }
  }

  void startElection(ModelNode node) {
    if (node.gate.isRecovered() && node.log.voters.contains(node.peer)) {
      node.adoptTerm(node.getReportedTerm() + 1);
      node.votedFor = node.peer;
      node.votes.add(node.peer);
    }
  }

  void requestVote(ModelNode candidate, ModelNode voter) {
    if (candidate.votes.isEmpty()
        || isExcluded(candidate, voter)
        || candidate.term < voter.term
        || !candidate.log.hasMember(voter.peer)
        || (mutant == Mutant.NO_VOTE_DURING_CATCH_UP && !voter.gate.isRecovered())
        || !voter.gate.mayVoteFor(
            mutant == Mutant.VOTE_BELOW_TARGET
                ? Protos.toPosition(Long.MAX_VALUE, 0)
                : candidate.log.position,
            candidate.term,
            false)) {
      return;
    }
    voter.adoptTerm(candidate.term);
    if ((voter.votedFor == null || voter.votedFor.equals(candidate.peer))
        && !voter.log.isAfter(candidate.log)) {
      voter.votedFor = candidate.peer;
      candidate.votes.add(voter.peer);
    }
  }

  /** As in Ratis, the first entry discards the old half of a joint configuration. */
  void becomeLeader(ModelNode node) {
    if (!node.votes.isEmpty() && node.log.hasQuorum(node.votes)) {
      node.votes.clear();
      node.leaderState = new LeaderState();
      node.setLog(node.log.appendEntry(node.term, node.log.voters, List.of()));
    }
  }

  void appendData(ModelNode node) {
    if (node.isReadyLeader()) {
      node.setLog(node.log.appendEntry(node.term, node.log.voters, node.log.previousVoters));
    }
  }

  void replicateLog(ModelNode leader, ModelNode follower, int lastIndex, boolean isAcknowledged) {
    LeaderState state = leader.leaderState;
    if (state == null
        || isExcluded(leader, follower)
        || follower.gate.getTerms() == null
        || leader.term < follower.getReportedTerm()) {
      return;
    }
    follower.adoptTerm(leader.term);
    follower.stepDown();
    ModelEntry sent = leader.log.getPrefix(lastIndex);
    if (!follower.log.containsEntry(sent)) {
      follower.setLog(sent);
    }
    if (isAcknowledged) {
      state.matchIndexes.merge(follower.peer, sent.index, Math::max);
    }
  }

  void advanceCommit(ModelNode node) {
    LeaderState state = node.leaderState;
    if (state == null) {
      return;
    }
    state.matchIndexes.put(node.peer, node.log.index);
    for (ModelEntry entry = node.log;
        entry.term == node.term && !entry.equals(state.committed);
        entry = entry.getPrefix(entry.index - 1)) {
      int index = entry.index;
      if (node.log.hasQuorum(
          peers.stream()
              .filter(peer -> state.matchIndexes.getOrDefault(peer, -1) >= index)
              .collect(Collectors.toSet()))) {
        if (state.committed == null) {
          publishAnnouncement(node, List.of());
        }
        state.committed = entry;
        if (entry.containsEntry(committed)) {
          committed = entry;
        }
        hasDiverged |= !committed.containsEntry(entry);
        return;
      }
    }
  }

  /** Plans the first step toward the voters with the membership of {@code changed} inverted. */
  void planChange(ModelNode node, List<Peer> changed, Set<String> reachableIds) {
    LeaderState state = node.leaderState;
    List<Peer> target =
        peers.stream()
            .filter(peer -> node.log.voters.contains(peer) != changed.contains(peer))
            .toList();
    if (state == null
        || state.plannedStep != null
        || !hasStableVoters(node, state)
        || !target.contains(node.peer)
        || target.size() < LogConfig.MIN_REPLICATED_VOTER_COUNT) {
      return;
    }
    VoterSteps.Step step =
        VoterSteps.planSteps(node.log.voters, target, node.peer.nodeId(), reachableIds).getFirst();
    Peer added = step.added();
    state.plannedStep =
        assumption != Assumption.CURRENT_MAJORITY
            ? step
            : new VoterSteps.Step(step.voters(), added, step.voters());
    state.informedIds.clear();
    state.barrier = null;
    if (added != null && mutant != Mutant.NO_ANNOUNCEMENT) {
      publishAnnouncement(node, List.of(added));
    }
  }

  /** One poll of {@code AdditionAnnouncer}. */
  void confirmAnnouncement(ModelNode leader, ModelNode voter) {
    LeaderState state = leader.leaderState;
    if (state == null || state.plannedStep == null || state.committed == null) {
      return;
    }
    ModelEntry barrier = state.barrier;
    for (ModelNode node : List.of(leader, voter)) {
      node.knowledge = node.knowledge.mergeWith(leader.knowledge);
      node.saveKnowledge();
      if (node.knowledge.announcement().getTerm() == leader.term
          && (barrier == null
              || (state.committed.containsEntry(barrier) && node.log.containsEntry(barrier)))) {
        state.informedIds.add(node.peer.nodeId());
      }
    }
    if (barrier == null && state.plannedStep.isSufficientlyAnnounced(state.informedIds)) {
      appendData(leader);
      state.barrier = leader.log;
      state.informedIds.clear();
    }
  }

  /** Appends the joint configuration of the planned step. An added node may still lag. */
  void startChange(ModelNode node) {
    LeaderState state = node.leaderState;
    if (state == null || state.plannedStep == null) {
      return;
    }
    VoterSteps.Step step = state.plannedStep;
    Peer added = step.added();
    boolean isAnnounced =
        mutant == Mutant.NO_ANNOUNCEMENT
            || (state.barrier != null && step.isSufficientlyAnnounced(state.informedIds));
    if (added == null || (isAnnounced && getNode(peers.indexOf(added)).log.index >= 0)) {
      node.setLog(node.log.appendEntry(node.term, step.voters(), node.log.voters));
      state.plannedStep = null;
    }
  }

  void finishChange(ModelNode node) {
    LeaderState state = node.leaderState;
    if (state != null
        && state.committed != null
        && !state.committed.previousVoters.isEmpty()
        && !node.log.previousVoters.isEmpty()) {
      node.setLog(node.log.appendEntry(node.term, node.log.voters, List.of()));
    }
  }

  /** Ends a change that has committed or has not started. */
  void withdrawAnnouncement(ModelNode node) {
    LeaderState state = node.leaderState;
    if (state != null && hasStableVoters(node, state)) {
      state.plannedStep = null;
      publishAnnouncement(node, List.of());
    }
  }

  /** Restarts the node from {@code disk}, unless the assumption excludes that rollback. */
  void restartNode(ModelNode node, Disk disk) {
    var restarted = new ModelNode(node.peer, ++logicalTime, disk);
    if (assumption != Assumption.WHOLE_VOLUME) {
      restarted.recordedVoters =
          mutant == Mutant.NO_VOTER_RECORD ? restarted.recordedVoters : node.recordedVoters;
    } else if (mutant != Mutant.NO_CONFIGURED_WAIT) {
      restarted.configuredPeers = peers;
    }
    int index = peers.indexOf(node.peer);
    nodes.set(index, restarted);
    if (!disk.equals(node.getDisk())) {
      var losses = new HashMap<>(lostLogs);
      var logs = new ArrayList<>(losses.getOrDefault(node.peer, List.of()));
      logs.add(node.log);
      losses.put(node.peer, logs);
      if (violatesAssumption(losses) || hasMarkedLaterVoter(disk)) {
        nodes.set(index, node);
        return;
      }
      lostLogs.put(node.peer, logs);
    }
    if (mutant == Mutant.NO_RECOVERY) {
      trustDisk(restarted);
    }
  }

  /** Empties every voter's disk at once. Only {@code WHOLE_VOLUME} loses their records too. */
  void wipeVoters() {
    for (Peer voter : committed.voters) {
      int index = peers.indexOf(voter);
      var wiped = new ModelNode(voter, ++logicalTime, emptyDisk);
      if (assumption != Assumption.WHOLE_VOLUME && mutant != Mutant.CREATION_IGNORES_RECORD) {
        wiped.recordedVoters = getNode(index).recordedVoters;
      }
      wiped.configuredPeers = mutant == Mutant.CREATION_IGNORES_NON_VOTERS ? List.of() : peers;
      lostLogs.put(voter, List.of(getNode(index).log));
      nodes.set(index, wiped);
    }
  }

  /** A removed voter discards its log and term, and keeps its known voters. */
  void discardRemovedLog(ModelNode node, ModelNode leader) {
    LeaderState state = leader.leaderState;
    node.knowledge = node.knowledge.mergeWith(leader.knowledge);
    if (state != null
        && hasStableVoters(leader, state)
        && node.log.index >= 0
        && !leader.log.hasMember(node.peer)
        && !node.knowledge.log().hasMember(node.peer)) {
      node.saveKnowledge();
      var removed =
          new ModelNode(
              node.peer, ++logicalTime, new Disk(emptyDisk.log(), 0, null, node.knowledge));
      removed.recordedVoters = node.recordedVoters;
      removed.configuredPeers = node.configuredPeers;
      nodes.set(peers.indexOf(node.peer), removed);
    }
  }

  /** Has {@code callee} answer a poll, which replaces one whose reply is still in flight. */
  void sendPoll(ModelNode caller, ModelNode callee) {
    caller.knowledge = caller.knowledge.mergeWith(callee.knowledge);
    callee.knowledge = caller.knowledge;
    List<Peer> members = peers.stream().filter(caller.knowledge.log()::hasMember).toList();
    caller.witness.updateVoters(members);
    callee.witness.updateVoters(members);
    long time = ++logicalTime;
    NodeStatus.Builder reply =
        callee.getStatus().toBuilder()
            .setCallerExclusion(
                callee.witness.recordPoll(caller.peer.nodeId(), caller.runId, time));
    Exclusion exclusion = callee.exclusions.advertiseTo(caller.peer.nodeId(), time);
    if (exclusion != null) {
      reply.setExclusion(
          mutant == Mutant.IGNORED_LEASE
              ? exclusion.toBuilder().clearLeaseNanos().build()
              : exclusion);
    }
    if (mutant != Mutant.OUTAGE_STARTS_WITH_RUN) {
      reply.putAllSilenceNanos(callee.exclusionPolicy.measureSilences(time));
    }
    reply.setLeader(reply.getLeader() || mutant == Mutant.NO_LEADER_REPLY);
    boolean isEarly = nodes.stream().anyMatch(candidate -> candidate.votes.contains(caller.peer));
    caller.delayedReplies.put(callee.peer, new ModelNode.Reply(reply.build(), time, isEarly));
  }

  void receiveReply(ModelNode caller, Peer callee) {
    ModelNode.Reply reply = caller.delayedReplies.remove(callee);
    if (reply == null) {
      return;
    }
    caller.deadPeers.remove(callee);
    caller.witness.recordReply(reply.status(), reply.requestedNanos());
    runUnchecked(() -> caller.exclusions.releaseEnded(List.of(reply.status()), logicalTime));
    caller.reports.compute(
        callee,
        (peer, previous) ->
            StatusReport.create(
                peer, reply.status(), reply.requestedNanos(), logicalTime, previous));
    caller.earlyReporters.remove(callee);
    if (reply.isEarly()) {
      caller.earlyReporters.add(callee);
    }
  }

  void decideRecovery(ModelNode node) {
    if (node.gate.isRecovered()) {
      return;
    }
    VoterSet.Builder voters = node.knowledge.log().toVoterSet();
    if (mutant != Mutant.IGNORED_ANNOUNCEMENT) {
      voters.setAnnouncement(node.knowledge.announcement());
    }
    NodeStatus own = node.getStatus().toBuilder().setVoters(voters).build();
    hasAwaitedForgottenVoter |= own.getForgottenVoterIdsCount() > 0;
    List<StatusReport> reports = List.copyOf(node.reports.values());
    List<NodeStatus> replies = reports.stream().map(StatusReport::status).toList();
    if (mutant != Mutant.STALE_REPLIES
        && !RecoveryPolicy.areRepliesConsistent(own.getVoters(), reports)) {
      return;
    }
    RecoveryPolicy.Decision decision =
        RecoveryPolicy.decideRecovery(own, replies, node.earlyReporters.isEmpty(), HISTORY);
    if (decision instanceof RecoveryPolicy.Decision.CreateCluster) {
      node.setLog(createdLog);
    } else if (decision instanceof RecoveryPolicy.Decision.Proceed(RecoveryTerms terms)) {
      node.saveKnowledge();
      if (node.gate.getTerms() == null) {
        if (mutant != Mutant.NO_INHERITANCE) {
          runUnchecked(() ->
              node.exclusions.inheritExclusions(
                  replies.stream().map(NodeStatus::getCallerExclusion).toList(),
                  /* runStartNanos= */ node.runId));
        }
        List<NodeStatus> withoutExclusions =
            replies.stream()
                .map(reply -> reply.toBuilder().clearCallerExclusion().build())
                .toList();
        if (RecoveryPolicy.decideRecovery(own, withoutExclusions, true, HISTORY)
            instanceof RecoveryPolicy.Decision.Wait) {
          exclusionRecoveryCount++;
        }
      }
      node.gate.offerTerms(terms);
    }
  }

  void checkCaughtUp(ModelNode node) {
    if (!node.gate.isRecovered()) {
      node.gate.checkCaughtUp(node.log.position);
      if (node.gate.isRecovered()) {
        lostLogs.remove(node.peer);
      }
    }
  }

  boolean isExcluded(ModelNode first, ModelNode second) {
    return mutant != Mutant.UNENFORCED_EXCLUSION
        && (first.gate.isExcluded(second.peer.nodeId())
            || second.gate.isExcluded(first.peer.nodeId()));
  }

  private static void runUnchecked(Executable action) {
    Assertions.assertDoesNotThrow(action);
  }

  private static void trustDisk(ModelNode node) {
    node.gate.offerTerms(new RecoveryTerms(0, Protos.EMPTY_LOG));
    node.gate.checkCaughtUp(node.log.position);
  }

  private static boolean hasStableVoters(ModelNode node, LeaderState state) {
    return state.committed != null
        && state.committed.previousVoters.isEmpty()
        && node.log.previousVoters.isEmpty()
        && state.committed.voters.equals(node.log.voters);
  }

  private void publishAnnouncement(ModelNode node, List<Peer> added) {
    Announcement announcement =
        Announcement.newBuilder()
            .setTerm(node.term)
            .setSequence(++logicalTime)
            .addAllAdded(Protos.toAddresses(added))
            .build();
    node.knowledge = node.knowledge.mergeWith(new Knowledge(node.log, announcement));
  }

  private boolean hasMarkedLaterVoter(Disk disk) {
    return IntStream.rangeClosed(
            Math.min(Math.max(0, disk.log().index), committed.index), committed.index)
        .mapToObj(committed::getPrefix)
        .anyMatch(entry ->
            disk.deadPeers().stream()
                .anyMatch(peer -> entry.hasMember(peer) && !disk.log().hasMember(peer)));
  }

  private boolean violatesAssumption(Map<Peer, List<ModelEntry>> losses) {
    return switch (assumption) {
      case A2 -> losesCurrentMajority(losses.keySet()) || losesStoredEntry(losses);
      case CURRENT_MAJORITY -> losesCurrentMajority(losses.keySet());
      case ONE_COPY, WHOLE_VOLUME ->
          nodes.stream()
              .noneMatch(node ->
                  committed.voters.contains(node.peer)
                      && !losses.containsKey(node.peer)
                      && node.log.containsEntry(committed));
    };
  }

  /** Considers the committed voters and those of every entry that may still commit. */
  private boolean losesCurrentMajority(Set<Peer> rolledBack) {
    return committed.hasAnyMajority(rolledBack)
        || nodes.stream()
            .filter(node -> node.log.containsEntry(committed))
            .flatMap(node ->
                IntStream.rangeClosed(committed.index, node.log.index)
                    .mapToObj(node.log::getPrefix))
            .anyMatch(entry -> entry.hasAnyMajority(rolledBack));
  }

  private boolean losesStoredEntry(Map<Peer, List<ModelEntry>> losses) {
    for (ModelEntry entry = committed; entry.index >= 0; entry = entry.getPrefix(entry.index - 1)) {
      ModelEntry stored = entry;
      Set<Peer> losers = new HashSet<>();
      losses.forEach((peer, logs) -> {
        if (!getNode(peers.indexOf(peer)).log.containsEntry(stored)
            && logs.stream().anyMatch(log -> log.containsEntry(stored))) {
          losers.add(peer);
        }
      });
      if (entry.hasQuorum(losers)) {
        return true;
      }
    }
    return false;
  }
}
