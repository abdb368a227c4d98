package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.io.file.ReloadedValue;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.server.gateway.admission.Admission;
import io.micrometer.core.instrument.Gauge;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a routing table over HTTP/1.1 and TLS, and optionally HTTP/3. journal/gateway.md has the
 * measurements.
 */
public final class HttpsServer implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 16_384;
  private static final int MAX_EVENT_LOOP_COUNT = 16;
  private static final int DEFER_ACCEPT_SECONDS = 10;

  /** With Netty's 16, an overload queued in the kernel, where admission cannot see it. */
  private static final int ACCEPTS_PER_ITERATION = 64;

  /**
   * Otherwise the kernel takes megabytes at once, and a slow download shows no progress for
   * minutes.
   */
  private static final long MAX_UNSENT_BYTES = 32 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

  private final ReloadedValue<SslContext> tls;

  /** Includes the replaced ones, which an event loop may be about to use. */
  private final List<SslContext> tlsContexts = new CopyOnWriteArrayList<>();

  private final EventLoopGroup eventLoops;
  private final List<Channel> listeners = new ArrayList<>();
  private final ConnectionLimiter connections = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final Connection.Services services;
  private @Nullable Http3Listener http3;

  /** Where to listen, and the PEM files of the server's identity. */
  public record Binding(String host, int port, Path certFile, Path keyFile, boolean servesHttp3) {}

  /** Returns once the port accepts connections. */
  public HttpsServer(Binding binding, List<Route> routes, ExchangeContext node) throws IOException {
    ReloadedValue.Loader<SslContext> loader =
        () -> {
          SslContext context = ServerTls.createContext(binding.certFile(), binding.keyFile());
          tlsContexts.add(context);
          return context;
        };
    tls = new ReloadedValue<>(List.of(binding.certFile(), binding.keyFile()), loader, loader);
    services =
        new Connection.Services(
            node,
            new Router(routes, node.meters()),
            new ReplyEncoder(),
            connections,
            binding.servesHttp3());
    // One per core: the kernel shares busy cores by thread, and with fewer loops connections queue
    // for their handshake, where admission cannot see them (journal/admission.md).
    eventLoops =
        RpcTransport.createEventLoops(
            Math.min(Runtime.getRuntime().availableProcessors(), MAX_EVENT_LOOP_COUNT),
            "gateway-loop");
    try {
      var address = new InetSocketAddress(binding.host(), binding.port());
      openListeners(address);
      if (binding.servesHttp3()) {
        http3 = new Http3Listener(binding, services);
        http3.openSockets(eventLoops, address);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    long tickNanos = Admission.TICK_INTERVAL.toNanos();
    var _ =
        eventLoops.scheduleWithFixedDelay(
            node.admission()::handleTick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    var _ =
        eventLoops.scheduleWithFixedDelay(
            connections::closeIdleConnections, 1, 1, TimeUnit.MINUTES);
    Gauge.builder("cireda.http.connections", connections::getCount).register(node.meters());
  }

  /** Stops accepting connections, and lets requests in progress finish for a short time. */
  @Override
  public void close() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    connections.drainConnections(SHUTDOWN_TIMEOUT);
    connections.abortAllConnections();
    if (http3 != null) {
      http3.close();
    }
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    tls.close();
    tlsContexts.forEach(ReferenceCountUtil::release);
  }

  private void openListeners(InetSocketAddress address) throws IOException {
    // Binding without SO_REUSEPORT first detects another process on the port.
    Channel exclusive = bindListener(new ServerBootstrap().group(eventLoops), address);
    if (!Epoll.isAvailable()) {
      listeners.add(exclusive);
      return;
    }
    exclusive.close().awaitUninterruptibly();
    // A loop that accepts its own connections wakes no other thread.
    for (EventExecutor loop : eventLoops) {
      listeners.add(
          bindListener(
              new ServerBootstrap()
                  .group((EventLoop) loop)
                  .option(EpollChannelOption.SO_REUSEPORT, true),
              address));
    }
  }

  private Channel bindListener(ServerBootstrap bootstrap, InetSocketAddress address)
      throws IOException {
    if (Epoll.isAvailable()) {
      // The loop then wakes once for both the connection and its ClientHello.
      bootstrap
          .channel(EpollServerSocketChannel.class)
          .option(EpollChannelOption.TCP_DEFER_ACCEPT, DEFER_ACCEPT_SECONDS)
          .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    } else {
      bootstrap.channel(NioServerSocketChannel.class);
    }
    ChannelFuture bound =
        bootstrap
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, MAX_CONNECTION_COUNT)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_ITERATION))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot serve HTTPS on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  private void addHandlers(Channel channel) {
    SslHandler tlsHandler = tls.get().newHandler(channel.alloc());
    // The connection limit, not a timer per connection, protects against idle clients.
    tlsHandler.setHandshakeTimeoutMillis(0);
    var connection = new Connection(channel, services);
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setHeadersFactory(
                new BoundedHeadersFactory(
                    DefaultHttpHeadersFactory.headersFactory(), connection::beginHead))
            .setTrailersFactory(
                new BoundedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory(), () -> {}));
    channel
        .pipeline()
        .addLast(
            new AbandonedHandshakeFilter(
                services.node().hasSlowLink().getAsBoolean(), services.node().admission()),
            tlsHandler,
            new HttpServerCodec(decoding),
            connection);
  }
}
