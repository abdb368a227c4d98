package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogForkedException;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Long-polls one other voter for committed entries, and another if that one fails or lags. */
final class RemoteReader implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

  private final String nodeId;
  private final ClusterView view;
  private final ConnectionPool connections;
  private final ByteString partitions;
  private final LagDetector lag;
  private @Nullable Request outstanding;

  private @Nullable Peer failedPeer;
  private long failedNanos;
  private boolean isReplaceable = true;

  private record Request(
      Peer peer, long firstIndex, CompletableFuture<Optional<List<CommittedEntry>>> reply) {}

  RemoteReader(String nodeId, ClusterView view, RpcTransport transport, BitSet partitions) {
    this.nodeId = nodeId;
    this.view = view;
    this.connections = new ConnectionPool(transport, REPLY_TIMEOUT);
    this.partitions = ByteString.copyFrom(partitions.toByteArray());
    this.lag = new LagDetector(view);
  }

  /** Returns nothing at or before the timeout; the request stays outstanding for the next call. */
  List<CommittedEntry> readEntries(long firstIndex, long previousTimeMicros, long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    if (outstanding == null
        || outstanding.firstIndex() != firstIndex
        || shouldReplace(outstanding)) {
      outstanding = sendRequest(firstIndex, previousTimeMicros);
    }
    Request request = outstanding;
    if (request == null) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
      return List.of();
    }
    List<CommittedEntry> entries = List.of();
    try {
      entries =
          request
              .reply()
              .get(timeoutNanos, TimeUnit.NANOSECONDS)
              .orElseThrow(() -> new LogForkedException(firstIndex - 1));
    } catch (TimeoutException _) {
      lag.recordMiss(firstIndex);
      return entries;
    } catch (ExecutionException _) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
    }
    if (entries.isEmpty()) {
      outstanding = null;
      recordFailure(request.peer());
    } else {
      // The next batch travels while the caller applies this one.
      isReplaceable = true;
      outstanding = sendRequest(firstIndex + entries.size(), entries.getLast().systemTimeMicros());
    }
    return entries;
  }

  @Override
  public void close() {
    connections.closeConnections();
  }

  /** A request is replaced once at most, or a large reply on a slow link would never arrive. */
  private boolean shouldReplace(Request request) throws LogTruncatedException {
    if (!isReplaceable || (!lag.isLagging() && isHealthy(request.peer()))) {
      return false;
    }
    recordFailure(request.peer());
    return !request.peer().equals(chooseSource(request.firstIndex()));
  }

  private void recordFailure(Peer peer) {
    failedPeer = peer;
    failedNanos = System.nanoTime();
    isReplaceable = false;
  }

  private @Nullable Request sendRequest(long firstIndex, long previousTimeMicros)
      throws LogTruncatedException {
    Peer peer = chooseSource(firstIndex);
    if (peer == null) {
      return null;
    }
    lag.reset();
    byte[] body =
        ReadRequest.newBuilder()
            .setFirstIndex(firstIndex)
            .setPreviousSystemTimeMicros(previousTimeMicros)
            .setPartitions(partitions)
            .build()
            .toByteArray();
    return new Request(
        peer,
        firstIndex,
        connections.getConnection(peer).call(LogMethod.READ, Protos::decodeEntries, body));
  }

  private boolean isHealthy(Peer peer) {
    return view.getHealth(peer.nodeId()) == Health.HEALTHY;
  }

  private static boolean isReplaying(NodeStatus status) {
    return !status.getRecovered()
        || status.getLastEntry().getIndex() - status.getAppliedIndex()
            > RaftSession.MAX_UNAPPLIED_ENTRIES;
  }

  /**
   * Prefers a healthy voter that has not just failed, then a near one, then a follower. The nodes
   * start at different followers.
   */
  private @Nullable Peer chooseSource(long firstIndex) throws LogTruncatedException {
    List<StatusReport> holders = new ArrayList<>(Sources.listHolders(view, firstIndex));
    holders.removeIf(report -> report.peer().nodeId().equals(nodeId));
    holders.sort(
        Comparator.comparing((StatusReport report) -> report.status().getLeader())
            .thenComparing(report -> report.peer().nodeId()));
    Collections.rotate(holders.subList(0, Math.max(0, holders.size() - 1)), nodeId.hashCode());
    Peer avoided = System.nanoTime() - failedNanos < REPLY_TIMEOUT.toNanos() ? failedPeer : null;
    return holders.stream()
        .min(
            Comparator.comparing((StatusReport report) ->
                    !isHealthy(report.peer()) || isReplaying(report.status()))
                .thenComparing(report -> report.peer().equals(avoided))
                .thenComparingLong(report -> view.getDistanceRank(report.peer().nodeId())))
        .map(StatusReport::peer)
        .orElse(null);
  }
}
