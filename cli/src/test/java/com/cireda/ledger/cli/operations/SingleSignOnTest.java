package com.cireda.ledger.cli.operations;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.web.BrowserRunner;
import com.cireda.ledger.testing.ReservedPort;
import com.cireda.ledger.testing.TestCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the browser tests of single sign-on, which start a real Keycloak. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class SingleSignOnTest {
  private static final String ARCHIVE =
      "org/keycloak/keycloak-quarkus-dist/26.7.3/keycloak-quarkus-dist-26.7.3.tar.gz";

  @Test
  void passesInChromium(@TempDir Path directory) throws Exception {
    try (var port = new ReservedPort();
        var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      TestCertificate.create(directory);
      Files.writeString(directory.resolve("client-secret"), "test-secret\n");
      Path settings =
          Files.writeString(
              directory.resolve("oidc.json"),
              """
              {"issuer": "https://127.0.0.1:%d/realms/hospital", "clientId": "cireda",
               "clientSecretFile": "client-secret", "caFile": "certificate.pem", "recheckSeconds": 1,
               "groups": {"admin": ["admins"], "steward": ["stewards"], "auditor": ["auditors"],
                          "scheduler": ["schedulers"], "clinician": ["clinicians"]}}
              """
                  .formatted(port.getNumber()));
      cluster.configureCluster(
          1, "configure", "--partitions=2", "--memory-budget-mib=64", "--set=oidcFile=" + settings);
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      BrowserRunner.runFile(
          "sso-browser",
          Map.of(
              "JAVA_HOME", System.getProperty("java.home"),
              "CIREDA_NODE_DIRECTORY", cluster.getDirectory().resolve("n1").toString(),
              "CIREDA_KEYCLOAK_ARCHIVE",
                  Path.of(System.getProperty("localRepository"), ARCHIVE).toString(),
              "CIREDA_KEYCLOAK_DIRECTORY", directory.toString(),
              "CIREDA_KEYCLOAK_PORT", Integer.toString(port.getNumber()),
              "NODE_EXTRA_CA_CERTS", TestCertificate.locateFiles(directory).certFile().toString()));
    }
  }
}
