package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory at the path of a {@code voterRecordFile} fails its reads and writes for any user. */
class UnwritableVoterRecordTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));

  @TempDir Path directory;

  @Test
  void nodeRefusesToStart() throws Exception {
    try (var cluster = new TestCluster(directory, 1, 1)) {
      Path file = Files.createDirectory(cluster.getVoterRecordFile(0));

      assertThatThrownBy(() -> cluster.startNodes(0))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("voterRecordFile " + file);

      Files.delete(file);
      cluster.startAll();
      assertThat(file).isRegularFile();
    }
  }

  @Test
  void votersCommitButAddNoVoterUntilTheirRecordsAreWritten() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Path file = cluster.getVoterRecordFile(1);
      POLLING.waitUntil("a directory replaces the record", () -> tryReplaceWithDirectory(file));

      assertThatThrownBy(() -> cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3)))
          .hasMessageContaining("[n1] have not stored");
      assertThat(cluster.getLog(1).getStatus().voterRecordFailure()).contains(file.toString());
      assertThat(cluster.getLog(1).submitBarrier().join().index()).isPositive();

      Files.delete(file);
      POLLING.waitUntil(
          "the record is written",
          () -> cluster.getLog(1).getStatus().voterRecordFailure() == null);
      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3));
      assertThat(file).isRegularFile();
    }
  }

  /** Fails if the node writes the file concurrently. */
  private static boolean tryReplaceWithDirectory(Path file) {
    try {
      Files.deleteIfExists(file);
      Files.createDirectory(file);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
