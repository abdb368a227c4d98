package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.state.CommittedLog;
import com.cireda.ledger.log.state.SnapshotFile;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's link to one follower: it runs one {@link AppendStream} after another, and installs
 * the snapshot where the follower is behind the log's start.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final long RECONNECT_DELAY_MILLIS = 50;

  private final RpcTransport transport;
  private final ClusterView view;
  private final VoteGate gate;
  private final long term;
  private final RaftRpcRequestProto header;
  private volatile @Nullable AppendStream stream;

  FollowerAppender(
      RaftServer.Division server,
      LeaderState state,
      FollowerInfo follower,
      RpcTransport transport,
      ClusterView view,
      VoteGate gate) {
    super(server, state, follower);
    this.gate = gate;
    this.transport = transport;
    this.view = view;
    this.term = server.getInfo().getCurrentTerm();
    this.header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(server.getId().toByteString())
            .setReplyId(follower.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(server.getMemberId().getGroupId()))
            .build();
  }

  AppendEntriesRequestProto.Builder createRequest() {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(header)
        .setLeaderTerm(term)
        .setInitializing(isFollowerCatchingUp());
  }

  /** Whether the follower is being added, and does not count toward a majority yet. */
  boolean isFollowerCatchingUp() {
    return getLeaderState().isFollowerBootstrapping(getFollower());
  }

  /**
   * False if the request to add the follower reached Ratis in a later term than its announcement.
   */
  private boolean isFollowerAnnounced() {
    Announcement announcement = view.getKnownVoters().getVoterSet().getAnnouncement();
    return announcement.getTerm() == term && announcement.getAddedCount() > 0;
  }

  long getHeartbeatIntervalMillis() {
    return getServer().properties().minRpcTimeoutMs() / 8;
  }

  LogEntryProto loadEntry(long index) throws IOException {
    try {
      return CommittedLog.loadEntry(getRaftLog(), index, this::reportStorageFailure);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading entry " + index);
    }
  }

  /** Ends the session, so that the files are checked and another voter feeds the follower. */
  private void reportStorageFailure(Throwable cause) {
    getServer().getStateMachine().event().notifyLogFailed(cause, null);
  }

  boolean isFollowerExcluded() {
    return gate.isExcluded(getFollowerId().toString());
  }

  /** Lets the leader act on the follower's new match index. */
  void recordMatch() {
    if (!RatisInternals.tryCommitInline(getServer(), getLeaderState(), getFollower())) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  boolean isLeading() {
    return isRunning() && getServer().getInfo().getCurrentTerm() == term;
  }

  @Override
  public void run() throws InterruptedException {
    // Its own thread, because reading old entries for a lagging follower blocks on the disk.
    EventLoopGroup thread = RpcTransport.createEventLoops(1, "log-append-" + getFollowerId());
    // Ratis expects this of a new voter; the stream finds out whether it needs the snapshot.
    getFollower().setAttemptedToInstallSnapshot();
    try {
      while (isRunning()) {
        if (!isFollowerExcluded() && (!isFollowerCatchingUp() || isFollowerAnnounced())) {
          replicateLog(thread.next());
        }
        if (isFollowerCatchingUp()) {
          // Makes Ratis check whether adding this voter has timed out.
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        Thread.sleep(RECONNECT_DELAY_MILLIS);
      }
    } finally {
      var _ = thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Override
  public void notifyLogAppender() {
    AppendStream current = stream;
    if (current != null) {
      current.scheduleSend();
    }
  }

  @Override
  public long getCallId() {
    return 0; // Only Ratis's read index uses call ids, and reads go through barrier entries.
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }

  private void replicateLog(EventLoop eventLoop) throws InterruptedException {
    Peer peer = RaftPeers.toPeer(getFollower().getPeer());
    try (RpcConnection connection = transport.connect(peer, REPLY_TIMEOUT, eventLoop)) {
      while (isRunning()) {
        AppendStream current = new AppendStream(this, connection, eventLoop);
        stream = current;
        awaitWithHeartbeats(current.sendUntilSnapshotNeeded(), peer);
        installSnapshot(connection);
      }
    } catch (IOException | ExecutionException | IllegalStateException e) {
      LOGGER.debug("Replication to {} stopped", peer.nodeId(), e);
    } finally {
      stream = null;
      // In the event loop, so that it follows the last reply of the closed connection.
      eventLoop.execute(this::resetMatchIndex);
    }
  }

  /**
   * A large entry, a disk read or a lost packet can hold the stream up for longer than the election
   * timeout, so a silent stream is backed up by heartbeats on another connection.
   */
  private void awaitWithHeartbeats(CompletableFuture<Void> streamEnd, Peer peer)
      throws ExecutionException, InterruptedException {
    long intervalMillis = 3 * getHeartbeatIntervalMillis();
    while (true) {
      try {
        streamEnd.get(getHeartbeatIntervalMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException e) {
        if (getFollower().getLastRpcResponseTime().elapsedTimeMs() > intervalMillis
            && isLeading()) {
          var _ =
              view.getControlConnection(peer)
                  .call(
                      LogMethod.APPEND_ENTRIES,
                      AppendEntriesReplyProto::parseFrom,
                      createRequest().build().toByteArray())
                  .thenAccept(reply -> {
                    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                      getFollower().updateLastRpcResponseTime();
                    }
                  });
        }
      }
    }
  }

  /** The follower may come back with less than it acknowledged, and Ratis never lowers this. */
  private void resetMatchIndex() {
    if (getFollower().getMatchIndex() != RaftLog.INVALID_LOG_INDEX) {
      getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
  }

  private void installSnapshot(RpcConnection connection) throws IOException {
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    try {
      var _ = SnapshotFile.from(snapshot).requireState();
    } catch (IOException e) {
      // A truncation may have deleted the file, and the end of a term interrupts this thread.
      if (isLeading() && snapshot.equals(getServer().getStateMachine().getLatestSnapshot())) {
        reportStorageFailure(e);
      }
      throw e;
    }
    gate.requireNotExcluded(getFollowerId().toString());
    LOGGER.info("Installing the snapshot at index {} on {}", snapshot.getIndex(), getFollowerId());
    for (InstallSnapshotRequestProto request :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      InstallSnapshotReplyProto reply =
          Futures.awaitResult(
              connection.call(
                  LogMethod.INSTALL_SNAPSHOT,
                  InstallSnapshotReplyProto::parseFrom,
                  backdateConfiguration(request, snapshot.getIndex()).toByteArray()));
      getFollower().updateLastRpcResponseTime();
      if (reply.getResult() != InstallSnapshotResult.SUCCESS
          && reply.getResult() != InstallSnapshotResult.ALREADY_INSTALLED) {
        throw new IOException("snapshot refused: " + reply.getResult());
      }
    }
  }

  /**
   * The request carries the leader's latest configuration. If its index were after the snapshot's,
   * the first append would remove it and leave the follower with the voters of its discarded log.
   */
  private static InstallSnapshotRequestProto backdateConfiguration(
      InstallSnapshotRequestProto request, long snapshotIndex) {
    var configuration = request.getLastRaftConfigurationLogEntryProto().toBuilder();
    configuration.setIndex(Math.min(configuration.getIndex(), snapshotIndex));
    return request.toBuilder().setLastRaftConfigurationLogEntryProto(configuration).build();
  }
}
