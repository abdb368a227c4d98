package com.cireda.ledger.cli.rules;

import com.cireda.ledger.cli.cluster.OperatorClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster that a command sends an administrator's requests to. */
final class ClusterOption {
  @Option(names = "--dir", paramLabel = "D", description = "Cluster directory.")
  private @Nullable Path directory;

  JsonNode sendRequest(String method, String path, Object body) throws IOException {
    try (var client = OperatorClient.connectExcept(getDirectory(), List.of())) {
      return client.sendRequest(method, path, body);
    }
  }

  JsonNode readResource(String path) throws IOException {
    return sendRequest("GET", path, new byte[0]);
  }

  private Path getDirectory() {
    if (directory == null) {
      throw new IllegalArgumentException("--dir is required");
    }
    return directory;
  }
}
