package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createIncrement;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.testing.TestCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  @TempDir Path directory;

  @Test
  void votersAreAddedReplacedAndRemovedUnderLoad() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 3).startAll();
        Workload workload = new Workload(cluster.getLog(4))) {
      workload.waitForProgress();

      cluster.crashNodes(1);
      cluster.getLog(4).setVoters(cluster.getPeers(0, 2, 3));
      cluster.waitUntilHealthy();
      workload.waitForProgress();

      cluster.getLog(4).setVoters(cluster.getPeers(2, 3, 4));
      workload.waitForProgress();
      Map<String, Receipt> expected = workload.stopAndGetReceipts();
      TestCluster.waitUntil(
          "the removed voter sets its copy aside",
          () -> cluster.getLog(0).getStatus().retainedBytes() == 0);
      assertThat(cluster.findFile(0, "log_inprogress_.*"))
          .startsWith(cluster.getDirectory(0).resolve("removed"));
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);

      // Its configuration still names it as a voter, but it must not create a second log.
      cluster.crashNodes(0);
      cluster.startNodes(0);
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
      assertThat(cluster.getLog(0).getStatus().voters()).isEqualTo(cluster.getPeers(2, 3, 4));
    }
  }

  /**
   * Otherwise the follower has the voters of its discarded log until it appends the latest ones.
   */
  @Test
  void snapshotThatPrecedesAChangeOfVotersRevivesNoEarlierVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 6, 4).startAll()) {
      cluster.crashNodes(2);
      cluster.wipeDisk(2);
      cluster.getLog(0).submitBarrier().join();
      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3, 4));
      long snapshotIndex = cluster.getLog(0).submitBarrier().join().index();
      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3, 4, 5));
      for (int node : new int[] {0, 1, 3, 4, 5}) {
        Entries.truncateThrough(cluster.getLog(node), snapshotIndex);
      }

      cluster.startNodes(2);
      cluster.waitUntilHealthy();

      var configurations =
          (NavigableMap<?, ?>)
              TestCluster.readField(
                  cluster.getLog(2),
                  "voter",
                  "state",
                  "session",
                  "division",
                  "state",
                  "configurationManager",
                  "configurations");
      var atSnapshot = (RaftConfiguration) configurations.get(snapshotIndex);
      assertThat(atSnapshot).as("the configuration at the snapshot's index").isNotNull();
      assertThat(atSnapshot.getCurrentPeers()).hasSize(6);
    }
  }

  @Test
  void noChangeOfVotersPassesThroughOneOrTwo() throws Exception {
    try (TestCluster sole = new TestCluster(directory.resolve("sole"), 3, 1).startAll()) {
      assertThatThrownBy(() -> sole.getLog(1).setVoters(sole.getPeers(0, 1, 2)))
          .hasMessageContaining("one voter cannot change");
      assertThatThrownBy(() -> sole.getLog(1).setVoters(sole.getPeers(0, 1)))
          .hasMessageContaining("3 to 9");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorHistoryStopsTheSoleVoterAndStartsFromItsState(boolean hadTornEntry)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      cluster.configuredNodeCount = 1;
      cluster.startNodes(0);
      if (hadTornEntry) {
        cluster.getLog(0).submitBarrier().join();
        cluster.crashNodes(0);
        ReturningVoterTest.appendTornEntry(cluster, 0);
        cluster.startNodes(0);
      }
      long index = cluster.getLog(0).submit(createIncrement("cursor", 0)).join().index();
      LogState state = cluster.getLog(0).exportState(index);

      cluster.history = cluster.history.getSuccessor();
      cluster.voterCount = 3;
      cluster.configuredNodeCount = 3;
      cluster.initialState = null;
      cluster.startNodes(1, 2);
      cluster.waitUntilWaitingFor(0, "continues with historyId test.2");
      cluster.crashNodes(0);
      cluster.initialState = state;
      cluster.startNodes(0);
      cluster.waitUntilHealthy();
      cluster.crashNodes(0);

      assertThat(cluster.getLog(1).submit(createIncrement("cursor", 1)).join().admitted()).isTrue();
      assertThat(cluster.getDirectory(0).resolve("superseded/raft-1")).isNotEmptyDirectory();
    }
  }

  @Test
  void directoryOfAnotherHistoryIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1)) {
      cluster.startNodes(0);
      cluster.crashNodes(0);
      cluster.history = new HistoryId("other");

      assertThatThrownBy(() -> cluster.startNodes(0))
          .hasMessageContaining("holds history test, but this node's historyId is other");
    }
  }

  @Test
  void newClusterContinuesFromAnExportedState() throws Exception {
    LogState state;
    try (TestCluster original = new TestCluster(directory.resolve("original"), 1, 1).startAll()) {
      original.getLog(0).submit(createIncrement("cursor", 0)).join();
      LogEntry advance =
          new LogEntry(List.of(), List.of(), List.of(), null, null, Duration.ofDays(3));
      state = original.getLog(0).exportState(original.getLog(0).submit(advance).join().index());
    }
    assertThat(state.clockOffsetMicros()).isEqualTo(TimeUnit.DAYS.toMicros(3));
    try (TestCluster restored = new TestCluster(directory.resolve("restored"), 3, 3)) {
      restored.initialState = state;
      Receipt receipt = restored.startAll().getLog(1).submit(createIncrement("cursor", 1)).join();
      assertThat(receipt.admitted()).isTrue();
      assertThat(receipt.systemTimeMicros()).isGreaterThan(state.systemTimeMicros() + 1_000);
      assertThat(readTexts(restored.getLog(2), state.index() + 1))
          .containsExactly(Map.entry("cursor=1", receipt));
    }
  }

  @Test
  void nodeWithAnotherAuthoritysCertificateIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2, 1)) {
      cluster.configuredNodeCount = 1;
      cluster.startNodes(0);
      cluster.waitUntilHealthy();
      TlsFiles other = TestCluster.toTlsFiles(TestCertificate.create(directory.resolve("other")));
      cluster.tls = new TlsFiles(cluster.tls.caFile(), other.certFile(), other.keyFile());
      cluster.submitTimeout = Duration.ofMillis(500);
      cluster.startNodes(1);
      cluster.waitUntilWaitingFor(1, "unreachable voters: n0");
      assertThatThrownBy(() -> cluster.getLog(1).submitBarrier().join())
          .hasCauseInstanceOf(SubmitException.class);
    }
  }

  @Test
  void directoryOfAnotherNodeOrFormatIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1)) {
      Files.createDirectories(cluster.getDirectory(0));
      Files.writeString(
          cluster.getDirectory(0).resolve("identity"), "format 2, cluster test, node n0");
      assertThatThrownBy(() -> cluster.startNodes(0))
          .hasMessageContaining("names format 2")
          .hasMessageContaining("expected format 1");
    }
  }

  @Test
  void changeThatWouldLeaveNoReachableMajorityIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 5).startAll()) {
      cluster.crashNodes(3, 4);
      for (int node = 0; node < 3; node++) {
        ReplicatedLog log = cluster.getLog(node);
        TestCluster.waitUntil(
            "three voters report", () -> log.getStatus().clockSkews().size() == 3);
      }
      cluster.getLog(0).submitBarrier().join();

      assertThatThrownBy(() -> cluster.getLog(0).setVoters(cluster.getPeers(2, 3, 4)))
          .hasMessageContaining("no majority of the voters");

      assertThat(cluster.getLog(0).submitBarrier().join().admitted()).isTrue();
      assertThat(cluster.getLog(0).getStatus().voters()).hasSize(5);
    }
  }
}
