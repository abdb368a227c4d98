package com.cireda.ledger.io.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of one connection. */
final class RpcServerHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServerHandler.class);

  /** Past this backlog of a connection, only small replies are added to it. */
  private static final int MAX_UNSENT_BYTES = 32 << 20;

  private static final int MAX_SMALL_REPLY_BYTES = 64 << 10;

  private final RpcHandler handler;
  private final String expectedHello;
  private final Consumer<String> helloListener;
  private String hello = "";

  RpcServerHandler(RpcHandler handler, String expectedHello, Consumer<String> helloListener) {
    this.helloListener = helloListener;
    this.handler = handler;
    this.expectedHello = expectedHello;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    int methodCode = frame.readByte();
    int callId = frame.readInt();
    byte[] body = ByteBufUtil.getBytes(frame);
    if (methodCode == Frames.HELLO) {
      hello = new String(body, StandardCharsets.UTF_8);
      helloListener.accept(hello);
      return;
    }
    Channel channel = context.channel();
    var _ =
        dispatchCall(methodCode, body)
            .thenApply(reply -> checkBacklog(channel, reply))
            .whenComplete((reply, failure) -> {
              if (callId != Frames.ONE_WAY_ID && channel.isActive()) {
                var _ =
                    channel.writeAndFlush(
                        Frames.encodeFrame(
                            channel,
                            failure == null ? Frames.SUCCESS : Frames.FAILURE,
                            callId,
                            FrameBody.of(
                                failure == null
                                    ? reply
                                    : Futures.describeFailure(failure)
                                        .getBytes(StandardCharsets.UTF_8))));
              }
            });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private static byte[] checkBacklog(Channel channel, byte[] reply) {
    if (reply.length > MAX_SMALL_REPLY_BYTES && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      throw new IllegalStateException(
          "the connection has over " + MAX_UNSENT_BYTES + " unsent bytes");
    }
    return reply;
  }

  private CompletableFuture<byte[]> dispatchCall(int methodCode, byte[] body) {
    try {
      if (!hello.equals(expectedHello)) {
        throw new IOException("caller expected " + hello + " but reached " + expectedHello);
      }
      return handler.handleCall(methodCode, body);
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
