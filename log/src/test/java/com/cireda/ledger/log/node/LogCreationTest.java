package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static com.cireda.ledger.log.node.ReturningVoterTest.assertNoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Receipt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's directory is empty, as on a volume that is not mounted. */
class LogCreationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void votersWithARecordCreateNoSecondLogAndContinueOnTheirDisks(int voterCount) throws Exception {
    int[] voters = IntStream.range(0, voterCount).toArray();
    try (TestCluster cluster = new TestCluster(directory, voterCount, voterCount).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      cluster.waitUntilRecorded(0);
      cluster.crashNodes(voters);
      for (int voter : voters) {
        cluster.copyDisk(voter);
        cluster.wipeDisk(voter);
      }

      cluster.startNodes(voters);

      cluster.waitUntilWaitingFor(voterCount - 1, "voterRecordFile");
      assertNoCommit(cluster.getLog(0));
      cluster.crashNodes(voters);
      for (int voter : voters) {
        cluster.restoreDiskCopy(voter);
      }
      assertThat(readTexts(cluster.startAll().getLog(0), 1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void votersWithoutARecordWaitForALateNonVoter(int voterCount) throws Exception {
    int[] voters = IntStream.range(0, voterCount).toArray();
    try (TestCluster cluster = new TestCluster(directory, voterCount + 1, voterCount).startAll()) {
      cluster.waitUntilRecorded(voterCount);
      cluster.crashNodes(voterCount);
      cluster.crashNodes(voters);
      for (int voter : voters) {
        cluster.wipeDisk(voter);
        Files.delete(cluster.getVoterRecordFile(voter));
      }

      cluster.startNodes(voters);

      cluster.waitUntilWaitingFor(0, "[n" + voterCount + "], which may have");
      assertNoCommit(cluster.getLog(0));
      cluster.startNodes(voterCount);
      cluster.waitUntilWaitingFor(0, "the disks of log voters");
      assertNoCommit(cluster.getLog(0));
    }
  }
}
