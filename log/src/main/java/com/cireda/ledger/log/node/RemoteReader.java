package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.HedgeDelay;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.ReadRequest;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Long-polls another voter for committed entries. If an entry that is known to be committed is
 * late, a second voter is asked too, and the one that answers first becomes the source.
 */
final class RemoteReader implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);
  private static final int MAX_OUTSTANDING_COUNT = 2;

  private final String nodeId;
  private final ClusterView view;
  private final ConnectionPool connections;
  private final ByteString partitions;
  private final HedgeDelay hedgeDelay =
      new HedgeDelay(0.02, Duration.ofMillis(5), Duration.ofMillis(100));
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  // The voters that have been asked for requestedIndex, the first of them at requestedNanos.
  private final Set<Peer> askedPeers = new HashSet<>();
  private long requestedIndex;
  private long requestedNanos;
  private @Nullable Peer source;
  private @Nullable Peer failedPeer;

  /** The outcome of one request; {@code entries} is null if it failed. */
  private record Reply(Peer peer, long firstIndex, @Nullable List<CommittedEntry> entries) {}

  RemoteReader(String nodeId, ClusterView view, RpcTransport transport, BitSet partitions) {
    this.nodeId = nodeId;
    this.view = view;
    this.connections = new ConnectionPool(transport, REPLY_TIMEOUT);
    this.partitions = ByteString.copyFrom(partitions.toByteArray());
  }

  /** Returns nothing at or before the timeout; requests stay outstanding for the next call. */
  List<CommittedEntry> readEntries(long firstIndex, long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    if (firstIndex != requestedIndex || askedPeers.isEmpty()) {
      askedPeers.clear();
      requestedIndex = firstIndex;
      requestedNanos = System.nanoTime();
      sendRequest(source == null || isLeader(source) ? chooseSource() : source);
    } else if (isHedgeDue()) {
      Peer second = chooseSource();
      sendRequest(Objects.equals(second, failedPeer) ? null : second);
    }
    Reply reply = replies.poll(Math.min(timeoutNanos, hedgeDelay.getNanos()), TimeUnit.NANOSECONDS);
    if (reply == null || reply.firstIndex() != firstIndex) {
      return List.of();
    }
    askedPeers.remove(reply.peer());
    List<CommittedEntry> entries = reply.entries();
    if (entries != null && !entries.isEmpty()) {
      hedgeDelay.recordLatency(System.nanoTime() - requestedNanos);
      source = reply.peer();
      failedPeer = null;
      return entries;
    }
    source = null;
    failedPeer = reply.peer();
    if (entries == null && askedPeers.isEmpty()) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
    }
    return List.of();
  }

  @Override
  public void close() {
    connections.closeConnections();
  }

  private boolean isHedgeDue() {
    return askedPeers.size() < MAX_OUTSTANDING_COUNT
        && System.nanoTime() - requestedNanos >= hedgeDelay.getNanos()
        && view.getCommittedIndex() >= requestedIndex;
  }

  private void sendRequest(@Nullable Peer peer) {
    if (peer == null) {
      return;
    }
    long firstIndex = requestedIndex;
    byte[] body =
        ReadRequest.newBuilder()
            .setFirstIndex(firstIndex)
            .setPartitions(partitions)
            .build()
            .toByteArray();
    askedPeers.add(peer);
    var _ =
        connections
            .getConnection(peer)
            .call(LogMethod.READ, Protos::decodeEntries, body)
            .whenComplete((entries, _) -> replies.add(new Reply(peer, firstIndex, entries)));
  }

  private boolean isLeader(Peer peer) {
    StatusReport leader = view.getLeader();
    return leader != null && leader.peer().equals(peer);
  }

  /** Prefers a voter that has the entry, then one that has not just failed, then a follower. */
  private @Nullable Peer chooseSource() throws LogTruncatedException {
    List<StatusReport> holders = new ArrayList<>(Sources.listHolders(view, requestedIndex));
    holders.removeIf(
        report -> report.peer().nodeId().equals(nodeId) || askedPeers.contains(report.peer()));
    Collections.shuffle(holders);
    return holders.stream()
        .min(
            Comparator.comparing(
                    (StatusReport report) -> report.status().getAppliedIndex() < requestedIndex)
                .thenComparing(report -> report.peer().equals(failedPeer))
                .thenComparing(report -> report.status().getLeader()))
        .map(StatusReport::peer)
        .orElse(null);
  }
}
