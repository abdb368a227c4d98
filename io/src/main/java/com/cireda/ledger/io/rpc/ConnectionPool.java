package com.cireda.ledger.io.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** One connection per peer, replaced when it has closed. */
public final class ConnectionPool {
  private final Function<Peer, RpcConnection> connector;
  private final Map<Peer, RpcConnection> connections = new ConcurrentHashMap<>();

  public ConnectionPool(RpcTransport transport, Duration timeout) {
    this(peer -> transport.connect(peer, timeout));
  }

  public ConnectionPool(Function<Peer, RpcConnection> connector) {
    this.connector = connector;
  }

  public void closeConnections() {
    connections.values().forEach(RpcConnection::close);
  }

  public RpcConnection getConnection(Peer peer) {
    return Objects.requireNonNull(
        connections.compute(
            peer,
            (key, connection) ->
                connection == null || connection.isClosed() ? connector.apply(key) : connection));
  }
}
