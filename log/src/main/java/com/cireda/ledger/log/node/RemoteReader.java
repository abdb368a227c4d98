package com.cireda.ledger.log.node;

import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Peer;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.ReadRequest;
import com.cireda.ledger.log.rpc.RpcConnection;
import com.cireda.ledger.log.rpc.RpcMethod;
import com.cireda.ledger.log.rpc.RpcTransport;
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

/** Long-polls other voters for committed entries, moving to another when one fails or lags. */
final class RemoteReader implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

  private final String nodeId;
  private final ClusterView view;
  private final RpcTransport transport;
  private final ByteString partitions;
  private final LagDetector sourceLag;
  private @Nullable Peer source;
  private @Nullable RpcConnection connection;
  private @Nullable Request request;

  private record Request(long firstIndex, CompletableFuture<List<CommittedEntry>> reply) {}

  RemoteReader(String nodeId, ClusterView view, RpcTransport transport, BitSet partitions) {
    this.nodeId = nodeId;
    this.view = view;
    this.sourceLag = new LagDetector(view);
    this.transport = transport;
    this.partitions = ByteString.copyFrom(partitions.toByteArray());
  }

  /** Returns nothing after the timeout; the request stays outstanding for the next call. */
  List<CommittedEntry> readEntries(long firstIndex, long timeoutNanos)
      throws InterruptedException, LogTruncatedException {
    Request current =
        request != null && request.firstIndex() == firstIndex ? request : sendRequest(firstIndex);
    request = current;
    if (current == null) {
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
      return List.of();
    }
    try {
      List<CommittedEntry> entries = current.reply().get(timeoutNanos, TimeUnit.NANOSECONDS);
      request = null;
      sourceLag.reset();
      if (entries.isEmpty()) {
        close();
      }
      return entries;
    } catch (TimeoutException e) {
      sourceLag.recordMiss(firstIndex);
      // A source that has the entry may be slow only because the reply is large.
      if (sourceLag.isLagging() && !hasSourceReported(firstIndex)) {
        close();
      }
    } catch (ExecutionException e) {
      close();
      TimeUnit.NANOSECONDS.sleep(timeoutNanos);
    }
    return List.of();
  }

  @Override
  public void close() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    request = null;
    sourceLag.reset();
  }

  private @Nullable Request sendRequest(long firstIndex) throws LogTruncatedException {
    if (connection == null) {
      source = chooseSource(firstIndex);
      if (source == null) {
        return null;
      }
      connection = transport.connect(source, REPLY_TIMEOUT);
    }
    byte[] body =
        ReadRequest.newBuilder()
            .setFirstIndex(firstIndex)
            .setPartitions(partitions)
            .build()
            .toByteArray();
    return new Request(firstIndex, connection.call(RpcMethod.READ, Protos::decodeEntries, body));
  }

  private boolean hasSourceReported(long index) {
    return view.listReports().stream()
        .anyMatch(report -> report.peer().equals(source) && isAhead(report, index));
  }

  private static boolean isAhead(StatusReport report, long index) {
    return report.status().getAppliedIndex() >= index;
  }

  /** Prefers a voter that has the entry, then another than last time, then a random follower. */
  private @Nullable Peer chooseSource(long index) throws LogTruncatedException {
    List<StatusReport> holders = new ArrayList<>(Sources.listHolders(view, index));
    holders.removeIf(report -> report.peer().nodeId().equals(nodeId));
    Collections.shuffle(holders);
    return holders.stream()
        .min(
            Comparator.comparing((StatusReport report) -> !isAhead(report, index))
                .thenComparing(report -> report.peer().equals(source))
                .thenComparing(report -> report.status().getLeader()))
        .map(StatusReport::peer)
        .orElse(null);
  }
}
