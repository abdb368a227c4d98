package com.cireda.ledger.server.gateway.http;

import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the open connections by closing the one that has been without an admitted request for
 * longest, so that idle clients and those that never finish their headers cannot lock others out.
 */
final class ConnectionLimiter {
  private final int maxConnectionCount;
  private final SequencedSet<HttpConnection> idleByAge = new LinkedHashSet<>();
  private final Set<HttpConnection> busy = new HashSet<>();

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  void addConnection(HttpConnection connection) {
    connection.closeHandler(_ -> removeConnection(connection));
    HttpConnection oldest;
    synchronized (this) {
      idleByAge.add(connection);
      if (getCount() <= maxConnectionCount) {
        return;
      }
      oldest = idleByAge.removeFirst();
    }
    abortConnection(oldest);
  }

  /** Closes {@code connection} without waiting, as its own close does, for the peer to read. */
  static void abortConnection(HttpConnection connection) {
    var _ = ((HttpServerConnection) connection).channelHandlerContext().close();
  }

  synchronized void markBusy(HttpConnection connection) {
    if (idleByAge.remove(connection)) {
      busy.add(connection);
    }
  }

  synchronized void markIdle(HttpConnection connection) {
    if (busy.remove(connection)) {
      idleByAge.add(connection);
    }
  }

  synchronized int getCount() {
    return idleByAge.size() + busy.size();
  }

  private synchronized void removeConnection(HttpConnection connection) {
    idleByAge.remove(connection);
    busy.remove(connection);
  }
}
