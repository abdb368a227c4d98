package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.admission.Admission;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Holds a connection's first bytes until the event loop has seen whether its client has already
 * closed it. Otherwise, clients that time out in the accept queue would each still cost a key
 * exchange, and so keep that queue long.
 *
 * <p>A node with a slow link holds them until a client with other gateways has connected to one. A
 * refusal would have to cross that link, and wait for its retransmissions.
 */
final class AbandonedHandshakeFilter extends ChannelInboundHandlerAdapter {
  static final long SLOW_LINK_DELAY_MILLIS = 500;

  // A TLS client sends only its ClientHello before the server's reply.
  private static final int MAX_HELD_BYTES = 32 << 10;
  private static final int MAX_HELD_MESSAGE_COUNT = 256;

  private final List<Object> heldMessages = new ArrayList<>(2);
  private final boolean hasSlowLink;
  private final Admission admission;
  private int heldByteCount;

  AbandonedHandshakeFilter(boolean hasSlowLink, Admission admission) {
    this.admission = admission;
    this.hasSlowLink = hasSlowLink;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (heldMessages.isEmpty() && hasSlowLink) {
      var _ =
          context
              .executor()
              .schedule(
                  () -> forwardMessages(context), SLOW_LINK_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } else if (heldMessages.isEmpty()) {
      Runnable keyExchange = () -> forwardMessages(context);
      if (!admission.tryHoldHandshake(
          new HeldHandshake(context.channel(), admission, keyExchange))) {
        context.executor().execute(keyExchange);
      }
    }
    heldMessages.add(message);
    heldByteCount += ((ByteBuf) message).readableBytes();
    if (heldByteCount > MAX_HELD_BYTES || heldMessages.size() > MAX_HELD_MESSAGE_COUNT) {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseMessages();
    context.fireChannelInactive();
  }

  private void releaseMessages() {
    heldMessages.forEach(ReferenceCountUtil::release);
    heldMessages.clear();
  }

  private void forwardMessages(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      releaseMessages();
      return;
    }
    context.pipeline().remove(this);
    heldMessages.forEach(context::fireChannelRead);
    context.fireChannelReadComplete();
  }
}
