package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.metrics.CertificateExpiry;
import com.cireda.ledger.testing.TestCertificate;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates, secrets and commands as docs/deployment.md describes them. */
@Order(SharedCluster.BEFORE_START)
class DeploymentTest {
  @TempDir Path directory;

  @Test
  void aNodeUsesSecretFilesAndRenewsTheOperatorsCertificate() throws Exception {
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      cluster.configureCluster(1, "configure", "--partitions=2", "--memory-budget-mib=64");
      NodeConfig config = cluster.readConfig("n1");
      Path nodeDirectory = cluster.getDirectory().resolve("n1");
      moveSecretsToFiles(nodeDirectory.resolve("node.json"));
      TestCertificate first = TestCertificate.create(directory.resolve("first"));
      Files.copy(first.certFile(), nodeDirectory.resolve("https-cert.pem"));
      Files.copy(first.keyFile(), nodeDirectory.resolve("https-key.pem"));
      cluster.startNodes("n1");
      registerAdmin(config, first);

      TestCertificate second = TestCertificate.create(directory.resolve("second"));
      Files.write(nodeDirectory.resolve("https-cert.pem"), Files.readAllBytes(second.certFile()));
      Thread.sleep(Duration.ofSeconds(3)); // The node reads the certificate without its key.
      registerAdmin(config, first);
      assertThat(new CertificateExpiry(config.tls()).listWarnings())
          .singleElement()
          .asString()
          .contains("https-cert.pem");
      Files.write(nodeDirectory.resolve("https-key.pem"), Files.readAllBytes(second.keyFile()));
      Path tokenFile = Files.writeString(directory.resolve("token"), registerAdmin(config, second));

      for (String command :
          List.of("rules show", "cluster backup nightly", "sign-in-link --user=ann")) {
        var arguments = new ArrayList<Object>(List.of(command.split(" ", -1)));
        arguments.addAll(
            List.of(
                "--url",
                config.node().toUrl(),
                "--ca-file",
                second.certFile(),
                "--token-file",
                tokenFile));
        assertThat(runCommand(arguments.toArray()).requireSuccess().output())
            .containsAnyOf("metformin-renal", "nightly", "#code=");
      }
    }
  }

  private static void moveSecretsToFiles(Path configFile) throws IOException {
    ObjectNode fields = Json.MAPPER.readValue(configFile.toFile(), ObjectNode.class);
    for (String name : List.of("clusterSecret", "adminToken")) {
      Files.writeString(configFile.resolveSibling(name), fields.remove(name).asText() + "\r\n");
      fields.put(name + "File", name);
    }
    Files.writeString(configFile, fields.toString());
  }

  /** Waits until the node serves {@code certificate}, and returns a personal token. */
  private static String registerAdmin(NodeConfig config, TestCertificate certificate)
      throws IOException {
    URI url = URI.create(config.node().toUrl());
    try (var client =
            HttpClient.newBuilder().sslContext(certificate.createClientContext()).build();
        var transport = new Transport(TransportOptions.of(List.of(url), certificate.certFile()))) {
      EmbeddedCluster.POLLING.waitUntil(
          "the node serves the certificate",
          () ->
              client
                  .sendAsync(
                      HttpRequest.newBuilder(url.resolve("/health")).build(),
                      HttpResponse.BodyHandlers.discarding())
                  .handle((_, failure) -> failure == null)
                  .join());
      return new AdminClient(transport, config.adminToken()).registerUser("ann", "admin");
    }
  }
}
