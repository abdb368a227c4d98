package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.ReadRequest;
import com.cireda.ledger.log.raft.RaftSession;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Long-polls one other voter for committed entries, and another if that one fails or lags. */
final class RemoteReader implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);
  private static final Duration REBALANCE_INTERVAL = Duration.ofSeconds(10);

  private final String nodeId;
  private final ClusterView view;
  private final ConnectionPool connections;
  private final ByteString partitions;
  private final LagDetector lag;
  private @Nullable Request outstanding;
  private @Nullable Peer source;
  private @Nullable Peer failedPeer;
  private long nextRebalanceNanos = System.nanoTime();

  private record Request(
      Peer peer, long firstIndex, CompletableFuture<List<CommittedEntry>> reply) {}

  RemoteReader(String nodeId, ClusterView view, RpcTransport transport, BitSet partitions) {
    this.nodeId = nodeId;
    this.view = view;
    this.connections = new ConnectionPool(transport, REPLY_TIMEOUT);
    this.partitions = ByteString.copyFrom(partitions.toByteArray());
    this.lag = new LagDetector(view);
  }

  /** Returns nothing at or before the timeout; the request stays outstanding for the next call. */
  List<CommittedEntry> readEntries(long firstIndex, long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    if (outstanding == null
        || outstanding.firstIndex() != firstIndex
        || shouldReplace(outstanding)) {
      outstanding = sendRequest(firstIndex);
    }
    Request request = outstanding;
    if (request == null) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
      return List.of();
    }
    List<CommittedEntry> entries = List.of();
    try {
      entries = request.reply().get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      lag.recordMiss(firstIndex);
      return entries;
    } catch (ExecutionException _) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
    }
    source = request.peer();
    failedPeer = entries.isEmpty() ? source : null;
    // The next batch travels while the caller applies this one.
    outstanding = entries.isEmpty() ? null : sendRequest(firstIndex + entries.size());
    return entries;
  }

  @Override
  public void close() {
    connections.closeConnections();
  }

  /** A request is replaced once at most, or a large reply on a slow link would never arrive. */
  private boolean shouldReplace(Request request) throws LogTruncatedException {
    if (failedPeer != null || (!lag.isLagging() && isHealthy(request.peer()))) {
      return false;
    }
    failedPeer = request.peer();
    return !request.peer().equals(chooseSource(request.firstIndex()));
  }

  private @Nullable Request sendRequest(long firstIndex) throws LogTruncatedException {
    Peer peer = chooseSource(firstIndex);
    if (peer == null) {
      return null;
    }
    lag.reset();
    byte[] body =
        ReadRequest.newBuilder()
            .setFirstIndex(firstIndex)
            .setPartitions(partitions)
            .build()
            .toByteArray();
    return new Request(
        peer,
        firstIndex,
        connections.getConnection(peer).call(LogMethod.READ, Protos::decodeEntries, body));
  }

  /** Spreads the nodes' tails evenly, as failovers would gather them on one or two followers. */
  private @Nullable Peer findAssignedSource(List<StatusReport> holders) {
    List<Peer> followers =
        holders.stream()
            .filter(report -> !report.status().getLeader())
            .map(StatusReport::peer)
            .sorted(Comparator.comparing(Peer::nodeId))
            .toList();
    return followers.isEmpty()
        ? null
        : followers.get(Math.floorMod(nodeId.hashCode(), followers.size()));
  }

  private boolean isHealthy(Peer peer) {
    return view.getHealth(peer.nodeId()) == Health.HEALTHY;
  }

  private static boolean isReplaying(NodeStatus status) {
    return !status.getRecovered()
        || status.getLastEntry().getIndex() - status.getAppliedIndex()
            > RaftSession.MAX_UNAPPLIED_ENTRIES;
  }

  /** Prefers a healthy voter that has not just failed, then a follower, then the current source. */
  private @Nullable Peer chooseSource(long firstIndex) throws LogTruncatedException {
    List<StatusReport> holders = new ArrayList<>(Sources.listHolders(view, firstIndex));
    holders.removeIf(report -> report.peer().nodeId().equals(nodeId));
    Collections.shuffle(holders);
    if (System.nanoTime() - nextRebalanceNanos >= 0) {
      nextRebalanceNanos = System.nanoTime() + REBALANCE_INTERVAL.toNanos();
      source = findAssignedSource(holders);
    }
    return holders.stream()
        .min(
            Comparator.comparing((StatusReport report) ->
                    !isHealthy(report.peer()) || isReplaying(report.status()))
                .thenComparing(report -> report.peer().equals(failedPeer))
                .thenComparing(report -> report.status().getLeader())
                .thenComparing(report -> !report.peer().equals(source)))
        .map(StatusReport::peer)
        .orElse(null);
  }
}
