package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.ratis.server.RaftServer;

/**
 * Has the voters store the name of a node before the leader adds it. An added voter can be the only
 * member of a quorum that keeps its disk. The others then recover only with its reply.
 */
final class AdditionAnnouncer {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final RaftServer.Division division;
  private final ClusterView view;
  private volatile Announcement announcement = Announcement.getDefaultInstance();

  AdditionAnnouncer(RaftServer.Division division, ClusterView view) {
    this.division = division;
    this.view = view;
  }

  /**
   * Returns what this node announces. An addition of an earlier term is in a ready leader's log or
   * can never commit, so that leader withdraws its announcement.
   */
  Announcement getAnnouncement() {
    long term = division.getInfo().getCurrentTerm();
    Announcement last = announcement;
    if (!isReadyLeader(term) || division.getRaftConf().getCurrentPeers().size() == 1) {
      return Announcement.getDefaultInstance();
    }
    return last.getTerm() == term ? last : Announcement.newBuilder().setTerm(term).build();
  }

  /**
   * Announces the addition in {@code step}, if it has one. Returns false if the leadership ended
   * first. One thread at a time calls this and {@link #withdrawAnnouncement}.
   */
  boolean announceAddition(VoterSteps.Step step) throws IOException {
    Peer added = step.added();
    if (added == null) {
      return true;
    }
    long term = division.getInfo().getCurrentTerm();
    if (!awaitVoters(step, term, NodeStatus::getAvailable)) {
      return false;
    }
    Announcement published = publishAnnouncement(term, List.of(added));
    Predicate<NodeStatus> hasStored = status -> status.getSavedAnnouncement().equals(published);
    if (!awaitVoters(step, term, hasStored)) {
      return false;
    }
    // A disk that loses the announcement then also loses an entry that this quorum has stored.
    long nextIndex = division.getRaftLog().getNextIndex();
    return awaitVoters(step, term, hasStored.and(status -> status.getAppliedIndex() >= nextIndex));
  }

  void withdrawAnnouncement() {
    var _ = publishAnnouncement(announcement.getTerm(), List.of());
  }

  private Announcement publishAnnouncement(long term, List<Peer> added) {
    Announcement next =
        Announcement.newBuilder()
            .setTerm(term)
            .setSequence(announcement.getSequence() + 1)
            .addAllAdded(Protos.toAddresses(added))
            .build();
    announcement = next;
    return next;
  }

  private boolean awaitVoters(VoterSteps.Step step, long term, Predicate<NodeStatus> condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (isReadyLeader(term)) {
      Set<String> nodeIds = view.findNodeIds(condition);
      if (step.isSufficientlyAnnounced(nodeIds)) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "no voter can be added, because the voters %s have not stored its announcement"
                .formatted(
                    step.resultingVoters().stream()
                        .filter(peer -> !peer.equals(step.added()))
                        .map(Peer::nodeId)
                        .filter(nodeId -> !nodeIds.contains(nodeId))
                        .toList()));
      }
      view.pollSoon();
      Futures.sleepFor(ClusterView.STEP);
    }
    return false;
  }

  private boolean isReadyLeader(long term) {
    return division.getInfo().isLeaderReady() && division.getInfo().getCurrentTerm() == term;
  }
}
