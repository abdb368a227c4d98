package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.cluster.ChildProcesses;
import com.cireda.ledger.simulator.cluster.ClusterProcesses;
import com.cireda.ledger.simulator.run.TemporaryCluster;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Release 0.1.0 stores a huge chart and is killed during a change of its member. This build must
 * then give the same answers, on 1 GiB heaps.
 */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
@EnabledIfSystemProperty(named = "released.command", matches = ".+")
class ReleasedChartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Map<String, JsonNode> answersByPath = new LinkedHashMap<>();
  private TemporaryCluster cluster;
  private ClusterProcesses processes;
  private Transport transport;
  private RecordingClient client;
  private LopsidedFeed feed;

  @BeforeEach
  void startReleasedCluster() throws Exception {
    cluster = new TemporaryCluster(JavaProcesses::createBuilder);
    processes = new ClusterProcesses(JavaProcesses::createBuilder, cluster.getDirectory());
    ChildProcesses.runProcess(
        new ProcessBuilder(
            System.getProperty("released.command"),
            "cluster",
            "start",
            "--dir=" + cluster.getDirectory(),
            "--base-port=" + processes.reserveBasePort(),
            "--heap-mib=8192", // 0.1.0 reads a whole chart into its heap, and can exhaust 4 GiB.
            "--memory-budget-mib=512"));
    ClusterFile file = ClusterFile.read(cluster.getDirectory());
    transport = new Transport(file.toTransportOptions().withTimeouts(TIMEOUT, TIMEOUT));
    client = new RecordingClient(transport, file, new Random(1));
    feed = new LopsidedFeed(client, "scale", "clinic");
  }

  @AfterEach
  void stopCluster() throws IOException {
    transport.close();
    cluster.close();
    processes.close();
  }

  @Test
  void millionReadings() throws Exception {
    LopsidedFeed.Tablet tablet = upgradeMillionReadings();

    assertThat(tablet.uploadActions(1, "")).isIn("applied", "superseded");
    feed.sendRows(1, _ -> feed.createRetraction("a", "w0-0", 2)).requireBody();
    assertThat(
            readResource("facts?limit=1", client.getNodes().getFirst())
                .at("/facts/0/recordId")
                .asText())
        .isEqualTo("w0-2");
    assertNoNodeExited();
  }

  private LopsidedFeed.Tablet upgradeMillionReadings() throws Exception {
    feed.enrollMember("a", "First");
    for (int batch = 0; batch < 100; batch++) {
      String prefix = "w" + batch + "-";
      feed.sendRows(10_000, index -> feed.createWeight("a", prefix + index, 1, "")).requireBody();
    }
    // The warning's evidence and this retraction follow all readings.
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    feed.sendRows(1, _ -> feed.createRetraction("a", "w0-1", 2)).requireBody();

    upgradeAndCompareAnswers(
        "facts?limit=3", "facts?history=true&cursor=999990", "recommendations");

    JsonNode page =
        readResource("facts?history=true&cursor=200000&limit=1", client.getNodes().getFirst());
    String next = page.required("next").asText().replaceFirst(".*/", "");
    assertThat(readResource(next, client.getNodes().getLast()).at("/facts/0/recordId").asText())
        .isEqualTo("w20-0");
    return tablet;
  }

  @Test
  void redeliveredBatch() throws Exception {
    feed.enrollMember("a", "First");
    String display = "d".repeat(1400);
    for (int copy = 0; copy < 35; copy++) {
      feed.sendRows(10_000, index -> feed.createWeight("a", "w" + index, 1, display)).requireBody();
    }

    upgradeAndCompareAnswers("facts?history=true&cursor=9990", "recommendations");

    assertNoNodeExited();
  }

  private void upgradeAndCompareAnswers(String... resources) throws Exception {
    feed.enrollMember("a", "Second");
    for (String resource : resources) {
      String asOf = client.read("/v1/sources").requireBody().required("asOf").asText();
      String path = resource + (resource.contains("?") ? "&" : "?") + "asOf=" + asOf;
      answersByPath.put(path, readResource(path, client.getNodes().getFirst()));
    }
    for (String nodeId : processes.findProcesses().keySet()) {
      processes.killNode(nodeId);
    }

    long startNanos = System.nanoTime();
    processes.startNodes(List.of("--heap-mib=1024", "--timeout=600"));
    printDuration("start", startNanos);

    for (ClusterFile.Node node : client.getNodes()) {
      answersByPath.forEach((path, expected) -> {
        long readNanos = System.nanoTime();
        assertContains(readResource(path, node), expected);
        printDuration(path, readNanos);
      });
    }
  }

  /** Unlike {@link RecordingClient#send}, lets each attempt finish. */
  private JsonNode readResource(String resource, ClusterFile.Node node) {
    return new Polling(Duration.ofSeconds(1), TIMEOUT)
        .waitForValue(
            node.id() + " answers " + resource,
            () -> transport.sendOnce(feed.createRead("a", resource), node.url()).join(),
            attempt -> attempt.reply() != null && attempt.reply().status() == 200)
        .reply()
        .parseBody(JsonNode.class);
  }

  /** A later release may add fields. */
  private static void assertContains(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry((name, value) -> assertContains(actual.path(name), value));
    } else if (expected.isArray()) {
      assertThat(actual).hasSameSizeAs(expected);
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.get(index), expected.get(index));
      }
    } else {
      assertThat(actual).isEqualTo(expected);
    }
  }

  private void assertNoNodeExited() throws IOException {
    assertThat(processes.findProcesses()).hasSize(3);
    cluster.deleteOnClose();
  }

  private static void printDuration(String step, long startNanos) {
    System.out.printf("%s: %d ms%n", step, (System.nanoTime() - startNanos) / 1_000_000);
  }
}
