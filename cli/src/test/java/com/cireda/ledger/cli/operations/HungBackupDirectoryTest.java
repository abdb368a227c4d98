package com.cireda.ledger.cli.operations;

import static com.cireda.ledger.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.common.JavaProcesses;
import com.cireda.ledger.client.transport.Request;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Blocks a node's lookups in its {@code backupDir}, as a hung network volume does. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class HungBackupDirectoryTest {
  @Test
  void aNodeStartsAndStops(@TempDir Path directory) throws Exception {
    Path trigger = Files.createFile(directory.resolve("trigger"));
    Map<String, String> environment =
        FaultInjector.createHangEnvironment(directory, "/.incomplete-", trigger);
    try (var cluster = new EmbeddedCluster(directory.resolve("cluster"))) {
      cluster.configureCluster(1, "configure", "--partitions=1", "--memory-budget-mib=64");
      var builder =
          JavaProcesses.createBuilder(
              List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"),
              List.of("node", "--config=" + cluster.getDirectory().resolve("n1/node.json")));
      builder.environment().putAll(environment);
      Process node =
          builder
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("node.log").toFile())
              .start();
      try {
        waitUntilBlocked(trigger);
        cluster.waitForStatus("n1", status -> status.path("ready").asBoolean());

        Files.delete(trigger);
        runCommand("cluster", "backup", "--dir", cluster.getDirectory(), "first").requireSuccess();

        Files.createFile(trigger);
        String adminToken = cluster.readConfig("n1").adminToken();
        cluster
            .getTransport()
            .execute(Request.of("PUT", "/v1/admin/backups/second", adminToken, Map.of()));
        waitUntilBlocked(trigger);
        node.destroy();

        assertThat(node.onExit()).as("the node's exit").succeedsWithin(Duration.ofMinutes(3));
        assertThat(node.exitValue()).isZero();
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private static void waitUntilBlocked(Path trigger) {
    EmbeddedCluster.POLLING.waitUntil("a lookup is blocked", () -> trigger.toFile().length() > 0);
  }
}
