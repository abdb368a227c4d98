package com.cireda.ledger.log.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.KnownVoters;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.raft.RaftInbox;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.raft.RecoveryTerms;
import com.cireda.ledger.log.raft.VoteGate;
import java.io.RandomAccessFile;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RaftInboxTest {
  private static final TermIndexProto INITIAL_ENTRY =
      TermIndexProto.newBuilder().setIndex(LogState.INITIAL.index()).build();

  @TempDir Path directory;

  /** With both replies, n1 would commit the entry and n2 would be elected without it. */
  @Test
  void voterThatAcknowledgesAnEntryRefusesACandidateWithoutIt() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        RaftSession session = startSession(cluster.createConfig(0), transport)) {
      RaftServer.Division division = getDivision(session);
      RaftInbox inbox = session.getInbox();
      var append =
          new FutureTask<>(() -> inbox.appendEntries(encodeAppend(division, 1, 0, 1)).get());
      var vote = new FutureTask<>(() -> inbox.requestVote(encodeVoteRequest(division)));

      // The log's lock stops the append after Ratis has checked its term.
      try (AutoCloseableLock _ = ((RaftLogBase) division.getRaftLog()).writeLock()) {
        Thread appender = Thread.ofPlatform().start(append);
        TestCluster.waitUntil(
            "the append waits for the log",
            () ->
                division.getInfo().getCurrentTerm() == 1
                    && appender.getState() == Thread.State.WAITING);
        Thread voter = Thread.ofPlatform().start(vote);
        TestCluster.waitUntil(
            "the vote is cast or waits for the append",
            () -> vote.isDone() || voter.getState() == Thread.State.BLOCKED);
      }

      assertThat(AppendEntriesReplyProto.parseFrom(append.get()).getResult())
          .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
      assertThat(RequestVoteReplyProto.parseFrom(vote.get()).getServerReply().getSuccess())
          .as("vote granted")
          .isFalse();
    }
  }

  /** Ratis waits for its former role's thread, which needs the division's lock to end. */
  @Test
  void voterGivesUnlistedCandidatesOneVotePerTermWithoutHoldingRatissLock() throws Exception {
    String injectionPoint = "RaftServerImpl.requestVote";
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        RaftSession session = startSession(cluster.createConfig(0), transport)) {
      RaftServer.Division division = getDivision(session);
      var holdsLock = new AtomicBoolean(true);
      CodeInjectionForTesting.put(
          injectionPoint, (_, _, _) -> holdsLock.getAndSet(Thread.holdsLock(division)));
      var grants = new ArrayList<Boolean>();

      for (String candidateId : List.of("n7", "n8", "n2")) {
        RequestVoteRequestProto request =
            RequestVoteRequestProto.parseFrom(encodeVoteRequest(division)).toBuilder()
                .setServerRequest(createHeader(division, candidateId))
                .build();
        byte[] reply = session.getInbox().requestVote(request.toByteArray());
        grants.add(RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess());
      }

      assertThat(grants).containsExactly(true, false, false);
      assertThat(holdsLock).isFalse();
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  @Test
  void closeWaitsForAServerThatIsClosingItself() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls)) {
      RaftSession session = startSession(cluster.createConfig(0), transport);
      RaftServer.Division division = getDivision(session);
      var closing =
          new FutureTask<>(() -> {
            session.close();
            return division.getInfo().getLifeCycleState();
          });
      try (AutoCloseableLock _ = ((RaftLogBase) division.getRaftLog()).writeLock()) {
        Thread.ofPlatform().start(division::close);
        TestCluster.waitUntil("the server is closing", () -> !division.getInfo().isAlive());
        var _ = Thread.ofPlatform().start(closing).join(Duration.ofSeconds(1));
      }

      assertThat(closing.get()).isEqualTo(LifeCycle.State.CLOSED);
    }
  }

  @Test
  void resentEntriesAreAcknowledgedOnlyOnceSynced() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        RaftSession session = startSession(cluster.createConfig(0), transport)) {
      RaftServer.Division division = getDivision(session);
      for (int offset = 0; offset < 200; offset++) {
        byte[] request = encodeAppend(division, 1, offset, 1);
        var _ = session.getInbox().appendEntries(request);
        var resent =
            session
                .getInbox()
                .appendEntries(request)
                .thenApply(_ -> division.getRaftLog().getFlushIndex());

        assertThat(resent.get()).isGreaterThan(INITIAL_ENTRY.getIndex() + offset);
      }
    }
  }

  /** Each term overwrites the entries of the one before, in two pipelined requests. */
  @Test
  void entryThatFollowsATruncationIsAcknowledgedOnlyOnceSynced() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        RaftSession session = startSession(cluster.createConfig(0), transport)) {
      RaftServer.Division division = getDivision(session);
      for (long term = 1; term <= 30; term++) {
        byte[] rest = encodeAppend(division, term, 1, 500);
        var first =
            session
                .getInbox()
                .appendEntries(encodeAppend(division, term, 0, 1))
                .thenApply(reply -> Map.entry(reply, division.getRaftLog().getFlushIndex()));
        byte[] last = session.getInbox().appendEntries(rest).get();

        assertThat(AppendEntriesReplyProto.parseFrom(first.get().getKey()).getMatchIndex())
            .isLessThanOrEqualTo(first.get().getValue());
        assertThat(AppendEntriesReplyProto.parseFrom(last).getMatchIndex())
            .isEqualTo(INITIAL_ENTRY.getIndex() + 501);
      }
    }
  }

  @Test
  void staleRequestsLeaveTheVotersOfTheLog() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        RaftSession session = startSession(cluster.createConfig(0), transport)) {
      RaftServer.Division division = getDivision(session);
      RaftInbox inbox = session.getInbox();
      byte[] firstEntry = encodeAppend(division, 2, 0, 1);
      inbox.appendEntries(firstEntry).get();
      inbox
          .appendEntries(
              AppendEntriesRequestProto.parseFrom(encodeAppend(division, 2, 1, 0)).toBuilder()
                  .addEntries(createConfiguration(5).setTerm(2).setIndex(2))
                  .build()
                  .toByteArray())
          .get();

      var reply = AppendEntriesReplyProto.parseFrom(inbox.appendEntries(firstEntry).get());
      assertThat(reply.getMatchIndex()).isEqualTo(1);
      assertThat(division.getRaftConf().getCurrentPeers())
          .as("after an overtaken append")
          .hasSize(5);

      var snapshot =
          InstallSnapshotRequestProto.newBuilder()
              .setServerRequest(createHeader(division, "n1"))
              .setSnapshotChunk(
                  InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                      .setTermIndex(INITIAL_ENTRY)
                      .setDone(true))
              .setLastRaftConfigurationLogEntryProto(createConfiguration(3));
      assertThatThrownBy(
              () -> inbox.installSnapshot(snapshot.setLeaderTerm(1).build().toByteArray()))
          .hasMessage("term 1 has ended");
      inbox.installSnapshot(snapshot.setLeaderTerm(2).build().toByteArray());
      assertThat(division.getRaftConf().getCurrentPeers()).as("after stale snapshots").hasSize(5);
    }
  }

  /** Ratis would hold the write lock while joining the eviction thread, which waits for it. */
  @Test
  void closeCompletesWhileAnEvictionWaitsForTheLog() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls)) {
      RaftSession session = startSession(cluster.createConfig(0), transport);
      var log = (RaftLogBase) getDivision(session).getRaftLog();
      var closing =
          new FutureTask<>(() -> {
            session.close();
            return true;
          });
      var evictionStarted = new CountDownLatch(1);
      var eviction =
          new AwaitToRun(
                  "eviction",
                  () -> {
                    evictionStarted.countDown();
                    while (!Thread.currentThread().isInterrupted()) {
                      LockSupport.park();
                    }
                    log.writeLock().close();
                  })
              .start();
      Field field = log.getClass().getDeclaredField("cacheEviction");
      field.setAccessible(true);
      ((AwaitToRun) field.get(log)).close();
      field.set(log, eviction);
      TestCluster.waitUntil(
          "the eviction runs",
          () -> {
            eviction.signal();
            return evictionStarted.getCount() == 0;
          });

      Thread.ofPlatform().daemon().start(closing);

      assertThat(closing).succeedsWithin(TestCluster.TIMEOUT);
    }
  }

  /** A stalled worker can still write to it. Freeing a mapped buffer shows as a lost mapping. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void closeDoesNotFreeTheWriteBuffer() throws Exception {
    Path file = directory.toRealPath().resolve("write-buffer");
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        RpcTransport transport = new RpcTransport("test", "n0", TestCluster.HOST, cluster.tls);
        var mapped = new RandomAccessFile(file.toFile(), "rw")) {
      ByteBuffer buffer = mapped.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, 64 << 20);
      try (RaftSession session = startSession(cluster.createConfig(0), transport)) {
        Object worker = TestCluster.readField(getDivision(session).getRaftLog(), "fileLogWorker");
        Field field = worker.getClass().getDeclaredField("writeBuffer");
        field.setAccessible(true);
        field.set(worker, buffer);
      }

      try {
        assertThat(Files.readString(Path.of("/proc/self/maps")).contains(file.toString()))
            .as("the buffer is mapped")
            .isTrue();
      } finally {
        Reference.reachabilityFence(buffer);
      }
    }
  }

  private static LogEntryProto.Builder createConfiguration(int voterCount) {
    var entry = LogEntryProto.newBuilder();
    for (int node = 0; node < voterCount; node++) {
      entry
          .getConfigurationEntryBuilder()
          .addPeersBuilder()
          .setId(ByteString.copyFromUtf8("n" + node))
          .setAddress("127.0.0.1:0")
          .setStartupRole(RaftPeerRole.FOLLOWER);
    }
    return entry;
  }

  private RaftSession startSession(LogConfig config, RpcTransport transport) throws Exception {
    var knownVoters = new KnownVoters(directory.resolve("voters"), config);
    var gate = new VoteGate();
    gate.offerTerms(new RecoveryTerms(0, Protos.EMPTY_LOG));
    return new RaftSession(
        config,
        config.directory(),
        new RaftSession.Seed(config.initialVoters(), LogState.INITIAL),
        transport,
        new ClusterView(config, knownVoters, transport),
        gate,
        _ -> {});
  }

  private static RaftServer.Division getDivision(RaftSession session) throws Exception {
    return (RaftServer.Division) TestCluster.readField(session, "division");
  }

  /** Encodes {@code entryCount} entries that follow {@code offset} others of the same term. */
  private static byte[] encodeAppend(
      RaftServer.Division division, long term, int offset, int entryCount) {
    long previousIndex = INITIAL_ENTRY.getIndex() + offset;
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(division, "n1"))
            .setLeaderTerm(term)
            .setPreviousLog(
                INITIAL_ENTRY.toBuilder().setTerm(offset == 0 ? 0 : term).setIndex(previousIndex));
    for (int number = 1; number <= entryCount; number++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(previousIndex + number)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())));
    }
    return request.build().toByteArray();
  }

  private static byte[] encodeVoteRequest(RaftServer.Division division) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(createHeader(division, "n2"))
        .setCandidateTerm(2)
        .setCandidateLastEntry(INITIAL_ENTRY)
        .build()
        .toByteArray();
  }

  private static RaftRpcRequestProto createHeader(RaftServer.Division division, String senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(senderId))
        .setReplyId(division.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(division.getMemberId().getGroupId()))
        .build();
  }
}
