package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.BEFORE_START)
class VoterRecordFileTest {
  @Test
  void failedWriteIsReportedAndPreventsTheNextStart(@TempDir Path directory) throws IOException {
    try (var cluster = new EmbeddedCluster(directory)) {
      cluster.configureCluster(3, "configure", "--partitions=2", "--memory-budget-mib=64");
      cluster.startNodes("n1", "n2", "n3");
      cluster.waitUntilHealthy();
      String leaderId = cluster.waitForStatus("n1", _ -> true).path("leaderId").asText();
      String nodeId = leaderId.equals("n1") ? "n2" : "n1";
      assertThat(readGauge(cluster, nodeId)).isZero();
      Path file = cluster.readConfig(nodeId).resolveVoterRecordFile();
      Files.delete(file);
      Files.createDirectory(file);

      cluster.stopNode(leaderId); // Each term is recorded.

      cluster.waitForStatus(
          nodeId,
          status ->
              status.path("ready").asBoolean()
                  && status.path("warnings").toString().contains("voterRecordFile " + file));
      EmbeddedCluster.POLLING.waitUntil("the gauge is set", () -> readGauge(cluster, nodeId) == 1);
      assertThatThrownBy(() -> cluster.restartNodes(nodeId))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("voterRecordFile " + file);
    }
  }

  private static double readGauge(EmbeddedCluster cluster, String nodeId) {
    try {
      return cluster.readGauge(nodeId, "cireda_voter_record_failing");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
