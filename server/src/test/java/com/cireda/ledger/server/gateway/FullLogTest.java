package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.getField;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.cluster.ClusterConditions;
import com.cireda.ledger.server.cluster.ReportExchange;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Ticks fill the log of a real node, with a lowered limit, while a partition's store does not open.
 */
@Tag("slow")
class FullLogTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(2));

  @Test
  void fullLogDoesNotGrowUntilThePartitionHasItsReplicaAgain() throws Exception {
    try (var node = new TestNode()) {
      ReplicatedLog log = node.findComponent(ReplicatedLog.class);
      var exchange = node.findComponent(ReportExchange.class);
      getField(exchange, "fullEntryCount").setLong(exchange, 50);
      Path lockFile = node.config.dataDir().resolve("stores/partition-0/LOCK");
      Files.delete(lockFile);
      Files.createDirectory(lockFile);
      var replicas =
          (LocalReplicas) readField(node.findComponent(ReplicaSupervisor.class), "replicas");
      replicas.findPartition(0).fail(new IOException("planted failure"));

      POLLING.waitUntil(
          "the node reports the full log",
          () ->
              node.get("/v1/status", ADMIN)
                  .http()
                  .body()
                  .contains(ClusterConditions.FULL_LOG_REASON));

      long maxIndex = log.getStatus().committedIndex() + 10;
      for (int pollCount = 0; pollCount < 600; pollCount++) {
        assertThat(log.getStatus().committedIndex()).isLessThanOrEqualTo(maxIndex);
        Thread.sleep(100);
      }

      Files.delete(lockFile);
      POLLING.waitUntil(
          "the node is ready", () -> node.send("GET", "/ready", null, null).status() == 200);
      POLLING.waitUntil("ticks resume", () -> log.getStatus().committedIndex() > maxIndex + 50);
    }
  }
}
