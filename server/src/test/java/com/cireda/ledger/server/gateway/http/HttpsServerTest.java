package com.cireda.ledger.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.admission.Ticket;
import com.cireda.ledger.server.gateway.auth.Access;
import com.cireda.ledger.server.gateway.auth.ClusterSecret;
import com.cireda.ledger.server.gateway.auth.Role;
import com.cireda.ledger.server.gateway.auth.Tokens;
import com.cireda.ledger.server.gateway.http.RawConnection.Response;
import com.cireda.ledger.server.node.NodeCluster;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.StoreException;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import com.github.luben.zstd.Zstd;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the transport with stub routes, and with an admission clock that only tests advance. */
@Timeout(60)
class HttpsServerTest {
  private static final int MAX_BODY_BYTES = 100_000;
  private static final String AUTHORIZATION = "Authorization: Bearer admin-token";
  private static final Tokens TOKENS =
      new Tokens(new ClusterSecret("secret"), "admin-token", InstantSource.system());
  private static final AtomicInteger REVOCATION_READ_COUNT = new AtomicInteger();
  private static final Polling POLLING = new Polling(Duration.ofMillis(5), Duration.ofMinutes(1));
  private static final AtomicLong CLOCK_NANOS = new AtomicLong();
  private static final AtomicInteger ECHO_COUNT = new AtomicInteger();
  private static final CompletableFuture<Boolean> HANDLER_STARTED = new CompletableFuture<>();
  private static final CompletableFuture<Throwable> CANCELLATION = new CompletableFuture<>();
  private static volatile boolean isAccepting = true;
  private static volatile boolean isReady = true;
  private static volatile boolean isRevoked;
  private static volatile boolean isCached = true;
  private static volatile boolean isRevocationReadOnEventLoop;
  private static final Admission ADMISSION =
      new Admission(
          priority -> new Priority.Limits(1, priority == Priority.STATUS ? 1 << 20 : 150_000),
          (_, _) -> isAccepting,
          CLOCK_NANOS::get);
  private static TestCertificate certificate;
  private static HttpsServer server;
  private static ReservedPort port;

  private final List<RawConnection> connections = new ArrayList<>();

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    certificate = TestCertificate.create(directory);
    port = new ReservedPort();
    Route.Handler echo =
        request -> {
          String text = request.decodeBody(body -> body.get("text", value -> value));
          ECHO_COUNT.incrementAndGet();
          return Reply.ofJson(json -> json.put("text", text));
        };
    StoreException storeFailure;
    try (var engine = new StorageEngine(64 << 20, 64, () -> {}, directory)) {
      storeFailure = assertThrows(StoreException.class, () -> engine.openStore(directory));
    }
    List<Route> routes =
        List.of(
            Route.postAsync(
                "/async/{deviceId}",
                Access.of(Role.DEVICE),
                (_, _) -> CompletableFuture.completedFuture(Reply.ofJson(_ -> {}))),
            Route.postAsync(
                "/store", Access.PUBLIC, (_, _) -> CompletableFuture.failedFuture(storeFailure)),
            Route.postAsync(
                "/reserve",
                Access.PUBLIC,
                (_, _) -> CompletableFuture.completedFuture(reportReservation())),
            Route.post("/reserve-blocking", Access.PUBLIC, _ -> reportReservation()),
            Route.post("/echo", Access.ADMIN, echo).withMaxBodyBytes(MAX_BODY_BYTES),
            Route.get(
                "/items/{id}",
                Access.ADMIN,
                request -> Reply.ofJson(json -> json.put("id", request.getPathIdentifier("id")))),
            Route.postAsync(
                "/thread",
                Access.PUBLIC,
                (request, executor) ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          var _ = request.decodeBody(body -> body.get("text", value -> value));
                          return Reply.ofJson(
                              json -> json.put("isWorker", Thread.currentThread().isVirtual()));
                        },
                        executor)),
            Route.get("/until-cancelled", Access.ADMIN, _ -> waitForCancellation()),
            Route.get("/medium", Access.ADMIN, _ -> Reply.ofBytes("text/plain", new byte[3 << 19])),
            Route.get("/large", Access.ADMIN, _ -> Reply.ofBytes("text/plain", new byte[64 << 20])),
            Route.post("/writes/{outcome}", Access.ADMIN, HttpsServerTest::writeAndLoseCatalog),
            Route.get(
                "/bug",
                Access.ADMIN,
                _ -> {
                  throw new IllegalStateException("private detail");
                }),
            Route.get(
                "/timeout",
                Access.ADMIN,
                _ -> {
                  throw new LedgerException(LedgerException.Code.OUTCOME_UNKNOWN, "timed out");
                }));
    server =
        new HttpsServer(
            new HttpsServer.Binding(
                "127.0.0.1",
                port.getNumber(),
                certificate.certFile(),
                certificate.keyFile(),
                false),
            routes,
            new ExchangeContext(
                TOKENS,
                _ -> Credential.newBuilder().setRole(Credential.Role.ADMIN).build(),
                _ -> isCached,
                _ -> {
                  REVOCATION_READ_COUNT.incrementAndGet();
                  isRevocationReadOnEventLoop |= !Thread.currentThread().isVirtual();
                  return isRevoked;
                },
                _ -> isReady,
                () -> "This node is not ready",
                () -> false,
                ADMISSION,
                _ -> Thread::startVirtualThread,
                new SimpleMeterRegistry()));
  }

  @AfterAll
  static void stopServer() {
    server.close();
    port.close();
  }

  @AfterEach
  @Timeout(60)
  void checkThatEverythingIsReleased() throws Exception {
    for (RawConnection connection : connections) {
      connection.close();
    }
    POLLING.waitUntil(
        "no request holds bytes or a queue slot",
        () -> getOccupancy().equals(new Admission.Occupancy(0, 0, 0)));
    isAccepting = true;
    isReady = true;
    isRevoked = false;
    isCached = true;
    REVOCATION_READ_COUNT.set(0);
    isRevocationReadOnEventLoop = false;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "gzip, zstd | zstd",
        "gzip, br | gzip",
        "zstd;q=0, GZIP;q=0.5 | gzip",
        "br | identity"
      })
  void compressesReplyAsAccepted(String acceptEncoding, String expectedCoding) throws IOException {
    byte[] body = createBody(50_000);
    Response response = post(body, "Accept-Encoding: " + acceptEncoding).readResponse();
    assertThat(response.headers().getOrDefault("content-encoding", "identity"))
        .isEqualTo(expectedCoding);
    assertThat(ContentCoding.parse(expectedCoding).decode(response.body(), MAX_BODY_BYTES))
        .isEqualTo(body);
  }

  @Test
  void handlerIsCancelledWhenItsClientDisconnects() throws Exception {
    try (var connection = new RawConnection(certificate.createClientContext(), port.getNumber())) {
      connection.sendHead("GET /until-cancelled", AUTHORIZATION);
      HANDLER_STARTED.get();
    }

    assertThat(CANCELLATION.get()).hasMessage("the client has disconnected");
  }

  private static Reply reportReservation() {
    // The other request needs the only permit for large requests.
    Ticket other = ADMISSION.openTicket(Priority.STATUS, "other", 0, null);
    ADMISSION.releaseTicket(other);
    boolean isReserved = !other.getReservation().tryReserve(1 << 20);
    other.getReservation().releaseBytes();
    return Reply.ofJson(json -> json.put("isReserved", isReserved));
  }

  @Test
  void aBlockingHandlersBodyReservesWorkingMemory() throws IOException {
    RawConnection connection =
        openConnection()
            .sendHead("POST /reserve-blocking", "Content-Length: 100000")
            .sendBytes(createBody(100_000));
    assertThat(connection.readResponse().parseJson().required("isReserved").asBoolean()).isTrue();
  }

  private static Reply waitForCancellation() {
    Cancellation.checkCurrent();
    HANDLER_STARTED.complete(true);
    CANCELLATION.complete(
        POLLING.waitForValue(
            "the request is cancelled",
            () -> catchThrowable(Cancellation::checkCurrent),
            Objects::nonNull));
    return Reply.ofBytes("text/plain", new byte[0]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void boundsDecompressedBody(String coding) throws IOException {
    String header = "Content-Encoding: " + coding;
    byte[] largest = createBody(MAX_BODY_BYTES);
    assertThat(post(compressContent(coding, largest), header).readResponse().body())
        .isEqualTo(largest);
    assertProblem(
        post(compressContent(coding, createBody(50_000_000)), header).readResponse(),
        413,
        "requestTooLarge");
    byte[] compressed = compressContent(coding, largest);
    assertProblem(
        post(Arrays.copyOf(compressed, compressed.length - 4), header).readResponse(),
        400,
        "invalidRequest");
  }

  @Test
  void refusesOversizedBodyFromHeadersAlone() throws IOException {
    assertProblem(
        openConnection()
            .sendHead("POST /echo", AUTHORIZATION, "Content-Length: 9000000000")
            .readResponse(),
        413,
        "requestTooLarge");
  }

  @Test
  void keepsConnectionUsableAfterDiscardingRefusedBody() throws IOException {
    RawConnection connection = post(createBody(20_000_000));
    assertProblem(connection.readResponse(), 413, "requestTooLarge");
    assertThat(connection.sendHead("GET /items/1", AUTHORIZATION).readResponse().status())
        .isEqualTo(200);
  }

  @Test
  void answersPipelinedRequestsInOrderAndClosesWhenAsked() throws IOException {
    String head = " HTTP/1.1\r\nHost: localhost\r\n" + AUTHORIZATION + "\r\n";
    String requests =
        "GET /items/1%s\r\nGET /unknown%s\r\nGET https://localhost/items/2%sConnection: close\r\n\r\n"
            .formatted(head, head, head);

    RawConnection connection = openConnection().sendBytes(requests.getBytes(UTF_8));

    assertThat(connection.readResponse().parseJson().get("id").asText()).isEqualTo("1");
    assertProblem(connection.readResponse(), 404, "notFound");
    assertThat(connection.readResponse().parseJson().get("id").asText()).isEqualTo("2");
    assertThatThrownBy(connection::readResponse).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @CsvSource({"50000, false", "500000, true"})
  void asynchronousHandlerLeavesTheEventLoopOnlyForALargeBody(int byteCount, boolean expectsWorker)
      throws IOException {
    byte[] body = Zstd.compress(createBody(byteCount));

    Response response =
        openConnection()
            .sendHead("POST /thread", "Content-Encoding: zstd", "Content-Length: " + body.length)
            .sendBytes(body)
            .readResponse();

    assertThat(response.parseJson().get("isWorker").asBoolean()).isEqualTo(expectsWorker);
    assertProblem(openConnection().sendHead("POST /thread").readResponse(), 400, "invalidRequest");
  }

  @Test
  void secondServerCannotShareThePort() {
    var binding =
        new HttpsServer.Binding(
            "127.0.0.1", port.getNumber(), certificate.certFile(), certificate.keyFile(), false);

    assertThatThrownBy(() ->
            new HttpsServer(
                binding,
                List.of(),
                new ExchangeContext(null, null, null, null, null, null, null, null, null, null)))
        .hasMessageContaining("Cannot serve HTTPS on 127.0.0.1:" + port.getNumber());
  }

  @Test
  void boundsChunkedBody() throws IOException {
    assertThat(postChunked(createBody(70_000)).readResponse().body()).isEqualTo(createBody(70_000));
    assertProblem(
        postChunked(createBody(MAX_BODY_BYTES + 1)).readResponse(), 413, "requestTooLarge");
  }

  @Test
  void sendsContinueOnlyToAdmittedRequest() throws IOException {
    String[] headers = {"Content-Length: 20", "Expect: 100-continue", AUTHORIZATION};
    assertProblem(
        openConnection().sendHead("POST /echo", headers[0], headers[1]).readResponse(),
        401,
        "unauthenticated");
    RawConnection admitted = openConnection().sendHead("POST /echo", headers);
    assertThat(admitted.readResponse().status()).isEqualTo(100);
    assertThat(admitted.sendBytes(createBody(20)).readResponse().status()).isEqualTo(200);
  }

  @Test
  void refusesMalformedRequestsWithProblemDocuments() throws IOException {
    Response nested = post("[".repeat(50_000).getBytes(UTF_8)).readResponse();
    assertProblem(nested, 400, "malformedJson");
    assertThat(nested.parseJson().get("detail").asText()).contains("nesting depth");
    assertProblem(
        post(new byte[] {'{', '"', (byte) 0xff, '"', ':', '1', '}'}).readResponse(),
        400,
        "malformedJson");
    assertProblem(post(new byte[0]).readResponse(), 400, "invalidRequest");
    assertProblem(
        post(createBody(20), "Content-Encoding: br").readResponse(), 415, "unsupportedEncoding");
    assertProblem(get("/items/%zz"), 400, "invalidRequest");
    assertProblem(get("/items/1?asOf=%zz"), 400, "invalidRequest");
    assertProblem(get("/items/%00"), 400, "invalidRequest");
    assertProblem(get("/items/" + "x".repeat(10_000)), 400, "invalidRequest");
    assertProblem(get("/unknown"), 404, "notFound");
    assertProblem(get("/echo"), 405, "methodNotAllowed");
    assertThat(get("/echo").headers()).containsEntry("allow", "POST");
  }

  @Test
  void decodesPathParameter() throws IOException {
    assertThat(get("/items/a%2Fb+c%20%C3%A9%25").parseJson().get("id").asText())
        .isEqualTo("a/b+c é%");
  }

  @Test
  void neverOffersRetryAfterWhenOutcomeIsUnknown() throws IOException {
    assertProblem(get("/timeout"), 504, "outcomeUnknown");
    Response failure = get("/bug");
    assertProblem(failure, 500, "internalError");
    assertThat(new String(failure.body(), UTF_8)).doesNotContain("private detail");
  }

  @ParameterizedTest
  @CsvSource({"admitted, 504, outcomeUnknown", "void, 503, unavailable"})
  void failureAfterACommitIsNeverReportedAsARefusal(
      String outcome, int expectedStatus, String expectedCode) throws IOException {
    assertProblem(
        openConnection()
            .sendHead("POST /writes/" + outcome, AUTHORIZATION, "Content-Length: 0")
            .readResponse(),
        expectedStatus,
        expectedCode);
  }

  @Test
  void storeFailureOfAnAsynchronousHandlerIsNeverReportedAsARefusal() throws IOException {
    assertProblem(
        openConnection().sendHead("POST /store", "Content-Length: 0").readResponse(),
        504,
        "outcomeUnknown");
  }

  /** Commits an entry on a node whose catalog has just failed, and then reads that catalog. */
  private static Reply writeAndLoseCatalog(Request request) {
    var receipt = new Receipt(1, 1, request.getPathIdentifier("outcome").equals("admitted"));
    var log =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                ReplicatedLog.class.getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, _, _) -> CompletableFuture.completedFuture(receipt));
    var replicas = new LocalReplicas(1);
    var cluster = new NodeCluster(new LogWriter(log, replicas, 0), null, replicas, null, _ -> {});
    cluster.submitProposal(new Proposal());
    long index = cluster.getCatalog().getPosition().index();
    return Reply.ofJson(json -> json.put("index", index));
  }

  @Test
  void refusesWhileNodeIsNotReady() throws IOException {
    isReady = false;
    RawConnection connection = post(createBody(20));
    assertProblem(connection.readResponse(), 503, "notReady");
    assertThatThrownBy(connection::readResponse).isInstanceOf(EOFException.class);
  }

  @Test
  void refusedAndAbandonedRequestsNeverExecute() throws Exception {
    int initialEchoCount = ECHO_COUNT.get();
    isAccepting = false;
    RawConnection abandoned = post(createBody(20));
    POLLING.waitUntil("a request is queued", () -> getOccupancy().queuedCount() == 1);
    abandoned.close();
    POLLING.waitUntil("the queue is empty", () -> getOccupancy().queuedCount() == 0);

    RawConnection expired = post(createBody(20));
    POLLING.waitUntil("a request is queued", () -> getOccupancy().queuedCount() == 1);
    advanceClock(Duration.ofSeconds(6));
    assertProblem(expired.readResponse(), 429, "queueFull");

    isAccepting = true;
    assertThat(post(createBody(20)).readResponse().status()).isEqualTo(200);
    assertThat(ECHO_COUNT).hasValue(initialEchoCount + 1);
  }

  @Test
  void abortsStalledUpload() throws Exception {
    RawConnection stalled =
        openConnection()
            .sendHead("POST /echo", AUTHORIZATION, "Content-Length: " + MAX_BODY_BYTES)
            .sendBytes(new byte[MAX_BODY_BYTES - 1]);
    POLLING.waitUntil("bytes are reserved", () -> getOccupancy().bytes() >= MAX_BODY_BYTES);
    waitUntilStalledTransferIsAborted();
    assertThat(post(createBody(MAX_BODY_BYTES)).readResponse().status()).isEqualTo(200);
    assertProblem(stalled.readResponse(), 408, "requestTimeout");
  }

  @Test
  void cutsOffStalledDownload() throws Exception {
    RawConnection stalled = openConnection().sendHead("GET /large", AUTHORIZATION);
    POLLING.waitUntil("bytes are reserved", () -> getOccupancy().bytes() > MAX_BODY_BYTES);
    waitUntilStalledTransferIsAborted();
    assertThat(post(createBody(20)).readResponse().status()).isEqualTo(200);
    assertThat(stalled.readResponse().status())
        .as("an executed request is never refused")
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {200_000, 300_000})
  void asynchronousHandlerReservesItsParsedBody(int byteCount) throws IOException {
    RawConnection connection =
        openConnection()
            .sendHead("POST /reserve", "Content-Length: " + byteCount)
            .sendBytes(createBody(byteCount));
    assertThat(connection.readResponse().parseJson().required("isReserved").asBoolean()).isTrue();
  }

  @Test
  void anUncachedCredentialIsNotReadOnTheEventLoop() throws IOException {
    isCached = false;

    assertThat(
            openConnection()
                .sendHead(
                    "POST /async/d",
                    "Authorization: Bearer "
                        + TOKENS.issueToken(new Principal(Credential.Kind.DEVICE, "d", 1)),
                    "Content-Length: 0")
                .readResponse()
                .status())
        .isEqualTo(200);
    assertThat(REVOCATION_READ_COUNT.get()).isOne();
    assertThat(isRevocationReadOnEventLoop).isFalse();
  }

  @Test
  void refusesRevokedTokenBeforeItsBody() throws IOException {
    isRevoked = true;
    RawConnection connection =
        openConnection()
            .sendHead(
                "POST /echo", AUTHORIZATION, "Transfer-Encoding: chunked", "Expect: 100-continue");
    assertProblem(connection.readResponse(), 401, "unauthenticated");
  }

  @Test
  void boundsTheNumberOfHeaderAndTrailerFields() throws IOException {
    String[] fields =
        Collections.nCopies(BoundedHeadersFactory.MAX_FIELD_COUNT, "a:").toArray(String[]::new);
    assertProblem(
        openConnection()
            .sendHead("GET /unknown", Arrays.copyOf(fields, fields.length - 1))
            .readResponse(),
        404,
        "notFound");
    assertProblem(
        openConnection().sendHead("GET /unknown", fields).readResponse(), 400, "invalidRequest");
    RawConnection connection =
        openConnection()
            .sendHead("POST /echo", AUTHORIZATION, "Transfer-Encoding: chunked")
            .sendBytes(("0\r\n" + "a:\r\n".repeat(fields.length + 1) + "\r\n").getBytes(UTF_8));
    assertThat(connection.readResponse().parseJson().get("detail").asText())
        .contains("header fields");
  }

  /** A download shows progress only when the kernel takes more of it. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void kernelTakesLittleOfAnUnreadReply() throws IOException {
    RawConnection unread = openConnection().sendHead("GET /medium", AUTHORIZATION);
    unread.awaitFirstByte();
    waitUntilStalledTransferIsAborted();
    assertThat(post(createBody(20)).readResponse().status()).isEqualTo(200);
    assertThat(unread.readResponse().body().length).isLessThan(1 << 20);
  }

  private static void waitUntilStalledTransferIsAborted() {
    POLLING.waitUntil(
        "its memory is free",
        () -> {
          advanceClock(Duration.ofSeconds(1));
          return getOccupancy().bytes() == 0;
        });
  }

  private RawConnection openConnection() throws IOException {
    connections.add(new RawConnection(certificate.createClientContext(), port.getNumber()));
    return connections.getLast();
  }

  private Response get(String target) throws IOException {
    return openConnection().sendHead("GET " + target, AUTHORIZATION).readResponse();
  }

  private RawConnection post(byte[] body, String... extraHeaders) throws IOException {
    Stream<String> headers =
        Stream.concat(
            Stream.of(AUTHORIZATION, "Content-Length: " + body.length), Stream.of(extraHeaders));
    return openConnection().sendHead("POST /echo", headers.toArray(String[]::new)).sendBytes(body);
  }

  private RawConnection postChunked(byte[] body) throws IOException {
    return openConnection()
        .sendHead("POST /echo", AUTHORIZATION, "Transfer-Encoding: chunked")
        .sendBytes("%x\r\n".formatted(body.length).getBytes(UTF_8))
        .sendBytes(body)
        .sendBytes("\r\n0\r\n\r\n".getBytes(UTF_8));
  }

  private static byte[] createBody(int length) {
    return ("{\"text\":\"" + "x".repeat(length - "{\"text\":\"\"}".length()) + "\"}")
        .getBytes(UTF_8);
  }

  private static byte[] compressContent(String coding, byte[] content) throws IOException {
    if (coding.equals("zstd")) {
      return Zstd.compress(content);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(content);
    }
    return output.toByteArray();
  }

  private static void assertProblem(Response response, int expectedStatus, String expectedCode)
      throws IOException {
    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(response.headers()).containsEntry("content-type", "application/problem+json");
    assertThat(response.parseJson().get("code").asText()).isEqualTo(expectedCode);
    assertThat(response.headers().containsKey("retry-after"))
        .isEqualTo(expectedStatus == 429 || expectedStatus == 503);
  }

  private static Admission.Occupancy getOccupancy() {
    return ADMISSION.getOccupancy(Priority.INTERACTIVE);
  }

  private static void advanceClock(Duration duration) {
    CLOCK_NANOS.addAndGet(duration.toNanos());
  }
}
