package com.cireda.ledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String SECRET = "s".repeat(32);
  private static final String NODE =
      """
      {"id": "n1", "zone": "a", "host": "db1", "httpPort": 1, "logPort": 2, "peerPort": 3}\
      """;

  @TempDir Path directory;

  @Test
  void minimalFileGetsSafeDefaultsAndPathsRelativeToItself() throws IOException {
    NodeConfig config = NodeConfig.read(writeConfig("\"dataDir\": \"data\""));

    assertThat(config.bindHost()).isEqualTo("127.0.0.1");
    assertThat(config.simulatedClock()).isFalse();
    assertThat(config.dataDir()).isEqualTo(directory.resolve("data"));
    assertThat(config.tls().keyFile()).isEqualTo(directory.resolve("key.pem"));
    assertThat(config.toString()).doesNotContain(SECRET);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "dataDir": null            | dataDir is missing
          "adminToken": "short"      | adminToken must have at least 32 characters
          "initialVoters": ["n9"]    | initialVoters must be ids of initialNodes
          "partitionCount": 0        | partitionCount must be between 1 and 1024
          "partitionCont": 8         | partitionCont
          """)
  void invalidFieldIsNamed(String field, String expectedMessage) throws IOException {
    Path file = writeConfig(field);
    assertThatIOException()
        .isThrownBy(() -> NodeConfig.read(file))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"2048, 1024, 256", "2048, 128, 64", "2048, 65536, 2048", "512, 1024, 512"})
  void onlyTheDefaultBudgetIsLimitedByTheAvailableMemory(
      int configuredMiB, int totalMiB, int expectedMiB) throws IOException {
    Path file = writeConfig("\"memoryBudgetMiB\": " + configuredMiB);

    assertThat(NodeConfig.read(file, totalMiB).memoryBudgetMiB()).isEqualTo(expectedMiB);
  }

  /** {@code lastField} overrides an earlier field of the same name. */
  private Path writeConfig(String lastField) throws IOException {
    return Files.writeString(
        directory.resolve("node.json"),
        """
        {"node": %s, "initialNodes": [%s], "initialVoters": ["n1"], "dataDir": "d",
         "tls": {"caFile": "ca.pem", "certFile": "cert.pem", "keyFile": "key.pem"},
         "clusterSecret": "%s", "adminToken": "%s", %s}
        """
            .formatted(NODE, NODE, SECRET, SECRET, lastField));
  }
}
