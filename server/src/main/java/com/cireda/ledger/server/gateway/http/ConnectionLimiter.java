package com.cireda.ledger.server.gateway.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the open connections by closing the one that has been without an admitted request for
 * longest, so that idle clients and those that never finish their headers cannot lock others out.
 */
final class ConnectionLimiter {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  /** Unfinished and pipelined heads, of up to 25 KB each. */
  static final int MAX_PENDING_HEAD_COUNT = 1024;

  private final int maxConnectionCount;
  private final SequencedMap<Channel, Integer> pendingHeadCounts = new LinkedHashMap<>();
  private final SequencedMap<Channel, Long> idleSinceNanos = new LinkedHashMap<>();
  private final Multiset<Channel> busy = HashMultiset.create();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private int pendingHeadCount;
  private volatile boolean isDraining;

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Closes {@code channel} without waiting, as the TLS handler does, for the peer to read. */
  static void abortConnection(Channel channel) {
    channel.eventLoop().execute(() -> closeSocket(channel));
  }

  /** As {@link #abortConnection}, at once. For the channel's event loop. */
  static void closeSocket(Channel channel) {
    if (channel.isOpen()) {
      if (channel instanceof QuicStreamChannel stream) {
        // Closing alone would end the stream as if its reply were complete.
        var _ = stream.shutdown(Http3ErrorCode.H3_REQUEST_CANCELLED.code());
      }
      var _ = channel.pipeline().firstContext().close();
    }
  }

  /** Past the limit, closes the connections that have had a pending head for longest. */
  synchronized void setPendingHeadCount(Channel channel, int count) {
    boolean isCounted = count > 0 && channel.isOpen();
    Integer previous =
        isCounted ? pendingHeadCounts.put(channel, count) : pendingHeadCounts.remove(channel);
    pendingHeadCount += (isCounted ? count : 0) - (previous == null ? 0 : previous);
    while (pendingHeadCount > MAX_PENDING_HEAD_COUNT) {
      Map.Entry<Channel, Integer> oldest = pendingHeadCounts.pollFirstEntry();
      pendingHeadCount -= oldest.getValue();
      abortConnection(oldest.getKey());
    }
  }

  synchronized void addConnection(Channel channel) {
    idleSinceNanos.put(channel, System.nanoTime());
    if (getCount() > maxConnectionCount) {
      abortConnection(idleSinceNanos.pollFirstEntry().getKey());
    }
  }

  synchronized void removeConnection(Channel channel) {
    setPendingHeadCount(channel, 0);
    busy.setCount(channel, 0);
    markIdle(channel);
    idleSinceNanos.remove(channel);
  }

  /** A connection is busy until each call has had its {@link #markIdle}. */
  synchronized void markBusy(Channel channel) {
    if (idleSinceNanos.remove(channel) != null || busy.contains(channel)) {
      busy.add(channel);
    }
  }

  synchronized void markIdle(Channel channel) {
    if (busy.remove(channel, 1) == 1) {
      idleSinceNanos.put(channel, System.nanoTime());
    }
    if (isDraining && busy.isEmpty()) {
      drained.complete(true);
    }
  }

  synchronized void closeIdleConnections() {
    long oldestNanos = System.nanoTime() - IDLE_TIMEOUT.toNanos();
    while (!idleSinceNanos.isEmpty() && idleSinceNanos.firstEntry().getValue() - oldestNanos < 0) {
      abortConnection(idleSinceNanos.pollFirstEntry().getKey());
    }
  }

  /** Returns once no request is in progress, or after {@code timeout}. */
  void drainConnections(Duration timeout) {
    synchronized (this) {
      isDraining = true;
      if (busy.isEmpty()) {
        return;
      }
    }
    drained.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  /** An event loop that is told to stop while it runs tasks does not close its channels. */
  synchronized void abortAllConnections() {
    idleSinceNanos.keySet().forEach(ConnectionLimiter::abortConnection);
    busy.elementSet().forEach(ConnectionLimiter::abortConnection);
  }

  /** Whether the server is stopping, and so admits no further request. */
  boolean isDraining() {
    return isDraining;
  }

  synchronized int getCount() {
    return idleSinceNanos.size() + busy.elementSet().size();
  }
}
