package com.cireda.ledger.log.voter;

import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.raft.RecoveryTerms;
import com.cireda.ledger.log.raft.VoteGate;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a voter knows between two possible losses of data: from the start of its process, or the end
 * of a Raft session, until the end of the next session. One thread calls the methods that change
 * it.
 */
final class VoterRun {
  private static final Logger LOG = LoggerFactory.getLogger(VoterRun.class);

  private final long id = new SecureRandom().nextLong();
  private final VoteGate gate = new VoteGate();
  private final ExclusionPolicy policy = new ExclusionPolicy();
  private final long startNanos;
  private final ExclusionFile exclusionFile;
  private final Exclusions exclusions;
  private volatile boolean isVouched;
  private boolean isSaveFailing;

  VoterRun(ExclusionFile exclusionFile, long startNanos) {
    this.exclusionFile = exclusionFile;
    this.startNanos = startNanos;
    exclusions = new Exclusions(id, gate, exclusionFile);
  }

  long getId() {
    return id;
  }

  long getStartNanos() {
    return startNanos;
  }

  VoteGate getGate() {
    return gate;
  }

  Exclusions getExclusions() {
    return exclusions;
  }

  /** Thread-safe. */
  Map<String, Long> measureSilences(long nowNanos) {
    return policy.measureSilences(nowNanos);
  }

  boolean isVouched() {
    return isVouched;
  }

  void setVouched(boolean vouched) {
    isVouched = vouched;
  }

  /** Lets the run exchange Raft messages under {@code terms}, which {@code replies} justify. */
  void acceptTerms(RecoveryTerms terms, List<NodeStatus> replies) throws IOException {
    if (gate.getTerms() == null) {
      var earlier = new ArrayList<>(replies.stream().map(NodeStatus::getCallerExclusion).toList());
      if (isVouched) {
        earlier.addAll(exclusionFile.readExclusions());
      }
      exclusions.inheritExclusions(earlier, startNanos);
    }
    gate.offerTerms(terms);
  }

  /**
   * Starts, withdraws and releases exclusions. Returns whether the witnesses hold the planned one.
   */
  boolean updateExclusions(
      NodeStatus own, List<NodeStatus> replies, RaftSession session, long nowNanos) {
    Exclusion current = exclusions.getAdvertised();
    Exclusion proposal = policy.proposeExclusion(own, replies, current, nowNanos);
    boolean isAdvertised = exclusions.isAdvertised(proposal);
    try {
      exclusions.applyProposal(
          proposal,
          policy.hasSilentVoter(),
          replies,
          session::getStatusAfterPendingMessages,
          nowNanos);
      isSaveFailing = false;
    } catch (IOException e) {
      // Ending the session now would stop the cluster, which has no voter to spare.
      if (!isSaveFailing) {
        LOG.warn("Writing {} failed and will be retried: {}", exclusionFile.path(), e.toString());
      }
      isSaveFailing = true;
    }
    if (exclusions.excludesAnyReplier(replies)
        && Files.notExists(exclusionFile.path())
        && exclusions.releaseIf(_ -> true)) {
      LOG.warn(
          "An operator has ended this voter's exclusions by deleting {}", exclusionFile.path());
    }
    return isAdvertised
        && !policy.isBrieflyIsolated()
        && (proposal.getExcludedIdsCount() > 0 || !policy.isExclusionPending())
        && replies.stream()
            .filter(reply ->
                current.getWitnessIdsList().contains(reply.getNodeId()) && !reply.getStopping())
            .allMatch(reply -> reply.getCallerExclusion().equals(current));
  }

  /** Returns why this voter exchanges no Raft messages with one that it reaches, if so. */
  @Nullable String findExclusionWaitReason(List<NodeStatus> replies) {
    if (!exclusions.excludesAnyReplier(replies)) {
      return null;
    }
    List<Exclusion> binding = exclusions.listBinding();
    return "a reply from one of the log voters %s, which witnessed that this node excludes %s; %s"
        .formatted(
            binding.getLast().getWitnessIdsList(),
            binding.getLast().getExcludedIdsList(),
            binding.stream().allMatch(Exclusion::hasLeaseNanos)
                ? "or for that exclusion's lease to end"
                : "if their processes have ended, delete " + exclusionFile.path());
  }
}
