package com.cireda.ledger.client.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The reusable connections of one event loop to one gateway. Confined to that loop. */
final class ConnectionPool {
  private static final int MAX_CONNECTION_COUNT = 128;
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private record IdleConnection(Connection connection, Future<?> expiry) {}

  private final EventLoop eventLoop;
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private int slotCount;

  ConnectionPool(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code user} as soon as it may take or open a connection. */
  void acquireSlot(Runnable user) {
    if (slotCount < MAX_CONNECTION_COUNT) {
      slotCount++;
      user.run();
    } else {
      waiters.add(user);
    }
  }

  /** Releases the slot of {@code user}, or ends its wait for one. */
  void releaseSlot(Runnable user) {
    if (waiters.isEmpty()) {
      slotCount--;
    } else if (!waiters.remove(user)) {
      eventLoop.execute(waiters.removeFirst());
    }
  }

  @Nullable Connection pollConnection() {
    for (IdleConnection idle; (idle = idleConnections.pollFirst()) != null; ) {
      idle.expiry().cancel(false);
      if (!idle.connection().isClosed()) {
        return idle.connection();
      }
    }
    return null;
  }

  void addConnection(Connection connection) {
    idleConnections.addFirst(
        new IdleConnection(
            connection,
            eventLoop.schedule(connection::close, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)));
  }
}
