package com.cireda.ledger.server.gateway.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.quic.QuicPathEvent;
import io.netty.handler.codec.quic.QuicStreamChannel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * When a client changes its address, resets the streams that may have lost packets at the old one,
 * so that the client resumes at once. The QUIC library resends such data at doubling intervals, and
 * never resends a window update (journal/http3.md). For the connection's event loop.
 */
final class MigrationGuard extends ChannelInboundHandlerAdapter {
  /** A stream is closed once the library has taken its reply, which may still be in flight. */
  private static final int CLOSED_STREAM_COUNT = 2;

  private final int windowBytes;

  /** The streams that have sent a reply or a window update, oldest first. */
  private final Set<QuicStreamChannel> sendingStreams = new LinkedHashSet<>();

  private List<QuicStreamChannel> streamsOfOldPath = List.of();

  MigrationGuard(int windowBytes) {
    this.windowBytes = windowBytes;
  }

  ChannelHandler observeStream(QuicStreamChannel stream) {
    List<QuicStreamChannel> closed =
        sendingStreams.stream().filter(other -> !other.isOpen()).toList();
    closed.reversed().stream().skip(CLOSED_STREAM_COUNT).forEach(sendingStreams::remove);
    return new ChannelDuplexHandler() {
      private long receivedBytes;

      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpContent chunk) {
          receivedBytes += chunk.content().readableBytes();
          if (receivedBytes >= windowBytes / 2) {
            sendingStreams.add(stream);
          }
        }
        context.fireChannelRead(message);
      }

      @Override
      public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        sendingStreams.add(stream);
        var _ = context.write(message, promise);
      }
    };
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof QuicPathEvent.New) {
      streamsOfOldPath = List.copyOf(sendingStreams);
    } else if (event instanceof QuicPathEvent.PeerMigrated) {
      for (QuicStreamChannel stream : streamsOfOldPath) {
        // It has no effect on a stream whose reply the client has acknowledged.
        var _ = stream.shutdown(Http3ErrorCode.H3_REQUEST_CANCELLED.code());
        var _ = stream.close();
      }
      streamsOfOldPath = List.of();
    }
    context.fireUserEventTriggered(event);
  }
}
