package com.cireda.ledger.client.transport;

import com.cireda.ledger.protocol.CompactFormat;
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
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Performs single HTTP exchanges. Its methods run on an event loop. */
final class Connector {
  private static final int POOL_SIZE = 256;

  /** Decides whether and when an attempt that has connected sends its request. */
  interface SendGate {
    /** A result of false ends the attempt without sending. */
    Future<Boolean> requestPermit(ProgressMonitor progress);
  }

  private final Vertx vertx;
  private final HttpClientAgent client;
  private final TransportOptions options;
  private final Set<Future<Attempt>> inFlight = ConcurrentHashMap.newKeySet();

  Connector(Vertx vertx, TransportOptions options) {
    this.vertx = vertx;
    this.options = options;
    client =
        vertx.createHttpClient(
            new HttpClientOptions()
                .setSsl(true)
                .setSslEngineOptions(new OpenSSLEngineOptions())
                .setTrustOptions(
                    options.caFile() == null
                        ? null
                        : new PemTrustOptions().addCertPath(options.caFile().toString()))
                .setMaxChunkSize(64 * 1024),
            new PoolOptions().setHttp1MaxSize(POOL_SIZE));
  }

  /**
   * Reports the attempt to the listener and then succeeds; a failure is part of the attempt. Only
   * the listener's exception fails the future.
   */
  Future<Attempt> sendAttempt(
      Request request,
      int number,
      URI gateway,
      Map<String, String> headers,
      boolean needsNewConnection,
      SendGate gate) {
    Future<Attempt> attempt =
        new Exchange(request, headers, gate)
            .start(number, gateway, needsNewConnection)
            .andThen(result -> options.listener().accept(result.result()));
    inFlight.add(attempt);
    return attempt.onComplete(_ -> inFlight.remove(attempt));
  }

  /** Blocks, so it must not run on an event loop. */
  void awaitAttempts() {
    inFlight.forEach(attempt -> attempt.await());
  }

  /** One attempt, which fails after {@code attemptTimeout} without progress. */
  private final class Exchange {
    private final long startNanos = System.nanoTime();
    private final Promise<Reply> outcome = Promise.promise();
    private final Request request;
    private final Map<String, String> headers;
    private final SendGate gate;
    private long timerId;

    /** Null until the request is sent. */
    private @Nullable ProgressMonitor progress;

    Exchange(Request request, Map<String, String> headers, SendGate gate) {
      this.request = request;
      this.headers = headers;
      this.gate = gate;
    }

    Future<Attempt> start(int number, URI gateway, boolean needsNewConnection) {
      checkProgress();
      openRequest(request, gateway, needsNewConnection, outcome.future())
          .compose(this::sendWhenPermitted)
          .onComplete(outcome::tryComplete, outcome::tryFail);
      return outcome
          .future()
          .transform(result -> {
            vertx.cancelTimer(timerId);
            return Future.succeededFuture(
                new Attempt(
                    request,
                    number,
                    gateway,
                    progress != null,
                    startNanos,
                    System.nanoTime(),
                    result.result(),
                    result.cause()));
          });
    }

    private Future<Reply> sendWhenPermitted(HttpClientRequest httpRequest) {
      // Failures reach the attempt through the response; without a handler Vert.x logs them.
      httpRequest.exceptionHandler(_ -> {});
      outcome.future().onFailure(_ -> httpRequest.reset());
      Future<Boolean> permit =
          outcome.future().isComplete()
              ? Future.succeededFuture(false)
              : gate.requestPermit(ProgressMonitor.attachTo(httpRequest.connection()));
      return permit.compose(isPermitted -> {
        if (!isPermitted || outcome.future().isComplete()) {
          return Future.failedFuture("the request ended before this attempt could send it");
        }
        progress = ProgressMonitor.attachTo(httpRequest.connection());
        httpRequest.headers().addAll(headers);
        return sendRequest(request, httpRequest);
      });
    }

    private void checkProgress() {
      Duration timeout = options.timeouts().attempt();
      long sinceNanos = progress == null ? startNanos : progress.getLastProgressNanos();
      long remainingMillis = timeout.minusNanos(System.nanoTime() - sinceNanos).toMillis();
      if (remainingMillis > 0) {
        timerId = vertx.setTimer(remainingMillis, _ -> checkProgress());
      } else {
        outcome.tryFail(new TimeoutException("no progress within attemptTimeout " + timeout));
      }
    }
  }

  private Future<HttpClientRequest> openRequest(
      Request request, URI gateway, boolean needsNewConnection, Future<Reply> outcome) {
    int port = gateway.getPort() < 0 ? 443 : gateway.getPort();
    var requestOptions =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(request.method()))
            .setHost(gateway.getHost())
            .setPort(port)
            .setURI(request.path());
    if (options.connections().reuse() && !needsNewConnection) {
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
    // A reply is requested in the representation of its request, which may have no bytes.
    if (request.contentType().equals(CompactFormat.MEDIA_TYPE)) {
      httpRequest.putHeader("Accept", CompactFormat.MEDIA_TYPE);
    }
    if (request.token() != null) {
      httpRequest.putHeader("Authorization", "Bearer " + request.token());
    }
    if (request.compressedBody() != null) {
      httpRequest.putHeader("Content-Encoding", "zstd");
    }
    Future<HttpClientResponse> response =
        request.method().equals("GET")
            ? httpRequest.send()
            : httpRequest
                .putHeader("Content-Type", request.contentType())
                .send(Buffer.buffer(request.getWireBody()));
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
