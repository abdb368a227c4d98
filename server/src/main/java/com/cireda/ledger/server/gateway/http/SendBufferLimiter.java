package com.cireda.ledger.server.gateway.http;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * Keeps one long download from filling a slow link's queue, all of which a lost connection wastes
 * (journal/incremental-sync.md). For the connection's event loop.
 */
final class SendBufferLimiter {
  /** It allows about 7 Mbit/s at a round trip of 50 ms. */
  static final int MAX_BUFFER_BYTES = 48 << 10;

  private static final int MIN_BUFFER_BYTES = 16 << 10;

  /** The buffer, as a multiple of the bytes that the link carries in one round trip. */
  private static final double BUFFER_FACTOR = 2;

  /** A round trip that is longer than the shortest by this factor shows a queue. */
  private static final double QUEUE_FACTOR = 1.25;

  private final EpollSocketChannel socket;
  private long minRoundTripMicros;

  SendBufferLimiter(EpollSocketChannel socket) {
    this.socket = socket;
    minRoundTripMicros = socket.tcpInfo().rtt();
    setBufferBytes(MAX_BUFFER_BYTES);
  }

  /** Call as the download progresses. */
  void adjustBuffer() {
    if (!socket.isOpen()) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    minRoundTripMicros = Math.min(minRoundTripMicros, info.rtt());
    if (info.rtt() > QUEUE_FACTOR * minRoundTripMicros) {
      double linkBytes = (double) info.unacked() * info.sndMss() * minRoundTripMicros / info.rtt();
      setBufferBytes(Math.clamp((long) (BUFFER_FACTOR * linkBytes), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    }
  }

  private void setBufferBytes(int byteCount) {
    // The kernel doubles the value.
    socket.config().setSendBufferSize(byteCount / 2);
  }
}
