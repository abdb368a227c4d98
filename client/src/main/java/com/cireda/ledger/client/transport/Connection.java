package com.cireda.ledger.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 connection over TLS, or an HTTP/3 connection, with one exchange at a time. Confined
 * to its event loop.
 *
 * <p>A TCP handshake runs beside that of QUIC. It measures the link, reports a gateway that is
 * down, and continues with TLS if QUIC gets no answer.
 */
final class Connection {
  /** Otherwise the kernel takes a whole upload at once, and a slow one shows no progress. */
  private static final long MAX_UNSENT_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Observes one exchange. */
  interface Listener {
    /** Called once, when the gateway's machine first answers. */
    default void onConnected(long roundTripMillis) {}

    /** Called for each part of the body of a reply of status 200. */
    default void onBodyChunk(boolean isCompressed, ByteBuf chunk) {}
  }

  private final EventLoop eventLoop;
  private final SslContext tls;
  private final @Nullable Http3Policy http3;
  private final URI gateway;
  private final @Nullable InetSocketAddress proxy;
  private final ProgressMonitor progress = new ProgressMonitor();
  private final CompletableFuture<Connection> established = new CompletableFuture<>();
  private CompletableFuture<Reply> reply = new CompletableFuture<>();
  private Listener listener = new Listener() {};
  private @Nullable Channel channel;
  private @Nullable QuicSession quic;
  private boolean hasReportedRoundTrip;

  /** Present while a reply is expected. */
  private @Nullable Future<?> upload;

  private boolean isClosed;

  Connection(EventLoop eventLoop, SslContext tls, @Nullable Http3Policy http3, URI gateway) {
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.gateway = gateway;
    Proxy selected = ProxySelector.getDefault().select(gateway).getFirst();
    proxy = selected.type() == Proxy.Type.HTTP ? (InetSocketAddress) selected.address() : null;
    this.http3 = proxy == null && http3 != null && http3.isAllowed(gateway) ? http3 : null;
  }

  /**
   * The result completes once the gateway's certificate is verified.
   *
   * @param addressIndex selects among the addresses of the gateway's or the proxy's name
   */
  CompletableFuture<Connection> open(int addressIndex) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(gateway.getHost());
    if (literal != null && proxy == null) {
      connectTo(literal);
    } else {
      Thread.startVirtualThread(() -> resolveHost(addressIndex));
    }
    return established;
  }

  CompletableFuture<Reply> sendRequest(FullHttpRequest request) {
    reply = new CompletableFuture<>();
    upload =
        (quic == null
                ? Objects.requireNonNull(channel).writeAndFlush(request)
                : quic.sendRequest(request, createReplyHandlers()))
            .addListener(this::abortIfFailed);
    return reply;
  }

  void setListener(Listener listener) {
    this.listener = listener;
  }

  ProgressMonitor getProgress() {
    return progress;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    if (!isClosed && quic != null) {
      quic.close();
    }
    if (!isClosed && channel != null && channel.isOpen()) {
      if (channel instanceof EpollSocketChannel socket) {
        // One packet then carries both close_notify and FIN.
        socket.config().setTcpCork(true);
      }
      var _ = channel.close();
    }
    isClosed = true;
  }

  /**
   * Fails the pending operation, and discards unsent bytes, which {@link #close} would wait for.
   */
  void abort(Throwable failure) {
    if (!isClosed) {
      isClosed = true;
      closeSockets();
      established.completeExceptionally(failure);
      reply.completeExceptionally(failure);
    }
  }

  private void closeSockets() {
    progress.closeSocket();
    if (quic != null) {
      quic.close();
    }
  }

  /** Blocks, so it runs on a thread of its own. */
  private void resolveHost(int addressIndex) {
    try {
      InetAddress[] addresses =
          InetAddress.getAllByName(proxy == null ? gateway.getHost() : proxy.getHostString());
      InetAddress address = addresses[addressIndex % addresses.length];
      eventLoop.execute(() -> connectTo(address));
    } catch (IOException e) {
      eventLoop.execute(() -> abort(e));
    }
  }

  private void connectTo(InetAddress address) {
    if (isClosed) {
      return;
    }
    int port = getPort();
    if (http3 != null) {
      startQuic(http3, new InetSocketAddress(address, port));
    }
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel created) {
                    if (proxy != null) {
                      created
                          .pipeline()
                          .addLast(
                              new HttpProxyHandler(
                                  new InetSocketAddress(address, proxy.getPort())));
                    }
                    created.pipeline().addLast(progress);
                    if (quic == null) {
                      startTls(created);
                    }
                  }
                });
    if (Epoll.isAvailable()) {
      // One packet then carries both the last ACK of the TCP handshake and the ClientHello.
      bootstrap
          .channelFactory(EpollSocketChannel::new)
          .option(EpollChannelOption.TCP_QUICKACK, false)
          .option(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    } else {
      bootstrap.channelFactory(NioSocketChannel::new);
    }
    ChannelFuture connecting =
        bootstrap.connect(
            proxy == null
                ? new InetSocketAddress(address, port)
                : InetSocketAddress.createUnresolved(gateway.getHost(), port));
    long startNanos = System.nanoTime();
    channel = connecting.channel();
    connecting.addListener(_ -> {
      if (established.isDone()) {
        return;
      }
      abortIfFailed(connecting);
      if (!isClosed) {
        long roundTripMillis = measureRoundTripMillis(connecting.channel(), startNanos);
        scheduleFallback(roundTripMillis);
        reportRoundTrip(roundTripMillis);
      }
    });
  }

  private int getPort() {
    return gateway.getPort() < 0 ? 443 : gateway.getPort();
  }

  private void reportRoundTrip(long roundTripMillis) {
    if (!hasReportedRoundTrip && !isClosed) {
      hasReportedRoundTrip = true;
      listener.onConnected(roundTripMillis);
    }
  }

  private void startQuic(Http3Policy policy, InetSocketAddress address) {
    long startNanos = System.nanoTime();
    quic =
        new QuicSession(
            eventLoop,
            policy.getTls(),
            gateway.getHost(),
            address,
            () -> {
              progress.recordProgress();
              reportRoundTrip(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            });
    Future<QuicChannel> handshake = quic.getHandshake();
    // A task of its own, because the handshake can fail before the TCP channel exists.
    handshake.addListener(_ -> eventLoop.execute(() -> finishQuicHandshake(policy, handshake)));
  }

  private void finishQuicHandshake(Http3Policy policy, Future<QuicChannel> handshake) {
    if (!handshake.isSuccess()) {
      fallBackToTcp();
    } else if (!isClosed && quic != null) {
      policy.recordSuccess(gateway);
      handshake.getNow().closeFuture().addListener(_ -> abort(createClosedException()));
      established.complete(this);
      Channel unused = Objects.requireNonNull(channel);
      if (unused.isActive()) {
        // A reset, so that the gateway never accepts the connection.
        unused.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      progress.closeSocket();
    }
  }

  private void scheduleFallback(long roundTripMillis) {
    QuicSession session = quic;
    Http3Policy policy = http3;
    if (session == null || policy == null) {
      return;
    }
    Runnable checkAnswer =
        () -> {
          long delayMillis = session.hasReceived() ? policy.getHandshakeMillis(roundTripMillis) : 0;
          var _ = eventLoop.schedule(this::fallBackToTcp, delayMillis, TimeUnit.MILLISECONDS);
        };
    var _ =
        eventLoop.schedule(
            checkAnswer, policy.getAnswerMillis(roundTripMillis), TimeUnit.MILLISECONDS);
  }

  private void fallBackToTcp() {
    if (quic == null || established.isDone() || isClosed) {
      return;
    }
    quic.close();
    quic = null;
    Objects.requireNonNull(http3).recordFailure(gateway);
    Channel socket = Objects.requireNonNull(channel);
    if (socket.isOpen()) {
      startTls(socket);
    } else {
      abort(createClosedException());
    }
  }

  private static IOException createClosedException() {
    return new IOException("the connection was closed");
  }

  /** The kernel's measurement excludes a lost SYN and the delays of a busy client. */
  private static long measureRoundTripMillis(Channel connected, long startNanos) {
    return connected instanceof EpollSocketChannel socket
        ? TimeUnit.MICROSECONDS.toMillis(socket.tcpInfo().rtt())
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void startTls(Channel socket) {
    SslHandler tlsHandler = tls.newHandler(socket.alloc(), gateway.getHost(), getPort());
    // The attempt's timeout covers connecting and the handshake.
    tlsHandler.setHandshakeTimeoutMillis(0);
    tlsHandler
        .handshakeFuture()
        .addListener(this::abortIfFailed)
        .addListener(_ -> {
          if (!isClosed) {
            established.complete(this);
          }
        });
    socket
        .pipeline()
        .addLast(
            tlsHandler,
            new HttpClientCodec(
                new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES), false, false))
        .addLast(createReplyHandlers());
  }

  private ChannelHandler[] createReplyHandlers() {
    return new ChannelHandler[] {
      new BodyObserver(), new HttpObjectAggregator(Integer.MAX_VALUE), new ReplyHandler()
    };
  }

  private void abortIfFailed(Future<?> operation) {
    if (!operation.isSuccess()) {
      abort(operation.cause());
    }
  }

  /** Ends the pipeline of the TCP connection, or of one HTTP/3 request stream. */
  private final class ReplyHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private boolean isFinishedStream;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (upload == null || response.decoderResult().isFailure()) {
        abort(
            new IOException(
                "the reply is malformed or unsolicited", response.decoderResult().cause()));
      } else if (response.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
        // The upload is arriving, and the reply has not begun.
        progress.reset();
      } else if (HttpUtil.getContentLength(response, 0L) != response.content().readableBytes()) {
        abort(
            new IOException(
                "the reply ended after "
                    + response.content().readableBytes()
                    + " bytes, before its Content-Length"));
      } else {
        isFinishedStream = quic != null;
        if (!upload.isSuccess()
            || !(isFinishedStream
                || (HttpUtil.isKeepAlive(response) && context.channel().isActive()))) {
          isClosed = true;
          closeSockets();
        }
        upload = null;
        reply.complete(HttpMessages.toReply(response));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!isFinishedStream && !isClosed) {
        abort(createClosedException());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!isFinishedStream) {
        abort(failure);
      }
    }
  }

  private final class BodyObserver extends ChannelInboundHandlerAdapter {
    private boolean isSuccess;
    private boolean isCompressed;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpResponse head) {
        isSuccess =
            upload != null && head.decoderResult().isSuccess() && head.status().code() == 200;
        isCompressed = HttpMessages.isCompressed(head.headers());
        if (quic != null) {
          progress.markReplyBegun();
        }
      }
      if (isSuccess && message instanceof HttpContent chunk) {
        listener.onBodyChunk(isCompressed, chunk.content());
      }
      context.fireChannelRead(message);
    }
  }
}
