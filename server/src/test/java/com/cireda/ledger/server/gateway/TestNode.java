package com.cireda.ledger.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** One real node for all API tests. Every exchange is checked against the OpenAPI file. */
final class TestNode implements AutoCloseable {
  static final String ADMIN = "admin-token-".repeat(4);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  final OpenApi openApi = new OpenApi();
  final NodeConfig config;
  private final Path directory = Files.createTempDirectory("cireda-gateway");
  private final List<ReservedPort> ports =
      List.of(new ReservedPort(), new ReservedPort(), new ReservedPort());
  private Node node;
  private final HttpClient client;

  record Response(int status, HttpResponse<String> http, JsonNode json) {
    String getText(String pointer) {
      return json.requiredAt(pointer).asText();
    }

    /** Returns the field {@code name} of each element of the array at {@code pointer}. */
    List<String> listTexts(String pointer, String name) {
      return json.requiredAt(pointer).valueStream().map(item -> item.path(name).asText()).toList();
    }

    void assertProblem(int expectedStatus, String expectedCode) {
      assertThat(status + " " + json.path("code").asText())
          .as(http.body())
          .isEqualTo(expectedStatus + " " + expectedCode);
    }
  }

  /** Injects the node, which is started on first use and closed after the last test. */
  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == TestNode.class;
    }

    @Override
    public TestNode resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(TestNode.class);
    }
  }

  TestNode() throws Exception {
    this(UnaryOperator.identity());
  }

  TestNode(UnaryOperator<NodeConfig> configurer) throws Exception {
    TestCertificate certificate = TestCertificate.create(directory);
    NodeAddress address =
        new NodeAddress(
            "n1",
            "z1",
            "127.0.0.1",
            ports.get(0).getNumber(),
            ports.get(1).getNumber(),
            ports.get(2).getNumber());
    TlsFiles tls =
        new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile());
    config =
        configurer.apply(
            NodeConfig.withDefaults(
                    address,
                    directory.resolve("data"),
                    List.of(address),
                    List.of("n1"),
                    tls,
                    "cluster-secret-".repeat(4),
                    ADMIN)
                .withSetting("partitionCount", 4)
                .withSetting("simulatedClock", true));
    client = HttpClient.newBuilder().sslContext(certificate.createClientContext()).build();
    startNode();
  }

  /** Keeps the data and the ports for {@link #startNode}. */
  final void stopNode() {
    node.close();
  }

  /** Returns once the node is ready. */
  final void startNode() throws IOException {
    node = Node.start(config);
    new Polling(Duration.ofMillis(50), Duration.ofMinutes(2))
        .waitUntil("the node is ready", () -> send("GET", "/ready", null, null).status() == 200);
  }

  /** Sends a request that must succeed. */
  Response get(String uri, String token) {
    return requireOk(send("GET", uri, token, null));
  }

  /** Sends a request that must succeed. Single quotes in {@code json} stand for double quotes. */
  Response post(String uri, String token, String json) {
    return requireOk(tryPost(uri, token, json));
  }

  Response postWithKey(String uri, String token, String json, String idempotencyKey) {
    return requireOk(tryPostWithKey(uri, token, json, idempotencyKey));
  }

  Response tryPostWithKey(String uri, String token, String json, String idempotencyKey) {
    return sendUnchecked("POST", uri, token, json, "Idempotency-Key", idempotencyKey);
  }

  Response tryPost(String uri, String token, String json) {
    return send("POST", uri, token, json.replace('\'', '"'));
  }

  /** As {@link #post}, for a request that deliberately departs from the OpenAPI file. */
  Response postUnchecked(String uri, String token, String json) {
    return requireOk(sendUnchecked("POST", uri, token, json.replace('\'', '"')));
  }

  /** Starts a request whose body is sent only when {@code delay} has completed. */
  CompletableFuture<?> startDelayedPost(
      String uri, String token, String json, CompletableFuture<?> delay) {
    var body = HttpRequest.BodyPublishers.ofString(json);
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create(config.node().toUrl() + uri))
            .header("Authorization", "Bearer " + token)
            .POST(
                HttpRequest.BodyPublishers.fromPublisher(
                    subscriber -> {
                      var _ = delay.thenRun(() -> body.subscribe(subscriber));
                    },
                    body.contentLength()))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  Response send(String method, String uri, String token, String body) {
    Response response = sendUnchecked(method, uri, token, body);
    openApi.checkExchange(
        method, uri, body, response.status(), getContentType(response.http()), response.json());
    return response;
  }

  private static String getContentType(HttpResponse<String> response) {
    return response.headers().firstValue("Content-Type").orElse("").split(";", -1)[0];
  }

  Response sendUnchecked(String method, String uri, String token, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(config.node().toUrl() + uri))
            .timeout(Duration.ofMinutes(1))
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<String> response =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();

    JsonNode json =
        getContentType(response).endsWith("json")
            ? parseJson(response.body())
            : MAPPER.missingNode();

    return new Response(response.statusCode(), response, json);
  }

  String putSource(String sourceId, String kind) {
    String body = "{\"kind\": \"" + kind + "\", \"scope\": \"linked\"}";
    return requireOk(send("PUT", "/v1/sources/" + sourceId, ADMIN, body)).getText("/token");
  }

  String putDevice(String deviceId, String clinicianId) {
    return post(
            "/v1/devices",
            ADMIN,
            "{'deviceId': '%s', 'clinicianId': '%s'}".formatted(deviceId, clinicianId))
        .getText("/token");
  }

  String putUser(String userId, String role) {
    return post("/v1/users", ADMIN, "{'userId': '%s', 'role': '%s'}".formatted(userId, role))
        .getText("/token");
  }

  String getSystemTime() {
    return get("/v1/sources", ADMIN).getText("/asOf");
  }

  /** Returns the running node's component of {@code type}. */
  <T> T findComponent(Class<T> type) throws ReflectiveOperationException {
    return Iterables.filter((Iterable<?>) readField(node, "resources", "stack"), type)
        .iterator()
        .next();
  }

  static Object readField(Object owner, String... names) throws ReflectiveOperationException {
    Object value = owner;
    for (String name : names) {
      value = getField(value, name).get(value);
    }
    return value;
  }

  static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    client.shutdownNow();
    node.close();
    ports.forEach(ReservedPort::close);
    StoreDirectory.deleteRecursively(directory);
  }

  private static Response requireOk(Response response) {
    assertThat(response.status()).as(response.http().body()).isEqualTo(200);
    return response;
  }
}
