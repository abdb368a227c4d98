package com.cireda.ledger.cli.feed;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.RunningCluster;
import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.cli.operations.SharedNode;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One test's source on a shared cluster. In input texts, {@code @} becomes the source's id. */
final class FeedFixture implements BeforeEachCallback, AfterEachCallback {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  final String sourceId = "feed" + TEST_COUNT.incrementAndGet() + "s";
  RunningCluster cluster;
  AdminClient admin;
  Transport transport;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    cluster =
        context.getTags().contains(EndToEnd.TAG)
            ? SharedCluster.getRunning(context)
            : SharedNode.getRunning(context);
    ClusterFile clusterFile = cluster.readClusterFile();
    transport = new Transport(clusterFile.toTransportOptions());
    admin = new AdminClient(transport, clusterFile.adminToken());
  }

  /** A source that an import created has scope all, and would make other tests' members stale. */
  @Override
  public void afterEach(ExtensionContext context) {
    admin
        .findSource(sourceId)
        .ifPresent(
            source -> admin.putSource(sourceId, new Source(source.kind(), null, "linked", null)));
    transport.close();
  }

  /** Requires a test that is {@link EndToEnd}. */
  SharedCluster getProcesses() {
    return (SharedCluster) cluster;
  }

  /** Returns the source's token. */
  String createSource(String kind) {
    return admin.putSource(sourceId, new Source(kind, null, "linked", "UTC"));
  }

  Object[] createArguments(String command, Object... arguments) {
    return Stream.of(
            command.split(" "),
            new Object[] {"--dir", cluster.getDirectory(), "--source", sourceId},
            arguments)
        .flatMap(Arrays::stream)
        .toArray();
  }

  ProcessBuilder createProcess(String heapOption, String command, Object... arguments)
      throws IOException {
    return JavaProcesses.createBuilder(
        List.of(heapOption),
        Stream.of(createArguments(command, arguments)).map(String::valueOf).toList());
  }

  /** Creates the source as a clinic in UTC, unless the test has. */
  CommandResult runCommand(String command, Object... arguments) {
    if (admin.findSource(sourceId).isEmpty()) {
      createSource("clinic");
    }
    return CommandResult.runCommand(createArguments(command, arguments));
  }

  Path writeFile(String name, String text) throws IOException {
    return Files.writeString(
        Files.createDirectories(cluster.getDirectory().resolve(sourceId)).resolve(name),
        text.replace("@", sourceId));
  }

  CommandResult importText(String name, String text) throws IOException {
    return runCommand("import", "--enroll", writeFile(name, text));
  }

  JsonNode readJson(String path) {
    return admin.get(path.replace("@", sourceId));
  }

  List<JsonNode> readFacts(String memberId) {
    return admin.getAllPages(
        Request.formatPath("/v1/members/%s/facts", memberId.replace("@", sourceId)), "facts");
  }

  List<String> readFactField(String memberId, String field) {
    return readFacts(memberId).stream().map(fact -> fact.path(field).asText()).toList();
  }

  /** Recomputation is asynchronous, so this waits until the member is no longer pending. */
  JsonNode awaitAdvice(String memberId) {
    return new Polling(Duration.ofMillis(20), Duration.ofMinutes(2))
        .waitForValue(
            "the member is recomputed",
            () -> readJson("/v1/members/" + memberId + "/recommendations"),
            advice -> !advice.toString().contains("pendingRecompute"));
  }

  static JsonNode findByRule(JsonNode list, String ruleId) {
    return list.valueStream()
        .filter(item -> item.path("ruleId").asText().equals(ruleId))
        .findFirst()
        .orElse(Json.MAPPER.missingNode());
  }

  String readWatermark() {
    return admin.getAllPages("/v1/sources", "sources").stream()
        .filter(source -> source.path("sourceId").asText().equals(sourceId))
        .findFirst()
        .orElseThrow()
        .path("watermark")
        .asText("none");
  }

  List<JsonNode> readQuarantine() {
    return admin.getAllPages("/v1/sources/" + sourceId + "/quarantine", "items");
  }

  static String createMessage(String type, int minute, String segments) {
    return "MSH|^~\\&|APP||||2026030510%02d||%s|%1$d|P|2.5.1\r%s\r"
        .formatted(minute, type, segments);
  }
}
