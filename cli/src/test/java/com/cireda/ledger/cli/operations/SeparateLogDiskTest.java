package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.io.IOException;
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
}
