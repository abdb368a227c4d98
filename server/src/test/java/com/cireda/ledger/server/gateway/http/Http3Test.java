package com.cireda.ledger.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http3.DefaultHttp3Headers;
import io.netty.handler.codec.http3.Http3Headers;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the server and the Java client over HTTP/3, with stub routes. */
@Timeout(60)
class Http3Test {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final String TOKEN = "admin-token";

  /** A slow machine then causes no fallback to TCP. */
  private static final Duration NO_FALLBACK_HEDGE_DELAY = Duration.ofMinutes(5);

  private static final Polling POLLING = new Polling(Duration.ofMillis(5), Duration.ofSeconds(30));

  private final AtomicLong clockNanos = new AtomicLong();
  private final AtomicInteger echoCount = new AtomicInteger();
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final byte[] download = new byte[3 << 20];
  private final List<AutoCloseable> resources = new ArrayList<>();
  private volatile boolean isAccepting = true;
  private volatile boolean hasSlowLink;
  private final Admission admission =
      new Admission(_ -> new Priority.Limits(4, 64 << 20), (_, _) -> isAccepting, clockNanos::get);
  private TestCertificate certificate;
  private int port;
  private int relayPort;

  @TempDir Path directory;

  @BeforeEach
  void createInputs() throws IOException {
    new Random(1).nextBytes(download);
    certificate = TestCertificate.create(directory);
    port = addResource(new ReservedPort()).getNumber();
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void oneConnectionCarriesSmallAndLargeExchanges() throws Exception {
    startServer(true);
    Transport transport = connectTransport(port);

    for (int index = 0; index < 40; index++) {
      String text = "x".repeat(index % 10 == 0 ? 900_000 : index);
      assertThat(transport.execute(createEcho(text)).wireBody())
          .asString()
          .isEqualTo("" + text.length());
    }
    try (InputStream body = transport.openStream(createDownload()).body()) {
      assertThat(Arrays.mismatch(body.readAllBytes(), download)).isEqualTo(-1);
    }

    assertThat(getHandshakeCount()).isEqualTo(1);
    transport.close();
    awaitRelease();
  }

  @Test
  void authenticationLimitsAndAdmissionApply() throws Exception {
    startServer(true);
    Transport transport = connectTransport(port);

    assertThat(sendOnce(transport, Request.get("/download", "wrong")).reply().status())
        .isEqualTo(401);
    assertThat(sendOnce(transport, createEcho("x".repeat(8 << 20))).reply().status())
        .isEqualTo(413);
    isAccepting = false;
    CompletableFuture<Attempt> queued =
        transport.sendOnce(
            Request.of("POST", "/batch", TOKEN, Map.of()),
            transport.getOptions().gateways().getFirst());
    POLLING.waitUntil(
        "admission has refused the request",
        () -> {
          clockNanos.addAndGet(Duration.ofMillis(100).toNanos());
          return queued.isDone();
        });
    assertThat(queued.join().reply().status()).isEqualTo(429);

    assertThat(echoCount).hasValue(0);
    assertThat(getHandshakeCount()).isPositive();
    POLLING.waitUntil("no request holds bytes or a queue slot", this::isReleased);
  }

  @Test
  void aConnectionSurvivesAChangeOfAddressBetweenRequestsAndInASmallUpload() throws Exception {
    DatagramRelay relay = startRelay();
    Transport transport = connectTransport(relayPort);
    transport.execute(createEcho("abc"));

    for (int packetCount : List.of(1, 8, 1, 8)) {
      relay.changePortAfter(packetCount);
      assertThat(sendOnce(transport, createEcho("x".repeat(50_000))).reply().wireBody())
          .asString()
          .isEqualTo("50000");
    }
    assertThat(relay.getChangeCount()).isEqualTo(4);
    assertThat(getHandshakeCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeOfAddressEndsALargeTransferWithoutATimeout(boolean isUpload) throws Exception {
    startRelay().changePortAfter(isUpload ? 200 : 20);

    Attempt attempt =
        sendOnce(
            connectTransport(relayPort),
            isUpload
                ? Request.of("POST", "/batch", TOKEN, Map.of("text", "x".repeat(8 << 20)))
                : createDownload());

    assertThat(attempt.failure()).isNotNull().isNotInstanceOf(TimeoutException.class);
    POLLING.waitUntil("the request is released", this::isReleased);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tcpIsUsedIfQuicGetsNoAnswer(boolean servesHttp3) throws Exception {
    hasSlowLink = servesHttp3;
    startServer(servesHttp3);

    Attempt attempt =
        sendOnce(
            connectTransport("127.0.0.1:" + port, certificate, Duration.ofMillis(100)),
            createEcho("abc"));

    assertThat(attempt.reply().wireBody()).asString().isEqualTo("3");
    assertThat(getHandshakeCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"localhost, false", "127.0.0.1, true"})
  void aCertificateOfAnotherNameOrIssuerGetsNoRequest(String host, boolean hasOtherIssuer)
      throws Exception {
    startServer(true);
    TestCertificate trusted =
        hasOtherIssuer ? TestCertificate.create(directory.resolve("other")) : certificate;
    Transport transport = connectTransport(host + ":" + port, trusted, NO_FALLBACK_HEDGE_DELAY);

    Attempt attempt = sendOnce(transport, createEcho("abc"));

    assertThat(attempt.sent()).isFalse();
    assertThat(getHandshakeCount()).isZero();
    assertThat(attempt.failure()).hasStackTraceContaining("SSLHandshakeException");
  }

  @Test
  void aClientStopsTryingQuicAfterTwoFallbacks() throws Exception {
    var silentSocket = new DatagramSocket(port, InetAddress.getLoopbackAddress());
    addResource(silentSocket).setSoTimeout(200);
    startServer(false);
    Transport transport =
        addResource(
            new Transport(
                connectTransport("127.0.0.1:" + port, certificate, Duration.ofMillis(100))
                    .getOptions()
                    .withConnections(false, 1)));

    var hasTriedQuic = new ArrayList<Boolean>();
    for (int index = 0; index < 3; index++) {
      transport.execute(createEcho("abc"));
      hasTriedQuic.add(drainPackets(silentSocket) > 0);
    }

    assertThat(hasTriedQuic).containsExactly(true, true, false);
  }

  @Test
  void aStoppedGatewayFailsTheAttemptAtOnce() {
    assertThat(sendOnce(connectTransport(port), createEcho("abc")).failure())
        .hasMessageContaining("refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reset", "close", "short"})
  void anInterruptedUploadIsNotExecuted(String ending) throws Exception {
    startServer(true);
    try (var connection = new RawQuicConnection(certificate, port)) {
      Http3Headers head = createHead("POST", "/echo");
      if (ending.equals("short")) {
        head.add("content-length", "100");
      }
      RawQuicConnection.Stream stream = connection.openStream(head).sendData("{\"text\": \"abc\"}");
      POLLING.waitUntil("the request is admitted", () -> !isReleased());
      switch (ending) {
        case "reset" -> stream.resetOutput();
        case "short" -> stream.finishOutput();
        default -> connection.close();
      }
      POLLING.waitUntil("the request is released", this::isReleased);
    }
    assertThat(echoCount).hasValue(0);
  }

  @Test
  void streamsOfOneConnectionAreIndependent() throws Exception {
    startServer(true);
    try (var connection = new RawQuicConnection(certificate, port)) {
      RawQuicConnection.Stream upload =
          connection.openStream(createHead("POST", "/echo")).sendData("{\"text\":");
      Http3Headers manyFields = createHead("GET", "/download");
      for (int index = 0; index < BoundedHeadersFactory.MAX_FIELD_COUNT; index++) {
        manyFields.add("f" + index, "1");
      }

      assertThat(connection.openStream(manyFields).finishOutput().readReply())
          .startsWith("400 ")
          .contains("more than 100 header fields");
      assertThat(connection.openStream(createHead("HEAD", "/download")).finishOutput().readReply())
          .isEqualTo("200 ");
      assertThat(upload.sendData("\"abc\"}").finishOutput().readReply()).isEqualTo("200 3");
    }
    awaitRelease();
  }

  @Test
  void aReplyThatIsCutOffIsTruncated() throws Exception {
    DatagramRelay relay = startRelay();
    relay.pauseAfter(20);
    try (InputStream body = connectTransport(relayPort).openStream(createDownload()).body()) {
      POLLING.waitUntil(
          "the gateway has aborted the stalled reply",
          () -> {
            clockNanos.addAndGet(Duration.ofHours(1).toNanos());
            return isReleased();
          });
      relay.pauseAfter(Integer.MAX_VALUE);

      assertThatThrownBy(body::readAllBytes).hasStackTraceContaining("STREAM_RESET");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, a.test:8443, h3=\":8443\"", "true, '[::1]', h3=\":443\"", "false, a.test,"})
  void repliesOverTcpAdvertiseThePortThatTheClientUsed(
      boolean servesHttp3, String host, String expected) throws Exception {
    startServer(servesHttp3);
    try (var connection = new RawConnection(certificate.createClientContext(), port)) {
      connection.sendBytes(
          ("GET /unknown HTTP/1.1\r\nHost: " + host + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));

      assertThat(connection.readResponse().headers().get("alt-svc")).isEqualTo(expected);
    }
  }

  private void startServer(boolean servesHttp3) throws IOException {
    Route.Handler echo =
        request -> {
          echoCount.incrementAndGet();
          String text = request.decodeBody(body -> body.get("text", value -> value));
          return Reply.ofBytes("text/plain", ("" + text.length()).getBytes(StandardCharsets.UTF_8));
        };
    addResource(
        new HttpsServer(
            new HttpsServer.Binding(
                "127.0.0.1", port, certificate.certFile(), certificate.keyFile(), servesHttp3),
            List.of(
                Route.post("/echo", Access.ADMIN, echo).withMaxBodyBytes(MAX_BODY_BYTES),
                Route.postBatch("/batch", Access.ADMIN, echo),
                Route.get("/download", Access.ADMIN, _ -> Reply.ofBytes("text/plain", download))),
            new ExchangeContext(
                new Tokens(new ClusterSecret("secret"), TOKEN, InstantSource.system()),
                _ -> Credential.newBuilder().setRole(Credential.Role.ADMIN).build(),
                _ -> true,
                _ -> false,
                _ -> true,
                () -> "This node is not ready",
                () -> hasSlowLink,
                admission,
                _ -> Thread::startVirtualThread,
                meters)));
    POLLING.waitUntil(
        "the node's slow start has ended",
        () -> {
          clockNanos.addAndGet(Duration.ofMinutes(1).toNanos());
          return !admission.isHoldingHandshakes();
        });
  }

  private DatagramRelay startRelay() throws IOException {
    startServer(true);
    relayPort = addResource(new ReservedPort()).getNumber();
    return addResource(new DatagramRelay(relayPort, port));
  }

  private Transport connectTransport(int gatewayPort) {
    return connectTransport("127.0.0.1:" + gatewayPort, certificate, NO_FALLBACK_HEDGE_DELAY);
  }

  private Transport connectTransport(
      String authority, TestCertificate trusted, Duration hedgeDelay) {
    return addResource(
        new Transport(
            TransportOptions.of(List.of(URI.create("https://" + authority)), trusted.certFile())
                .withConnections(true, 1)
                .withFailover(hedgeDelay, Duration.ofSeconds(2))
                .withHttp3(true)));
  }

  private static int drainPackets(DatagramSocket socket) throws IOException {
    for (int count = 0; ; count++) {
      try {
        socket.receive(new DatagramPacket(new byte[1], 1));
      } catch (SocketTimeoutException _) {
        return count;
      }
    }
  }

  private static Attempt sendOnce(Transport transport, Request request) {
    return transport.sendOnce(request, transport.getOptions().gateways().getFirst()).join();
  }

  private static Request createEcho(String text) {
    return Request.of("POST", "/echo", TOKEN, Map.of("text", text));
  }

  private static Request createDownload() {
    return Request.get("/download", TOKEN);
  }

  private static Http3Headers createHead(String method, String path) {
    return new DefaultHttp3Headers()
        .method(method)
        .path(path)
        .scheme("https")
        .authority("127.0.0.1")
        .add("authorization", "Bearer " + TOKEN);
  }

  private long getHandshakeCount() {
    return (long) meters.counter("cireda.http.quic.handshakes").count();
  }

  private boolean isReleased() {
    return Arrays.stream(Priority.values())
        .map(admission::getOccupancy)
        .allMatch(new Admission.Occupancy(0, 0, 0)::equals);
  }

  private void awaitRelease() {
    POLLING.waitUntil("no request holds bytes or a queue slot", this::isReleased);
    POLLING.waitUntil(
        "no connection is open", () -> meters.get("cireda.http.connections").gauge().value() == 0);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}
