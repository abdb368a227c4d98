package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.voter.ModelNode.Disk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies scripted or seeded random actions to a {@link ProtocolModel}. */
final class ModelSchedule {
  /** A schedule draws each action's weight from its two values. */
  private enum Action {
    PARTITION(1, 4),
    STALL_REPLICATION(0, 8),
    RESTART(0, 1),
    ROLL_BACK(1, 4),
    WIPE(0, 1),
    START_ELECTION(2, 6),
    STEP_DOWN(0, 1),
    ADOPT_TERM(1, 4),
    REQUEST_VOTE(20, 60),
    BECOME_LEADER(5, 30),
    APPEND(1, 4),
    REPLICATE(20, 70),
    REPLICATE_PREFIX(10, 30),
    COMMIT(8, 40),
    PLAN_CHANGE(8, 30),
    PLAN_REPLACEMENT(0, 20),
    CONFIRM(10, 40),
    START_CHANGE(5, 30),
    FINISH_CHANGE(5, 30),
    WITHDRAW(1, 2),
    DISCARD_LOG(0, 3),
    SAVE_VOTERS(0, 10),
    POLL(20, 80),
    DROP_REPLY(0, 4),
    DECIDE(8, 30),
    CHECK_CAUGHT_UP(4, 30),
    // Only scripts and episodes use these.
    WIPE_VOTERS(0, 0),
    SEND_POLL(0, 0),
    RECEIVE_REPLY(0, 0),
    EXCLUDE(0, 0),
    EXCLUDE_WITH_LEASE(0, 0),
    END_EXCLUSION(0, 0),
    PASS_HALF_LEASE(0, 0);

    private final int lowWeight;
    private final int highWeight;

    Action(int lowWeight, int highWeight) {
      this.lowWeight = lowWeight;
      this.highWeight = highWeight;
    }
  }

  private static final Set<Action> PAIRWISE_ACTIONS =
      Set.of(
          Action.POLL,
          Action.SEND_POLL,
          Action.RECEIVE_REPLY,
          Action.ADOPT_TERM,
          Action.REPLICATE,
          Action.CONFIRM);
  private static final List<Action> RECOVERY_ROUNDS =
      parseActions("POLL RECEIVE_REPLY POLL POLL DECIDE CHECK_CAUGHT_UP");
  private static final List<Action> COMMIT_ROUNDS =
      parseActions(
          "POLL PASS_HALF_LEASE PASS_HALF_LEASE POLL ADOPT_TERM START_ELECTION APPEND REPLICATE COMMIT CHECK_CAUGHT_UP SEND_POLL");
  private static final List<Action> CHANGE_ROUNDS =
      parseActions(
          "PLAN_REPLACEMENT CONFIRM REPLICATE COMMIT CONFIRM START_CHANGE REPLICATE COMMIT FINISH_CHANGE REPLICATE COMMIT WITHDRAW");

  private final ProtocolModel model;
  private final SplittableRandom random;
  private final int nodeCount;
  private final List<List<Disk>> diskHistories = new ArrayList<>();

  // Bit masks by node index: one side of the partition, and the nodes that receive no entries.
  private int partitionMask;
  private int laggingMask;

  ModelSchedule(ProtocolModel model, long seed) {
    this.model = model;
    random = new SplittableRandom(seed);
    nodeCount = model.peers.size();
    for (int index = 0; index < nodeCount; index++) {
      diskHistories.add(new ArrayList<>(List.of(model.getNode(index).getDisk())));
    }
  }

  /**
   * Runs a command such as {@code POLL A BC}: an action, its node, and the peers with each of which
   * it is applied. {@code ROLL_BACK} restores the initial disk, and {@code REPLACE A CD} plans to
   * replace the unreachable C with D.
   */
  void runCommand(String command) {
    String[] words = command.strip().split(" ", -1);
    int nodeIndex = words[1].charAt(0) - 'A';
    if (words[0].equals("REPLACE")) {
      List<Peer> changed = words[2].chars().mapToObj(peer -> model.peers.get(peer - 'A')).toList();
      Set<String> reachableIds = new HashSet<>(listConnectedIds(nodeIndex));
      reachableIds.remove(changed.getFirst().nodeId());
      model.planChange(model.getNode(nodeIndex), changed, reachableIds);
      return;
    }
    Action action = Action.valueOf(words[0]);
    if (action == Action.ROLL_BACK) {
      model.restartNode(model.getNode(nodeIndex), diskHistories.get(nodeIndex).getFirst());
    } else if (action == Action.EXCLUDE || action == Action.EXCLUDE_WITH_LEASE) {
      model.startExclusion(
          model.getNode(nodeIndex),
          words[2].chars().mapToObj(peer -> model.peers.get(peer - 'A')).toList(),
          action == Action.EXCLUDE_WITH_LEASE);
    } else {
      words[words.length - 1].chars().forEach(peer -> applyAction(action, nodeIndex, peer - 'A'));
    }
  }

  /**
   * Runs whole rounds of the protocol within changing partitions, omitting a few steps of each.
   * This reaches exclusions far more often than single actions do.
   */
  void runRandomEpisodes(int episodeCount, boolean changesVoters) {
    int omissionDivisor = 4 << random.nextInt(3);
    int unstableIndex = random.nextInt(nodeCount);
    for (int count = 0; count < episodeCount && !model.hasDiverged(); count++) {
      if (random.nextBoolean()) {
        partitionMask = 0;
        for (int isolated = random.nextInt(5) == 0 ? 0 : (nodeCount - 1) / 2;
            Integer.bitCount(partitionMask) < isolated; ) {
          partitionMask |= 1 << random.nextInt(nodeCount);
        }
      }
      if (random.nextBoolean()) {
        int index = random.nextInt(4) == 0 ? random.nextInt(nodeCount) : unstableIndex;
        applyAction(
            chooseElement(List.of(Action.RESTART, Action.ROLL_BACK, Action.WIPE)), index, index);
      }
      Action exclusion =
          chooseElement(List.of(Action.EXCLUDE, Action.EXCLUDE_WITH_LEASE, Action.END_EXCLUSION));
      List<Action> change = changesVoters && random.nextInt(3) == 0 ? CHANGE_ROUNDS : List.of();
      for (List<Action> rounds :
          List.of(RECOVERY_ROUNDS, List.of(exclusion), COMMIT_ROUNDS, change)) {
        rounds.stream()
            .filter(_ -> random.nextInt(omissionDivisor) > 0)
            .forEach(action -> runRound(action, 4 * omissionDivisor));
      }
    }
  }

  /**
   * Alternates changes of voters with restarts of all nodes. If {@code rollsBack}, each node then
   * has either its current disk or the one from the start of an earlier episode.
   */
  void runRandomPowerCuts(int episodeCount, boolean rollsBack, boolean marksDeadNodes) {
    List<List<Disk>> snapshots = new ArrayList<>();
    for (int count = 0; count < episodeCount && !model.hasDiverged(); count++) {
      snapshots.add(
          IntStream.range(0, nodeCount).mapToObj(i -> model.getNode(i).getDisk()).toList());
      partitionMask =
          random.nextInt(3) == 0 ? 0 : random.nextInt() & random.nextInt(1 << nodeCount);
      if (random.nextInt(3) == 0) {
        // A later copy may have a term that the rollback lets another leader use again.
        snapshots.subList(random.nextInt(snapshots.size()) + 1, snapshots.size()).clear();
        List<Disk> snapshot = snapshots.getLast();
        for (int index = 0; index < nodeCount; index++) {
          ModelNode node = model.getNode(index);
          model.restartNode(node, node.getDisk());
          if (rollsBack && isConnected(index, 0) && random.nextInt(4) > 0) {
            model.restartNode(model.getNode(index), snapshot.get(index));
          }
        }
      }
      Stream.of(RECOVERY_ROUNDS, COMMIT_ROUNDS, RECOVERY_ROUNDS, CHANGE_ROUNDS)
          .flatMap(List::stream)
          .forEach(action -> runRound(action, 32));
      if (marksDeadNodes && random.nextBoolean()) {
        IntStream.range(0, nodeCount)
            .filter(index -> model.getNode(index).gate.isRecovered() && reachesLeader(index))
            .forEach(index -> model.getNode(index).deadPeers.addAll(listDisconnectedPeers(index)));
      }
    }
  }

  /** Applies {@code action} to each pair of connected nodes, or to each node if it has no peer. */
  private void runRound(Action action, int omissionDivisor) {
    int firstIndex = random.nextInt(nodeCount);
    for (int offset = 0; offset < nodeCount; offset++) {
      int index = (firstIndex + offset) % nodeCount;
      if (action == Action.START_ELECTION && reachesLeader(index) && random.nextInt(8) > 0) {
        continue;
      }
      if (!PAIRWISE_ACTIONS.contains(action)) {
        applyAction(action, index, (index + random.nextInt(1, nodeCount)) % nodeCount);
      }
      for (int peerIndex = 0; peerIndex < nodeCount; peerIndex++) {
        if (peerIndex != index
            && isConnected(index, peerIndex)
            && random.nextInt(omissionDivisor) > 0) {
          if (action == Action.START_ELECTION) {
            applyAction(Action.REQUEST_VOTE, index, peerIndex);
            applyAction(Action.BECOME_LEADER, index, peerIndex);
          } else if (PAIRWISE_ACTIONS.contains(action)) {
            applyAction(action, index, peerIndex);
          }
        }
      }
    }
  }

  /** Stops early at a divergence. */
  void runRandomActions(int actionCount, boolean changesVoters) {
    List<Action> actions = new ArrayList<>();
    for (Action action : Action.values()) {
      if (action.highWeight > 0
          && (changesVoters
              || (action != Action.PLAN_CHANGE && action != Action.PLAN_REPLACEMENT))) {
        int weight = random.nextBoolean() ? action.lowWeight : action.highWeight;
        actions.addAll(Collections.nCopies(weight, action));
      }
    }
    int faultDivisor = 1 << random.nextInt(4);
    for (int count = 0; count < actionCount && !model.hasDiverged(); count++) {
      Action action = chooseElement(actions);
      int nodeIndex = chooseNode(action);
      int peerIndex = (nodeIndex + random.nextInt(1, nodeCount)) % nodeCount;
      boolean isEnabled =
          switch (action) {
            case RESTART, ROLL_BACK, WIPE -> random.nextInt(faultDivisor) == 0;

            case START_ELECTION -> !reachesLeader(nodeIndex) || random.nextInt(6) == 0;
            case REPLICATE, REPLICATE_PREFIX ->
                isConnected(nodeIndex, peerIndex) && ((laggingMask >> peerIndex) & 1) == 0;
            case ADOPT_TERM, REQUEST_VOTE, CONFIRM, DISCARD_LOG, POLL ->
                isConnected(nodeIndex, peerIndex);
            default -> true;
          };
      if (isEnabled) {
        applyAction(action, nodeIndex, peerIndex);
      }
    }
  }

  private void applyAction(Action action, int nodeIndex, int peerIndex) {
    ModelNode node = model.getNode(nodeIndex);
    ModelNode peer = model.getNode(peerIndex);
    switch (action) {
      case PARTITION -> partitionMask = random.nextInt(3) == 0 ? 0 : random.nextInt();
      case STALL_REPLICATION -> laggingMask = random.nextInt() & random.nextInt(1 << nodeCount);
      case RESTART -> model.restartNode(node, node.getDisk());
      case ROLL_BACK -> model.restartNode(node, chooseElement(diskHistories.get(nodeIndex)));
      case WIPE -> model.restartNode(node, model.emptyDisk);
      case WIPE_VOTERS -> model.wipeVoters();
      case START_ELECTION -> model.startElection(node);
      case STEP_DOWN -> node.stepDown();
      case ADOPT_TERM -> node.adoptTerm(peer.getReportedTerm());
      case REQUEST_VOTE -> model.requestVote(node, peer);
      case BECOME_LEADER -> model.becomeLeader(node);
      case APPEND -> model.appendData(node);
      case REPLICATE -> model.replicateLog(node, peer, node.log.index, true);
      case REPLICATE_PREFIX ->
          model.replicateLog(
              node, peer, Math.max(0, node.log.index - random.nextInt(4)), random.nextInt(4) > 0);
      case COMMIT -> model.advanceCommit(node);
      case PLAN_CHANGE -> model.planChange(node, List.of(peer.peer), listConnectedIds(nodeIndex));
      case PLAN_REPLACEMENT ->
          model.planChange(
              node, List.of(peer.peer, chooseElement(model.peers)), listConnectedIds(nodeIndex));
      case CONFIRM -> model.confirmAnnouncement(node, peer);
      case START_CHANGE -> model.startChange(node);
      case FINISH_CHANGE -> model.finishChange(node);
      case WITHDRAW -> model.withdrawAnnouncement(node);
      case DISCARD_LOG -> model.discardRemovedLog(node, peer);
      case SAVE_VOTERS -> node.saveKnowledge();
      case POLL -> {
        model.sendPoll(node, peer);
        model.receiveReply(node, peer.peer);
      }
      case SEND_POLL -> model.sendPoll(node, peer);
      case RECEIVE_REPLY -> model.receiveReply(node, peer.peer);
      case EXCLUDE, EXCLUDE_WITH_LEASE ->
          model.startExclusion(
              node, listDisconnectedPeers(nodeIndex), action == Action.EXCLUDE_WITH_LEASE);
      case END_EXCLUSION -> model.withdrawExclusion(node);
      case PASS_HALF_LEASE -> model.advanceTime(ProtocolModel.LEASE_NANOS / 2);
      case DROP_REPLY -> node.reports.remove(peer.peer);
      case DECIDE -> model.decideRecovery(node);
      case CHECK_CAUGHT_UP -> model.checkCaughtUp(node);
    }
    recordDisk(nodeIndex);
    recordDisk(peerIndex);
  }

  /** Prefers a node whose role enables {@code action}. */
  private int chooseNode(Action action) {
    int firstIndex = random.nextInt(nodeCount);
    for (int offset = 0; offset < nodeCount; offset++) {
      int index = (firstIndex + offset) % nodeCount;
      ModelNode node = model.getNode(index);
      boolean hasRole =
          switch (action) {
            case REPLICATE, REPLICATE_PREFIX, COMMIT, CONFIRM, START_CHANGE, FINISH_CHANGE ->
                node.leaderState != null;
            case APPEND, PLAN_CHANGE, PLAN_REPLACEMENT, WITHDRAW -> node.isReadyLeader();
            case REQUEST_VOTE, BECOME_LEADER -> !node.votes.isEmpty();
            default -> true;
          };
      if (hasRole) {
        return index;
      }
    }
    return firstIndex;
  }

  private void recordDisk(int nodeIndex) {
    Disk disk = model.getNode(nodeIndex).getDisk();
    if (!diskHistories.get(nodeIndex).getLast().equals(disk)) {
      diskHistories.get(nodeIndex).add(disk);
    }
  }

  private boolean isConnected(int nodeIndex, int peerIndex) {
    return ((partitionMask >> nodeIndex) & 1) == ((partitionMask >> peerIndex) & 1);
  }

  private boolean reachesLeader(int nodeIndex) {
    return IntStream.range(0, nodeCount)
        .anyMatch(
            index -> isConnected(nodeIndex, index) && model.getNode(index).leaderState != null);
  }

  private static List<Action> parseActions(String names) {
    return Stream.of(names.split(" ", -1)).map(Action::valueOf).toList();
  }

  private List<Peer> listDisconnectedPeers(int nodeIndex) {
    return IntStream.range(0, nodeCount)
        .filter(index -> !isConnected(nodeIndex, index))
        .mapToObj(model.peers::get)
        .toList();
  }

  private Set<String> listConnectedIds(int nodeIndex) {
    return IntStream.range(0, nodeCount)
        .filter(index -> isConnected(nodeIndex, index))
        .mapToObj(index -> model.peers.get(index).nodeId())
        .collect(Collectors.toSet());
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
