package com.cireda.ledger.server.transport;

import com.cireda.ledger.io.rpc.ConnectionPool;
import com.cireda.ledger.io.rpc.FrameBody;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcConnection.Decoder;
import com.cireda.ledger.io.rpc.RpcMethod;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** This node's peer port, and its connections to those of other nodes. */
public final class PeerTransport implements AutoCloseable {
  /** Reports arrive several times a second, so this much silence means a broken path. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration ACKNOWLEDGEMENT_INTERVAL = Duration.ofMillis(100);
  private static final RpcMethod PEER_REQUEST = () -> 1;

  private final NodeConfig config;
  private final RpcTransport transport;
  private final ConnectionPool connections;
  private final ConnectionPool bulkConnections;
  private final Map<String, Long> acknowledgedSendNanos = new ConcurrentHashMap<>();

  public PeerTransport(NodeConfig config) throws IOException {
    this.config = config;
    transport =
        new RpcTransport(
            config.resolveHistoryId().qualifyClusterId(config.clusterId()),
            config.node().id(),
            config.bindHost(),
            config.tls());
    connections = new ConnectionPool(transport, TIMEOUT);
    bulkConnections = new ConnectionPool(transport, BULK_TIMEOUT);
  }

  /** Starts to pass requests to {@code handler}, which runs on an I/O thread. */
  public void listen(Function<PeerRequest, CompletableFuture<byte[]>> handler) throws IOException {
    transport.listen(
        config.node().peerPort(), (_, body) -> handler.apply(PeerRequest.parseFrom(body)));
  }

  /** Sends a small request. The future completes on an I/O thread. */
  public <T> CompletableFuture<T> sendRequest(
      NodeAddress node, PeerRequest.Builder request, Decoder<T> decoder) {
    return sendRequest(connections, node, request, decoder);
  }

  /**
   * Sends a request that may be lost. Only one per {@link #ACKNOWLEDGEMENT_INTERVAL} and node gets
   * a reply, whose absence reveals a broken connection.
   */
  public void sendMessage(NodeAddress node, PeerRequest.Builder request) {
    long nowNanos = System.nanoTime();
    Long lastNanos = acknowledgedSendNanos.get(node.id());
    if (lastNanos == null || nowNanos - lastNanos > ACKNOWLEDGEMENT_INTERVAL.toNanos()) {
      acknowledgedSendNanos.put(node.id(), nowNanos);
      var _ = sendRequest(node, request, _ -> true);
    } else {
      getConnection(connections, node)
          .sendOneWay(PEER_REQUEST, FrameBody.of(request.build().toByteArray()));
    }
  }

  /** Sends a request with a large reply on a separate connection, so that it delays no read. */
  public <T> CompletableFuture<T> sendBulkRequest(
      NodeAddress node, PeerRequest.Builder request, Decoder<T> decoder) {
    return sendRequest(bulkConnections, node, request, decoder);
  }

  /** Blocks for {@link #sendBulkRequest}. */
  public <T> T callBulk(NodeAddress node, PeerRequest.Builder request, Decoder<T> decoder)
      throws IOException, InterruptedException {
    try {
      return sendBulkRequest(node, request, decoder).get();
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }

  private static <T> CompletableFuture<T> sendRequest(
      ConnectionPool pool, NodeAddress node, PeerRequest.Builder request, Decoder<T> decoder) {
    return getConnection(pool, node).call(PEER_REQUEST, decoder, request.build().toByteArray());
  }

  private static RpcConnection getConnection(ConnectionPool pool, NodeAddress node) {
    return pool.getConnection(new Peer(node.id(), node.host(), node.peerPort()));
  }

  @Override
  public void close() {
    transport.close();
  }
}
