package com.cireda.ledger.client;

import static com.cireda.ledger.client.StubGateways.sendJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.UnavailableException;
import com.github.luben.zstd.Zstd;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
  private static final Request WRITE = Request.of("POST", "/v1/write", "secret", Map.of("row", 1));

  @TempDir Path directory;
  private StubGateways stubs;
  private final List<Attempt> attempts = new CopyOnWriteArrayList<>();

  @BeforeEach
  void createStubs() throws Exception {
    stubs = new StubGateways(directory);
  }

  @AfterEach
  void closeStubs() {
    stubs.close();
  }

  /** Hedging is off unless a test turns it on, so that a slow machine adds no attempts. */
  private TransportOptions createOptions(URI... gateways) {
    return TransportOptions.of(List.of(gateways), stubs.caFile)
        .withFailover(Duration.ofHours(1), Duration.ofHours(1))
        .withListener(attempts::add);
  }

  private URI startHealthyGateway() {
    return stubs.startGateway((request, _) -> sendJson(request, 200, Map.of("ok", true)));
  }

  @ParameterizedTest
  @ValueSource(ints = {202, 500})
  void requestsLeaveAPreferredGatewayThatNeverCompletesThem(int status) {
    URI failing = stubs.startGateway((request, _) -> sendJson(request, status, Map.of()));
    try (var transport = new Transport(createOptions(failing, startHealthyGateway()))) {
      // The hash code of the empty key selects the first gateway.
      Request request = WRITE.withAffinityKey("");
      assertThat(transport.send(request).join().status()).isEqualTo(status == 500 ? 200 : 202);
      assertThat(transport.send(request).join().status()).isEqualTo(200);
    }
  }

  @Test
  void aSecondInternalErrorIsFinal() {
    BiConsumer<HttpServerRequest, byte[]> handler =
        (request, _) -> sendJson(request, 500, Map.of());
    TransportOptions options =
        createOptions(
            stubs.startGateway(handler), stubs.startGateway(handler), stubs.startGateway(handler));
    try (var transport = new Transport(options)) {
      assertThat(transport.send(WRITE).join().status()).isEqualTo(500);
      transport.awaitAttempts();
    }
    assertThat(attempts).hasSize(2);
  }

  @Test
  void requestsWithOneAffinityKeyReachOneGateway() {
    try (var transport =
        new Transport(createOptions(startHealthyGateway(), startHealthyGateway()))) {
      for (int count = 0; count < 4; count++) {
        transport.execute(WRITE.withAffinityKey("lab-1"));
      }
      transport.awaitAttempts();
    }

    assertThat(attempts)
        .hasSize(4)
        .extracting(Attempt::gateway)
        .containsOnly(attempts.getFirst().gateway());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsTheTokenAndDecodesZstd(boolean connectionReuse) {
    var announcesClose = new AtomicBoolean();
    Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    URI gateway =
        stubs.startGateway((request, body) -> {
          clientPorts.add(request.remoteAddress().port());
          announcesClose.set("close".equals(request.getHeader("Connection")));
          String echo = request.getHeader("Authorization") + new String(body, UTF_8);
          request
              .response()
              .putHeader("Content-Encoding", "zstd")
              .end(Buffer.buffer(Zstd.compress(echo.getBytes(UTF_8))));
        });
    try (var transport =
        new Transport(createOptions(gateway).withConnections(connectionReuse, 1))) {
      for (int index = 0; index < 5; index++) {
        assertThat(transport.execute(WRITE).decodeBody())
            .asString(UTF_8)
            .isEqualTo("Bearer secret{\"row\":1}");
      }
    }
    assertThat(announcesClose.get()).isNotEqualTo(connectionReuse);
    assertThat(clientPorts).hasSize(connectionReuse ? 1 : 5);
    assertThat(attempts).hasSize(5).allMatch(Attempt::sent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hedgesPastGatewaysThatNeverAnswer(boolean connectionReuse) throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI partitioned = stubs.startGateway((_, _) -> {});
      var options =
          createOptions(
                  URI.create("https://127.0.0.1:" + paused.getLocalPort()),
                  partitioned,
                  startHealthyGateway())
              .withConnections(connectionReuse, 1)
              .withFailover(Duration.ofMillis(20), Duration.ZERO)
              .withTimeouts(Duration.ofHours(1), Duration.ofMinutes(1));
      try (var transport = new Transport(options)) {
        for (int index = 0; index < 3; index++) {
          assertThat(transport.execute(WRITE).status()).isEqualTo(200);
        }
        assertThat(attempts).anyMatch(attempt -> attempt.number() > 1);
      }
    }
  }

  @Test
  void stalledHandshakeIsBypassedAndClosedLongBeforeTheHedgeDelay() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var transport =
            new Transport(
                createOptions(
                        URI.create("https://127.0.0.1:" + paused.getLocalPort()),
                        URI.create("https://localhost:" + paused.getLocalPort()),
                        startHealthyGateway())
                    .withFailover(Duration.ofSeconds(10), Duration.ZERO)
                    .withTimeouts(Duration.ofHours(1), Duration.ofSeconds(9)))) {
      // In a third of the requests, both stalled gateways precede the healthy one.
      var replies = Stream.generate(() -> transport.send(WRITE)).limit(30).toList();
      assertThat(replies).allMatch(reply -> reply.join().status() == 200);
      try (Socket socket = paused.accept()) {
        socket.setSoTimeout(30_000);
        assertThatCode(socket.getInputStream()::readAllBytes).doesNotThrowAnyException();
      }
    }
  }

  /** With doubling delays, a request that meets all three silent gateways would time out. */
  @Test
  void silentThirdOfTheGatewaysIsBypassedWithoutDoublingDelays() throws Exception {
    try (var paused = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      var gateways = new ArrayList<>(Collections.nCopies(6, startHealthyGateway()));
      gateways.addAll(
          Collections.nCopies(3, URI.create("https://127.0.0.1:" + paused.getLocalPort())));
      var options =
          createOptions(gateways.toArray(URI[]::new))
              .withFailover(Duration.ofSeconds(90), Duration.ZERO)
              .withTimeouts(Duration.ofHours(1), Duration.ofSeconds(40));
      try (var transport = new Transport(options);
          var directTransport = new Transport(createOptions(gateways.getFirst()))) {
        var replies = new ArrayList<CompletableFuture<Reply>>();
        while (replies.size() < 300) {
          // Handshakes must not queue at the stub, because each delay includes two usual ones.
          assertThat(directTransport.execute(WRITE).status()).isEqualTo(200);
          replies.add(transport.send(WRITE));
        }

        assertThat(replies).allMatch(reply -> reply.join().status() == 200);
      }
    }
  }

  @Test
  void simultaneousRequestsAllBypassASilentThirdOfTheGateways() throws Exception {
    try (var paused = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      var gateways = new ArrayList<>(Collections.nCopies(6, startHealthyGateway()));
      gateways.addAll(
          Collections.nCopies(3, URI.create("https://127.0.0.1:" + paused.getLocalPort())));
      // No attempt times out, so only a further connection can answer.
      var options =
          createOptions(gateways.toArray(URI[]::new))
              .withFailover(Duration.ofSeconds(1), Duration.ZERO)
              .withTimeouts(Duration.ofHours(1), Duration.ofMinutes(5));
      try (var transport = new Transport(options)) {
        var replies = Stream.generate(() -> transport.send(WRITE)).limit(300).toList();

        assertThat(replies).allMatch(reply -> reply.join().status() == 200);
      }
    }
  }

  @Test
  void aListenersExceptionFailsTheRequest() {
    var options =
        createOptions(startHealthyGateway())
            .withListener(_ -> {
              throw new IllegalStateException("listener failed");
            });
    try (var transport = new Transport(options)) {
      assertThatThrownBy(() -> transport.execute(WRITE)).hasMessage("listener failed");
    }
  }

  @Test
  void avoidsAGatewayAfterItFailed() {
    URI failing = stubs.startGateway((request, _) -> request.connection().close());
    try (var transport = new Transport(createOptions(failing, startHealthyGateway()))) {
      for (int index = 0; index < 6; index++) {
        transport.execute(WRITE);
      }
    }
    assertThat(attempts).filteredOn(attempt -> attempt.gateway().equals(failing)).hasSize(1);
  }

  @Test
  void returnsToTheSameGatewayNoEarlierThanRetryAfter() {
    var refused = new AtomicBoolean();
    BiConsumer<HttpServerRequest, byte[]> handler =
        (request, _) -> {
          request.response().putHeader("Retry-After", "1");
          sendJson(request, refused.getAndSet(true) ? 200 : 429, Map.of());
        };
    try (var transport =
        new Transport(createOptions(stubs.startGateway(handler), stubs.startGateway(handler)))) {
      transport.execute(WRITE);
    }
    assertThat(attempts)
        .hasSize(2)
        .extracting(Attempt::gateway)
        .containsOnly(attempts.getFirst().gateway());
    assertThat(attempts.get(1).startNanos() - attempts.get(0).endNanos())
        .isGreaterThanOrEqualTo(1_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void attemptThatConnectsAfterItsHedgeDoesNotSendTheRequest(boolean connectionReuse) {
    Promise<Void> release = Promise.promise();
    URI stalled = stubs.startStalledProxy(startHealthyGateway(), release.future());
    var options =
        createOptions(stalled, startHealthyGateway())
            .withConnections(connectionReuse, 1)
            .withFailover(Duration.ofMillis(20), Duration.ZERO);
    try (var transport = new Transport(options)) {
      // Each gateway is the first choice of one request.
      transport.execute(WRITE);
      transport.execute(WRITE);
      release.complete();
      transport.awaitAttempts();
    }
    assertThat(attempts)
        .filteredOn(attempt -> attempt.gateway().equals(stalled))
        .isNotEmpty()
        .noneMatch(Attempt::sent);
  }

  @Test
  void concurrentRequestsShareABoundedPool() {
    Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    URI gateway =
        stubs.startGateway((request, _) -> {
          clientPorts.add(request.remoteAddress().port());
          sendJson(request, 200, request.path());
        });
    try (var transport = new Transport(createOptions(gateway).withConnections(true, 1))) {
      List<String> paths = IntStream.range(0, 300).mapToObj(index -> "/" + index).toList();
      var replies = paths.stream().map(path -> transport.send(Request.get(path, null))).toList();

      assertThat(replies).map(reply -> reply.join().parseBody(String.class)).isEqualTo(paths);
    }
    assertThat(clientPorts).hasSizeLessThanOrEqualTo(128);
  }

  @Test
  void connectionThatTheGatewayEndsIsNotReused() {
    URI gateway =
        stubs.startGateway(
            (request, _) -> request.response().putHeader("Connection", "close").end());
    try (var transport = new Transport(createOptions(gateway).withConnections(true, 1))) {
      transport.execute(WRITE.withoutResend());
      transport.execute(WRITE.withoutResend());
    }
    assertThat(attempts).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void truncatedReplyFailsTheAttempt(boolean isChunked) {
    URI gateway =
        stubs.startGateway((request, _) ->
            (isChunked
                    ? request.response().setChunked(true)
                    : request.response().putHeader("Content-Length", "9"))
                .write("{}")
                .onComplete(_ -> request.response().reset()));
    try (var transport = new Transport(createOptions(gateway))) {
      Attempt attempt = transport.sendOnce(WRITE, gateway).join();

      assertThat(attempt.sent()).isTrue();
      assertThat(attempt.reply()).isNull();
      assertThat(attempt.failure()).hasMessageContaining("closed");
    }
  }

  @Test
  void streamedReplyIsReadableUpToItsTruncation() throws IOException {
    var response = new CompletableFuture<HttpServerResponse>();
    URI gateway =
        stubs.startGateway((request, _) ->
            request
                .response()
                .putHeader("Content-Length", "9")
                .write("ab")
                .onComplete(_ -> response.complete(request.response())));
    try (var transport = new Transport(createOptions(gateway));
        InputStream body = transport.openStream(WRITE).body()) {
      assertThat(body.readNBytes(2)).containsExactly('a', 'b');

      response.join().reset();
      assertThatThrownBy(body::read).isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void requestsWithOneAffinityKeyShareAConnection() {
    var clientPorts = new CopyOnWriteArraySet<Integer>();
    URI gateway =
        stubs.startGateway((request, _) -> {
          clientPorts.add(request.remoteAddress().port());
          sendJson(request, 200, Map.of());
        });
    try (var transport = new Transport(createOptions(gateway))) {
      transport.execute(WRITE.withAffinityKey("d-1"));
      transport.execute(WRITE.withAffinityKey("d-1"));
    }
    assertThat(clientPorts).hasSize(1);
  }

  @Test
  void connectsThroughTheHttpProxyOfTheJvm() {
    URI gateway = startHealthyGateway();
    var targets = new CopyOnWriteArrayList<String>();
    ProxySelector original = ProxySelector.getDefault();
    ProxySelector.setDefault(ProxySelector.of(stubs.startHttpProxy(gateway, targets::add)));
    try (var transport = new Transport(createOptions(gateway))) {
      assertThat(transport.execute(WRITE).status()).isEqualTo(200);
    } finally {
      ProxySelector.setDefault(original);
    }
    assertThat(targets).containsExactly(gateway.getAuthority());
  }

  @Test
  void sendsNothingToAHostThatTheCertificateDoesNotName() {
    URI gateway = URI.create("https://localhost:" + startHealthyGateway().getPort());
    try (var transport = new Transport(createOptions(gateway))) {
      Attempt attempt = transport.sendOnce(WRITE, gateway).join();

      assertThat(attempt.sent()).isFalse();
      assertThat(attempt.failure())
          .isInstanceOf(SSLException.class)
          .rootCause()
          .hasMessageContaining("localhost");
    }
  }

  @Test
  void onlyTheFirstAttemptPrefersFailFast() {
    BiConsumer<HttpServerRequest, byte[]> handler =
        (request, _) ->
            sendJson(
                request, "fail-fast".equals(request.getHeader("Prefer")) ? 503 : 200, Map.of());
    try (var transport =
        new Transport(createOptions(stubs.startGateway(handler), stubs.startGateway(handler)))) {
      transport.execute(WRITE);
    }
    assertThat(attempts).extracting(attempt -> attempt.reply().status()).containsExactly(503, 200);
  }

  @Test
  void attemptsOfARequestShareAnIdempotencyKeyOfTheirOwn() {
    List<String> keys = new CopyOnWriteArrayList<>();
    URI gateway =
        stubs.startGateway((request, _) -> {
          keys.add(request.getHeader("Idempotency-Key"));
          sendJson(request, keys.size() == 1 ? 504 : 200, Map.of());
        });
    try (var transport = new Transport(createOptions(gateway))) {
      transport.execute(WRITE);
      transport.execute(WRITE);
    }
    assertThat(keys).hasSize(3).doesNotContainNull();
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }

  @Test
  void aSingleAttemptCarriesTheRequestsOwnIdempotencyKey() {
    URI gateway =
        stubs.startGateway((request, _) ->
            sendJson(
                request, 200, Map.of("key", String.valueOf(request.getHeader("Idempotency-Key")))));
    try (var transport = new Transport(createOptions(gateway))) {
      Reply reply = transport.sendOnce(WRITE.withIdempotencyKey("k1"), gateway).join().reply();

      assertThat(reply.parseBody(Map.class).get("key")).isEqualTo("\"k1\"");
    }
  }

  @Test
  void resendsAfterAnUnknownOutcomeOnlyIfIdempotent() {
    var requestCount = new AtomicInteger();
    URI gateway =
        stubs.startGateway((request, _) ->
            sendJson(
                request,
                requestCount.incrementAndGet() < 3 ? 504 : 200,
                Map.of("code", "outcomeUnknown")));
    try (var transport = new Transport(createOptions(gateway))) {
      assertThatThrownBy(() -> transport.execute(WRITE.withoutResend()))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("outcomeUnknown");
      assertThat(requestCount).hasValue(1);
      transport.execute(WRITE);
      assertThat(requestCount).hasValue(3);
    }
  }

  @Test
  void retriesAfterAttemptTimeoutAndStopsAtRequestTimeout() {
    var options =
        createOptions(stubs.startGateway((_, _) -> {}))
            .withTimeouts(Duration.ofMillis(20), Duration.ofMillis(1500));
    try (var transport = new Transport(options)) {
      assertThatThrownBy(() -> transport.execute(WRITE))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("requestTimeout");
    }
    // The back-off doubles from 50 ms.
    assertThat(attempts).hasSizeBetween(1, 6).allMatch(attempt -> attempt.failure() != null);
  }

  @Test
  void reportsAProblemDocumentWithoutRetrying() {
    URI gateway =
        stubs.startGateway((request, _) ->
            sendJson(request, 400, Map.of("code", "invalidRequest", "detail", "row 3")));
    try (var transport = new Transport(createOptions(gateway))) {
      assertThatThrownBy(() -> transport.execute(WRITE))
          .isInstanceOf(ApiException.class)
          .hasMessage("HTTP 400 invalidRequest: row 3");
    }
    assertThat(attempts).hasSize(1);
  }

  @Test
  void sendsNothingToAGatewayOfAnotherAuthority() throws Exception {
    try (var others = new StubGateways(directory);
        var transport = new Transport(createOptions(startHealthyGateway()))) {
      Attempt attempt =
          transport
              .sendOnce(
                  WRITE, others.startGateway((request, _) -> sendJson(request, 200, Map.of())))
              .join();
      assertThat(attempt.sent()).isFalse();
      assertThat(attempt.failure()).isInstanceOf(SSLException.class);
    }
  }
}
