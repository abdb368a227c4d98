package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http3.Http3Exception;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicException;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The state of an HTTP/1.1 connection, which has one exchange at a time, or of an HTTP/3 request
 * stream, which has one in all. For its event loop.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int TLS_RECORD_BYTES = 16 << 10;

  /** Three packets. A record can be decrypted only as a whole. */
  private static final int INCREMENTAL_RECORD_BYTES = 4000;

  /**
   * The kernel doubles it. Without this bound, a long download fills a slow link's queue, all of
   * which a lost connection wastes. It allows about 7 Mbit/s at a round trip of 50 ms.
   */
  private static final int INCREMENTAL_SEND_BUFFER_BYTES = 24 << 10;

  /** One read of the socket can hold ten thousand chunks. */
  private static final int MAX_PIPELINED_MESSAGE_COUNT = 256;

  /** Below a client's hedge delay, and above the duration of an ordinary upload. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

  /** What all connections share. */
  record Services(
      ExchangeContext node,
      Router router,
      ReplyEncoder encoder,
      ConnectionLimiter limiter,
      boolean servesHttp3) {}

  private enum ReplyState {
    NONE,
    SENDING,
    SENT
  }

  private final Channel channel;

  /** The connection that {@code channel} is a stream of, if any. */
  private final @Nullable QuicChannel quicConnection;

  private final Services services;
  private final Queue<HttpObject> pipelined = new ArrayDeque<>(2);
  private @Nullable Exchange exchange;
  private ReplyState replyState = ReplyState.NONE;
  private boolean isRequestComplete;
  private boolean expectsContinue;
  private boolean keepsAlive;
  private boolean isProcessing;
  private boolean isBusy;
  private boolean omitsBody;
  private @Nullable String alternativeService;
  private int pendingHeadCount;
  private boolean reportsProgress;
  private long progressNanos;

  Connection(Channel channel, Services services) {
    this.channel = channel;
    this.services = services;
    quicConnection = channel instanceof QuicStreamChannel stream ? stream.parent() : null;
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  Object getRemoteHost() {
    SocketAddress address =
        quicConnection == null ? channel.remoteAddress() : quicConnection.remoteSocketAddress();
    return ((InetSocketAddress) Objects.requireNonNull(address)).getAddress();
  }

  /** Called when the decoder starts a head, which admission counts only once it is handled. */
  void beginHead() {
    services.limiter().setPendingHeadCount(channel, ++pendingHeadCount);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (quicConnection == null) {
      services.limiter().addConnection(channel);
    } else {
      beginHead();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    markIdle();
    services.limiter().removeConnection(channel);
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
    endExchange();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    boolean isRoutine =
        failure instanceof IOException
            || failure instanceof DecoderException
            || failure instanceof QuicException
            || failure instanceof Http3Exception;
    LOG.atLevel(isRoutine ? Level.DEBUG : Level.ERROR).log("A connection failed", failure);
    abortConnection();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (pipelined.size() == MAX_PIPELINED_MESSAGE_COUNT || !channel.isOpen()) {
      ReferenceCountUtil.release(message);
      ConnectionLimiter.closeSocket(channel);
      return;
    }
    pipelined.add((HttpObject) message);
    processMessages();
  }

  /** Tells the client that its upload is arriving, which a buffer on the way hides from it. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (reportsProgress
        && !isRequestComplete
        && replyState == ReplyState.NONE
        && channel.isWritable()
        && System.nanoTime() - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
      progressNanos = System.nanoTime();
      sendContinue();
    }
  }

  /** Stops reading from the socket while a request waits for the reply to an earlier one. */
  private void processMessages() {
    if (isProcessing) {
      return;
    }
    isProcessing = true;
    while (!pipelined.isEmpty()
        && (!isRequestComplete || (replyState == ReplyState.SENT && keepsAlive))) {
      HttpObject message = pipelined.remove();
      try {
        handleMessage(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    isProcessing = false;
    if (!keepsAlive && replyState == ReplyState.SENT && (isRequestComplete || expectsContinue)) {
      var _ = channel.close();
    } else {
      channel.config().setAutoRead(pipelined.isEmpty());
    }
  }

  private void handleMessage(HttpObject message) {
    if (message instanceof HttpRequest head) {
      services.limiter().setPendingHeadCount(channel, --pendingHeadCount);
      replyState = ReplyState.NONE;
      expectsContinue = HttpUtil.is100ContinueExpected(head);
      // QUIC's acknowledgements come from this process, so they already show progress.
      reportsProgress =
          quicConnection == null
              && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
              && head.headers().containsValue("Prefer", "upload-progress", true);
      progressNanos = System.nanoTime();
      keepsAlive =
          quicConnection == null
              && head.protocolVersion().isKeepAliveDefault()
              && HttpUtil.isKeepAlive(head);
      // HTTP/1.1's codec does this itself.
      omitsBody = quicConnection != null && head.method().equals(HttpMethod.HEAD);
      alternativeService =
          quicConnection == null && services.servesHttp3()
              ? Http3Listener.formatAlternativeService(head)
              : null;
    }
    isRequestComplete = message instanceof LastHttpContent || message.decoderResult().isFailure();
    try {
      if (message.decoderResult().isFailure()) {
        keepsAlive = false;
        throw Problem.INVALID_REQUEST.toException(
            "The request line, headers or chunks are malformed or too long: "
                + message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest head) {
        startExchange(head);
      }
      // The body of a refused request is discarded. Many clients read the reply only after sending
      // everything, and closing at once would turn a clear refusal into a reset.
      if (exchange != null && message instanceof HttpContent chunk) {
        exchange.receiveContent(chunk.content(), isRequestComplete);
      }
    } catch (ProblemException problem) {
      sendProblem(problem);
    }
  }

  private void startExchange(HttpRequest head) {
    if (head.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && !head.headers().contains(HttpHeaderNames.HOST)) {
      throw Problem.INVALID_REQUEST.toException("The Host header is missing");
    }
    Router.Match match = services.router().findRoute(head.method(), head.uri());
    try {
      exchange = new Exchange(this, services, match, head);
    } catch (ProblemException problem) {
      match.metrics().recordResponse(problem.getStatus(), 0);
      throw problem;
    }
    isBusy = true;
    services.limiter().markBusy(Objects.requireNonNullElse(quicConnection, channel));
    if (expectsContinue) {
      sendContinue();
    }
  }

  private void sendContinue() {
    var _ =
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
  }

  /** Answers the current request with {@code problem}, whether or not its body has been read. */
  void sendProblem(ProblemException problem) {
    if (replyState != ReplyState.NONE) {
      // A request that has executed may have committed, so it must never get a refusal.
      abortConnection();
      return;
    }
    if (exchange != null) {
      exchange.recordResponse(problem.getStatus());
    }
    endExchange();
    // A client that awaits 100 Continue may never send its body, so the stream cannot be reused.
    keepsAlive &= isRequestComplete || !expectsContinue;
    sendReply(
        services.encoder().encodeReply(Reply.ofProblem(problem), ContentCoding.IDENTITY), () -> {});
  }

  /** Calls {@code onProgress} whenever the kernel has taken another part of a large body. */
  void sendReply(ReplyEncoder.Encoded encoded, Runnable onProgress) {
    replyState = ReplyState.SENDING;
    keepsAlive &=
        !services.limiter().isDraining() && !encoded.reply().headers().containsKey("Connection");
    var _ = channel.write(createHead(encoded));
    ByteBuf body = omitsBody ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(encoded.body());
    boolean isIncremental = encoded.reply().body() instanceof Reply.IncrementalBody;
    if (isIncremental && body.readableBytes() > 4 * INCREMENTAL_SEND_BUFFER_BYTES) {
      channel.config().setOption(ChannelOption.SO_SNDBUF, INCREMENTAL_SEND_BUFFER_BYTES);
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      // One flush for all records: a short packet takes as much of the initial window as a full
      // one.
      tls.setWrapDataSize(isIncremental ? INCREMENTAL_RECORD_BYTES : TLS_RECORD_BYTES);
    }
    while (body.readableBytes() > TLS_RECORD_BYTES) {
      channel
          .write(new DefaultHttpContent(body.readRetainedSlice(TLS_RECORD_BYTES)))
          .addListener(_ -> onProgress.run());
    }
    // HTTP/3's codec ignores a buffer's reader index, so this is a slice too.
    channel.writeAndFlush(new DefaultLastHttpContent(body.slice())).addListener(_ -> finishReply());
  }

  private DefaultHttpResponse createHead(ReplyEncoder.Encoded encoded) {
    var head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(encoded.reply().status()));
    HttpHeaders headers = head.headers();
    encoded.reply().headers().forEach(headers::add);
    headers.add("X-Content-Type-Options", "nosniff");
    headers.addInt(HttpHeaderNames.CONTENT_LENGTH, encoded.body().length);
    if (encoded.coding() != ContentCoding.IDENTITY) {
      headers.add(HttpHeaderNames.CONTENT_ENCODING, encoded.coding().getToken());
      headers.add(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    }
    if (alternativeService != null) {
      headers.add("Alt-Svc", alternativeService);
    }
    if (!keepsAlive) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return head;
  }

  void markIdle() {
    if (isBusy) {
      isBusy = false;
      services.limiter().markIdle(Objects.requireNonNullElse(quicConnection, channel));
    }
  }

  private void finishReply() {
    replyState = ReplyState.SENT;
    endExchange();
    markIdle();
    processMessages();
  }

  private void endExchange() {
    if (exchange != null) {
      exchange.releaseResources();
      exchange = null;
    }
  }

  private void abortConnection() {
    ConnectionLimiter.abortConnection(channel);
  }
}
