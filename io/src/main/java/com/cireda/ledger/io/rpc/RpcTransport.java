package com.cireda.ledger.io.rpc;

import com.cireda.ledger.io.file.ReloadedValue;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLParameters;

/** One node's listener, TLS contexts and I/O threads. Closing it closes every connection. */
public final class RpcTransport implements AutoCloseable {
  private static final int IO_THREAD_COUNT = 2;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 3_000;

  private final String clusterName;
  private final String nodeId;
  private final InetAddress bindAddress;
  private final ReloadedValue<MutualTls> contexts;
  private final EventLoopGroup eventLoops;
  private final HostResolver resolver;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  interface HostResolver {
    InetAddress resolveHost(String host) throws IOException;
  }

  /** Connections are accepted at {@code bindHost} and, unless it is the wildcard, made from it. */
  public RpcTransport(String clusterName, String nodeId, String bindHost, TlsFiles tls)
      throws IOException {
    this(clusterName, nodeId, bindHost, tls, InetAddress::getByName);
  }

  RpcTransport(
      String clusterName, String nodeId, String bindHost, TlsFiles tls, HostResolver resolver)
      throws IOException {
    this.resolver = resolver;
    bindAddress = InetAddress.getByName(bindHost);
    this.clusterName = clusterName;
    this.nodeId = nodeId;
    contexts = MutualTls.watchFiles(tls);
    eventLoops = createEventLoops(IO_THREAD_COUNT, "rpc-io");
  }

  public static EventLoopGroup createEventLoops(int threadCount, String name) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public void listen(int port, RpcHandler handler) throws IOException {
    listen(port, handler, Map.of());
  }

  /** A caller from another cluster is refused, and runs the listener of that cluster's name. */
  public void listen(int port, RpcHandler handler, Map<String, Runnable> listenersByClusterName)
      throws IOException {
    Consumer<String> helloListener =
        hello ->
            listenersByClusterName.forEach((name, listener) -> {
              if (hello.equals(Frames.formatHello(name, nodeId))) {
                listener.run();
              }
            });
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channels.add(channel);
                    channel
                        .pipeline()
                        .addLast(
                            contexts.get().server().newHandler(channel.alloc()),
                            new FlushConsolidationHandler(256, true),
                            Frames.createDecoder(),
                            new RpcServerHandler(
                                handler, Frames.formatHello(clusterName, nodeId), helloListener));
                  }
                })
            .bind(bindAddress, port)
            .awaitUninterruptibly();
    channels.add(bound.channel());
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + bindAddress.getHostAddress()
              + ":"
              + port
              + ": "
              + Futures.describeFailure(bound.cause()),
          bound.cause());
    }
  }

  /**
   * Starts connecting and returns at once.
   *
   * @param timeout how long the peer may send nothing while a call is outstanding, besides a second
   *     per MiB of the largest request
   */
  public RpcConnection connect(Peer peer, Duration timeout) {
    return connect(peer, timeout, eventLoops.next());
  }

  public RpcConnection connect(Peer peer, Duration timeout, EventLoop eventLoop) {
    RpcConnection connection =
        new RpcConnection(peer, eventLoop, Frames.formatHello(clusterName, peer.nodeId()), timeout);
    // A lookup can block for seconds, which would stall every connection of the event loop.
    var _ =
        Futures.runBlocking(() -> resolver.resolveHost(peer.host()))
            .whenCompleteAsync(
                (address, failure) -> {
                  if (failure != null) {
                    connection.failConnection(Futures.describeFailure(failure));
                  } else if (!connection.isClosed()) {
                    openChannel(connection, peer, address, eventLoop);
                  }
                },
                eventLoop)
            .exceptionally(failure -> {
              connection.failAfterShutdown();
              return null;
            });
    return connection;
  }

  private void openChannel(
      RpcConnection connection, Peer peer, InetAddress address, EventLoop eventLoop) {
    var _ =
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channels.add(channel);
                    connection.attachChannel(channel, createClientTlsHandler(channel, peer));
                  }
                })
            .localAddress(
                bindAddress.isAnyLocalAddress() ? null : new InetSocketAddress(bindAddress, 0))
            .connect(address, peer.port())
            .addListener(connected -> {
              if (!connected.isSuccess()) {
                connection.failConnection(Futures.describeFailure(connected.cause()));
              }
            });
  }

  @Override
  public void close() {
    contexts.close();
    // Without a quiet period, an event loop can end without closing its channels.
    channels.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
    var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private SslHandler createClientTlsHandler(Channel channel, Peer peer) {
    SslHandler handler =
        contexts.get().client().newHandler(channel.alloc(), peer.host(), peer.port());
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    handler.engine().setSSLParameters(parameters);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }
}
