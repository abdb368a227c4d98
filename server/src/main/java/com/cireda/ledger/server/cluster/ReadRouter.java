package com.cireda.ledger.server.cluster;

import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.replica.LocalReader;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.topology.PartitionNames;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.ReadCodec;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each read to a replica of its partition: the local one if it serves, otherwise one batch
 * per remote node. It avoids the nodes that are slow or not healthy. An attempt that fails or times
 * out is repeated on another replica; the first answer wins.
 */
public final class ReadRouter {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofMillis(40);
  private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofMillis(640);

  /** About the length of a pause. A node that is late for longer is soon late again. */
  private static final Duration AVOIDANCE_DURATION = Duration.ofMillis(200);

  private final String nodeId;
  private final LocalReplicas replicas;
  private final LocalReader localReader;
  private final PeerTransport transport;
  private final Reports reports;
  private final BackgroundBudget budget;
  private final NodeMonitor monitor;
  private final ResponderDelays delays;
  private final Map<String, Long> lateNanosByNodeId = new ConcurrentHashMap<>();

  public ReadRouter(
      String nodeId,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports,
      BackgroundBudget budget,
      NodeMonitor monitor,
      ResponderDelays delays) {
    this.delays = delays;
    this.budget = budget;
    this.monitor = monitor;
    this.nodeId = nodeId;
    this.replicas = replicas;
    this.transport = transport;
    this.reports = reports;
    localReader = new LocalReader(replicas);
  }

  /** As {@link com.cireda.ledger.service.transaction.Cluster#readRows}. */
  public List<List<Row>> readRows(long index, List<? extends Read> reads) {
    return routeReads(index, reads, false);
  }

  /** As {@link com.cireda.ledger.service.transaction.Cluster#readLargeRows}. */
  public List<List<Row>> readLargeRows(long index, List<? extends Read> reads) {
    return routeReads(index, reads, true);
  }

  /** Waiting for a halted partition would hold the admission slots that other requests need. */
  public void requireNotHalted(List<? extends Read> reads) {
    for (Read read : reads) {
      if (isHalted(read.partition())) {
        throw new LedgerException(
            LedgerException.Code.UNAVAILABLE,
            "no replica of partition " + read.partition() + " is serving");
      }
    }
  }

  /** While a node starts, its partitions are only replaying. */
  public boolean isHaltedWhileReady(int partition) {
    return isHalted(partition) && reports.getLast(nodeId).getReady();
  }

  private boolean isHalted(int partition) {
    return (reports.isHalted(partition) && !isServedLocally(partition))
        || reports.isStalledBesideHalt(partition);
  }

  private List<List<Row>> routeReads(long index, List<? extends Read> reads, boolean isLarge) {
    try {
      long startNanos = System.nanoTime();
      if (reads.stream().allMatch(read -> isServedLocally(read.partition()))) {
        var results = localReader.readRows(index, reads, startNanos + getAttemptTimeoutNanos());
        return results != null
            ? results
            : new RoutedRead(index, reads, startNanos, isLarge).collectResults(false);
      }
      return new RoutedRead(index, reads, startNanos, isLarge).collectResults(true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "the node is stopping");
    }
  }

  /** Makes reads avoid a node whose rows are overdue, starting with the read that replaces them. */
  public void recordLateNode(String lateId) {
    lateNanosByNodeId.put(lateId, System.nanoTime());
  }

  /**
   * Returns the partitions by the nodes that are to push their rows. A slow node gets a second one
   * beside it, not instead: its rows then show when it has recovered, and no sync waits for that
   * test.
   */
  public Map<String, BitSet> assignPartitions() {
    delays.findSlowNodes();
    Topology topology = replicas.getTopology();
    Set<String> zoneNodeIds = topology.findZoneMembers(nodeId);
    var assigned = new HashMap<String, BitSet>();
    for (int partition = 0; partition < topology.placements().size(); partition++) {
      String firstId =
          chooseNode(topology, partition, Set.of(), zoneNodeIds, assigned.keySet(), false);
      if (firstId == null) {
        continue;
      }
      assigned.computeIfAbsent(firstId, _ -> new BitSet()).set(partition);
      String secondId =
          delays.getExcessNanos(firstId) == 0
              ? null
              : chooseNode(
                  topology, partition, Set.of(firstId), zoneNodeIds, assigned.keySet(), true);
      if (secondId != null) {
        assigned.computeIfAbsent(secondId, _ -> new BitSet()).set(partition);
      }
    }
    return assigned;
  }

  /**
   * Prefers a serving node that is healthy and keeps up, then this node, then one in its zone, then
   * the nearest, then one that is asked anyway. With {@code avoidsSlowNodes}, a slow node counts as
   * farther by its delay, and as outside the zone.
   */
  private @Nullable String chooseNode(
      Topology topology,
      int partition,
      Set<String> excludedIds,
      Set<String> zoneNodeIds,
      Set<String> chosenIds,
      boolean avoidsSlowNodes) {
    String bestId = null;
    double bestScore = -1;
    for (String candidateId : topology.getPlacement(partition).listHolders()) {
      long excessNanos = avoidsSlowNodes ? delays.getExcessNanos(candidateId) : 0;
      long distanceRank =
          monitor.getDistanceRank(candidateId) + excessNanos / NodeMonitor.DISTANCE_STEP_NANOS;
      double score =
          (reports.isReachable(candidateId) ? 64 : 0)
              + (reports.isServing(candidateId, partition) ? 32 : 0)
              + (monitor.getHealth(candidateId) == Health.HEALTHY ? 16 : 0)
              + (isStraggler(candidateId) || wasLate(candidateId) ? 0 : 8)
              + (candidateId.equals(nodeId) ? 4 : 0)
              + (zoneNodeIds.contains(candidateId) && excessNanos == 0 ? 2 : 0)
              + 1.0 / (1 + distanceRank)
              + ((chosenIds.contains(candidateId) ? 1 : 0)
                      + ThreadLocalRandom.current().nextDouble())
                  / 4096;
      if (score > bestScore && !excludedIds.contains(candidateId)) {
        bestId = candidateId;
        bestScore = score;
      }
    }
    return bestId;
  }

  /** When every replica lags, an early retry would only add load. */
  private long getAttemptTimeoutNanos() {
    long lagNanos = TimeUnit.MILLISECONDS.toNanos(budget.getApplyLagMillis());
    return Math.min(MIN_ATTEMPT_TIMEOUT.toNanos() + 2 * lagNanos, MAX_ATTEMPT_TIMEOUT.toNanos());
  }

  private boolean isServedLocally(int partition) {
    PartitionReplica replica = replicas.findPartition(partition);
    return replica != null && replica.isServing() && !isStraggler(nodeId);
  }

  /** This node's own replicas are exempt, because its syncs wait for its apply loop anyway. */
  private boolean wasLate(String candidateId) {
    Long lateNanos = lateNanosByNodeId.get(candidateId);
    return lateNanos != null
        && !candidateId.equals(nodeId)
        && System.nanoTime() - lateNanos < AVOIDANCE_DURATION.toNanos();
  }

  private boolean isStraggler(String candidateId) {
    return budget.isStraggler(reports.getLast(candidateId));
  }

  /**
   * The reads of one partition.
   *
   * @param askedNodeIds the nodes that are not to be asked again yet
   * @param sendingNodeIds those whose large answer is outstanding, until their connection's timeout
   */
  private record Group(
      int partition,
      List<Integer> readIndexes,
      Set<String> askedNodeIds,
      Set<String> sendingNodeIds) {}

  /** The outcome of one attempt; {@code results} is null if it failed. */
  private record Answer(String nodeId, List<Group> groups, @Nullable List<List<Row>> results) {}

  private final class RoutedRead {
    private final long index;
    private final List<? extends Read> reads;
    private final long deadlineNanos;
    private final boolean isLarge;
    private final List<List<Row>> results;
    private final Map<Integer, Group> unanswered = new HashMap<>();

    private final List<Answer> failures = new ArrayList<>();
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

    /** The distance of the farthest node that has been asked. */
    private long distanceNanos;

    RoutedRead(long index, List<? extends Read> reads, long startNanos, boolean isLarge) {
      this.isLarge = isLarge;
      this.index = index;
      this.reads = reads;
      deadlineNanos = startNanos + TIMEOUT.toNanos();
      results = new ArrayList<>(Collections.nCopies(reads.size(), List.of()));
      for (int i = 0; i < reads.size(); i++) {
        unanswered
            .computeIfAbsent(
                reads.get(i).partition(),
                partition ->
                    new Group(partition, new ArrayList<>(2), new HashSet<>(4), new HashSet<>(0)))
            .readIndexes()
            .add(i);
      }
    }

    /** Unless {@code isFirstAttempt}, two replicas are asked at once. */
    List<List<Row>> collectResults(boolean isFirstAttempt) throws InterruptedException {
      if (!isFirstAttempt) {
        startAttempts(List.copyOf(unanswered.values()));
      }
      long delayNanos = getAttemptTimeoutNanos();
      while (!unanswered.isEmpty()) {
        if (isOverdue()
            && unanswered.values().stream().anyMatch(group -> group.sendingNodeIds().isEmpty())) {
          throw new LedgerException(
              LedgerException.Code.UNAVAILABLE,
              "no replica of "
                  + PartitionNames.formatRanges(unanswered.keySet())
                  + " has reached index "
                  + index);
        }
        startAttempts(List.copyOf(unanswered.values()));
        collectAnswers(System.nanoTime() + distanceNanos + delayNanos);
        for (Answer failure : failures) {
          failure.groups().forEach(group -> group.askedNodeIds().remove(failure.nodeId()));
        }
        failures.clear();
        delayNanos = Math.min(2 * delayNanos, MAX_ATTEMPT_TIMEOUT.toNanos());
      }
      return results;
    }

    private boolean isOverdue() {
      return System.nanoTime() - deadlineNanos >= 0;
    }

    /** A second copy of a large answer would only share the link with the first. */
    private boolean needsAttempt(Group group) {
      return unanswered.containsKey(group.partition())
          && group.sendingNodeIds().stream().noneMatch(reports::isReachable);
    }

    private void collectAnswers(long hedgeNanos) throws InterruptedException {
      while (!unanswered.isEmpty()) {
        Answer answer = answers.poll(hedgeNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (answer == null) {
          return;
        }
        List<List<Row>> answered = answer.results();
        if (answered == null) {
          failures.add(answer);
          answer.groups().forEach(group -> group.sendingNodeIds().remove(answer.nodeId()));
          if (!isOverdue()) {
            startAttempts(answer.groups());
          }
          continue;
        }
        int next = 0;
        for (Group group : answer.groups()) {
          unanswered.remove(group.partition());
          for (int readIndex : group.readIndexes()) {
            results.set(readIndex, answered.get(next++));
          }
        }
      }
    }

    private void startAttempts(List<Group> groups) {
      Topology topology = replicas.getTopology();
      Set<String> zoneNodeIds = topology.findZoneMembers(nodeId);
      var groupsByNode = new HashMap<String, List<Group>>();
      for (Group group : groups) {
        String chosenId =
            needsAttempt(group)
                ? chooseNode(
                    topology,
                    group.partition(),
                    group.askedNodeIds(),
                    zoneNodeIds,
                    groupsByNode.keySet(),
                    true)
                : null;
        if (chosenId != null) {
          group.askedNodeIds().add(chosenId);
          if (isLarge) {
            group.sendingNodeIds().add(chosenId);
          }
          groupsByNode.computeIfAbsent(chosenId, _ -> new ArrayList<>()).add(group);
        }
      }
      groupsByNode.forEach((chosenId, batch) -> startAttempt(topology, chosenId, batch));
    }

    private void startAttempt(Topology topology, String chosenId, List<Group> groups) {
      distanceNanos = Math.max(distanceNanos, monitor.getDistanceNanos(chosenId));
      var batch = new ArrayList<Read>();
      groups.forEach(group -> group.readIndexes().forEach(i -> batch.add(reads.get(i))));

      CompletableFuture<List<List<Row>>> reply =
          chosenId.equals(nodeId)
              ? CompletableFuture.supplyAsync(() -> readLocally(batch), Thread::startVirtualThread)
              : readRemotely(topology.findMember(chosenId).orElseThrow().address(), batch);
      var _ = reply.whenComplete((rows, _) -> answers.add(new Answer(chosenId, groups, rows)));
    }

    private CompletableFuture<List<List<Row>>> readRemotely(NodeAddress node, List<Read> batch) {
      var request =
          PeerRequest.newBuilder()
              .setRead(ReadCodec.encodeReads(index, batch, replicas.getPosition()));
      return isLarge
          ? transport.sendBulkRequest(node, request, ReadCodec::decodeResults)
          : transport.sendRequest(node, request, ReadCodec::decodeResults);
    }

    private @Nullable List<List<Row>> readLocally(List<Read> batch) {
      try {
        // No other replica is asked while a large read waits here.
        return localReader.readRows(
            index,
            batch,
            isLarge ? System.nanoTime() + MAX_ATTEMPT_TIMEOUT.toNanos() : deadlineNanos);
      } catch (InterruptedException _) {
        return null;
      }
    }
  }
}
