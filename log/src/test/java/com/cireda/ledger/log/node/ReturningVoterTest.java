package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createIncrement;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.truncateThrough;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.log.Health;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Update;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturningVoterTest {
  /** Several election timeouts: long enough for an ungated voter to elect a leader. */
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(1_500);

  @TempDir Path directory;

  @Test
  void oldDiskCannotFormAQuorumWhileTheCompleteCopyIsDown() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      copyDiskDuringRestart(cluster, 1);
      cluster.crashNodes(2);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "on 0 and 1 only-", 500);
      cluster.crashNodes(0, 1);
      cluster.restoreDiskCopy(1);
      cluster.startNodes(1, 2);

      cluster.waitUntilWaitingFor(1, "a reply from log voters [n0]");
      assertNoCommit(cluster.getLog(1));

      cluster.startNodes(0);
      for (int node = 0; node < 3; node++) {
        assertThat(readTexts(cluster.getLog(node), 1)).isEqualTo(expected);
      }
    }
  }

  /** Ratis elects a sole voter without a request, so the vote gate never sees that election. */
  @Test
  void oldDiskOfAFormerSoleVoterNeitherLeadsNorRemovesTheOthers() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      cluster.configuredNodeCount = 1;
      // Each start raises the term, until it is beyond that of the three voters.
      for (int start = 0; start < 4; start++) {
        cluster.startNodes(0);
        cluster.waitUntilHealthy();
        cluster.crashNodes(0);
      }
      cluster.copyDisk(0);
      cluster.wipeDisk(0);
      Files.delete(cluster.getVoterRecordFile(0));
      cluster.voterCount = 3;
      cluster.configuredNodeCount = 3;
      Map<String, Receipt> expected = writeEntries(cluster.startAll().getLog(0), "entry", 50);
      cluster.crashNodes(0, 1, 2);

      cluster.restoreDiskCopy(0);
      cluster.startNodes(0);
      assertNoCommit(cluster.getLog(0));

      cluster.startNodes(1, 2);
      for (int node = 0; node < 3; node++) {
        assertThat(readTexts(cluster.getLog(node), 1)).isEqualTo(expected);
      }
    }
  }

  @Test
  void restartedVoterWaitsBesideADeadOneUntilAnOperatorVouches() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(0, 1);
      cluster.startNodes(1);
      cluster.waitUntilWaitingFor(1, "vouch");
      assertNoCommit(cluster.getLog(2));
      cluster.getLog(1).vouchForDisk();
      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  @Test
  void gracefullyStoppedVoterRestartsBesideADeadOneAlsoFromAnOlderStop() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      cluster.crashNodes(0);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(2), "entry", 50);
      cluster.stopNode(1);
      cluster.copyDisk(1);

      cluster.startNodes(1);
      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
      Map<String, Receipt> later = writeEntries(cluster.getLog(2), "later", 50);

      cluster.stopNode(1);
      cluster.restoreDiskCopy(1);
      cluster.startNodes(1);
      assertThat(readTexts(cluster.getLog(1), 1))
          .containsAllEntriesOf(expected)
          .containsAllEntriesOf(later);
    }
  }

  @Test
  void gracefullyStoppedVoterRejoinsTheLeaderIfTheThirdDiesMeanwhile() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      Map<String, Receipt> expected = writeEntries(cluster.getLog(follower), "entry", 50);
      cluster.stopNode(follower);
      cluster.crashNodes((leader + 2) % 3);

      cluster.startNodes(follower);

      assertThat(readTexts(cluster.getLog(follower), 1)).isEqualTo(expected);
    }
  }

  @Test
  void vouchWaitsWhileTheWitnessCouldConfirmACopyOfTheDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      cluster.crashNodes(0);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(2), "entry", 50);
      TestCluster.waitUntil(
          "n1 misses n0",
          () -> cluster.getLog(1).getMonitor().getHealth("n0") == Health.UNRESPONSIVE);
      cluster.stopNode(1);
      cluster.crashNodes(2);
      cluster.startNodes(0, 1);
      for (int node = 0; node < 2; node++) {
        cluster.waitUntilWaitingFor(node, "to vouch");
        cluster.getLog(node).vouchForDisk();
      }

      assertNoCommit(cluster.getLog(0));
      cluster.waitUntilWaitingFor(1, "witnessed that this node excludes [n0]");

      cluster.startNodes(2);
      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  @Tag("slow")
  void voterThatStoppedBesideADeadOneRejoinsAfterTheLease(int deadSeconds) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      var expected = new HashMap<>(writeEntries(cluster.getLog(2), "entry", 50));
      cluster.crashNodes(0);
      if (deadSeconds > 0) {
        expected.putAll(writeEntries(cluster.getLog(2), "not on n0-", 50));
        Thread.sleep(Duration.ofSeconds(deadSeconds));
      }
      cluster.stopNode(1);
      Thread.sleep(Duration.ofSeconds(46));

      cluster.startNodes(1);

      assertThat(readTexts(cluster.getLog(1), 1)).isEqualTo(expected);
    }
  }

  @Test
  void voterThatCatchesUpElectsTheCompleteLogAfterTheLeadersLoss() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      int leader = cluster.findLeader();
      int returning = (leader + 1) % 3;
      cluster.crashNodes(returning);
      LogEntry filler = Entries.createEntry(Entries.createFiller(1 << 20));
      IntStream.range(0, 80).forEach(_ -> cluster.getLog(leader).submit(filler).join());
      cluster.startNodes(returning);
      cluster.waitUntilWaitingFor(returning, "log to catch up");
      Receipt acknowledged = cluster.getLog(leader).submitBarrier().join();

      cluster.crashNodes(leader);

      assertThat(cluster.getLog(returning).submitBarrier().join().index())
          .isGreaterThan(acknowledged.index());
    }
  }

  /** Stock Ratis never catches these up, because the leader's match index only rises. */
  @Test
  void sittingLeaderCatchesUpAnOldAnEmptyAndACorruptDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      cluster.crashNodes(follower);
      cluster.copyDisk(follower);
      cluster.startNodes(follower);
      long truncatedIndex =
          cluster.getLog(leader).submit(createIncrement("cursor", 0)).join().index();
      Map<String, Receipt> expected = writeEntries(cluster.getLog(leader), "entry", 200);
      cluster.waitUntilHealthy();

      cluster.crashNodes(follower);
      cluster.restoreDiskCopy(follower);
      cluster.startNodes(follower);
      cluster.waitUntilHealthy();

      truncateThrough(cluster.getLog(leader), truncatedIndex);
      cluster.crashNodes(follower);
      cluster.wipeDisk(follower);
      cluster.startNodes(follower);
      cluster.waitUntilHealthy();

      cluster.crashNodes(follower);
      overwriteByte(cluster.findFile(follower, "snapshot\\.\\d+_\\d+"), 3);
      cluster.startNodes(follower);
      cluster.waitUntilHealthy();
      assertThat(cluster.getDirectory(follower).resolve("damaged")).isDirectory();

      cluster.crashNodes((leader + 2) % 3);
      transferLeadershipUntil(
          () -> cluster.getLog(follower).getStatus().role() == LogStatus.Role.LEADER,
          cluster.getLog(leader));
      assertThat(readTexts(cluster.getLog(follower), truncatedIndex + 1)).isEqualTo(expected);
      assertThat(cluster.getLog(follower).submit(createIncrement("cursor", 1)).join().admitted())
          .isTrue();
    }
  }

  @Test
  void emptyDiskReceivesASnapshotOfSeveralChunks() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      List<Update> updates =
          IntStream.range(0, 30_000)
              .<Update>mapToObj(i -> new Update.ToValue("%0100d".formatted(i), 1))
              .toList();
      long index =
          cluster
              .getLog(0)
              .submit(new LogEntry(List.of(), updates, List.of(), null))
              .join()
              .index();
      truncateThrough(cluster.getLog(0), index);
      truncateThrough(cluster.getLog(1), index);
      cluster.crashNodes(2);
      cluster.wipeDisk(2);

      cluster.startNodes(2);

      cluster.waitUntilHealthy();
      assertThat(Files.size(cluster.findFile(2, "snapshot\\.\\d+_\\d+"))).isGreaterThan(2 << 20);
      assertThat(cluster.getLog(2).exportState(index).registers().size()).isEqualTo(updates.size());
    }
  }

  /** Stock Ratis keeps the entries before an installed snapshot, even if they conflict with it. */
  @Test
  void conflictingEntriesBeforeAnInstalledSnapshotAreNeverReplicated() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      copyDiskDuringRestart(cluster, 1);
      cluster.crashNodes(2);
      cluster.copyDisk(2);
      // With n1 reverted, n0 is in the state of a deposed leader that did not commit these.
      writeEntries(cluster.getLog(0), "conflicting", 1_000);
      long conflictingTerm = cluster.getLog(0).getStatus().term();
      cluster.crashNodes(0, 1);
      cluster.restoreDiskCopy(1);
      cluster.startNodes(1, 2);
      cluster.getLog(1).vouchForDisk();
      cluster.getLog(2).vouchForDisk();
      transferLeadershipUntil(
          () -> cluster.getLog(1).getStatus().term() > conflictingTerm,
          cluster.getLog(1),
          cluster.getLog(2));
      long snapshotIndex = cluster.getLog(1).submitBarrier().join().index();
      truncateThrough(cluster.getLog(1), snapshotIndex);
      truncateThrough(cluster.getLog(2), snapshotIndex);
      cluster.startNodes(0);
      cluster.waitUntilHealthy();

      cluster.crashNodes(2);
      cluster.restoreDiskCopy(2);
      transferLeadershipUntil(
          () -> cluster.getLog(0).getStatus().role() == LogStatus.Role.LEADER, cluster.getLog(1));
      cluster.startNodes(2);
      cluster.waitUntilHealthy();
      assertThatExceptionOfType(LogTruncatedException.class)
          .isThrownBy(() -> assertThat(readTexts(cluster.getLog(2), 1).size()).isZero());
    }
  }

  @Test
  void tornWritesOnEveryVoterDoNotStopTheRestart() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        appendTornEntry(cluster, node);
      }
      cluster.startAll();
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  @Test
  void twoEmptyDisksOfThreeNeedAnOperator() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3).startAll()) {
      truncateThrough(
          cluster.getLog(2), cluster.getLog(0).submit(createIncrement("cursor", 0)).join().index());
      cluster.crashNodes(0, 1, 2);
      cluster.wipeDisk(0);
      cluster.wipeDisk(1);
      cluster.startNodes(0, 1, 2);
      cluster.waitUntilWaitingFor(2, "the disks of log voters [n0, n1]");
      assertThatThrownBy(() -> cluster.getLog(0).vouchForDisk())
          .hasMessageContaining("no copy of the log");
      cluster.getLog(2).vouchForDisk();
      cluster.waitUntilHealthy();
      assertThat(cluster.getLog(0).submit(createIncrement("cursor", 1)).join().admitted()).isTrue();
    }
  }

  @Test
  void oneOfFiveVotersRecoversWhileAnotherIsDead() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 5).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(3, 4);
      cluster.wipeDisk(3);
      cluster.startNodes(3);
      cluster.waitUntilHealthy();
      cluster.crashNodes(2);
      assertThat(readTexts(cluster.getLog(3), 1)).isEqualTo(expected);
    }
  }

  @Test
  void singleVoterDropsATornEntryButNeedsAnOperatorToDiscardACommittedOne() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 50);
      cluster.crashNodes(0);
      cluster.startAll();
      cluster.crashNodes(0);
      appendTornEntry(cluster, 0);
      assertThat(readTexts(cluster.startAll().getLog(0), 1)).isEqualTo(expected);

      writeEntries(cluster.getLog(0), "damaged", 1);
      cluster.crashNodes(0);
      cluster.damageEntry(0, "damaged0");
      cluster.startNodes(0);
      cluster.waitUntilWaitingFor(0, "has no other copy");
      cluster.getLog(0).vouchForDisk();
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  /** Ratis reads each of these as the end of the log. */
  @ParameterizedTest
  @ValueSource(strings = {"overlong length", "zeroed header", "zeroed end", "shortened"})
  void singleVoterNeverDiscardsCommittedEntriesSilently(String damage) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1).startAll()) {
      writeEntries(cluster.getLog(0), "entry", 200);
      cluster.crashNodes(0);
      Path segment = cluster.findFile(0, "log_inprogress_\\d+");
      byte[] content = Files.readAllBytes(segment);
      switch (damage) {
        case "overlong length" -> System.arraycopy(new byte[] {-1, -1, 127}, 0, content, 8, 3);
        case "zeroed header" -> Arrays.fill(content, 0, 512, (byte) 0);
        case "zeroed end" -> Arrays.fill(content, 8, content.length, (byte) 0);
        default -> content = Arrays.copyOf(content, 8);
      }
      Files.write(segment, content);

      cluster.startNodes(0);

      cluster.waitUntilWaitingFor(0, "has no other copy");
      assertThat(segment).hasBinaryContent(content);
    }
  }

  private static void copyDiskDuringRestart(TestCluster cluster, int node) throws IOException {
    cluster.crashNodes(node);
    cluster.copyDisk(node);
    cluster.startNodes(node);
    cluster.waitUntilHealthy();
  }

  private static void transferLeadershipUntil(BooleanSupplier condition, ReplicatedLog... logs) {
    TestCluster.waitUntil(
        "leadership is transferred",
        () -> {
          try {
            for (ReplicatedLog log : logs) {
              log.handOverLeadership();
            }
          } catch (IOException e) {
            return false; // No successor was ready.
          }
          return condition.getAsBoolean();
        });
  }

  static void assertNoCommit(ReplicatedLog log) {
    assertThatThrownBy(
            () -> log.submitBarrier().get(ELECTION_WINDOW.toMillis(), TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  /** A length and a few bytes, followed by the zeros of preallocated space. */
  static void appendTornEntry(TestCluster cluster, int node) throws IOException {
    Files.write(
        cluster.findFile(node, "log_inprogress_\\d+"),
        Arrays.copyOf(new byte[] {100, 1, 2, 3}, 4_096),
        StandardOpenOption.APPEND);
  }

  private static void overwriteByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }
}
