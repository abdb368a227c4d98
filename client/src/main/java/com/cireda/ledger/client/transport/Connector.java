package com.cireda.ledger.client.transport;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Performs single HTTP exchanges. Its methods run on an event loop. */
final class Connector {
  private static final int POOL_SIZE = 256;

  private final HttpClientAgent client;
  private final TransportOptions options;
  private final Set<Future<Attempt>> inFlight = ConcurrentHashMap.newKeySet();

  Connector(Vertx vertx, TransportOptions options) {
    this.options = options;
    client =
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setTrustOptions(new PemTrustOptions().addCertPath(options.caFile().toString()))
                .setMaxChunkSize(64 * 1024),
            new PoolOptions().setHttp1MaxSize(POOL_SIZE));
  }

  /**
   * Reports the attempt to the listener and then succeeds, within {@code attemptTimeout}; a failure
   * is part of the attempt. Only the listener's exception fails the future.
   *
   * @param maySend asked once the connection is open; false ends the attempt without sending
   */
  Future<Attempt> sendAttempt(
      Request request,
      int number,
      URI gateway,
      Map<String, String> headers,
      BooleanSupplier maySend) {
    Future<Attempt> attempt =
        startExchange(request, number, gateway, headers, maySend)
            .andThen(result -> options.listener().accept(result.result()));
    inFlight.add(attempt);
    return attempt.onComplete(_ -> inFlight.remove(attempt));
  }

  /** Blocks, so it must not run on an event loop. */
  void awaitAttempts() {
    inFlight.forEach(attempt -> attempt.await());
  }

  private Future<Attempt> startExchange(
      Request request,
      int number,
      URI gateway,
      Map<String, String> headers,
      BooleanSupplier maySend) {
    long startNanos = System.nanoTime();
    Promise<Reply> outcome = Promise.promise();
    Future<Reply> bounded =
        outcome.future().timeout(options.timeouts().attempt().toMillis(), TimeUnit.MILLISECONDS);
    Future<HttpClientRequest> opened =
        openRequest(request, gateway, bounded)
            .compose(httpRequest -> {
              // Failures reach the attempt through the response; without a handler Vert.x logs
              // them.
              httpRequest.exceptionHandler(_ -> {});
              if (bounded.isComplete() || !maySend.getAsBoolean()) {
                httpRequest.reset();
                return Future.failedFuture(
                    "connected after attemptTimeout or after another attempt");
              }
              bounded.onFailure(_ -> httpRequest.reset());
              httpRequest.headers().addAll(headers);
              return Future.succeededFuture(httpRequest);
            });
    opened.compose(httpRequest -> sendRequest(request, httpRequest)).onComplete(outcome);
    return bounded.transform(result ->
        Future.succeededFuture(
            new Attempt(
                request,
                number,
                gateway,
                opened.succeeded(),
                startNanos,
                System.nanoTime(),
                result.result(),
                result.cause())));
  }

  private Future<HttpClientRequest> openRequest(
      Request request, URI gateway, Future<Reply> outcome) {
    int port = gateway.getPort() < 0 ? 443 : gateway.getPort();
    var requestOptions =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(request.method()))
            .setHost(gateway.getHost())
            .setPort(port)
            .setURI(request.path());
    if (options.connections().reuse()) {
      return client.request(requestOptions);
    }
    return client
        .connect(new HttpConnectOptions().setHost(gateway.getHost()).setPort(port))
        .compose(connection -> {
          outcome.onComplete(_ -> connection.close());
          return connection.request(requestOptions);
        });
  }

  private static Future<Reply> sendRequest(Request request, HttpClientRequest httpRequest) {
    httpRequest.putHeader("Accept-Encoding", "zstd");
    if (request.token() != null) {
      httpRequest.putHeader("Authorization", "Bearer " + request.token());
    }
    Future<HttpClientResponse> response =
        request.body().length == 0
            ? httpRequest.send()
            : httpRequest
                .putHeader("Content-Type", request.contentType())
                .send(Buffer.buffer(request.body()));
    return response.compose(head ->
        head.body()
            .map(body ->
                new Reply(
                    head.statusCode(),
                    parseRetryAfter(head.getHeader("Retry-After")),
                    "zstd".equals(head.getHeader("Content-Encoding")),
                    body.getBytes())));
  }

  /** Gateways send seconds. Any other form leaves the wait to the exponential back-off. */
  private static Duration parseRetryAfter(@Nullable String header) {
    return header != null && header.matches("\\d{1,6}")
        ? Duration.ofSeconds(Long.parseLong(header))
        : Duration.ZERO;
  }
}
