package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.getField;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.cluster.ClusterConditions;
import com.cireda.ledger.server.cluster.ReportExchange;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaException;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.testing.Polling;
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
  void logDoesNotGrowWhileItIsFull() throws Exception {
    try (var node = new TestNode()) {
      ReplicatedLog log = node.findComponent(ReplicatedLog.class);
      var exchange = node.findComponent(ReportExchange.class);
      getField(exchange, "fullEntryCount").setLong(exchange, 50);
      var replicas =
          (LocalReplicas) readField(node.findComponent(ReplicaSupervisor.class), "replicas");
      replicas
          .findPartition(0)
          .fail(new ReplicaException(ReplicaException.Reason.INCOMPATIBLE, "planted failure"));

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

      getField(exchange, "fullEntryCount").setLong(exchange, Long.MAX_VALUE);
      POLLING.waitUntil(
          "the node is ready", () -> node.send("GET", "/ready", null, null).status() == 200);
      POLLING.waitUntil("ticks resume", () -> log.getStatus().committedIndex() > maxIndex + 50);
    }
  }
}
