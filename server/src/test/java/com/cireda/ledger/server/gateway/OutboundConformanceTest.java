package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Has other implementations check the webhooks and the Tasks. Each must also refuse a control. */
@Tag("slow")
@ExtendWith(TestNode.Resolver.class)
class OutboundConformanceTest {
  private static final String RESULT_PREFIX = "result: ";

  private final TestNode node;
  private final TestPatient patient;
  private final String startTime;

  @TempDir Path directory;

  /** Accepts a recommendation, and then corrects its evidence. */
  OutboundConformanceTest(TestNode node) {
    this.node = node;
    startTime = node.getSystemTime();
    patient = new TestPatient(node, "conformance-" + UUID.randomUUID());
    var tablet = new TestTablet(node, patient);
    String acceptance = patient.formatAcceptance(1, tablet.downloadPayload());
    tablet.sendSync(
        "{'actions': [{'note': 'Zoë: <b>*5 µg*</b>\\n\\u0007', "
            + acceptance.strip().substring(1)
            + "]}");
    patient.reportEgfr(2, 90);
    tablet.downloadPayload();
  }

  @Test
  void theReferenceLibraryVerifiesDeliveries() throws Exception {
    var deliveries = new CopyOnWriteArrayList<ObjectNode>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          ObjectNode delivery = JsonNodeFactory.instance.objectNode();
          delivery.put("body", new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          ObjectNode headers = delivery.putObject("headers");
          exchange
              .getRequestHeaders()
              .forEach(
                  (name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
          deliveries.add(delivery);
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    receiver.start();
    String settings =
        """
        {"url": "http://127.0.0.1:%d/", "since": "%s", "sourceId": "%s",
         "types": ["action.applied", "action.undermined"]}
        """
            .formatted(receiver.getAddress().getPort(), startTime, patient.labId);
    String path = "/v1/subscriptions/conformance";
    String secret = node.send("PUT", path, ADMIN, settings).getText("/secret");
    try {
      new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
          .waitUntil("two deliveries", () -> deliveries.size() >= 2);
    } finally {
      node.send("DELETE", path, ADMIN, null);
      receiver.stop(0);
    }
    ObjectNode first = deliveries.get(0).put("secret", secret);
    ObjectNode control =
        first.deepCopy().put("body", first.get("body").asText().replace("Zoë", "Zoe"));

    assertThat(
            runChecker(
                List.of("../web/run-npm", "run", "--silent", "verify-webhooks"),
                List.of(first, deliveries.get(1).put("secret", secret), control)))
        .containsExactly("valid", "valid", "invalid");
  }

  @Test
  void hapisValidatorAcceptsTasks() throws Exception {
    var tasks = new ArrayList<JsonNode>();
    node.putSource("unrelated-receiver", "clinic");
    for (String sourceId : List.of(patient.labId, "unrelated-receiver")) {
      String uri = "/v1/events?sourceId=" + sourceId + "&since=" + startTime;
      tasks.addAll(node.get(uri, ADMIN).json().findValues("task"));
    }
    assertThat(tasks)
        .map(task -> task.get("status").asText())
        .containsExactly("requested", "on-hold", "requested", "on-hold");
    tasks.add(tasks.getFirst().<ObjectNode>deepCopy().put("status", "waiting"));

    assertThat(
            runChecker(
                List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx1g",
                    "--class-path=" + System.getProperty("java.class.path"),
                    "src/test/programs/ValidateFhir.java"),
                tasks))
        .containsExactly("valid", "valid", "valid", "valid", "invalid");
  }

  /** Passes {@code command} a file with a line per input, and returns its result for each. */
  private List<String> runChecker(List<String> command, List<JsonNode> inputs)
      throws IOException, InterruptedException {
    var arguments = new ArrayList<>(command);
    arguments.add(
        Files.write(directory.resolve("inputs"), inputs.stream().map(JsonNode::toString).toList())
            .toString());
    Process checker = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    List<String> lines = checker.inputReader().lines().toList();
    lines.forEach(System.out::println);
    assertThat(checker.waitFor()).as("the exit status of %s", command.getLast()).isZero();
    return lines.stream()
        .filter(line -> line.startsWith(RESULT_PREFIX))
        .map(line -> line.substring(RESULT_PREFIX.length()))
        .toList();
  }
}
