package com.cireda.ledger.server.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds a connection's first bytes until the event loop has seen whether its client has already
 * closed it. Otherwise, clients that time out in the accept queue would each still cost a key
 * exchange, and so keep that queue long.
 */
final class AbandonedHandshakeFilter extends ChannelInboundHandlerAdapter {
  private final List<Object> heldMessages = new ArrayList<>(2);

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (heldMessages.isEmpty()) {
      context.executor().execute(() -> forwardMessages(context));
    }
    heldMessages.add(message);
  }

  private void forwardMessages(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      heldMessages.forEach(ReferenceCountUtil::release);
      return;
    }
    context.pipeline().remove(this);
    heldMessages.forEach(context::fireChannelRead);
    context.fireChannelReadComplete();
  }
}
