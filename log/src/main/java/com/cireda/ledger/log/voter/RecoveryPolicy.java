package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.PeerAddress;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RecoveryTerms;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The returning-voter protocol, as a function of the voters' replies. See docs/log.md. */
final class RecoveryPolicy {
  private static final String VOUCH_HINT = "; or for an operator to vouch for this node's disk";

  sealed interface Decision {
    record Wait(String reason) implements Decision {}

    /** No voter has ever had a log. */
    record CreateCluster(RecoveryTerms terms) implements Decision {}

    record Proceed(RecoveryTerms terms) implements Decision {}
  }

  private RecoveryPolicy() {}

  /**
   * Whether every possible voter's reply was requested after the last restart of each of them. A
   * leader can commit an entry with this voter's lost acknowledgement after one reply, and lose its
   * own copy before it replies itself. Neither reply then shows the entry.
   */
  static boolean areRepliesConsistent(VoterSet voters, List<StatusReport> reports) {
    List<String> voterIds = Protos.listPossibleVoters(voters).stream().map(Peer::nodeId).toList();
    List<StatusReport> replies =
        reports.stream()
            .filter(report ->
                report.status().getAvailable() && voterIds.contains(report.status().getNodeId()))
            .toList();
    return replies.stream()
        .allMatch(reply ->
            replies.stream()
                .allMatch(other -> reply.requestedNanos() - other.restartSeenNanos() > 0));
  }

  /**
   * Returns the ids of the {@code nodes} that are neither {@code voters} nor {@code repliedIds}.
   */
  static List<String> listSilentNonVoters(
      List<Peer> nodes, VoterSet voters, Set<String> repliedIds) {
    // A sole voter that has been elected is never replaced within its history.
    return voters.getCurrentCount() == 1 && voters.getSeenAt().getTerm() > 0
        ? List.of()
        : nodes.stream()
            .map(Peer::nodeId)
            .filter(id -> !repliedIds.contains(id) && !Protos.isMember(voters, id))
            .toList();
  }

  /**
   * @param own this node's status, whose voter set is the newest known
   * @param others the replies to requests sent after this voter's restart; see {@link
   *     #areRepliesConsistent}
   * @param earlierVotesExpired whether no candidate can still count a vote from before the restart
   */
  static Decision decideRecovery(
      NodeStatus own, List<NodeStatus> others, boolean earlierVotesExpired, HistoryId history) {
    VoterSet voters = own.getVoters();
    Map<String, NodeStatus> replies = new HashMap<>();
    Stream.concat(others.stream(), Stream.of(own))
        .filter(NodeStatus::getAvailable)
        .forEach(status -> replies.put(status.getNodeId(), status));
    List<NodeStatus> statuses =
        replies.values().stream()
            .filter(status -> Protos.isMember(voters, status.getNodeId()))
            .toList();
    long term =
        Math.max(own.getTerm(), statuses.stream().mapToLong(NodeStatus::getTerm).max().orElse(0));
    LogPosition target =
        statuses.stream()
            .map(NodeStatus::getLastEntry)
            .max(Protos.POSITION_ORDER)
            .orElse(Protos.EMPTY_LOG);
    boolean mayCreateSuccessor =
        history.isSuccessor() && isEmpty(own) && hasNeverCommitted(own, statuses, target);
    if (own.getVouched() && mayCreateSuccessor) {
      return decideCreation(own, replies.values(), history, new RecoveryTerms(term, target));
    }
    if (own.getVouched() && !isEmpty(own)) {
      return new Decision.Proceed(new RecoveryTerms(term, own.getLastEntry()));
    }
    boolean hasLeader =
        statuses.stream().anyMatch(status -> status.getLeader() && status.getTerm() == term);
    List<String> silentIds =
        Protos.listPossibleVoters(voters).stream()
            .map(Peer::nodeId)
            .filter(id -> !replies.containsKey(id))
            .toList();
    Optional<Exclusion> exclusion =
        findConfirmedExclusion(own, statuses, silentIds)
            .filter(
                confirmed -> Protos.POSITION_ORDER.compare(target, confirmed.getLastEntry()) >= 0);
    if ((silentIds.isEmpty() || exclusion.isPresent())
        && Protos.isMember(voters, own.getNodeId())) {
      long minTerm = Math.max(term, exclusion.map(Exclusion::getTerm).orElse(0L));
      return decideWithAllReplies(
          own, statuses, replies.values(), hasLeader, history, new RecoveryTerms(minTerm, target));
    }
    // The leader's reply is needed because it may still count this voter's lost acknowledgements.
    // A majority without this voter shares another voter with every quorum that included it.
    if (hasLeader && earlierVotesExpired && hasQuorum(voters, statuses, NodeStatus::getRecovered)) {
      return new Decision.Proceed(new RecoveryTerms(term, target));
    }
    return new Decision.Wait(
        "a reply from "
            + (silentIds.isEmpty() ? "a leader" : "log voters " + silentIds)
            + ", because this node has restarted and cannot determine whether its log is complete"
            + (!isEmpty(own) || mayCreateSuccessor ? VOUCH_HINT : ""));
  }

  /**
   * Returns an exclusion of all {@code silentIds} that every witness holds. No earlier run has
   * exchanged a Raft message with those voters since its last entry, so their replies add nothing.
   */
  private static Optional<Exclusion> findConfirmedExclusion(
      NodeStatus own, List<NodeStatus> statuses, List<String> silentIds) {
    return statuses.stream()
        .map(NodeStatus::getCallerExclusion)
        .filter(exclusion ->
            !silentIds.isEmpty() && exclusion.getExcludedIdsList().containsAll(silentIds))
        .filter(exclusion -> hasSameVoters(own, exclusion))
        .filter(exclusion ->
            statuses.stream()
                .filter(status ->
                    status.getRecovered() && status.getCallerExclusion().equals(exclusion))
                .map(NodeStatus::getNodeId)
                .toList()
                .containsAll(exclusion.getWitnessIdsList()))
        .findAny();
  }

  private static boolean hasSameVoters(NodeStatus own, Exclusion exclusion) {
    return Stream.of(
            exclusion.getExcludedIdsList(), exclusion.getWitnessIdsList(), List.of(own.getNodeId()))
        .flatMap(List::stream)
        .collect(Collectors.toSet())
        .equals(
            Protos.listMembers(own.getVoters()).stream()
                .map(Peer::nodeId)
                .collect(Collectors.toSet()));
  }

  /** {@code statuses} are the voters' among {@code replies}. */
  private static Decision decideWithAllReplies(
      NodeStatus own,
      List<NodeStatus> statuses,
      Collection<NodeStatus> replies,
      boolean hasLeader,
      HistoryId history,
      RecoveryTerms terms) {
    VoterSet voters = own.getVoters();
    // A majority stores each change of voters, so only the restart of a majority can erase one.
    boolean hasMajorityRestarted = hasQuorum(voters, statuses, status -> !status.getRecovered());
    List<String> forgottenIds = collectIds(statuses, NodeStatus::getForgottenVoterIdsList);
    if (!forgottenIds.isEmpty() && hasMajorityRestarted) {
      return new Decision.Wait(
          "replies from the nodes "
              + forgottenIds
              + ", which a voterRecordFile lists as later voters than those on the disks"
              + (isEmpty(own) ? "" : VOUCH_HINT));
    }
    if (hasNeverCommitted(own, statuses, terms.target())) {
      return isEmpty(own)
          ? decideCreation(own, replies, history, terms)
          : new Decision.Proceed(terms);
    }
    boolean quorumLost =
        listVoterLists(voters)
            .anyMatch(list ->
                countVoters(list, statuses, RecoveryPolicy::hasLostEntries) > list.size() / 2);
    boolean lacksCommittedEntries =
        statuses.stream()
            .anyMatch(status ->
                hasLostEntries(status) && status.getCommitMark() > terms.target().getIndex());
    if ((quorumLost || lacksCommittedEntries)
        && !hasLeader
        && statuses.stream().noneMatch(NodeStatus::getVouched)) {
      return new Decision.Wait(
          "the disks of log voters "
              + statuses.stream()
                  .filter(RecoveryPolicy::hasLostEntries)
                  .map(NodeStatus::getNodeId)
                  .sorted()
                  .toList()
              + ", which are empty or damaged and may have held the only copies of acknowledged entries;"
              + " or for an operator to vouch for the most complete remaining disk");
    }
    List<String> awaitedIds = collectIds(statuses, NodeStatus::getAwaitedNodeIdsList);
    if (!awaitedIds.isEmpty() && hasMajorityRestarted) {
      return new Decision.Wait(
          "replies from the nodes "
              + awaitedIds
              + ", because most log voters have restarted and cannot determine whether these have replaced them"
              + (isEmpty(own) ? "" : VOUCH_HINT));
    }
    return new Decision.Proceed(terms);
  }

  private static List<String> collectIds(
      List<NodeStatus> statuses, Function<NodeStatus, List<String>> listIds) {
    return statuses.stream().map(listIds).flatMap(List::stream).distinct().sorted().toList();
  }

  /**
   * Creates a log only if no node, voter or not, has a trace of an earlier one. In a successor
   * history, one voter has the initial state and the others copy it.
   */
  private static Decision decideCreation(
      NodeStatus own, Collection<NodeStatus> replies, HistoryId history, RecoveryTerms terms) {
    List<String> recordingIds =
        replies.stream()
            .filter(NodeStatus::getHasRecordedTerm)
            .map(NodeStatus::getNodeId)
            .sorted()
            .toList();
    var creation = new Decision.CreateCluster(terms);
    List<NodeStatus> empty = replies.stream().filter(RecoveryPolicy::isEmpty).toList();
    if (!history.isSuccessor() && !empty.stream().allMatch(NodeStatus::hasInitialStateHash)) {
      return new Decision.Wait(
          "an operator: every copy of the log was lost; put it back or restore a backup. If this is the first start after a restore, restart the nodes "
              + empty.stream()
                  .filter(status -> !status.hasInitialStateHash())
                  .map(NodeStatus::getNodeId)
                  .sorted()
                  .toList()
              + " with their restored data");
    }
    if (!recordingIds.isEmpty()) {
      return new Decision.Wait(
          "an operator: no voter has a log, but the voterRecordFile of the nodes "
              + recordingIds
              + " shows that history "
              + history
              + " had one; put the log back or restore a backup");
    }
    if (history.isSuccessor()) {
      return own.hasInitialStateHash() || terms.target().getIndex() >= 0
          ? creation
          : new Decision.Wait("the voter that has the data of history " + history.getOriginal());
    }
    if (own.getAwaitedNodeIdsCount() > 0) {
      return new Decision.Wait(
          "replies from the nodes "
              + own.getAwaitedNodeIdsList()
              + ", which may have this history's data; a log is created only while all of initialNodes run");
    }
    return empty.stream()
            .filter(status -> Protos.isMember(own.getVoters(), status.getNodeId()))
            .allMatch(status -> status.getInitialStateHash() == own.getInitialStateHash())
        ? creation
        : new Decision.Wait("the log voters to be configured with the same initial state");
  }

  private static boolean hasNeverCommitted(
      NodeStatus own, List<NodeStatus> statuses, LogPosition target) {
    return own.getVoters().getSeenAt().getTerm() == 0
        && target.getTerm() == 0
        && statuses.stream().noneMatch(NodeStatus::getDamaged);
  }

  private static boolean isEmpty(NodeStatus status) {
    return status.getLastEntry().getIndex() < 0;
  }

  private static boolean hasLostEntries(NodeStatus status) {
    return isEmpty(status) || status.getIncomplete();
  }

  private static boolean hasQuorum(
      VoterSet voters, List<NodeStatus> statuses, Predicate<NodeStatus> counted) {
    return listVoterLists(voters)
        .allMatch(list -> countVoters(list, statuses, counted) > list.size() / 2);
  }

  private static Stream<List<PeerAddress>> listVoterLists(VoterSet voters) {
    return Stream.of(voters.getCurrentList(), voters.getPreviousList())
        .filter(list -> !list.isEmpty());
  }

  private static long countVoters(
      List<PeerAddress> list, List<NodeStatus> statuses, Predicate<NodeStatus> counted) {
    return statuses.stream()
        .filter(counted)
        .filter(
            status -> list.stream().anyMatch(voter -> voter.getNodeId().equals(status.getNodeId())))
        .count();
  }
}
