package com.cireda.ledger.client.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a cluster's gateways. Thread-safe; one instance serves any number of clients.
 */
public final class Transport implements AutoCloseable {
  private final TransportOptions options;
  private final SslContext tls;
  private final EventLoopGroup eventLoops;
  private final Gateways gateways;
  private final List<Connector> connectors = new ArrayList<>();
  private final AtomicInteger nextConnectorIndex = new AtomicInteger();
  private final Set<CompletableFuture<Reply>> pending = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean closed = new AtomicBoolean();

  public Transport(TransportOptions options) {
    this.options = options;
    tls = createTlsContext(options.caFile());
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            options.connections().eventLoopCount(),
            new DefaultThreadFactory("cireda-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    Http3Policy http3 = options.connections().http3() ? new Http3Policy(options) : null;
    eventLoops.forEach(
        loop -> connectors.add(new Connector((EventLoop) loop, tls, http3, options)));
    gateways = new Gateways(options);
  }

  /**
   * Sends {@code request} until a gateway gives a final reply, which may have an error status.
   * Status 429, 502, 503 and 504 and connection failures are retried. The future completes on an
   * event loop; it fails with {@link UnavailableException} at {@code requestTimeout}.
   */
  public CompletableFuture<Reply> send(Request request) {
    return startCall(request, null);
  }

  /**
   * Like {@link #execute}, but returns once a reply of status 200 has begun. The caller closes its
   * body, and decides what to resend if it is truncated.
   */
  public StreamedReply openStream(Request request) {
    var streamed = new ReplyBody();
    Reply reply = awaitResult(startCall(request, streamed)).requireSuccess();
    InputStream body = selectBody(reply, streamed);
    return new StreamedReply(
        reply.status(), reply.compressed() ? Compression.openDecoder(body) : body);
  }

  /**
   * As {@link #openStream}, for a caller whose listener takes the reply. The body stays compressed.
   */
  public InputStream openWireStream(Request request) {
    var streamed = new ReplyBody();
    return selectBody(awaitResult(startCall(request, streamed)).requireSuccess(), streamed);
  }

  private static InputStream selectBody(Reply reply, ReplyBody streamed) {
    return reply.status() == 200 ? streamed : new ByteArrayInputStream(reply.wireBody());
  }

  public TransportOptions getOptions() {
    return options;
  }

  @SuppressWarnings("UndefinedEquals") // pending holds futures by identity.
  private CompletableFuture<Reply> startCall(Request request, @Nullable ReplyBody body) {
    var result = new CompletableFuture<Reply>();
    pending.add(result);
    var _ = result.whenComplete((_, _) -> pending.remove(result));
    if (closed.get()) {
      failPending();
    } else {
      runOnEventLoop(
          request,
          result,
          connector ->
              new Call(connector, gateways, options, request, result, body).scheduleAttempts());
    }
    return result;
  }

  /** Makes exactly one attempt at {@code gateway}, which need not be in the options. */
  public CompletableFuture<Attempt> sendOnce(Request request, URI gateway) {
    return startAttempt(request, gateway, _ -> {});
  }

  /**
   * Makes one attempt, whose reply may take {@code duration}. {@code failureCount} selects the
   * gateway.
   */
  public CompletableFuture<Attempt> sendLongPoll(
      Request request, Duration duration, int failureCount) {
    List<Integer> order = gateways.chooseOrder(request.affinityKey());
    return startAttempt(
        request,
        options.gateways().get(order.get(failureCount % order.size())),
        exchange -> exchange.setPollDuration(duration));
  }

  private CompletableFuture<Attempt> startAttempt(
      Request request, URI gateway, Consumer<Connector.Exchange> configuration) {
    var result = new CompletableFuture<Attempt>();
    runOnEventLoop(
        request,
        result,
        connector -> {
          String key = request.idempotencyKey();
          Map<String, String> headers = key == null ? Map.of() : Call.createKeyHeader(key);
          Connector.Exchange exchange =
              connector.createExchange(
                  request, 1, gateway, headers, _ -> CompletableFuture.completedFuture(true));
          configuration.accept(exchange);
          var _ =
              exchange
                  .start(false)
                  .handle((attempt, failure) ->
                      failure == null
                          ? result.complete(attempt)
                          : result.completeExceptionally(failure));
        });
    return result;
  }

  /** Like {@link #send}, but blocks, and throws {@link ApiException} for an error status. */
  public Reply execute(Request request) {
    return awaitResult(send(request)).requireSuccess();
  }

  /** Waits until the listener has seen the attempts in flight, such as those that lost a hedge. */
  public void awaitAttempts() {
    connectors.forEach(Connector::awaitAttempts);
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      failPending();
      for (Connector connector : connectors) {
        connector.getEventLoop().submit(connector::closeIdleConnections).awaitUninterruptibly();
      }
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
      ReferenceCountUtil.release(tls);
    }
  }

  private void failPending() {
    pending.forEach(result -> result.completeExceptionally(createClosedException()));
  }

  /**
   * An exception of {@code task} fails {@code result}. Requests with one affinity key share their
   * connections.
   */
  private void runOnEventLoop(
      Request request, CompletableFuture<?> result, Consumer<Connector> task) {
    String affinityKey = request.affinityKey();
    int index =
        affinityKey == null || !options.connections().reuse()
            ? nextConnectorIndex.getAndIncrement()
            : affinityKey.hashCode();
    Connector connector = connectors.get(Math.floorMod(index, connectors.size()));
    try {
      connector
          .getEventLoop()
          .execute(() -> {
            try {
              task.accept(connector);
            } catch (RuntimeException e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException _) {
      result.completeExceptionally(createClosedException());
    }
  }

  private static UnavailableException createClosedException() {
    return new UnavailableException("the transport is closed", false);
  }

  private static SslContext createTlsContext(@Nullable Path caFile) {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL_REFCNT)
            .protocols("TLSv1.2", "TLSv1.3")
            .endpointIdentificationAlgorithm("HTTPS")
            .option(OpenSslContextOption.USE_TASKS, false);
    try {
      return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
    } catch (SSLException e) {
      throw new UncheckedIOException("Cannot configure TLS with caFile " + caFile, e);
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
