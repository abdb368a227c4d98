package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static com.cireda.ledger.log.node.ReturningVoterTest.assertNoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter restarts while the running voters are a bare majority. */
class OutageRestartTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void eachRemainingVoterRestartsWithItsOwnAnOldOrAnEmptyDisk(int voterCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, voterCount, voterCount).startAll()) {
      int majority = voterCount / 2 + 1;
      int[] lostNodes = IntStream.range(majority, voterCount).toArray();
      var expected = new HashMap<>(writeEntries(cluster.getLog(0), "before", 10));
      cluster.crashNodes(lostNodes);

      for (int node = 0; node < majority; node++) {
        for (String disk : List.of("own", "old", "empty")) {
          expected.putAll(writeEntries(cluster.getLog(node), disk + node + "-", 10));
          cluster.waitUntilWitnessed(node);
          cluster.crashNodes(node);
          switch (disk) {
            case "own" -> cluster.copyDisk(node);
            case "old" -> cluster.restoreDiskCopy(node);
            default -> cluster.wipeDisk(node);
          }
          cluster.startNodes(node);
          assertThat(readTexts(cluster.getLog(node), 1)).isEqualTo(expected);
        }
      }

      cluster.startNodes(lostNodes);
      cluster.waitUntilHealthy();
      cluster.crashNodes(0);
      assertThat(readTexts(cluster.getLog(majority), 1)).isEqualTo(expected);
    }
  }

  @Test
  void votersAreReplacedDuringAnOutage() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 6, 5).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      cluster.crashNodes(3, 4);
      cluster.waitUntilWitnessed(0);
      cluster.getLog(0).submitBarrier().join();

      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 5));
      cluster.crashNodes(0);
      cluster.startNodes(0);

      cluster.waitUntilHealthy();
      assertThat(readTexts(cluster.getLog(5), 1)).isEqualTo(expected);
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs SIGSTOP")
  void excludedVoterFormsAQuorumAfterTheLeaseIfTheWitnessIsLost() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        var paused = new NodeProcess(NodeProcess.class, List.of(), cluster.createConfig(0))) {
      cluster.startNodes(1, 2);
      cluster.waitUntilHealthy();
      TestCluster.waitUntil(
          "n0 has recovered",
          () -> cluster.listReplies(1).stream().filter(NodeStatus::getRecovered).count() == 3);
      paused.sendSignal("STOP");
      Map<String, Receipt> expected = writeEntries(cluster.getLog(1), "entry", 10);
      cluster.waitUntilWitnessed(1);

      cluster.crashNodes(2);
      paused.sendSignal("CONT");

      cluster.waitUntilWaitingFor(1, "lease to end");
      assertNoCommit(cluster.getLog(1));
      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  /** The witness could be partitioned, and later confirm a copy of the disk that lacks this run. */
  @Test
  void vouchedVoterKeepsAnExclusionWithoutALeaseUntilItsFileIsDeleted() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      cluster.crashNodes(0);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(2), "entry", 10);
      cluster.stopNode(1);
      cluster.crashNodes(2);
      cluster.startNodes(0, 1);
      for (int node = 0; node < 2; node++) {
        cluster.waitUntilWaitingFor(node, "to vouch");
        cluster.getLog(node).vouchForDisk();
      }
      Path file = cluster.getDirectory(1).resolve("exclusions");
      cluster.waitUntilWaitingFor(1, "delete " + file);
      assertNoCommit(cluster.getLog(0));

      Files.delete(file);

      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }
}
