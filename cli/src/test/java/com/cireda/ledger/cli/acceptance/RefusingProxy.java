package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** An HTTPS proxy that answers half of all syncs with 503 and forwards the other requests. */
final class RefusingProxy implements AutoCloseable {
  static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  /** More refusals of one device would only lengthen the test. */
  static final int REFUSALS_PER_DEVICE_MAX = 2;

  private final Vertx vertx = Vertx.vertx();
  private final Random random = new Random(1);
  private final Map<String, List<Long>> syncNanosByPath = new ConcurrentHashMap<>();
  private final Transport upstream;
  private final HttpServer server;

  /** Presents the certificate in {@code nodeDirectory}, which the cluster's clients trust. */
  RefusingProxy(Path nodeDirectory, Transport upstream) {
    this.upstream = upstream;
    var keys =
        new PemKeyCertOptions()
            .setCertPath(nodeDirectory.resolve("cert.pem").toString())
            .setKeyPath(nodeDirectory.resolve("key.pem").toString());
    server =
        vertx
            .createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(keys))
            .requestHandler(
                request -> request.body().onSuccess(body -> handleRequest(request, body)))
            .listen(0, "127.0.0.1")
            .await();
  }

  URI getUrl() {
    return URI.create("https://127.0.0.1:" + server.actualPort());
  }

  /** Returns the arrival times of each device's sync attempts. */
  Collection<List<Long>> getSyncNanos() {
    return syncNanosByPath.values();
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private void handleRequest(HttpServerRequest request, Buffer body) {
    String token = null;
    if (request.path().endsWith("/sync")) {
      List<Long> arrivals = syncNanosByPath.computeIfAbsent(request.path(), _ -> new ArrayList<>());
      arrivals.add(System.nanoTime());
      if (random.nextBoolean() && arrivals.size() <= REFUSALS_PER_DEVICE_MAX) {
        request
            .response()
            .setStatusCode(503)
            .putHeader("Retry-After", String.valueOf(RETRY_AFTER.toSeconds()))
            .end();
        return;
      }
      token = request.getHeader("Authorization").substring("Bearer ".length());
    }
    String contentType = Objects.requireNonNullElse(request.getHeader("Content-Type"), "");
    var _ =
        upstream
            .send(
                new Request(
                    request.method().name(),
                    request.uri(),
                    token,
                    contentType,
                    body.getBytes(),
                    true,
                    null,
                    null))
            .thenAccept(reply ->
                request
                    .response()
                    .setStatusCode(reply.status())
                    .end(Buffer.buffer(reply.decodeBody())));
  }
}
