package com.cireda.ledger.server.gateway.http;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.util.concurrent.Future;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Drops the first packets of new QUIC connections while the node delays handshakes, or has too many
 * in progress. Their clients then use TCP, which has a queue and proves the client's address.
 */
@ChannelHandler.Sharable
final class QuicHandshakeFilter extends ChannelInboundHandlerAdapter {
  static final int MAX_PENDING_COUNT = 1024;

  private static final long HANDSHAKE_TIMEOUT_SECONDS = 20;
  private static final int LONG_HEADER_BIT = 0x80;
  private static final int PACKET_TYPE_MASK = 0x30;

  private final BooleanSupplier isRefusing;
  private final Multiset<SocketAddress> pendingSenders = ConcurrentHashMultiset.create();
  private final AtomicInteger pendingCount = new AtomicInteger();

  QuicHandshakeFilter(BooleanSupplier isRefusing) {
    this.isRefusing = isRefusing;
  }

  /** Closes {@code connection} unless the result is run, on its event loop, before a timeout. */
  Runnable beginHandshake(QuicChannel connection) {
    SocketAddress sender = Objects.requireNonNull(connection.remoteSocketAddress());
    pendingSenders.add(sender);
    pendingCount.incrementAndGet();
    Future<?> timeout =
        connection
            .eventLoop()
            .schedule(
                () -> ConnectionLimiter.closeSocket(connection),
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    timeout.addListener(_ -> {
      pendingSenders.remove(sender);
      pendingCount.decrementAndGet();
    });
    connection.closeFuture().addListener(_ -> timeout.cancel(false));
    return () -> timeout.cancel(false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var packet = (DatagramPacket) message;
    if (isInitial(packet.content()) && !isAdmitted(packet.sender())) {
      packet.release();
    } else {
      context.fireChannelRead(packet);
    }
  }

  /** The higher limit bounds the connections that one pending sender can open. */
  private boolean isAdmitted(SocketAddress sender) {
    return pendingSenders.contains(sender)
        ? pendingCount.get() < 2 * MAX_PENDING_COUNT
        : pendingCount.get() < MAX_PENDING_COUNT && !isRefusing.getAsBoolean();
  }

  /** See RFC 9000, section 17.2.2. */
  private static boolean isInitial(ByteBuf packet) {
    return packet.isReadable()
        && (packet.getByte(packet.readerIndex()) & (LONG_HEADER_BIT | PACKET_TYPE_MASK))
            == LONG_HEADER_BIT;
  }
}
