package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.cluster.ExclusionWitness;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.cluster.VoterRecord;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RecoveryTerms;
import com.cireda.ledger.log.raft.VoteGate;
import com.cireda.ledger.log.raft.VoterSteps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One process of a node in {@link ProtocolModel}. */
final class ModelNode {
  /** The state of {@code KnownVoters}: the log with the newest voters, and the announcement. */
  record Knowledge(ModelEntry log, Announcement announcement) {
    Knowledge mergeWith(Knowledge other) {
      return new Knowledge(
          other.log.isAfter(log) ? other.log : log,
          Protos.ANNOUNCEMENT_ORDER.compare(other.announcement, announcement) > 0
              ? other.announcement
              : announcement);
    }

    VoterSet toVoterSet() {
      return log.toVoterSet().setAnnouncement(announcement).build();
    }
  }

  record Disk(
      ModelEntry log,
      long term,
      @Nullable Peer votedFor,
      Knowledge knowledge,
      Set<Peer> deadPeers) {
    Disk(ModelEntry log, long term, @Nullable Peer votedFor, Knowledge knowledge) {
      this(log, term, votedFor, knowledge, Set.of());
    }
  }

  /** The reply to a poll; see {@link #earlyReporters}. */
  record Reply(NodeStatus status, long requestedNanos, boolean isEarly) {}

  /** What a leader keeps in memory. It survives the restarts of its followers. */
  static final class LeaderState {
    final Map<Peer, Integer> matchIndexes = new HashMap<>();
    final Set<String> informedIds = new HashSet<>();

    /** The last entry committed in this term; null until the leader is ready. */
    @Nullable ModelEntry committed;

    VoterSteps.@Nullable Step plannedStep;

    /** The entry that follows the announcement of {@link #plannedStep}. */
    @Nullable ModelEntry barrier;
  }

  final Peer peer;

  /** Also the time of the start. */
  final long runId;

  final VoteGate gate = new VoteGate();
  final Exclusions exclusions;
  final ExclusionPolicy exclusionPolicy = new ExclusionPolicy();
  final ExclusionWitness witness = new ExclusionWitness();

  /** The replies that are in flight to this node. */
  final Map<Peer, Reply> delayedReplies = new HashMap<>();

  final Map<Peer, StatusReport> reports = new HashMap<>();

  /** The nodes whose reports were requested while a candidate still counted this node's vote. */
  final Set<Peer> earlyReporters = new HashSet<>();

  final Set<Peer> deadPeers = new HashSet<>();

  /** Empty unless the model covers the wait for the nodes that are not dead. */
  List<Peer> configuredPeers = List.of();

  /** Not empty on a candidate. */
  final Set<Peer> votes = new HashSet<>();

  ModelEntry log;
  long term;
  @Nullable Peer votedFor;
  Knowledge knowledge;
  Knowledge savedKnowledge;
  @Nullable LeaderState leaderState;

  /** The content of {@code voterRecordFile}, which is not part of the {@link Disk}. */
  VoterSet recordedVoters = VoterSet.getDefaultInstance();

  ModelNode(Peer peer, long runId, Disk disk) {
    this.peer = peer;
    this.runId = runId;
    exclusions = new Exclusions(runId, gate, _ -> {});
    log = disk.log();
    term = disk.term();
    votedFor = disk.votedFor();
    deadPeers.addAll(disk.deadPeers());
    savedKnowledge = disk.knowledge();
    knowledge = savedKnowledge.mergeWith(new Knowledge(log, savedKnowledge.announcement()));
  }

  Disk getDisk() {
    return new Disk(log, term, votedFor, savedKnowledge, Set.copyOf(deadPeers));
  }

  void setLog(ModelEntry newLog) {
    log = newLog;
    knowledge = knowledge.mergeWith(new Knowledge(log, knowledge.announcement()));
  }

  void saveKnowledge() {
    savedKnowledge = knowledge;
    recordedVoters =
        gate.isRecovered()
            ? knowledge.toVoterSet()
            : VoterRecord.mergeVoters(recordedVoters, knowledge.toVoterSet());
  }

  List<String> listForgottenVoterIds() {
    VoterSet known = knowledge.toVoterSet();
    return gate.isRecovered()
        ? List.of()
        : listSilentNonVoters(VoterRecord.listForgottenVoters(recordedVoters, known));
  }

  private List<String> listAwaitedNodeIds() {
    return gate.getTerms() != null || (log.index < 0 && knowledge.log().term > 0)
        ? List.of()
        : listSilentNonVoters(
            configuredPeers.stream()
                .filter(other -> !other.equals(peer) && !deadPeers.contains(other))
                .toList());
  }

  private List<String> listSilentNonVoters(List<Peer> peers) {
    return RecoveryPolicy.listSilentNonVoters(
        peers,
        knowledge.toVoterSet(),
        reports.keySet().stream().map(Peer::nodeId).collect(Collectors.toSet()));
  }

  void stepDown() {
    votes.clear();
    leaderState = null;
  }

  void adoptTerm(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
      votedFor = null;
      stepDown();
    }
  }

  long getReportedTerm() {
    RecoveryTerms terms = gate.getTerms();
    return terms == null ? term : Math.max(term, terms.minTerm());
  }

  boolean isReadyLeader() {
    return leaderState != null && leaderState.committed != null;
  }

  NodeStatus getStatus() {
    return NodeStatus.newBuilder()
        .setNodeId(peer.nodeId())
        .setRunId(runId)
        .setAvailable(true)
        .setInitialStateHash(0)
        .setHasRecordedTerm(recordedVoters.getSeenAt().getTerm() > 0)
        .setTerm(getReportedTerm())
        .setLastEntry(log.position)
        .setRecovered(gate.isRecovered())
        .setLeader(isReadyLeader())
        .addAllAwaitedNodeIds(listAwaitedNodeIds())
        .addAllForgottenVoterIds(listForgottenVoterIds())
        .build();
  }
}
