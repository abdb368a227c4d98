package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.testing.Executables;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/alerts.yaml, unchanged, in a real Prometheus. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class PrometheusTest {
  @TempDir Path directory;

  @Test
  void alertsFireForAnExpiringCertificateADeadNodeAndADeadCluster() throws Exception {
    Path prometheus = Executables.findOrSkipTest("prometheus");
    try (var port = new ReservedPort();
        var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      cluster.configureCluster(3, "configure", "--partitions=2", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2", "n3");
      cluster.waitUntilHealthy();
      new AdminClient(cluster.getTransport(), cluster.readConfig("n1").adminToken())
          .putSource("lab", Source.of("lab"));
      Path config = writeConfig(ClusterFile.read(cluster.getDirectory()));
      runPromtool(new byte[0], "check", "config", config.toString());
      runPromtool(
          cluster.getTransport().execute(Request.get("/metrics", null)).decodeBody(),
          "check",
          "metrics");

      String address = "127.0.0.1:" + port.getNumber();
      Process server =
          new ProcessBuilder(
                  prometheus.toString(),
                  "--config.file=" + config,
                  "--storage.tsdb.path=" + directory.resolve("series"),
                  "--web.listen-address=" + address)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("prometheus.log").toFile())
              .start();
      try {
        Path certificate = TestCertificate.create(directory, Duration.ofDays(5)).certFile();
        Files.write(
            cluster.readConfig("n1").tls().caFile(),
            Files.readAllBytes(certificate),
            StandardOpenOption.APPEND);
        assertThat(waitForAlert(address, "CiredaCertificateExpiring")).hasSize(1);
        waitForAlert(address, "CiredaNoOutsideCopy", "pending");
        cluster.stopNode("n3");
        assertThat(waitForAlert(address, "CiredaNodeDown"))
            .containsOnlyOnce("CiredaNodeDown")
            .doesNotContain("CiredaClusterDown");
        cluster.stopNode("n2");
        cluster.stopNode("n1");
        waitForAlert(address, "CiredaClusterDown");
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private Path writeConfig(ClusterFile cluster) throws IOException {
    return Files.writeString(
        directory.resolve("prometheus.yaml"),
        """
        global: {scrape_interval: 5s, evaluation_interval: 1s}
        rule_files: ['%s']
        scrape_configs:
          - {job_name: cireda, scheme: https, tls_config: {ca_file: '%s'}, static_configs: [{targets: %s}]}
        """
            .formatted(
                Path.of("../docs/alerts.yaml").toRealPath(),
                cluster.caFile(),
                cluster.nodes().stream()
                    .map(node -> "'" + node.url().getAuthority() + "'")
                    .toList()));
  }

  private static void runPromtool(byte[] input, String... arguments) throws Exception {
    var builder = new ProcessBuilder(arguments).redirectErrorStream(true);
    builder.command().addFirst(Executables.findOrSkipTest("promtool").toString());
    Process process = builder.start();
    try (var output = process.getOutputStream()) {
      output.write(input);
    }
    String report = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(report).isZero();
  }

  private static List<String> waitForAlert(String address, String name) {
    return waitForAlert(address, name, "firing");
  }

  /** Returns the names of the alerts in {@code state}, once {@code name} is among them. */
  private static List<String> waitForAlert(String address, String name, String state) {
    try (var client = HttpClient.newHttpClient()) {
      Supplier<List<String>> names =
          () ->
              client
                  .sendAsync(
                      HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/alerts"))
                          .build(),
                      HttpResponse.BodyHandlers.ofByteArray())
                  .thenApply(response ->
                      Json.decode(response.body(), JsonNode.class)
                          .at("/data/alerts")
                          .valueStream()
                          .filter(alert -> alert.path("state").asText().equals(state))
                          .map(alert -> alert.at("/labels/alertname").asText())
                          .toList())
                  .exceptionally(_ -> List.of())
                  .join();
      EmbeddedCluster.POLLING.waitUntil(name + " is " + state, () -> names.get().contains(name));
      return names.get();
    }
  }
}
