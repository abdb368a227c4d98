package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.io.file.ReloadedValue;
import io.micrometer.core.instrument.Counter;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http3.DefaultHttp3SettingsFrame;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3FrameToHttpObjectCodec;
import io.netty.handler.codec.http3.Http3ServerConnectionHandler;
import io.netty.handler.codec.http3.Http3Settings;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicCodecDispatcher;
import io.netty.handler.codec.quic.QuicConnectionIdGenerator;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP/3 on a UDP port. Each request stream is a {@link Connection} with one exchange. */
final class Http3Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Http3Listener.class);

  /** As many requests as a browser makes at once over HTTP/1.1, and its long poll. */
  private static final int MAX_STREAM_COUNT = 8;

  /** The initial flow control window. It grows as the gateway reads. */
  private static final int WINDOW_BYTES = 128 << 10;

  /** The size of the codec's packet buffers. */
  private static final int MAX_DATAGRAM_BYTES = 1350;

  /** The sum of HTTP/1.1's limits on the request line and the header fields. */
  private static final int MAX_HEAD_BYTES = 12 << 10;

  /** The codec adds Host, the scheme, the stream id and Transfer-Encoding. */
  private static final int MAX_FIELD_COUNT = BoundedHeadersFactory.MAX_FIELD_COUNT + 3;

  /** Longer than a long poll. */
  private static final long IDLE_TIMEOUT_SECONDS = 120;

  /** Each address of a client is a path, which the library keeps until the connection ends. */
  private static final int MAX_PATH_COUNT = 32;

  /** About the 14.5 KB of TCP's ten larger packets. */
  private static final int INITIAL_WINDOW_PACKETS = 11;

  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final Pattern HOST_PORT = Pattern.compile(":\\d{1,5}$");

  private final ReloadedValue<QuicSslContext> tls;
  private final Connection.Services services;
  private final QuicHandshakeFilter handshakes;
  private final Counter connectionCounter;
  private final List<Channel> sockets = new ArrayList<>();

  Http3Listener(HttpsServer.Binding binding, Connection.Services services) throws IOException {
    this.services = services;
    ReloadedValue.Loader<QuicSslContext> loader =
        () -> ServerTls.createQuicContext(binding.certFile(), binding.keyFile());
    tls = new ReloadedValue<>(List.of(binding.certFile(), binding.keyFile()), loader, loader);
    ExchangeContext node = services.node();
    handshakes =
        new QuicHandshakeFilter(() ->
            node.admission().isHoldingHandshakes()
                || node.hasSlowLink().getAsBoolean()
                || services.limiter().isDraining());
    connectionCounter = node.meters().counter("cireda.http.quic.handshakes");
  }

  /** Names the port that the client has used, which a load balancer may have translated. */
  static String formatAlternativeService(HttpRequest head) {
    Matcher port = HOST_PORT.matcher(head.headers().get(HttpHeaderNames.HOST, ""));
    return "h3=\"" + (port.find() ? port.group() : ":443") + "\"";
  }

  void openSockets(EventLoopGroup eventLoops, InetSocketAddress address) throws IOException {
    // It passes a packet to the loop of its connection, also after the client's address changes.
    ChannelHandler dispatcher =
        new QuicCodecDispatcher() {
          @Override
          protected void initChannel(
              Channel socket, int idLength, QuicConnectionIdGenerator idGenerator) {
            socket.pipeline().addLast(handshakes, createCodec(idLength, idGenerator));
          }
        };
    if (!Epoll.isAvailable()) {
      bindSocket(
          new Bootstrap().group(eventLoops).channel(NioDatagramChannel.class).handler(dispatcher),
          address);
      return;
    }
    for (EventExecutor loop : eventLoops) {
      bindSocket(
          new Bootstrap()
              .group((EventLoop) loop)
              .channel(EpollDatagramChannel.class)
              .option(EpollChannelOption.SO_REUSEPORT, true)
              .handler(dispatcher),
          address);
    }
  }

  @Override
  public void close() {
    sockets.forEach(socket -> socket.close().awaitUninterruptibly());
    tls.close();
  }

  private void bindSocket(Bootstrap bootstrap, InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        bootstrap
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot serve HTTP/3 on UDP %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    sockets.add(bound.channel());
  }

  private ChannelHandler createCodec(int idLength, QuicConnectionIdGenerator idGenerator) {
    return Http3.newQuicServerCodecBuilder()
        .sslEngineProvider(connection -> tls.get().newEngine(connection.alloc()))
        .localConnectionIdLength(idLength)
        .connectionIdAddressGenerator(idGenerator)
        .maxIdleTimeout(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .maxSendUdpPayloadSize(MAX_DATAGRAM_BYTES)
        .initialMaxData(WINDOW_BYTES)
        .initialMaxStreamDataBidirectionalRemote(WINDOW_BYTES)
        .initialMaxStreamsBidirectional(MAX_STREAM_COUNT)
        .initialCongestionWindowPackets(INITIAL_WINDOW_PACKETS)
        .activeMigration(true)
        .activeConnectionIdLimit(MAX_PATH_COUNT)
        .handler(
            new ChannelInitializer<QuicChannel>() {
              @Override
              protected void initChannel(QuicChannel connection) {
                addConnectionHandlers(connection);
              }
            })
        .build();
  }

  private void addConnectionHandlers(QuicChannel connection) {
    Runnable finishHandshake = handshakes.beginHandshake(connection);
    var migrationGuard = new MigrationGuard(WINDOW_BYTES);
    var streamInitializer =
        new ChannelInitializer<QuicStreamChannel>() {
          @Override
          protected void initChannel(QuicStreamChannel stream) {
            stream
                .pipeline()
                .addLast(
                    new FailureForwarder(),
                    new Http3FrameToHttpObjectCodec(true),
                    new FieldCountLimiter(),
                    migrationGuard.observeStream(stream),
                    new Connection(stream, services));
          }
        };
    var settings =
        new DefaultHttp3SettingsFrame(new Http3Settings().maxFieldSectionSize(MAX_HEAD_BYTES));
    connection
        .pipeline()
        .addLast(
            new Http3ServerConnectionHandler(streamInitializer, null, null, settings, true),
            migrationGuard,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelActive(ChannelHandlerContext context) {
                finishHandshake.run();
                connectionCounter.increment();
                services.limiter().addConnection(connection);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
                LOG.debug("A QUIC connection failed", failure);
              }
            });
    connection.closeFuture().addListener(_ -> services.limiter().removeConnection(connection));
  }

  /** Passes failures around the codec, which would only log them. */
  private static final class FailureForwarder extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.pipeline().context(Http3FrameToHttpObjectCodec.class).fireExceptionCaught(failure);
    }
  }

  private static final class FieldCountLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest head && head.headers().size() > MAX_FIELD_COUNT) {
        head.setDecoderResult(DecoderResult.failure(BoundedHeadersFactory.createOverflow()));
      }
      context.fireChannelRead(message);
    }
  }
}
