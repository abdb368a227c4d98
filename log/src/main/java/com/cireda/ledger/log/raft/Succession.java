package com.cireda.ledger.log.raft;

import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a healthy follower replace a leader that is silent or degraded. Ratis alone notices silence
 * only after up to three election timeouts, and a slow leader never. A handover would have to cross
 * that leader's slow link or disk, so the follower takes over without it. For one thread.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /**
   * A successor is slow while it compiles a leader's code and takes the backlog, as any would be.
   */
  private static final Duration SUCCESSOR_GRACE = Duration.ofSeconds(10);

  private final RaftServer.Division division;
  private final RaftInbox inbox;
  private final ClusterView view;
  private final String selfId;
  private final long electionTimeoutNanos;
  private String lastLeaderId = "";
  private long graceEndNanos = System.nanoTime();
  private long leaderAcceptedNanos = System.nanoTime();
  private long nextAttemptNanos = System.nanoTime();

  Succession(RaftServer.Division division, RaftInbox inbox, ClusterView view, LogConfig config) {
    this.division = division;
    this.inbox = inbox;
    this.view = view;
    selfId = config.self().nodeId();
    electionTimeoutNanos = config.electionTimeout().toNanos();
  }

  void replaceLeaderIfDue() {
    long nowNanos = System.nanoTime();
    long term = division.getInfo().getCurrentTerm();
    BooleanSupplier isSameTerm = () -> division.getInfo().getCurrentTerm() == term;
    RaftPeerId leader = division.getInfo().getLeaderId();
    String leaderId = leader == null ? "" : leader.toString();
    boolean isSilent = isLeaderSilent();
    if (inbox.pollRefusedCandidate()
        && leader == null
        && rankCandidates("", false).contains(selfId)) {
      inbox.standForElection(true, isSameTerm);
    }
    if (leader != null && !leaderId.equals(lastLeaderId)) {
      graceEndNanos = nowNanos + (lastLeaderId.isEmpty() ? 0 : SUCCESSOR_GRACE.toNanos());
      lastLeaderId = leaderId;
    }
    boolean isSlow = nowNanos - graceEndNanos > 0 && view.isPersistentlySlow(leaderId);
    if (!division.getInfo().isFollower() || !(isSilent || isSlow)) {
      leaderAcceptedNanos = nowNanos;
      return;
    }
    // Candidates stand in turn, so that they do not split the votes. They notice silence at the
    // same time, but not a slow leader.
    int rank = rankCandidates(leaderId, isSilent).indexOf(selfId);
    if (rank >= 0
        && nowNanos - leaderAcceptedNanos
            > ClusterView.STEP.toNanos() + rank * electionTimeoutNanos / (isSilent ? 3 : 1)
        && nowNanos - nextAttemptNanos > 0) {
      nextAttemptNanos = nowNanos + electionTimeoutNanos;
      if (!isSilent) {
        LOG.warn(
            "Leader {} is degraded ({}); {} stands for election",
            leaderId,
            view.getHealth(leaderId),
            selfId);
      }
      // Voters that still hear the leader would refuse a pre-vote.
      inbox.standForElection(!isSilent, isSilent ? this::isLeaderSilent : isSameTerm);
    }
  }

  private boolean isLeaderSilent() {
    return System.nanoTime() - inbox.getLastRequestNanos() > electionTimeoutNanos;
  }

  /**
   * Only a long log can win, but the voters agree on the lengths only once the leader is silent.
   */
  private List<String> rankCandidates(String leaderId, boolean isSilent) {
    return view.listReports().stream()
        .map(StatusReport::status)
        .filter(NodeStatus::getRecovered)
        .sorted(
            Comparator.comparing(
                    (NodeStatus status) -> isSilent ? status.getLastEntry() : Protos.EMPTY_LOG,
                    Protos.POSITION_ORDER.reversed())
                .thenComparing(LeaderPlacement.BEST_FIRST)
                .thenComparing(NodeStatus::getNodeId))
        .map(NodeStatus::getNodeId)
        .filter(id -> !id.equals(leaderId) && view.getHealth(id) == Health.HEALTHY)
        .filter(id ->
            division.getRaftConf().getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().toString().equals(id)))
        .toList();
  }
}
