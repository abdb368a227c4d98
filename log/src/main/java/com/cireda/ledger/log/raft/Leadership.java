package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a leader does besides appending: watching its quorum, and changing voters. */
public final class Leadership {

  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private final RaftServer.Division division;
  private final ClusterView view;
  private final AdditionAnnouncer announcer;
  private final Lock voterChangeLock = new ReentrantLock();
  private final LeaderPlacement placement = new LeaderPlacement();
  private final Duration electionTimeout;
  private final Duration quorumTimeout;
  private volatile boolean quorumReachable = true;

  Leadership(
      RaftServer.Division division,
      ClusterView view,
      AdditionAnnouncer announcer,
      LogConfig config) {
    this.announcer = announcer;
    this.division = division;
    this.view = view;
    this.electionTimeout = config.electionTimeout();
    this.quorumTimeout = RaftSettings.getMaxElectionTimeout(config);
  }

  public boolean isAccepting() {
    return division.getInfo().isLeaderReady()
        && division.getInfo().isAlive()
        && quorumReachable
        && view.getClock().isKnown();
  }

  /** Returns false if the caller must repeat the request with the next leader. */
  public boolean setVoters(List<Peer> voters) throws IOException {
    if (!isAccepting()) {
      return false;
    }
    if (division.getRaftConf().getCurrentPeers().size() == 1) {
      throw new IOException("a log with one voter cannot change its voters");
    }
    Set<String> nodeIds = voters.stream().map(Peer::nodeId).collect(Collectors.toSet());
    if (!nodeIds.contains(division.getId().toString())) {
      // A leader that removes itself stops serving until the others' election timeout.
      Optional<String> successor = chooseSuccessor(nodeIds::contains);
      if (successor.isPresent()) {
        Futures.awaitResult(transferTo(successor.get()));
        return false;
      }
    }
    if (!voterChangeLock.tryLock()) {
      return false;
    }
    try {
      return performSteps(voters);
    } finally {
      announcer.withdrawAnnouncement();
      voterChangeLock.unlock();
    }
  }

  private boolean performSteps(List<Peer> target) throws IOException {
    List<Peer> current =
        division.getRaftConf().getCurrentPeers().stream().map(RaftPeers::toPeer).toList();
    for (VoterSteps.Step step :
        VoterSteps.planSteps(
            current,
            target,
            division.getId().toString(),
            view.findNodeIds(NodeStatus::getRecovered))) {
      // A configuration takes effect before it commits, and only its own majority can replace it.
      if (!step.hasReachableMajority(view.findNodeIds(NodeStatus::getAvailable))) {
        throw new IOException(
            "no majority of the voters "
                + step.voters().stream().map(Peer::nodeId).toList()
                + " is reachable");
      }
      if (!announcer.announceAddition(step) || !replaceVoters(current, step.voters())) {
        return false;
      }
      current = step.voters();
    }
    return true;
  }

  /** Fails unless {@code expected} are the voters, so that concurrent changes skip no step. */
  private boolean replaceVoters(List<Peer> expected, List<Peer> voters) throws IOException {
    try {
      return division
          .getRaftServer()
          .setConfiguration(
              new SetConfigurationRequest(
                  ClientId.randomId(),
                  division.getId(),
                  division.getMemberId().getGroupId(),
                  0,
                  SetConfigurationRequest.Arguments.newBuilder()
                      .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                      .setServersInCurrentConf(RaftPeers.toRaftPeers(expected))
                      .setServersInNewConf(RaftPeers.toRaftPeers(voters))
                      .build()))
          .isSuccess();
    } catch (ReconfigurationTimeoutException e) {
      throw new IOException(
          "an added voter among " + voters.stream().map(Peer::nodeId).toList() + " did not respond",
          e);
    }
  }

  /**
   * Transfers leadership until another voter leads, and starts no attempt after {@code timeout}. An
   * attempt fails if the successor is slow, and this voter can win the election that follows.
   */
  public void handOver(Duration timeout) throws IOException {
    if (!division.getInfo().isLeader() || division.getRaftConf().getAllPeers().size() == 1) {
      return;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String outcome = attemptTransfer();
    while (!hasOtherLeader()
        && division.getInfo().isAlive()
        && deadlineNanos - System.nanoTime() > 0) {
      // Ratis refuses submissions during an attempt, so they need time between two.
      Futures.sleepFor(electionTimeout);
      if (division.getInfo().isLeader()) {
        outcome = attemptTransfer();
      }
    }
    if (division.getInfo().isLeader()) {
      throw new IOException("the handover of leadership failed: " + outcome);
    }
  }

  /** Returns a description of the outcome. */
  private String attemptTransfer() throws IOException {
    Optional<String> successor = chooseSuccessor(_ -> true);
    if (successor.isEmpty()) {
      return "no other voter is ready to lead";
    }
    RaftClientReply reply = Futures.awaitResult(transferTo(successor.get()));
    return reply.isSuccess()
        ? successor.get() + " took over and lost the next election"
        : Futures.describeFailure(reply.getException());
  }

  private boolean hasOtherLeader() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId != null && !leaderId.equals(division.getId());
  }

  /** One thread calls this periodically. */
  void checkQuorum() {
    boolean leading = division.getInfo().isLeaderReady();
    // Ratis notices a lost quorum only while nothing is being appended, so submissions must stop.
    quorumReachable =
        !leading || countReachableVoters() > division.getRaftConf().getCurrentPeers().size() / 2;
  }

  /** Starts a handover if a better placed voter has long been ready. One thread calls this. */
  void moveLeadershipIfDue() {
    List<NodeStatus> candidates =
        isAccepting()
            ? view.listReports().stream()
                .map(StatusReport::status)
                .filter(this::isReadyToLead)
                .toList()
            : List.of();
    Optional<NodeStatus> own =
        candidates.stream()
            .filter(status -> status.getNodeId().equals(division.getId().toString()))
            .findAny();
    placement
        .chooseSuccessor(
            own.orElse(NodeStatus.getDefaultInstance()),
            own.isPresent() ? candidates : List.of(),
            System.nanoTime())
        .ifPresent(successorId -> {
          LOG.info("Handing leadership over to {}, which is better placed", successorId);
          var _ = transferTo(successorId);
        });
  }

  /** A handover would abort the addition of a voter. */
  private boolean isReadyToLead(NodeStatus status) {
    return status.getRecovered()
        && !status.getStopping()
        && Protos.isMember(status.getVoters(), status.getNodeId())
        && status.getVoters().getAnnouncement().getAddedCount() == 0
        && status.getLastEntry().getIndex() - status.getAppliedIndex()
            <= RaftSession.MAX_UNAPPLIED_ENTRIES
        && !view.isPersistentlySlow(status.getNodeId());
  }

  private long countReachableVoters() {
    return 1
        + division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
            .filter(follower -> follower.getLastRpcElapsedTimeMs() <= quorumTimeout.toMillis())
            .count();
  }

  /** Prefers a healthy voter, then a well placed one, then the one that has applied most. */
  private Optional<String> chooseSuccessor(Predicate<String> eligible) {
    return view.listReports().stream()
        .map(StatusReport::status)
        .filter(status -> status.getRecovered() && eligible.test(status.getNodeId()))
        .filter(status -> !status.getNodeId().equals(division.getId().toString()))
        .filter(status ->
            division.getRaftConf().getPeer(RaftPeerId.valueOf(status.getNodeId())) != null)
        .max(
            Comparator.comparing(
                    (NodeStatus status) -> view.getHealth(status.getNodeId()) == Health.HEALTHY)
                .thenComparing(LeaderPlacement.BEST_FIRST.reversed())
                .thenComparingLong(NodeStatus::getAppliedIndex)
                .thenComparing(NodeStatus::getNodeId, Comparator.reverseOrder()))
        .map(NodeStatus::getNodeId);
  }

  private CompletableFuture<RaftClientReply> transferTo(String nodeId) {
    return Futures.runBlocking(() ->
        division
            .getRaftServer()
            .transferLeadership(
                new TransferLeadershipRequest(
                    ClientId.randomId(),
                    division.getId(),
                    division.getMemberId().getGroupId(),
                    0,
                    RaftPeerId.valueOf(nodeId),
                    electionTimeout.multipliedBy(3).toMillis())));
  }
}
