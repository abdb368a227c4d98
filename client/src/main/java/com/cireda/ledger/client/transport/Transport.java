package com.cireda.ledger.client.transport;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends requests to a cluster's gateways. Thread-safe; one instance serves any number of clients.
 */
public final class Transport implements AutoCloseable {
  private final TransportOptions options;
  private final Vertx vertx;
  private final Connector connector;
  private final Gateways gateways;
  private final List<Context> eventLoops = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextEventLoop = new AtomicInteger();
  private final Set<CompletableFuture<Reply>> pending = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public Transport(TransportOptions options) {
    this.options = options;
    vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(options.connections().eventLoopCount())
                .setUseDaemonThread(true)
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
    connector = new Connector(vertx, options);
    gateways = new Gateways(options);
    for (int index = 0; index < options.connections().eventLoopCount(); index++) {
      awaitResult(
          vertx
              .deployVerticle(context -> Future.succeededFuture(eventLoops.add(context)))
              .toCompletionStage()
              .toCompletableFuture());
    }
  }

  /**
   * Sends {@code request} until a gateway gives a final reply, which may have an error status.
   * Status 429, 502, 503 and 504 and connection failures are retried. The future completes on an
   * event loop; it fails with {@link UnavailableException} at {@code requestTimeout}.
   */
  @SuppressWarnings("UndefinedEquals") // pending holds futures by identity.
  public CompletableFuture<Reply> send(Request request) {
    var result = new CompletableFuture<Reply>();
    pending.add(result);
    var _ = result.whenComplete((_, _) -> pending.remove(result));
    if (closed) {
      failPending();
    } else {
      chooseEventLoop()
          .runOnContext(_ ->
              new Call(vertx, connector, gateways, options, request, result).scheduleAttempts());
    }
    return result;
  }

  /** Makes exactly one attempt at {@code gateway}, which need not be in the options. */
  public CompletableFuture<Attempt> sendOnce(Request request, URI gateway) {
    var result = new CompletableFuture<Attempt>();
    chooseEventLoop()
        .runOnContext(_ ->
            connector
                .sendAttempt(
                    request, 1, gateway, Map.of(), false, _ -> Future.succeededFuture(true))
                .onComplete(result::complete, result::completeExceptionally));
    return result;
  }

  /** Like {@link #send}, but blocks, and throws {@link ApiException} for an error status. */
  public Reply execute(Request request) {
    return awaitResult(send(request)).requireSuccess();
  }

  /** Waits until the listener has seen the attempts in flight, such as those that lost a hedge. */
  public void awaitAttempts() {
    connector.awaitAttempts();
  }

  @Override
  public void close() {
    closed = true;
    failPending();
    awaitResult(vertx.close().toCompletionStage().toCompletableFuture());
  }

  private void failPending() {
    pending.forEach(result ->
        result.completeExceptionally(new UnavailableException("the transport is closed", false)));
  }

  private Context chooseEventLoop() {
    return eventLoops.get(Math.floorMod(nextEventLoop.getAndIncrement(), eventLoops.size()));
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
