package com.cireda.ledger.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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

/** An HTTP/1.1 connection over TLS, with one exchange at a time. Confined to its event loop. */
final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
  /** Otherwise the kernel takes a whole upload at once, and a slow one shows no progress. */
  private static final long MAX_UNSENT_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Observes one exchange. */
  interface Listener {
    /** Called when TCP has connected, before the TLS handshake. */
    default void onConnected(long roundTripMillis) {}

    /** Called for each part of the body of a reply of status 200. */
    default void onBodyChunk(boolean isCompressed, ByteBuf chunk) {}
  }

  private final EventLoop eventLoop;
  private final SslContext tls;
  private final URI gateway;
  private final @Nullable InetSocketAddress proxy;
  private final ProgressMonitor progress = new ProgressMonitor();
  private final CompletableFuture<Connection> established = new CompletableFuture<>();
  private CompletableFuture<Reply> reply = new CompletableFuture<>();
  private Listener listener = new Listener() {};
  private @Nullable Channel channel;

  /** Present while a reply is expected. */
  private @Nullable ChannelFuture upload;

  private boolean isClosed;

  Connection(EventLoop eventLoop, SslContext tls, URI gateway) {
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.gateway = gateway;
    Proxy selected = ProxySelector.getDefault().select(gateway).getFirst();
    proxy = selected.type() == Proxy.Type.HTTP ? (InetSocketAddress) selected.address() : null;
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
    Channel openChannel = Objects.requireNonNull(channel);
    reply = new CompletableFuture<>();
    upload = openChannel.writeAndFlush(request).addListener(this::abortIfFailed);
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
      progress.closeSocket();
      established.completeExceptionally(failure);
      reply.completeExceptionally(failure);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (upload == null || response.decoderResult().isFailure()) {
      abort(
          new IOException(
              "the reply is malformed or unsolicited", response.decoderResult().cause()));
    } else if (response.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
      // The upload is arriving, and the reply has not begun.
      progress.reset();
    } else {
      if (!upload.isSuccess() || !HttpUtil.isKeepAlive(response) || !context.channel().isActive()) {
        isClosed = true;
        progress.closeSocket();
      }
      upload = null;
      reply.complete(HttpMessages.toReply(response));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!isClosed) {
      abort(new IOException("the connection was closed"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    abort(failure);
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
    int port = gateway.getPort() < 0 ? 443 : gateway.getPort();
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
                    addHandlers(created, tls.newHandler(created.alloc(), gateway.getHost(), port));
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
    connecting
        .addListener(this::abortIfFailed)
        .addListener(_ -> {
          if (!isClosed) {
            listener.onConnected(measureRoundTripMillis(connecting.channel(), startNanos));
          }
        });
  }

  /** The kernel's measurement excludes a lost SYN and the delays of a busy client. */
  private static long measureRoundTripMillis(Channel connected, long startNanos) {
    return connected instanceof EpollSocketChannel socket
        ? TimeUnit.MICROSECONDS.toMillis(socket.tcpInfo().rtt())
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void addHandlers(Channel created, SslHandler tlsHandler) {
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
    created
        .pipeline()
        .addLast(
            progress,
            tlsHandler,
            new HttpClientCodec(
                new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES), false, false),
            new BodyObserver(),
            new HttpObjectAggregator(Integer.MAX_VALUE),
            this);
  }

  private void abortIfFailed(Future<?> operation) {
    if (!operation.isSuccess()) {
      abort(operation.cause());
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
      }
      if (isSuccess && message instanceof HttpContent chunk) {
        listener.onBodyChunk(isCompressed, chunk.content());
      }
      context.fireChannelRead(message);
    }
  }
}
