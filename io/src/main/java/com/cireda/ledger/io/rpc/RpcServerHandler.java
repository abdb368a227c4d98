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
