package com.cireda.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  @Test
  void aCopiedDirectoryUsesItsOwnCaFile(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("cluster.json"),
        """
        {"caFile": "%s", "adminToken": "token", "nodes": []}
        """
            .formatted(directory.resolve("original/ca.pem")));
    assertThat(Path.of(ClusterFile.read(directory).caFile()))
        .isEqualTo(directory.resolve("ca.pem"));
  }
}
