package com.cireda.ledger.log.node;

import static com.cireda.ledger.log.node.Entries.createEntry;
import static com.cireda.ledger.log.node.Entries.readTexts;
import static com.cireda.ledger.log.node.Entries.writeEntries;
import static com.cireda.ledger.log.node.ReturningVoterTest.assertNoCommit;
import static com.cireda.ledger.log.node.TestCluster.readField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.voter.Voter;
import com.cireda.ledger.testing.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks roll back, while a third voter of the same quorum keeps its disk and is down. */
@Tag("slow")
class TwoRolledBackDisksTest {
  private static final String APPEND_HOOK = "RaftServerImpl.appendEntries";
  private static final String TEXT = "acknowledged entry";

  @TempDir Path directory;

  /** These nodes answer polls and heartbeats, but store no entries. */
  private final Set<String> laggingIds = ConcurrentHashMap.newKeySet();

  private final AtomicLong droppedAppendCount = new AtomicLong();
  private final AtomicLong textIndex = new AtomicLong(Long.MAX_VALUE);

  @BeforeEach
  void installHook() {
    CodeInjectionForTesting.put(
        APPEND_HOOK,
        (localId, _, arguments) -> {
          var request = (AppendEntriesRequestProto) arguments[1];
          if (request.getEntriesCount() > 0 && laggingIds.contains(localId.toString())) {
            droppedAppendCount.incrementAndGet();
            throw new IllegalStateException("dropped the append to " + localId);
          }
          request.getEntriesList().stream()
              .filter(entry -> entry.toByteString().toStringUtf8().contains(TEXT))
              .forEach(entry -> textIndex.set(entry.getIndex()));
          return true;
        });
  }

  @AfterEach
  void removeHook() {
    CodeInjectionForTesting.remove(APPEND_HOOK);
  }

  @Test
  void votersThatForgotAnAdditionWaitForTheAddedVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 3;
      int absent = (leader + 2) % 3;
      cluster.getLog(leader).submitBarrier().join();
      cluster.crashNodes(follower);
      cluster.copyDisk(follower);
      cluster.startNodes(follower);
      cluster.waitUntilHealthy();

      CompletableFuture<Boolean> addition = startStalledAddition(cluster, leader);
      cluster.crashNodes(absent);
      laggingIds.clear();
      addition.join();
      Map<String, Receipt> expected = writeEntries(cluster.getLog(leader), "entry", 10);

      cluster.crashNodes(leader, follower, 3);
      cluster.wipeDisk(leader);
      cluster.restoreDiskCopy(follower);
      cluster.startNodes(0, 1, 2);
      waitUntilVotersHaveReplied(cluster.getLog(absent), 3);

      assertNoCommit(cluster.getLog(absent));
      cluster.waitUntilWaitingFor(absent, "a reply from log voters [n3]");
      cluster.startNodes(3);
      assertThat(readTexts(cluster.getLog(absent), 1)).isEqualTo(expected);
    }
  }

  @Test
  void threeVotersWithADeadOneReplaceItButDoNotGrow() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      cluster.crashNodes(2);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);

      assertThatThrownBy(() -> cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3)))
          .hasMessageContaining("[n2] have not stored");
      assertThat(cluster.getLog(0).getStatus().voters()).hasSize(3);

      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 3));
      cluster.crashNodes(0);
      assertThat(readTexts(cluster.getLog(3), 1)).isEqualTo(expected);
    }
  }

  @Test
  void coldStartNeedsNoReplyFromANodeWhoseAdditionFailed() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      cluster.crashNodes(3);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      assertThatThrownBy(() -> cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 2, 3)))
          .hasMessageContaining("n3");
      for (int node = 0; node < 3; node++) {
        var view = (ClusterView) readField(cluster.getLog(node), "view");
        TestCluster.waitUntil(
            "the announcement is withdrawn",
            () -> view.getKnownVoters().getSavedAnnouncement().getAddedCount() == 0);
      }

      markDead(cluster, List.of(0, 1, 2), 3); // It is no member.
      cluster.crashNodes(0, 1, 2);
      cluster.startNodes(0, 1, 2);

      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void coldStartDuringAnAdditionNeedsTheAddedNodeOrAVouch(boolean addedNodeReturns)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      var _ = startStalledAddition(cluster, cluster.findLeader());
      cluster.crashNodes(0, 1, 2, 3);
      laggingIds.clear();
      cluster.startNodes(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        cluster.waitUntilWaitingFor(node, "a reply from log voters [n3]");
      }

      if (addedNodeReturns) {
        cluster.startNodes(3);
      } else {
        cluster.getLog(0).vouchForDisk();
        cluster.getLog(1).vouchForDisk();
      }

      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  @Test
  void coldStartNeedsNoReplyFromADeadMemberThatWasAddedWhileTheVotersRan() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3)) {
      cluster.configuredNodeCount = 3;
      cluster.startNodes(0, 1, 2);
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      for (int node = 0; node < 3; node++) {
        cluster.getLog(node).getMonitor().setMembers(cluster.getPeers(0, 1, 2, 3));
      }
      markDead(cluster, List.of(0, 1, 2), 3);
      cluster.crashNodes(0, 1, 2);
      cluster.configuredNodeCount = 4;

      cluster.startNodes(0, 1, 2);

      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  /** The three disks are exactly those of a power cut in a cluster whose voters never changed. */
  @Test
  void replacedVoterAndTwoOldDisksDoNotCommitWithoutTheCurrentMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 6, 3).startAll()) {
      Map<String, Receipt> expected = replaceVoterAndRollBack(cluster, 0, 1, 3, 4, 5);
      cluster.startNodes(0, 1, 2);

      for (int node = 0; node < 3; node++) {
        cluster.waitUntilWaitingFor(node, "[n3, n4, n5], which a voterRecordFile lists");
      }
      assertNoCommit(cluster.getLog(0));
      cluster.startNodes(3, 4, 5);
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  /** n3 is the only member of the later quorums that has kept its disk. */
  @Test
  void replacedVoterAndTwoOldDisksDoNotCommitWithoutItsOnlyReplacement() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      cluster.crashNodes(3);
      markDead(cluster, List.of(0, 1, 2), 3); // So only the records name it.
      Map<String, Receipt> expected = replaceVoterAndRollBack(cluster, 0, 1, 3);
      cluster.startNodes(0, 1, 2);

      assertThat(cluster.getLog(0).submitBarrier()).failsWithin(TestCluster.TIMEOUT);
      cluster.waitUntilWaitingFor(0, "[n3], which a voterRecordFile lists");
      cluster.startNodes(3);
      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  @Test
  void restartedVotersCommitWithoutADeadNonVoterOrADeadReplacedVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5, 3).startAll()) {
      cluster.crashNodes(2);
      cluster.getLog(0).submitBarrier().join();
      cluster.getLog(0).setVoters(cluster.getPeers(0, 1, 3));
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      cluster.crashNodes(4);
      markDead(cluster, List.of(0, 1, 3), 2, 4);
      cluster.crashNodes(0, 1, 3);
      cluster.wipeDisk(1);

      cluster.startNodes(0, 1, 3);

      assertThat(readTexts(cluster.getLog(3), 1)).isEqualTo(expected);
    }
  }

  @Test
  void vouchOnAMajorityEndsTheWaitForARecordedVoterAlsoAtTheNextStart() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      var _ = replaceVoterAndRollBack(cluster, 0, 1, 3);
      cluster.startNodes(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        cluster.waitUntilWaitingFor(node, "[n3], which a voterRecordFile lists");
        cluster.getLog(node).vouchForDisk();
      }
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "later entry", 10);
      markDead(cluster, List.of(0, 1, 2), 3);

      cluster.crashNodes(0, 1, 2);
      cluster.startNodes(0, 1, 2);

      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  @Test
  void oldDisksWithoutRecordsWaitForTheLaterVoterWithoutATimeout() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Map<String, Receipt> expected = replaceVoterAndRollBack(cluster, 0, 1, 3);
      deleteVoterRecords(cluster);
      cluster.startNodes(0, 1, 2);

      assertThat(cluster.getLog(0).submitBarrier()).failsWithin(Duration.ofSeconds(15));
      cluster.waitUntilWaitingFor(0, "[n3], because most log voters have restarted");
      cluster.startNodes(3);

      assertThat(readTexts(cluster.getLog(0), 1)).isEqualTo(expected);
    }
  }

  @Test
  void restartedVotersCommitWithoutANodeThatDiedWithThemAfterAVouchOnAMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      cluster.crashNodes(0, 1, 2, 3);
      cluster.startNodes(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        cluster.waitUntilWaitingFor(node, "replies from the nodes [n3]");
      }

      cluster.getLog(0).vouchForDisk();
      assertNoCommit(cluster.getLog(0));
      cluster.getLog(1).vouchForDisk();

      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  @Test
  void disksOfAnEarlierReleaseCommitWithoutADeadNonVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
      markDead(cluster, List.of(0, 1, 2));
      cluster.crashNodes(0, 1, 2, 3);
      for (int node = 0; node < 3; node++) {
        Files.delete(cluster.getDirectory(node).resolve("dead-nodes"));
      }

      cluster.startNodes(0, 1, 2);

      assertThat(readTexts(cluster.getLog(2), 1)).isEqualTo(expected);
    }
  }

  /** Nothing that the three nodes can read differs from a power cut while n3 was still dead. */
  @Test
  @KnownIssue(value = "K2", failure = "a commit on the old disks")
  void oldDisksWithoutRecordsDoNotCommitWithoutAVoterThatTheyHadSeenDead() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4, 3).startAll()) {
      cluster.crashNodes(3);
      markDead(cluster, List.of(0, 1, 2), 3);
      var _ = replaceVoterAndRollBack(cluster, 0, 1, 3);
      deleteVoterRecords(cluster);
      cluster.startNodes(0, 1, 2);

      assertThat(cluster.getLog(0).submitBarrier())
          .as("a commit on the old disks")
          .failsWithin(TestCluster.TIMEOUT);
    }
  }

  /** The entry can commit only in its leader's term, which a pause of this JVM can end. */
  @Test
  void replyThatPredatesTheLeadersRestartDoesNotEndRecovery() throws Exception {
    for (int attempt = 1; ; attempt++) {
      laggingIds.clear();
      textIndex.set(Long.MAX_VALUE);
      var resumption = new CompletableFuture<Boolean>();
      try (TestCluster cluster = new TestCluster(Files.createTempDirectory(directory, ""), 5, 5)) {
        try {
          if (tryStaleReplyScenario(cluster.startAll(), resumption)) {
            return;
          }
        } finally {
          resumption.complete(true);
        }
      }
      assertThat(attempt).as("attempts whose leader lost its term during the setup").isLessThan(5);
    }
  }

  /** Returns false if the leader's term ended before the entry committed. */
  private boolean tryStaleReplyScenario(TestCluster cluster, CompletableFuture<Boolean> resumption)
      throws Exception {
    int leader = cluster.findLeader();
    int follower = (leader + 1) % 5;
    int holder = (leader + 2) % 5;
    var voter = (Voter) readField(cluster.getLog(leader), "voter");
    long term = voter.getStatus().getTerm();
    BooleanSupplier hasLostTerm =
        () -> !voter.getStatus().getLeader() || voter.getStatus().getTerm() != term;
    CompletableFuture<Receipt> receipt;
    try {
      laggingIds.addAll(List.of("n" + (leader + 3) % 5, "n" + (leader + 4) % 5));
      copyRunningDisk(cluster, follower, cluster.getLog(leader).submitBarrier().join().index());
      laggingIds.add("n" + holder);
      receipt = cluster.getLog(leader).submit(createEntry(TEXT));
      pauseAppenderAfterAcknowledgement(cluster.getLog(leader), "n" + follower, resumption);
    } catch (RuntimeException | AssertionError e) {
      if (hasLostTerm.getAsBoolean()) {
        return false;
      }
      throw e;
    }
    cluster.crashNodes(follower);
    cluster.restoreDiskCopy(follower);
    laggingIds.add("n" + follower);
    cluster.startNodes(follower);
    waitUntilVotersHaveReplied(cluster.getLog(follower), 5);

    Peer holderPeer = cluster.getPeers(holder).getFirst();
    try (var silentSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var _ = redirectPolls(cluster.getLog(follower), holderPeer, silentSocket)) {
      laggingIds.remove("n" + holder);
      TestCluster.waitUntil(
          "the entry commits", () -> receipt.isDone() || hasLostTerm.getAsBoolean());
      if (!receipt.isDone()) {
        return false;
      }
      resumption.complete(true);
      cluster.crashNodes(leader);
      cluster.wipeDisk(leader);
      cluster.startNodes(leader);
      cluster.crashNodes(holder);
      laggingIds.clear();

      assertNoCommit(cluster.getLog(follower));
    }
    cluster.startNodes(holder);
    assertThat(readTexts(cluster.getLog(follower), 1)).isEqualTo(Map.of(TEXT, receipt.join()));
    return true;
  }

  /**
   * Replaces a dead n2 so that {@code voters} vote, writes, stops all nodes, and rolls n0 and n1
   * back.
   */
  private static Map<String, Receipt> replaceVoterAndRollBack(TestCluster cluster, int... voters)
      throws IOException {
    cluster.getLog(0).submitBarrier().join();
    cluster.crashNodes(0, 1, 2);
    cluster.copyDisk(0);
    cluster.copyDisk(1);
    cluster.startNodes(0, 1, 2);
    cluster.waitUntilHealthy();
    cluster.crashNodes(2);
    if (cluster.getLog(3) == null) {
      cluster.startNodes(3);
    }
    cluster.getLog(0).submitBarrier().join();
    cluster.getLog(0).setVoters(cluster.getPeers(voters));
    Map<String, Receipt> expected = writeEntries(cluster.getLog(0), "entry", 10);
    long lastIndex = cluster.getLog(0).submitBarrier().join().index();
    TestCluster.waitUntil(
        "n3 has stored the entries",
        () ->
            cluster.listReplies(3).stream()
                .anyMatch(reply ->
                    reply.getNodeId().equals("n3")
                        && reply.getLastEntry().getIndex() >= lastIndex));
    cluster.crashNodes(voters);
    cluster.restoreDiskCopy(0);
    cluster.restoreDiskCopy(1);
    return expected;
  }

  /** The addition of n3 continues once {@link #laggingIds} is cleared. */
  private CompletableFuture<Boolean> startStalledAddition(TestCluster cluster, int leader) {
    laggingIds.add("n3");
    CompletableFuture<Boolean> addition =
        Futures.runBlocking(() -> {
          cluster.getLog(leader).setVoters(cluster.getPeers(0, 1, 2, 3));
          return true;
        });
    TestCluster.waitUntil("n3 starts to copy the log", () -> droppedAppendCount.get() > 0);
    return addition;
  }

  /** Starts over if the node renames a temporary file during the copy. */
  private static void copyRunningDisk(TestCluster cluster, int node, long appliedIndex)
      throws ReflectiveOperationException {
    var voter = (Voter) readField(cluster.getLog(node), "voter");
    TestCluster.waitUntil(
        "the barrier is applied", () -> voter.getStatus().getAppliedIndex() >= appliedIndex);
    TestCluster.waitUntil(
        "the disk is copied",
        () -> {
          try {
            cluster.copyDisk(node);
            return true;
          } catch (IOException | UncheckedIOException _) {
            return false;
          }
        });
  }

  private static void waitUntilVotersHaveReplied(ReplicatedLog log, int voterCount)
      throws ReflectiveOperationException {
    var view = (ClusterView) readField(log, "view");
    TestCluster.waitUntil(
        voterCount + " voters have opened their logs",
        () ->
            view.listReports().stream().filter(report -> report.status().getAvailable()).count()
                == voterCount);
  }

  /** A paused appender does not notice the follower's restart, and keeps its match index. */
  private void pauseAppenderAfterAcknowledgement(
      ReplicatedLog leader, String followerId, CompletableFuture<Boolean> resumption)
      throws ReflectiveOperationException {
    var leaderState =
        (AtomicReference<?>)
            readField(leader, "voter", "state", "session", "division", "role", "leaderState");
    var appenders = (Iterable<?>) readField(Objects.requireNonNull(leaderState.get()), "senders");
    LogAppender appender =
        StreamSupport.stream(appenders.spliterator(), false)
            .map(LogAppender.class::cast)
            .filter(candidate -> candidate.getFollowerId().toString().equals(followerId))
            .findAny()
            .orElseThrow();
    TestCluster.waitUntil(
        followerId + " acknowledges the entry",
        () -> appender.getFollower().getMatchIndex() >= textIndex.get());
    ((Executor) readField(appender, "stream", "eventLoop")).execute(resumption::join);
  }

  /** Does for the {@code observers} what their servers do after the dead-node timeout. */
  private static void markDead(TestCluster cluster, List<Integer> observers, int... deadNodes)
      throws IOException {
    List<Peer> deadPeers = cluster.getPeers(deadNodes);
    Set<String> liveIds =
        cluster.createConfig(0).layout().nodes().stream()
            .filter(peer -> !deadPeers.contains(peer))
            .map(Peer::nodeId)
            .collect(Collectors.toSet());
    for (int node : observers) {
      var view = (ClusterView) cluster.getLog(node).getMonitor();
      TestCluster.waitUntil(
          "the last replies of the dead nodes have expired",
          () -> {
            view.setLiveNodes(liveIds);
            return view.getDeadNodes().listLiveNodes().size() == liveIds.size();
          });
      view.getDeadNodes().saveNodeIds();
      view.getKnownVoters().saveVoterSet();
    }
  }

  private static void deleteVoterRecords(TestCluster cluster) throws IOException {
    Files.delete(cluster.getVoterRecordFile(0));
    Files.delete(cluster.getVoterRecordFile(1));
  }

  /** Leaves the polls of {@code peer} unanswered until the returned connection is closed. */
  @SuppressWarnings("unchecked")
  private static RpcConnection redirectPolls(ReplicatedLog log, Peer peer, ServerSocket socket)
      throws ReflectiveOperationException {
    RpcConnection connection =
        ((RpcTransport) readField(log, "transport"))
            .connect(
                new Peer(peer.nodeId(), peer.host(), socket.getLocalPort()), TestCluster.TIMEOUT);
    ((Map<Peer, RpcConnection>) readField(log, "view", "connections", "connections"))
        .put(peer, connection);
    return connection;
  }
}
