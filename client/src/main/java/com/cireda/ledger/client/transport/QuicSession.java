package com.cireda.ledger.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3ClientConnectionHandler;
import io.netty.handler.codec.http3.Http3FrameToHttpObjectCodec;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A QUIC connection and its UDP socket. The socket is bound to no address, so the connection
 * continues when the device's address changes. Confined to its event loop.
 */
final class QuicSession {
  /** The initial flow control window. It grows as the client reads. */
  private static final int WINDOW_BYTES = 128 << 10;

  /** The size of the codec's packet buffers. */
  private static final int MAX_DATAGRAM_BYTES = 1350;

  private static final long IDLE_TIMEOUT_SECONDS = 120;

  /** Each packet from the gateway repeats the id, and this socket has only one connection. */
  private static final int CONNECTION_ID_BYTES = 8;

  private final Promise<QuicChannel> handshake;
  private final Channel socket;
  private @Nullable QuicChannel connection;
  private boolean hasReceived;

  /** Starts the handshake. {@code onPacket} runs for each packet from {@code address}. */
  QuicSession(
      EventLoop eventLoop,
      QuicSslContext tls,
      String host,
      InetSocketAddress address,
      Runnable onPacket) {
    handshake = eventLoop.newPromise();
    ChannelHandler codec =
        Http3.newQuicClientCodecBuilder()
            .sslEngineProvider(created -> tls.newEngine(created.alloc(), host, address.getPort()))
            .localConnectionIdLength(CONNECTION_ID_BYTES)
            .maxIdleTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .maxSendUdpPayloadSize(MAX_DATAGRAM_BYTES)
            .initialMaxData(WINDOW_BYTES)
            .initialMaxStreamDataBidirectionalLocal(WINDOW_BYTES)
            .build();
    ChannelFuture bound =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(
                Epoll.isAvailable() ? EpollDatagramChannel::new : NioDatagramChannel::new)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel created) {
                    created.pipeline().addLast(new PacketObserver(address, onPacket), codec);
                  }
                })
            .bind(0);
    socket = bound.channel();
    bound.addListener(_ -> {
      if (bound.isSuccess()) {
        startHandshake(address);
      } else {
        handshake.tryFailure(bound.cause());
      }
    });
  }

  /** Succeeds once the gateway's certificate is verified. */
  Future<QuicChannel> getHandshake() {
    return handshake;
  }

  boolean hasReceived() {
    return hasReceived;
  }

  /**
   * Sends {@code request} on a new stream, whose {@code replyHandlers} get HTTP/1.1's message
   * objects. The result succeeds once QUIC has taken all of the request.
   */
  Future<Void> sendRequest(FullHttpRequest request, ChannelHandler... replyHandlers) {
    Promise<Void> upload = socket.eventLoop().newPromise();
    Future<QuicStreamChannel> opening =
        Http3.newRequestStream(
            Objects.requireNonNull(connection),
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel stream) {
                stream
                    .pipeline()
                    .addLast(new FailureForwarder(), new Http3FrameToHttpObjectCodec(false))
                    .addLast(replyHandlers);
              }
            });
    opening.addListener(_ -> {
      if (opening.isSuccess()) {
        var _ = PromiseNotifier.cascade(opening.getNow().writeAndFlush(request), upload);
      } else {
        upload.setFailure(opening.cause());
      }
    });
    return upload;
  }

  /** Tells the gateway with one packet, and discards unsent bytes. */
  void close() {
    if (connection != null) {
      var _ = connection.close();
    }
    // The codec must not be removed while it handles a packet.
    socket
        .eventLoop()
        .execute(() -> {
          var _ = socket.close();
        });
  }

  private void startHandshake(InetSocketAddress address) {
    var _ =
        QuicChannel.newBootstrap(socket)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(
                new ChannelInitializer<QuicChannel>() {
                  @Override
                  protected void initChannel(QuicChannel created) {
                    connection = created;
                    created
                        .pipeline()
                        .addLast(new Http3ClientConnectionHandler(), new FailureHandler());
                  }
                })
            .remoteAddress(address)
            .connect(handshake);
  }

  /** Passes failures around the codec, which would only log them. */
  private static final class FailureForwarder extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.pipeline().context(Http3FrameToHttpObjectCodec.class).fireExceptionCaught(failure);
    }
  }

  private static final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      var _ = context.close();
    }
  }

  private final class PacketObserver extends ChannelInboundHandlerAdapter {
    private final InetSocketAddress gateway;
    private final Runnable onPacket;
    private @Nullable DatagramPacket lastHandshakePacket;

    PacketObserver(InetSocketAddress gateway, Runnable onPacket) {
      this.gateway = gateway;
      this.onPacket = onPacket;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var packet = (DatagramPacket) message;
      if (packet.sender().equals(gateway)) {
        hasReceived = true;
        if (!handshake.isDone()) {
          // A copy, because the codec decrypts in place.
          ReferenceCountUtil.release(lastHandshakePacket);
          lastHandshakePacket = packet.copy();
        }
        onPacket.run();
      }
      context.fireChannelRead(packet);
    }

    /**
     * The codec completes the handshake while it sends, and reports that only when it next
     * receives, a round trip later. So it gets a duplicate, which QUIC ignores.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      DatagramPacket duplicate = lastHandshakePacket;
      lastHandshakePacket = null;
      context.fireChannelReadComplete();
      if (duplicate != null) {
        context.fireChannelRead(duplicate).fireChannelReadComplete();
      }
    }
  }
}
