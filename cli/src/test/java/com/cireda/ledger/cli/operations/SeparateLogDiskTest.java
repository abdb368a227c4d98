package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class SeparateLogDiskTest {
  @Test
  void aNodeRestartsFromItsLogInLogDir(@TempDir Path directory, @TempDir Path logDir)
      throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(
          1, "configure", "--partitions=2", "--memory-budget-mib=64", "--set", "logDir=" + logDir);
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();

      cluster.restartNodes("n1");
      cluster.waitUntilHealthy();

      assertThat(logDir.resolve("n1")).isDirectoryRecursivelyContaining("glob:**/log_*");
    }
  }

  @Test
  void aRestoredNodeFindsItsLogUnderItsId(@TempDir Path directory, @TempDir Path logDir)
      throws IOException {
    String backup;
    try (var original = new RestorableCluster(directory)) {
      backup = original.createBackup();
    }
    try (var cluster = new EmbeddedCluster(directory.resolve("restored"))) {
      cluster.configureCluster(1, "restore", "--backup", backup, "--memory-budget-mib=64");
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
      cluster.stopNode("n1");
      Path logPath = cluster.readConfig("n1").dataDir().resolve("log");
      Files.move(logPath, logDir.resolve("n1"));
      File configFile = cluster.getDirectory().resolve("n1/node.json").toFile();
      Json.MAPPER.writeValue(
          configFile,
          Json.MAPPER.readValue(configFile, ObjectNode.class).put("logDir", logDir.toString()));

      cluster.startNodes("n1");

      assertThat(logPath.toRealPath()).isEqualTo(logDir.resolve("n1").toRealPath());
      cluster.waitUntilHealthy();
      cluster.stopNode("n1");
      Files.writeString(logPath.resolve("history"), "?");
      cluster.startNodes("n1");
      cluster.waitUntilHealthy();
    }
  }
}
