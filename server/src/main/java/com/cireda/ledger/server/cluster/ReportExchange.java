package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Builds this node's report and polls those of the other members. For one thread. */
public final class ReportExchange {
  private static final Duration MAX_PASS_INTERVAL = Duration.ofSeconds(1);

  /** Polling every node in every pass would cost the cluster the square of its size. */
  private static final int POLLS_PER_PASS = 5;

  /** Keeps each report well within its lifetime, however many nodes there are. */
  private static final int MAX_PASSES_PER_POLL = 4;

  /**
   * After this, every node is polled, so that an election can be distinguished from a partition.
   */
  private static final Duration MAX_USUAL_LOG_SILENCE = Duration.ofMillis(130);

  private final String nodeId;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final PeerTransport transport;
  private final Reports reports;
  private final Set<String> polledNodeIds = ConcurrentHashMap.newKeySet();
  private int passCount;
  private long lastPassNanos = System.nanoTime();

  // The log had committed sampledIndex at sampledNanos; kept until the catalog has reached it.
  private long sampledIndex;
  private long sampledNanos;

  public ReportExchange(
      String nodeId,
      ReplicatedLog log,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports) {
    this.nodeId = nodeId;
    this.log = log;
    this.replicas = replicas;
    this.transport = transport;
    this.reports = reports;
  }

  /** Completes {@code report} with the state of the replicas, publishes it and polls the peers. */
  public void exchangeReports(NodeReport.Builder report) {
    // A node that was paused or partitioned must not conclude that the others are dead.
    long nowNanos = System.nanoTime();
    if (!replicas.isReceivingEntries() || nowNanos - lastPassNanos > MAX_PASS_INTERVAL.toNanos()) {
      reports.restartTimeouts();
    }
    lastPassNanos = nowNanos;
    reports.recordReport(addReplicas(report.setNodeId(nodeId)).build());
    var knownIds = new HashSet<>(Set.of(nodeId));
    List<Member> members = replicas.getTopology().members();
    int period =
        replicas.hasReceivedEntryWithin(MAX_USUAL_LOG_SILENCE)
            ? Math.clamp(Math.ceilDiv(members.size() - 1, POLLS_PER_PASS), 1, MAX_PASSES_PER_POLL)
            : 1;
    passCount++;
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      // An outdated lag would keep throttling the cluster after the node has caught up.
      boolean isDue =
          Math.floorMod(passCount + i, period) == 0
              || ClusterLoad.isLagging(reports.getLast(member.id()));
      if (knownIds.add(member.id()) && isDue && polledNodeIds.add(member.id())) {
        pollReport(member);
      }
    }
    reports.retainNodes(knownIds);
  }

  private NodeReport.Builder addReplicas(NodeReport.Builder report) {

    long queueLagNanos = 0;
    // A node without a leader cannot reach new indexes, so reads should go elsewhere.
    boolean receiving = replicas.isReceivingEntries();
    for (Replica replica : replicas.listReplicas()) {
      report.putStores(
          replica.getStoreId(),
          StoreReport.newBuilder()
              .setServing(receiving && replica.isServing())
              .setFlushedIndex(replica.getStore().getFlushedIndex())
              .putAllDigests(replica.getDigests().getLatest())
              .build());
      if (replica instanceof PartitionReplica partition
          && partition.isServing()
          && !partition.isStalled()) {
        queueLagNanos = Math.max(queueLagNanos, partition.getLagNanos());
      }
    }
    return report
        .setAppliedIndex(replicas.getAppliedBound().index())
        .setApplyLagMillis(
            TimeUnit.NANOSECONDS.toMillis(queueLagNanos + measureDispatchLagNanos()));
  }

  /** Returns for how long the catalog has been short of an index that was already committed. */
  public long measureDispatchLagNanos() {
    if (replicas.getPosition().index() >= sampledIndex) {
      sampledIndex = log.getStatus().committedIndex();
      sampledNanos = System.nanoTime();
    }
    return System.nanoTime() - sampledNanos;
  }

  private void pollReport(Member member) {
    var _ =
        transport
            .sendRequest(
                member.address(),
                PeerRequest.newBuilder().setGetReport(true),
                NodeReport::parseFrom)
            .whenComplete((report, failure) -> {
              if (failure == null && report.getNodeId().equals(member.id())) {
                reports.recordReport(report);
              } else {
                reports.recordFailure(member.id());
              }
              polledNodeIds.remove(member.id());
            });
  }
}
