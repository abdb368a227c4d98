package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.voter.ModelNode.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a {@link ProtocolModel} in fair rounds of simulated time, with the production {@link
 * ExclusionPolicy}, and checks that it commits once the faults have ended.
 */
final class LivenessSchedule {
  private static final Duration ROUND = Duration.ofMillis(250);

  /** The round while no fault is recent. It is shorter than a lease. */
  private static final Duration IDLE_ROUND = Duration.ofSeconds(10);

  /** After this, the exclusions reflect the last fault. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

  // The limits of docs/log.md, which are not read from the code under test.
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LEASE = Duration.ofSeconds(12);
  private static final Duration LONG_OUTAGE = Duration.ofMinutes(5);

  /** The sequences for which docs/log.md promises that the cluster serves. */
  private enum Sequence {
    LOSE_VOTER,
    RETURN_VOTER,
    RESTART_VOTER,
    RESTART_VOTER_TWICE,
    LOSE_LEADER_DURING_CATCH_UP,
    LOSE_WITNESS_OF_PARTITIONED_VOTERS,
    ADVANCE_TIME
  }

  /**
   * @param silentSince the earliest time from which a running voter may have missed its replies
   */
  private record Outage(boolean isCrash, Duration start, Duration silentSince) {}

  private final ProtocolModel model;
  private final SplittableRandom random;
  private final int voterCount;
  private final Map<Integer, Outage> outages = new TreeMap<>();
  private final Map<Integer, Disk> oldDisks = new HashMap<>();
  private final List<String> trace = new ArrayList<>();
  private Duration now = Duration.ZERO;

  /** The voter that receives no entries, or -1. */
  private int stalledIndex = -1;

  LivenessSchedule(ProtocolModel model, long seed) {
    this.model = model;
    random = new SplittableRandom(seed);
    voterCount = model.peers.size();
  }

  /** Returns the faults after which the model did not commit or lost an entry, if there are any. */
  Optional<List<String>> findFailureInToleratedSequences(int sequenceCount) {
    for (int count = 0; count < sequenceCount; count++) {
      runRounds(SETTLING_TIME, ROUND);
      runSequence(chooseElement(List.of(Sequence.values())));
      if (!runUntilCommit()) {
        return Optional.of(trace);
      }
    }
    return Optional.empty();
  }

  /** As {@link #findFailureInToleratedSequences}, for any faults after which all voters return. */
  Optional<List<String>> findFailureAfterAllVotersReturn(int faultCount) {
    for (int count = 0; count < faultCount; count++) {
      int index = random.nextInt(voterCount);
      if (outages.containsKey(index)) {
        returnVoter(index);
      } else {
        loseVoter(index, random.nextBoolean());
      }
      stalledIndex = random.nextInt(-voterCount, voterCount);
      runRounds(ROUND.multipliedBy(random.nextInt(6)), ROUND);
      if (random.nextInt(8) == 0) {
        advanceTime(Duration.ofMinutes(6));
      }
    }
    List.copyOf(outages.keySet()).forEach(this::returnVoter);
    return runUntilCommit() ? Optional.empty() : Optional.of(trace);
  }

  /** Returns whether five voters commit after two partitioned ones replace two that crash. */
  boolean commitsAfterLossOfAllWitnesses() {
    List.of(0, 1).forEach(index -> loseVoter(index, /* isCrash= */ false));
    runRounds(SETTLING_TIME, ROUND);
    List.of(2, 3).forEach(index -> loseVoter(index, /* isCrash= */ true));
    List.of(0, 1).forEach(this::returnVoter);
    return runUntilCommit();
  }

  /** Returns whether three voters commit after a restart that outlasts the lease of an outage. */
  boolean commitsAfterSlowRestart() {
    loseVoter(0, /* isCrash= */ true);
    runRounds(SETTLING_TIME, ROUND);
    loseVoter(1, /* isCrash= */ true);
    runRounds(LEASE.multipliedBy(2), ROUND);
    returnVoter(1);
    return runUntilCommit();
  }

  private void runSequence(Sequence sequence) {
    int index = chooseElement(listRunningIndexes());
    boolean isBareMajority = outages.size() == (voterCount - 1) / 2;
    // Only the exclusions of three voters have a lease, and only in a short outage.
    boolean mayHaveLease =
        voterCount == 3
            && outages.values().stream()
                .anyMatch(outage ->
                    now.minus(outage.start()).compareTo(LONG_OUTAGE.plus(SETTLING_TIME)) < 0);
    boolean mayLackLease =
        voterCount == 3
            && outages.values().stream()
                .anyMatch(outage ->
                    now.minus(outage.silentSince()).compareTo(LONG_OUTAGE.minus(SETTLING_TIME))
                        > 0);
    switch (sequence) {
      case LOSE_VOTER -> {
        if (!isBareMajority) {
          loseVoter(index, random.nextBoolean());
        }
      }
      case RETURN_VOTER -> outages.keySet().stream().findFirst().ifPresent(this::returnVoter);
      case RESTART_VOTER -> restartVoter(index, mayHaveLease);
      case RESTART_VOTER_TWICE -> {
        restartVoter(index, mayHaveLease);
        runRounds(SETTLING_TIME, ROUND);
        restartVoter(index, mayHaveLease);
      }
      case LOSE_LEADER_DURING_CATCH_UP -> {
        if (!outages.isEmpty()) {
          stalledIndex = chooseElement(List.copyOf(outages.keySet()));
          returnVoter(stalledIndex);
          runRounds(SETTLING_TIME, ROUND);
          listRunningIndexes().stream()
              .filter(running -> model.getNode(running).isReadyLeader())
              .findFirst()
              .ifPresent(leader -> loseVoter(leader, true));
        }
      }
      case LOSE_WITNESS_OF_PARTITIONED_VOTERS -> {
        if (isBareMajority
            && !mayLackLease
            && outages.values().stream().noneMatch(Outage::isCrash)) {
          Map<Integer, Outage> partitioned = new TreeMap<>(outages);
          loseVoter(index, random.nextBoolean());
          partitioned.forEach((returning, outage) -> {
            outages.put(index, new Outage(outages.get(index).isCrash(), now, outage.silentSince()));
            returnVoter(returning);
          });
        }
      }
      case ADVANCE_TIME -> advanceTime(Duration.ofMinutes(random.nextInt(1, 7)));
    }
  }

  private void restartVoter(int index, boolean isWithinLease) {
    loseVoter(index, true);
    runRounds(
        isWithinLease || random.nextBoolean()
            ? Duration.ofSeconds(random.nextInt(11))
            : LEASE.multipliedBy(2),
        Duration.ofSeconds(1));
    returnVoter(index);
  }

  private void loseVoter(int index, boolean isCrash) {
    trace.add((isCrash ? "crash " : "partition ") + index + " at " + now);
    outages.put(index, new Outage(isCrash, now, now));
    model.getNode(index).stepDown();
  }

  /** A crashed voter starts on its own disk, or on an old or empty one if assumption A2 allows. */
  private void returnVoter(int index) {
    trace.add("return " + index + " at " + now);
    if (outages.remove(index).isCrash()) {
      Disk own = model.getNode(index).getDisk();
      Disk old = oldDisks.computeIfAbsent(index, _ -> own);
      for (Disk disk : List.of(own, chooseElement(List.of(own, old, model.emptyDisk)))) {
        model.restartNode(model.getNode(index), disk);
      }
    }
  }

  private void advanceTime(Duration duration) {
    runRounds(SETTLING_TIME, ROUND);
    runRounds(duration, IDLE_ROUND);
  }

  /** Ends the stall, and returns whether every running voter gets a newly committed entry. */
  private boolean runUntilCommit() {
    stalledIndex = -1;
    ModelEntry before = model.getCommitted();
    for (long count = 0; count < COMMIT_TIMEOUT.dividedBy(ROUND); count++) {
      runRounds(ROUND, ROUND);
      if (model.getCommitted().isAfter(before)
          && listRunningIndexes().stream()
              .map(model::getNode)
              .allMatch(node ->
                  node.gate.isRecovered() && node.log.containsEntry(model.getCommitted()))) {
        return !model.hasDiverged();
      }
    }
    return false;
  }

  private void runRounds(Duration duration, Duration round) {
    for (long count = 0; count < duration.dividedBy(round); count++) {
      now = now.plus(round);
      model.advanceTime(round.toNanos());
      List<ModelNode> running = listRunningIndexes().stream().map(model::getNode).toList();
      for (int index : outages.keySet()) {
        model.getNode(index).reports.clear();
        running.forEach(node -> node.reports.remove(model.peers.get(index)));
      }
      forEachPair(
          running,
          (caller, callee) -> {
            model.sendPoll(caller, callee);
            model.receiveReply(caller, callee.peer);
          });
      for (int index = 0; index < voterCount; index++) {
        if (!outages.containsKey(index) || !outages.get(index).isCrash()) {
          ModelNode node = model.getNode(index);
          model.decideRecovery(node);
          model.updateExclusions(node);
          model.checkCaughtUp(node);
        }
      }
      running.forEach(node -> runRaftStep(node, running));
    }
  }

  private void runRaftStep(ModelNode node, List<ModelNode> running) {
    List<ModelNode> connected =
        running.stream().filter(peer -> !model.isExcluded(node, peer)).toList();
    Set<Peer> followers =
        connected.stream()
            .filter(peer -> peer.gate.getTerms() != null)
            .map(peer -> peer.peer)
            .collect(Collectors.toSet());
    connected.forEach(peer -> node.adoptTerm(peer.getReportedTerm()));
    if (!node.log.hasQuorum(followers)) {
      node.stepDown();
    } else if (running.stream().allMatch(peer -> peer.leaderState == null)) {
      model.startElection(node);
      connected.forEach(peer -> model.requestVote(node, peer));
      model.becomeLeader(node);
      node.votes.clear();
    }
    model.appendData(node);
    connected.stream()
        .filter(peer -> !peer.equals(node) && model.peers.indexOf(peer.peer) != stalledIndex)
        .forEach(peer -> model.replicateLog(node, peer, node.log.index, true));
    model.advanceCommit(node);
  }

  private static void forEachPair(List<ModelNode> nodes, BiConsumer<ModelNode, ModelNode> action) {
    nodes.forEach(first ->
        nodes.stream()
            .filter(second -> !second.equals(first))
            .forEach(second -> action.accept(first, second)));
  }

  private List<Integer> listRunningIndexes() {
    return IntStream.range(0, voterCount)
        .filter(index -> !outages.containsKey(index))
        .boxed()
        .toList();
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
