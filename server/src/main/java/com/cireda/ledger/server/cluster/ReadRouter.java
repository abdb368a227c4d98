package com.cireda.ledger.server.cluster;

import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.server.replica.LocalReader;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.topology.PartitionNames;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.ReadCodec;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends each read to a replica of its partition: the local one if it serves, otherwise one batch
 * per remote node. A failed or slow attempt is repeated on another replica; the first answer wins.
 */
public final class ReadRouter {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MIN_LOCAL_WAIT = Duration.ofMillis(40);
  private static final long MAX_HEDGE_DELAY_NANOS = ReadLatencies.MAX_HEDGE_DELAY.toNanos();

  private final String nodeId;
  private final LocalReplicas replicas;
  private final LocalReader localReader;
  private final PeerTransport transport;
  private final Reports reports;
  private final ClusterLoad load;
  private final ReadLatencies latencies = new ReadLatencies(System::nanoTime);

  public ReadRouter(
      String nodeId,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports,
      ClusterLoad load) {
    this.load = load;
    this.nodeId = nodeId;
    this.replicas = replicas;
    this.transport = transport;
    this.reports = reports;
    localReader = new LocalReader(replicas);
  }

  /** As {@link com.cireda.ledger.core.service.Cluster#readRows}. */
  public List<List<Row>> readRows(long index, List<? extends Read> reads) {
    try {
      long startNanos = System.nanoTime();
      if (reads.stream().allMatch(read -> isServedLocally(read.partition()))) {
        var results = localReader.readRows(index, reads, startNanos + getLocalWaitNanos());
        return results != null
            ? results
            : new HedgedRead(index, reads, startNanos).collectResults(false);
      }
      return new HedgedRead(index, reads, startNanos).collectResults(true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "the node is stopping");
    }
  }

  /** When every replica lags, hedging early would only add load. */
  private long getLocalWaitNanos() {
    long lagNanos = TimeUnit.MILLISECONDS.toNanos(load.getSignals().applyLagMillis());
    return Math.min(MIN_LOCAL_WAIT.toNanos() + 2 * lagNanos, MAX_HEDGE_DELAY_NANOS);
  }

  private boolean isServedLocally(int partition) {
    PartitionReplica replica = replicas.findPartition(partition);
    return replica != null && replica.isServing() && !isStraggler(nodeId);
  }

  private boolean isStraggler(String candidateId) {
    return load.isStraggler(reports.getLast(candidateId));
  }

  /** The reads of one partition, and the nodes that are not to be asked again yet. */
  private record Group(int partition, List<Integer> readIndexes, Set<String> askedNodeIds) {}

  /** The outcome of one attempt; {@code results} is null if it failed. */
  private record Answer(String nodeId, List<Group> groups, @Nullable List<List<Row>> results) {}

  private final class HedgedRead {
    private final long index;
    private final List<? extends Read> reads;
    private final long deadlineNanos;
    private final List<List<Row>> results;
    private final Map<Integer, Group> unanswered = new HashMap<>();
    private final Set<String> zoneNodeIds = replicas.getTopology().findZoneMembers(nodeId);
    private final List<Answer> failures = new ArrayList<>();
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

    HedgedRead(long index, List<? extends Read> reads, long startNanos) {
      this.index = index;
      this.reads = reads;
      deadlineNanos = startNanos + TIMEOUT.toNanos();
      results = new ArrayList<>(Collections.nCopies(reads.size(), List.of()));
      for (int i = 0; i < reads.size(); i++) {
        unanswered
            .computeIfAbsent(
                reads.get(i).partition(),
                partition -> new Group(partition, new ArrayList<>(2), new HashSet<>(4)))
            .readIndexes()
            .add(i);
      }
    }

    /** Unless {@code isFirstAttempt}, two replicas are asked at once. */
    List<List<Row>> collectResults(boolean isFirstAttempt) throws InterruptedException {
      if (!isFirstAttempt) {
        startAttempts(List.copyOf(unanswered.values()));
      }
      long delayNanos = latencies.getHedgeDelayNanos();
      while (!unanswered.isEmpty()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new LedgerException(
              LedgerException.Code.UNAVAILABLE,
              "no replica of "
                  + PartitionNames.formatRanges(unanswered.keySet())
                  + " has reached index "
                  + index);
        }
        startAttempts(List.copyOf(unanswered.values()));
        collectAnswers(System.nanoTime() + delayNanos);
        for (Answer failure : failures) {
          failure.groups().forEach(group -> group.askedNodeIds().remove(failure.nodeId()));
        }
        failures.clear();
        delayNanos = Math.min(2 * delayNanos, MAX_HEDGE_DELAY_NANOS);
      }
      return results;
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
          startAttempts(answer.groups());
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
      var groupsByNode = new HashMap<String, List<Group>>();
      for (Group group : groups) {
        String chosenId =
            unanswered.containsKey(group.partition())
                ? chooseNode(topology, group, groupsByNode.keySet())
                : null;
        if (chosenId != null) {
          group.askedNodeIds().add(chosenId);
          groupsByNode.computeIfAbsent(chosenId, _ -> new ArrayList<>()).add(group);
        }
      }
      groupsByNode.forEach((chosenId, batch) -> startAttempt(topology, chosenId, batch));
    }

    /**
     * Prefers a serving node that keeps up and answers quickly, then this node, then one in its
     * zone, then one that is asked anyway.
     */
    private @Nullable String chooseNode(Topology topology, Group group, Set<String> chosenIds) {
      String bestId = null;
      double bestScore = -1;
      for (String candidateId : topology.getPlacement(group.partition()).listHolders()) {
        double score =
            (reports.isReachable(candidateId) ? 64 : 0)
                + (reports.isServing(candidateId, group.partition()) ? 32 : 0)
                + (isStraggler(candidateId) ? 0 : 16)
                + (latencies.isSlow(candidateId) ? 0 : 8)
                + (candidateId.equals(nodeId) ? 4 : 0)
                + (zoneNodeIds.contains(candidateId) ? 2 : 0)
                + (chosenIds.contains(candidateId) ? 1 : 0)
                + ThreadLocalRandom.current().nextDouble();
        if (score > bestScore && !group.askedNodeIds().contains(candidateId)) {
          bestId = candidateId;
          bestScore = score;
        }
      }
      return bestId;
    }

    private void startAttempt(Topology topology, String chosenId, List<Group> groups) {
      var batch = new ArrayList<Read>();
      groups.forEach(group -> group.readIndexes().forEach(i -> batch.add(reads.get(i))));
      Runnable recordEnd = latencies.startRead(chosenId);
      CompletableFuture<List<List<Row>>> reply =
          chosenId.equals(nodeId)
              ? CompletableFuture.supplyAsync(() -> readLocally(batch), Thread::startVirtualThread)
              : transport.sendRequest(
                  topology.findMember(chosenId).orElseThrow().address(),
                  PeerRequest.newBuilder().setRead(ReadCodec.encodeReads(index, batch)),
                  ReadCodec::decodeResults);
      var _ =
          reply.whenComplete((rows, _) -> {
            recordEnd.run();
            answers.add(new Answer(chosenId, groups, rows));
          });
    }

    private @Nullable List<List<Row>> readLocally(List<Read> batch) {
      try {
        return localReader.readRows(index, batch, deadlineNanos);
      } catch (InterruptedException _) {
        return null;
      }
    }
  }
}
