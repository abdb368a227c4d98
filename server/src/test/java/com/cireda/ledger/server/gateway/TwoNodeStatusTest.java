package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.node.Node;
import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status of n2 in an in-process cluster of two nodes whose sole voter is n1. */
class TwoNodeStatusTest {
  private static final String SECRET = "cluster-secret-".repeat(4);
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(2));

  private final List<ReservedPort> ports = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  @TempDir private Path directory;
  private List<NodeAddress> addresses;
  private TestCertificate certificate;
  private HttpClient client;
  private int deadNodeTimeoutSeconds = 300;

  @BeforeEach
  void startVoter() throws Exception {
    addresses = List.of(reserveAddress("n1"), reserveAddress("n2"));
    certificate = TestCertificate.create(directory);
    client = HttpClient.newBuilder().sslContext(certificate.createClientContext()).build();
    startNode(addresses.getFirst(), SECRET);
  }

  @AfterEach
  void stopNodes() throws IOException {
    client.shutdownNow();
    for (Node node : nodes.reversed()) {
      node.close();
    }
    ports.forEach(ReservedPort::close);
  }

  @Test
  void nodeReportsThatItsClusterSecretDiffers() throws Exception {
    startNode(addresses.getLast(), "other-" + SECRET);

    String status = waitForStatus(body -> isReady(body) || body.contains("clusterSecret"));

    assertThat(status).contains("clusterSecret");
    assertThat(isReady(status)).isFalse();
  }

  @Test
  void currentSecretServesAfterBothNodesRestartWithDifferentOnes() throws Exception {
    startNode(addresses.getLast(), SECRET);
    String token = registerUser();
    nodes.removeLast().close();
    nodes.removeLast().close();

    startNode(addresses.getLast(), SECRET);
    startNode(addresses.getFirst(), "other-" + SECRET);

    var _ = waitForStatus(TwoNodeStatusTest::isReady);
    waitForResponse(createRequest("/v1/sources", token), 200);
    HttpRequest.Builder voterStatus =
        createRequest("/", ADMIN).uri(URI.create(addresses.getFirst().toUrl() + "/v1/status"));
    String status =
        POLLING.waitForValue(
            "n1 has started",
            () -> sendRequest(voterStatus).body(),
            body -> isReady(body) || body.contains("clusterSecret"));
    assertThat(isReady(status)).isFalse();
  }

  @Test
  void userReadsTheStatusWhileTheLogCommitsAndNoNodeIsReady() throws Exception {
    startNode(addresses.getLast(), SECRET);
    String token = registerUser();
    nodes.removeLast().close();
    nodes.removeLast().close();
    // A store that another program has opened waits for a scrub, which needs n2.
    Files.writeString(directory.resolve("n1/stores/partition-0/opened"), "OPTIONS-0");

    startNode(addresses.getFirst(), SECRET);

    URI url = URI.create(addresses.getFirst().toUrl() + "/v1/status");
    assertThat(isReady(waitForResponse(createRequest("/", token).uri(url), 200))).isFalse();
  }

  @Test
  void nodeWithoutAQuorumGivesItsDiagnosisOnlyToTheAdminToken() throws Exception {
    startNode(addresses.getLast(), SECRET);
    String token = registerUser();
    nodes.removeFirst().close();

    HttpResponse<String> response = sendRequest(createRequest("/v1/status", token));

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(TestNode.parseJson(response.body()).fieldNames())
        .toIterable()
        .containsOnly("type", "title", "status", "code", "detail");
    assertThat(response.body()).contains("adminToken").doesNotContain("n1", "n2");
    assertThat(waitForResponse(createRequest("/v1/status", ADMIN), 200)).contains("waitingFor");
  }

  @Test
  void nodeWithoutACatalogGivesItsStatusToAUserUntilTheRevocation() throws Exception {
    startNode(addresses.getLast(), SECRET);
    String token = registerUser();
    nodes.removeLast().close();
    Path lockFile = directory.resolve("n2/stores/catalog/LOCK");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);
    startNode(addresses.getLast(), SECRET);

    assertThat(isReady(waitForResponse(createRequest("/v1/status", token), 200))).isFalse();

    waitForResponse(
        createRequest("/", ADMIN)
            .uri(URI.create(addresses.getFirst().toUrl() + "/v1/credentials/revocations"))
            .POST(HttpRequest.BodyPublishers.ofString("{\"kind\": \"user\", \"id\": \"ann\"}")),
        200);
    assertThat(sendRequest(createRequest("/v1/status", token)).statusCode()).isNotEqualTo(200);
    waitForResponse(createRequest("/v1/status", token), 401);
  }

  @Test
  void voterStoresThatANodeIsDeadUntilItReplies() throws Exception {
    nodes.removeLast().close();
    deadNodeTimeoutSeconds = 1;
    startNode(addresses.getFirst(), SECRET);
    startNode(addresses.getLast(), SECRET);
    var _ = waitForStatus(TwoNodeStatusTest::isReady);
    waitUntilDeadNodesAre("");

    nodes.removeLast().close();
    waitUntilDeadNodesAre("n2");

    startNode(addresses.getLast(), SECRET);
    waitUntilDeadNodesAre("");
  }

  private void waitUntilDeadNodesAre(String expected) {
    Path file = directory.resolve("n1/log/dead-nodes");
    var _ =
        POLLING.waitForValue(
            "n1 has stored the dead nodes '" + expected + "'",
            () -> assertDoesNotThrow(() -> ChecksummedFile.readFile(file).getText()),
            expected::equals);
  }

  private String registerUser() {
    var _ = waitForStatus(TwoNodeStatusTest::isReady);
    var user = HttpRequest.BodyPublishers.ofString("{\"userId\": \"ann\", \"role\": \"admin\"}");
    return TestNode.parseJson(sendRequest(createRequest("/v1/users", ADMIN).POST(user)).body())
        .required("token")
        .asText();
  }

  private String waitForResponse(HttpRequest.Builder request, int statusCode) {
    return POLLING
        .waitForValue(
            "the status code is " + statusCode,
            () -> sendRequest(request),
            response -> response.statusCode() == statusCode)
        .body();
  }

  private static boolean isReady(String status) {
    return TestNode.parseJson(status).path("ready").asBoolean();
  }

  private String waitForStatus(Predicate<String> condition) {
    try {
      return POLLING.waitForValue(
          "n2 has started",
          () -> sendRequest(createRequest("/v1/status", ADMIN)).body(),
          condition);
    } catch (AssertionError e) {
      // KnownIssue would accept an AssertionError as the expected failure.
      throw new IllegalStateException("n2 did not start", e);
    }
  }

  private HttpRequest.Builder createRequest(String path, String token) {
    return HttpRequest.newBuilder(URI.create(addresses.getLast().toUrl() + path))
        .timeout(Duration.ofMinutes(1))
        .header("Authorization", "Bearer " + token);
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private void startNode(NodeAddress address, String secret) throws Exception {
    var tls = new TlsFiles(certificate.certFile(), certificate.certFile(), certificate.keyFile());
    nodes.add(
        Node.start(
            NodeConfig.withDefaults(
                    address,
                    directory.resolve(address.id()),
                    addresses,
                    List.of("n1"),
                    tls,
                    secret,
                    ADMIN)
                .withSetting("partitionCount", 1)
                .withSetting("deadNodeTimeoutSeconds", deadNodeTimeoutSeconds)
                .withSetting("historyId", new UUID(1, 1).toString())));
  }

  private NodeAddress reserveAddress(String nodeId) throws IOException {
    return new NodeAddress(nodeId, "z1", "127.0.0.1", reservePort(), reservePort(), reservePort());
  }

  private int reservePort() throws IOException {
    ports.add(new ReservedPort());
    return ports.getLast().getNumber();
  }
}
