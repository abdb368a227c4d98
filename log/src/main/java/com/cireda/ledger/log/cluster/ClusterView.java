package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls every voter's status, and derives the leader, the committed index and the time from it. */
public final class ClusterView {
  /** A report older than this says nothing about the present. */
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(1);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Peer self;
  private final List<Peer> initialVoters;
  private final KnownVoters knownVoters;
  private final ClusterClock clock;
  private final ConnectionPool connections;
  private final Map<String, StatusReport> reports = new ConcurrentHashMap<>();
  private final Map<String, String> failures = new ConcurrentHashMap<>();
  private final Set<Peer> outstandingPolls = ConcurrentHashMap.newKeySet();
  private final AtomicLong committedIndex = new AtomicLong();
  private volatile @Nullable StatusReport leader;
  private volatile boolean pollRequested;
  private long lastPollNanos = System.nanoTime() - POLL_INTERVAL_NANOS;

  public ClusterView(LogConfig config, KnownVoters knownVoters, RpcTransport transport) {
    this.self = config.self();
    this.initialVoters = config.initialVoters();
    this.knownVoters = knownVoters;
    this.clock = new ClusterClock(config.clock());
    this.connections = new ConnectionPool(transport, REPORT_LIFETIME);
  }

  /** Records this node's own status, and polls the others if that is due. One thread calls this. */
  public void refreshReports(NodeStatus ownStatus) {
    long nowNanos = System.nanoTime();
    recordReport(new StatusReport(self, ownStatus, nowNanos, nowNanos));
    clock.updateEstimate(knownVoters.getVoterSet().getCurrentList(), listReports(), nowNanos);
    StatusReport current = leader;
    boolean leaderSilent =
        current == null || nowNanos - current.receivedNanos() > 2 * POLL_INTERVAL_NANOS;
    if (leaderSilent || pollRequested || nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      pollRequested = false;
      lastPollNanos = nowNanos;
      Set<Peer> targets = new HashSet<>(Protos.listMembers(knownVoters.getVoterSet()));
      if (current == null) {
        targets.addAll(initialVoters); // Former voters know their successors.
      }
      targets.removeIf(peer -> peer.nodeId().equals(self.nodeId()));
      targets.forEach(this::pollPeer);
    }
  }

  /** Brings the next poll forward, because the leader may have changed. */
  public void pollSoon() {
    pollRequested = true;
  }

  public KnownVoters getKnownVoters() {
    return knownVoters;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns the connection for small, urgent requests, which polling keeps open. */
  public RpcConnection getControlConnection(Peer peer) {
    return connections.getConnection(peer);
  }

  public @Nullable StatusReport getLeader() {
    return leader;
  }

  /** Returns the current reports, this node's included. */
  public List<StatusReport> listReports() {
    long oldestNanos = System.nanoTime() - REPORT_LIFETIME.toNanos();
    return reports.values().stream()
        .filter(report -> report.receivedNanos() - oldestNanos > 0)
        .toList();
  }

  /** Returns why the latest poll failed, for each voter where it did. */
  public List<String> listFailures() {
    return Protos.listMembers(knownVoters.getVoterSet()).stream()
        .flatMap(peer -> Stream.ofNullable(failures.get(peer.nodeId())))
        .toList();
  }

  public long getCommittedIndex() {
    return committedIndex.get();
  }

  public void raiseCommittedIndex(long index) {
    committedIndex.accumulateAndGet(index, Math::max);
  }

  private void pollPeer(Peer peer) {
    if (!outstandingPolls.add(peer)) {
      return;
    }
    long requestedNanos = System.nanoTime();
    var _ =
        connections
            .getConnection(peer)
            .call(LogMethod.STATUS, NodeStatus::parseFrom, knownVoters.getVoterSet().toByteArray())
            .whenComplete((status, failure) -> {
              if (failure == null) {
                failures.remove(peer.nodeId());
                recordReport(new StatusReport(peer, status, requestedNanos, System.nanoTime()));
              } else {
                failures.put(peer.nodeId(), Futures.describeFailure(failure));
                reports.remove(peer.nodeId());
                updateLeader();
              }
              outstandingPolls.remove(peer);
            });
  }

  private void recordReport(StatusReport report) {
    NodeStatus status = report.status();
    knownVoters.offerVoterSet(status.getVoters());
    raiseCommittedIndex(status.getAppliedIndex());
    reports.put(status.getNodeId(), report);
    updateLeader();
  }

  private synchronized void updateLeader() {
    leader =
        listReports().stream()
            .filter(report -> report.status().getLeader())
            .max(Comparator.comparingLong(report -> report.status().getTerm()))
            .orElse(null);
  }
}
