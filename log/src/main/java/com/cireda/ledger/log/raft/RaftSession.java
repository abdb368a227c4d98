package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.PeakDelay;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.state.CommittedLog;
import com.cireda.ledger.log.state.LogStateMachine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server, from its start to its first failure. */
public final class RaftSession implements AutoCloseable {
  /** A voter with more unapplied entries is replaying its log after a restart. */
  public static final long MAX_UNAPPLIED_ENTRIES = 1_000;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterView view;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LogStateMachine stateMachine;
  private final CommittedLog committedLog;
  private final RaftInbox inbox;
  private final AdditionAnnouncer announcer;
  private final Leadership leadership;
  private final Succession succession;
  private final Sequencer sequencer;
  private final PeakDelay syncDelay = new PeakDelay();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final long tickIntervalNanos;
  private final boolean startedAsSoleVoter;
  private long sampledIndex;

  /**
   * How an empty directory is set up.
   *
   * @param voters empty unless this node is one of them
   * @param initialState null unless this node creates the cluster
   */
  public record Seed(List<Peer> voters, @Nullable LogState initialState) {
    public static final Seed NONE = new Seed(List.of(), null);
  }

  public RaftSession(
      LogConfig config,
      Path storageDirectory,
      Seed seed,
      RpcTransport transport,
      ClusterView view,
      VoteGate gate,
      LongConsumer commitListener)
      throws IOException {
    this.view = view;
    Consumer<Throwable> failureListener = cause -> failure.compareAndSet(null, cause);
    RaftGroupId groupId = RaftGroupId.valueOf(getGroupId(config));
    stateMachine = new LogStateMachine(seed.initialState(), failureListener, commitListener);
    Parameters parameters = new Parameters();
    parameters.put(
        RaftRpcType.PARAMETER_KEY,
        new RaftRpc(config, transport, view, gate, stateMachine::countUnappliedEntries),
        RaftRpc.class);

    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.self().nodeId()))
            .setGroup(RaftGroup.valueOf(groupId, RaftPeers.toRaftPeers(seed.voters())))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftSettings.createProperties(config, storageDirectory))
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      division = server.getDivision(groupId);

    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    committedLog = stateMachine.createCommittedLog(division.getRaftLog());
    inbox = new RaftInbox(division, gate, failureListener);
    RatisInternals.completeAppendsInline(division, inbox);
    announcer = new AdditionAnnouncer(division, view);
    leadership = new Leadership(division, view, announcer, config);
    succession = new Succession(division, inbox, view, config);
    sequencer =
        new Sequencer(
            division,
            stateMachine.getRecentSubmissions(),
            view.getClock(),
            stateMachine::getLoggedClockMicros,
            leadership::isAccepting);
    tickIntervalNanos = config.electionTimeout().toNanos() / 3;
    startedAsSoleVoter = isSoleVoter();
  }

  /** Returns the id of the Raft group, which names its directory. */
  public static UUID getGroupId(LogConfig config) {
    return UUID.nameUUIDFromBytes(config.clusterId().getBytes(StandardCharsets.UTF_8));
  }

  /** How long after a voter's restart a candidate may still count a vote that it cast before. */
  public static Duration getVoteLifetime(LogConfig config) {
    return RaftSettings.getMaxElectionTimeout(config);
  }

  public CommittedLog getCommittedLog() {
    return committedLog;
  }

  /** Throws after a failure, when the term and the vote in memory may not be on the disk. */
  public RaftInbox getInbox() throws IOException {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("this node's copy of the log has failed", cause);
    }
    return inbox;
  }

  public Leadership getLeadership() {
    return leadership;
  }

  public Sequencer getSequencer() {
    return sequencer;
  }

  public void truncateThrough(long index) throws IOException, LogTruncatedException {
    stateMachine.truncateThrough(index);
  }

  /** One thread calls this periodically. */
  public void performPeriodicDuties() {
    RatisInternals.findTerminatedRoleThread(division)
        .ifPresent(thread ->
            failure.compareAndSet(
                null, new IOException("thread " + thread.getName() + " has failed")));
    leadership.checkQuorum();
    leadership.moveLeadershipIfDue();
    if (!view.areTicksSuspended()) {
      sequencer.tickIfIdle(tickIntervalNanos);
    }
    sampleSyncDelay();
    if (stateMachine.countUnappliedEntries() <= MAX_UNAPPLIED_ENTRIES) {
      succession.replaceLeaderIfDue();
    }
  }

  /** Times one unsynced entry at a time. */
  private void sampleSyncDelay() {
    long lastIndex = division.getRaftLog().getNextIndex() - 1;
    long flushIndex = division.getRaftLog().getFlushIndex();
    if (flushIndex >= Math.min(sampledIndex, lastIndex)) {
      syncDelay.recordEnd(System.nanoTime());
      sampledIndex = lastIndex;
    }
    if (flushIndex < sampledIndex) {
      syncDelay.recordStart(System.nanoTime());
    }
  }

  /** Returns a status that reflects every request that has passed the gate. */
  public NodeStatus getStatusAfterPendingMessages() {
    synchronized (inbox) {
      return getNodeStatus().build();
    }
  }

  /** Returns why this session cannot continue, if that is so. */
  public @Nullable String findFailure() {
    Throwable cause = failure.get();
    if (cause != null) {
      return Futures.describeFailure(cause);
    }
    return division.getInfo().isAlive() && division.getRaftLog().isOpened()
        ? null
        : "the Raft server stopped";
  }

  /** Whether this node is the only voter in its own log. */
  public boolean isSoleVoter() {
    RaftConfiguration voters = division.getRaftConf();
    return voters.getAllPeers().size() == 1 && voters.getPeer(division.getId()) != null;
  }

  public boolean hasStartedAsSoleVoter() {
    return startedAsSoleVoter;
  }

  public LogPosition getLastEntry() {
    RaftLogBase log = (RaftLogBase) division.getRaftLog();
    TermIndex lastInLog;
    // Without the lock the end of the log can appear to move back while a segment rolls.
    try (AutoCloseableLock ignored = log.writeLock()) {
      lastInLog = log.getLastEntryTermIndex();
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return Stream.concat(
            Stream.ofNullable(lastInLog),
            Stream.ofNullable(snapshot).map(SnapshotInfo::getTermIndex))
        .map(entry -> Protos.toPosition(entry.getTerm(), entry.getIndex()))
        .max(Protos.POSITION_ORDER)
        .orElse(Protos.EMPTY_LOG);
  }

  /** Returns the parts of the node's status that Ratis knows, with the voters in its log. */
  public NodeStatus.Builder getNodeStatus() {
    // Read first, so that a withdrawn announcement comes with the voters that it resulted in.
    Announcement announcement = announcer.getAnnouncement();
    LogPosition lastEntry = getLastEntry();
    RaftConfiguration voters = division.getRaftConf();
    boolean isCommitted = voters.getLogEntryIndex() <= committedLog.getLastIndex();
    return NodeStatus.newBuilder()
        // Ratis does not sync the renaming of its term file, so the log may be ahead of it.
        .setTerm(Math.max(division.getInfo().getCurrentTerm(), lastEntry.getTerm()))
        .setLastEntry(lastEntry)
        .setAppliedIndex(committedLog.getLastIndex())
        .setFirstRetainedIndex(committedLog.getFirstIndex())
        .setLoggedClockMicros(stateMachine.getLoggedClockMicros())
        .setLeader(leadership.isAccepting())
        .setSyncNanos(syncDelay.getPeakNanos(System.nanoTime()))
        .setVotersCommitted(isCommitted)
        .setVoters(
            VoterSet.newBuilder()
                .addAllCurrent(RaftPeers.toAddresses(voters.getCurrentPeers()))
                .addAllPrevious(RaftPeers.toAddresses(voters.getPreviousPeers()))
                .setUncommitted(!isCommitted)
                .setAnnouncement(announcement)
                .setSeenAt(lastEntry));
  }

  @Override
  public void close() throws IOException {
    try (server) {
      RatisInternals.prepareForClose(division.getRaftLog());
    }
    // After a failure Ratis may be closing on a thread of its own, and still writing its files.
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING
        && deadlineNanos - System.nanoTime() > 0) {
      Futures.sleepFor(ClusterView.STEP);
    }
  }
}
