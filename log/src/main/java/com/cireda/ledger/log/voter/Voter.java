package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcConnection;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.LogMethod;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.ExportRequest;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.StateSnapshot;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.raft.RecoveryTerms;
import com.cireda.ledger.log.raft.VoteGate;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supervises this node's copy of the log. It starts a Ratis server when the node is or becomes a
 * voter, takes it through recovery, and starts over after any storage failure.
 */
public final class Voter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final long MIN_USABLE_BYTES = 64 << 20;
  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long after a leader's last request a node outside the voter set keeps its copy. */
  private static final long REPLICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration EXPORT_COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private final LogConfig config;
  private final LogDirectory directory;
  private final RpcTransport transport;
  private final ClusterView view;
  private final OptionalInt initialStateHash;
  private final SuccessorFence successorFence;
  private final GracefulStop gracefulStop;
  private final LogRepair repair;
  private final Truncator truncator = new Truncator();
  private final AtomicLong closedSessionCount = new AtomicLong();
  private volatile VoteGate gate = new VoteGate();
  private volatile @Nullable RaftSession session;
  private volatile @Nullable String waitReason;
  private volatile boolean vouched;
  private volatile boolean isStopping;
  private volatile boolean startedAsSoleVoter;
  private volatile long retainedBytes;
  private volatile long lastReplicationNanos = System.nanoTime() - REPLICATION_TIMEOUT_NANOS;

  private boolean hasSearchedDamagedLogs;

  private boolean housekeepingFailing;
  private long recoveryStartNanos = System.nanoTime();
  private long nextStartNanos = System.nanoTime();

  public Voter(LogConfig config, LogDirectory directory, RpcTransport transport, ClusterView view)
      throws IOException {
    this.config = config;
    this.directory = directory;
    this.transport = transport;
    this.view = view;
    this.successorFence = new SuccessorFence(config);
    this.gracefulStop = new GracefulStop(config, view);
    this.repair = new LogRepair(directory);
    LogState initialState = config.initialState();
    this.initialStateHash =
        initialState == null ? OptionalInt.empty() : OptionalInt.of(initialState.hashCode());
  }

  public @Nullable RaftSession getSession() {
    return session;
  }

  /** Returns the session for a leader's request, which also makes a non-voter start one. */
  public RaftSession acceptReplication() throws IOException {
    lastReplicationNanos = System.nanoTime();
    return requireSession();
  }

  public RaftSession requireSession() throws IOException {
    RaftSession current = session;
    if (current == null) {
      throw new IOException("this node has no running copy of the log");
    }
    return current;
  }

  public NodeStatus getStatus() {
    // In this order, a new session is never reported with the gate of its predecessor.
    RaftSession current = session;
    VoteGate currentGate = gate;
    long commitMark = directory.getCommitMark().getIndex();
    NodeStatus.Builder status = NodeStatus.newBuilder();
    if (current == null) {
      status
          .setAvailable(!directory.hasRaftDirectory())
          .setLastEntry(Protos.EMPTY_LOG)
          .setVouched(vouched && awaitsSuccessorLog());
    } else if (current.findFailure() == null && !predatesOtherVoters(current)) {
      RecoveryTerms terms = currentGate.getTerms();
      status =
          current
              .getNodeStatus()
              .setAvailable(true)
              .setRecovered(currentGate.isRecovered())
              .setVouched(vouched && gracefulStop.findVouchWaitReason() == null);
      status.setTerm(Math.max(status.getTerm(), terms == null ? 0 : terms.minTerm()));
      view.getKnownVoters().offerVoterSet(status.getVoters());
    }
    initialStateHash.ifPresent(status::setInitialStateHash);
    // In this order, the voters include what the counted replies have reported.
    Set<String> repliedIds = view.findNodeIds(NodeStatus::getAvailable);
    VoterSet voters = view.getKnownVoters().getVoterSet();
    if (!status.getRecovered()) {
      status.addAllAwaitedNodeIds(
          RecoveryPolicy.listAwaitedNodeIds(config.layout(), voters, repliedIds));
    }
    return status
        .setNodeId(config.self().nodeId())
        .setClockMicros(view.getClock().readLocalMicros())
        .setVoters(voters)
        .setCommitMark(commitMark)
        .setStopping(isStopping)
        .setSavedAnnouncement(view.getKnownVoters().getSavedAnnouncement())
        .setClosedSessionCount(closedSessionCount.get()) // Read after the state that it dates.
        .setIncomplete(
            !status.getRecovered()
                && (directory.isMarkedIncomplete()
                    || status.getLastEntry().getIndex() < commitMark))
        .setDamaged(!status.getRecovered() && directory.hasDamagedCopy())
        .build();
  }

  /** Returns what keeps this node from being a healthy voter, if it is meant to be one. */
  public @Nullable String getWaitReason() {
    return waitReason;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  public void truncateThrough(long index) {
    truncator.requestTruncation(index);
  }

  public LogState exportState(ExportRequest request) throws IOException {
    try {
      return requireSession()
          .getCommittedLog()
          .awaitState(
              request.getIndex(), request.getOmitRegisters(), EXPORT_COMMIT_TIMEOUT.toNanos());
    } catch (LogTruncatedException e) {
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for index " + request.getIndex());
    }
  }

  /** As {@link #exportState}, from the copy of {@code peer}. */
  public LogState fetchState(Peer peer, ExportRequest request) throws IOException {
    try (RpcConnection connection = transport.connect(peer, EXPORT_TIMEOUT)) {
      return Protos.toState(
          Futures.awaitResult(
              connection.call(LogMethod.EXPORT, StateSnapshot::parseFrom, request.toByteArray())));
    }
  }

  /** Stops this voter for good, because a node of the history's successor exists. */
  public void markSuperseded() {
    successorFence.markSuperseded();
  }

  public void recordSuccessor() throws IOException {
    successorFence.recordSuccessor();
  }

  public void vouchForDisk() {
    RaftSession current = session;
    if ((!directory.hasRaftDirectory() && !awaitsSuccessorLog())
        || (current != null && current.getLastEntry().getIndex() < 0)) {
      throw new IllegalStateException("node " + config.self().nodeId() + " has no copy of the log");
    }
    LOG.warn("An operator has vouched for the disk of {}", config.self().nodeId());
    vouched = true;
  }

  /** Whether this node has no log, in a grown cluster of whose first election it has not heard. */
  private boolean awaitsSuccessorLog() {
    return config.historyId().isSuccessor()
        && view.getKnownVoters().getVoterSet().getSeenAt().getTerm() == 0
        && !directory.hasRaftDirectory();
  }

  /** One thread calls this periodically. */
  public void superviseSession() {
    try {
      RaftSession current = session;
      String failure = current == null ? null : current.findFailure();
      if (successorFence.isClosed()) {
        if (current != null) {
          close();
        }
        waitReason = successorFence.recordWaitReason();
      } else if (isRemoved() && directory.hasRaftDirectory()) {
        LOG.info("Node {} is no longer a voter", config.self().nodeId());
        close();
        view.getKnownVoters().saveVoterSet(); // Otherwise only the log records the change.
        directory.moveRaftDirectoryAside(LogDirectory.Reason.REMOVED);
      } else if (failure != null) {
        throw new IOException(failure);
      } else if (current != null && predatesOtherVoters(current)) {
        LOG.error(
            "The log of {} is from when it was the only voter and will be rebuilt from the others",
            config.self().nodeId());
        close();
        directory.moveRaftDirectoryAside(LogDirectory.Reason.SUPERSEDED);
      } else if (current != null) {
        superviseSession(current);
      } else if (System.nanoTime() - nextStartNanos >= 0) {
        startSessionIfNeeded();
      }
    } catch (IOException | RuntimeException e) {
      String reason = "the log's storage to work again: " + Futures.describeFailure(e);
      // Ratis also stops a server that has been removed from the voters.
      if (!reason.equals(waitReason)
          && Protos.isMember(view.getKnownVoters().getVoterSet(), config.self().nodeId())) {
        LOG.warn("Node {} is waiting for {}", config.self().nodeId(), reason);
        LOG.debug("Cause", e);
      }
      waitReason = reason;
      nextStartNanos = System.nanoTime() + RESTART_DELAY_NANOS;
      close();
    }
  }

  /** Writes snapshots and the voter set. One thread calls this periodically. */
  public void performHousekeeping() {
    RaftSession current = session;
    retainedBytes = directory.countRaftBytes();
    try {
      view.getKnownVoters().saveVoterSet();
      if (current != null) {
        truncator.truncateIfDue(current);
      }
      housekeepingFailing = false;
    } catch (IOException | LogTruncatedException | RuntimeException e) {
      if (!housekeepingFailing) {
        LOG.warn(
            "Truncating the log or saving its voters failed and will be retried: {}", e.toString());
      }
      housekeepingFailing = true;
    }
  }

  /** Stops the session. Whatever it had not synced may be lost, so the next one must recover. */
  @Override
  public void close() {
    RaftSession current = session;
    session = null;
    if (current != null) {
      try {
        current.close();
      } catch (IOException e) {
        LOG.warn("Closing the Raft server failed", e);
      }
      closedSessionCount.incrementAndGet();
      gracefulStop.markOutdated();
      vouched = false;
    }
    gate = new VoteGate();
    recoveryStartNanos = System.nanoTime();
  }

  /** Precedes {@link #closeGracefully}, while the transport is open. */
  public void prepareStop() {
    isStopping = true;
    try {
      if (gate.isRecovered()) {
        gracefulStop.awaitVoterStates();
      }
    } catch (InterruptedIOException e) {
      LOG.info("Stopping without the current states of the other voters: {}", e.getMessage());
    }
  }

  /** Stops for good, after the transport has closed, and records that for the next process. */
  public void closeGracefully() {
    RaftSession current = session;
    if (current != null && getStatus().getRecovered()) {
      try {
        gracefulStop.writeRecord(current.syncStorage());
      } catch (IOException e) {
        LOG.warn("Recording the graceful stop failed: {}", e.toString());
      }
    }
    close();
  }

  private void superviseSession(RaftSession current) throws IOException {
    current.performPeriodicDuties();
    if (!gate.isRecovered()) {
      switch (decideRecovery()) {
        case RecoveryPolicy.Decision.Wait(String reason) ->
            waitReason =
                vouched
                    ? Objects.requireNonNullElse(gracefulStop.findVouchWaitReason(), reason)
                    : reason;
        case RecoveryPolicy.Decision.Proceed(RecoveryTerms terms) -> {
          view.getKnownVoters().saveVoterSet(); // The disk may have lost an announcement.
          gate.offerTerms(terms);
          waitReason = "this node's log to catch up with index " + terms.target().getIndex();
        }
        case RecoveryPolicy.Decision.CreateCluster ignored -> {
          close(); // The directory is empty: a crash interrupted an earlier creation.
          directory.moveRaftDirectoryAside(LogDirectory.Reason.SUPERSEDED);
          return;
        }
      }
      gate.checkCaughtUp(current.getLastEntry());
      if (gate.isRecovered()) {
        directory.markComplete(() -> current.getLastEntry().getIndex());
        gracefulStop.deleteRecord();
      }
    }
    if (gate.isRecovered()) {
      waitReason = null;
      if (view.getLeader() != null) {
        vouched = false;
      }
    }
  }

  private void startSessionIfNeeded() throws IOException {
    if (directory.hasRaftDirectory()) {
      reopenSession();
      return;
    }
    VoterSet voters = view.getKnownVoters().getVoterSet();
    if (!Protos.isMember(voters, config.self().nodeId()) && !isReplicationTarget()) {
      waitReason = null;
      return;
    }
    List<Peer> group = listSeedVoters();
    switch (decideRecovery()) {
      case RecoveryPolicy.Decision.Wait(String reason) -> {
        waitReason = reason;
        if (!hasSearchedDamagedLogs && !group.isEmpty()) {
          repair.restoreUsableLog();
          hasSearchedDamagedLogs = true;
        }
      }
      case RecoveryPolicy.Decision.Proceed ignored -> {
        vouched = false; // A vouch for a disk without a log permits only the log's creation.
        startSession(new RaftSession.Seed(group, null));
      }
      case RecoveryPolicy.Decision.CreateCluster(RecoveryTerms terms) -> {
        // If the voters have changed since creation, the current ones get time to say so.
        if (System.nanoTime() - recoveryStartNanos > config.electionTimeout().toNanos()) {
          LOG.info("Creating the log of cluster {}", config.clusterId());
          startSession(new RaftSession.Seed(group, getInitialState(terms.target())));
        }
      }
    }
  }

  /** Without one of its own, copies the state of a voter whose new log ends at {@code created}. */
  private LogState getInitialState(LogPosition created) throws IOException {
    LogState configured = config.initialState();
    if (configured != null) {
      return configured;
    }
    StatusReport holder =
        view.listReports().stream()
            .filter(report ->
                report.status().getAvailable() && report.status().getLastEntry().equals(created))
            .findAny()
            .orElseThrow(() -> new IOException("no reachable voter has the initial state"));
    return fetchState(
        holder.peer(), ExportRequest.newBuilder().setIndex(created.getIndex()).build());
  }

  private boolean isOnlyVoter() {
    return view.getKnownVoters().getVoterSet().getCurrentCount() == 1;
  }

  /** Returns the known voters if this node is among them, and otherwise none. */
  private List<Peer> listSeedVoters() {
    List<Peer> voters = Protos.toPeers(view.getKnownVoters().getVoterSet().getCurrentList());
    return voters.stream().anyMatch(peer -> peer.nodeId().equals(config.self().nodeId()))
        ? voters
        : List.of();
  }

  private void reopenSession() throws IOException {
    requireDiskSpace();
    try {
      StoredLog log = repair.readLog(hasCompleteMajorityElsewhere());
      if (isOnlyVoter()) {
        repair.checkOnlyCopy(log, vouched);
      } else if (!repair.isIntact(log)) {
        vouched = false;
        gracefulStop.deleteRecord();
      }
      // With its own name, a sole voter would elect itself on an empty log.
      if (repair.repairLog(log) || (isOnlyVoter() && log.getLastIndex() < 0)) {
        startSession(RaftSession.Seed.NONE);
      } else if (isOnlyVoter() || log.getLastTerm() == 0) {
        startSession(new RaftSession.Seed(listSeedVoters(), null));
      } else {
        throw new DamagedLogException("no intact file names the log's voters");
      }
    } catch (DamagedLogException e) {
      setDamagedLogAside(String.valueOf(e.getMessage()));
    }
  }

  private boolean hasCompleteMajorityElsewhere() {
    VoterSet voters = view.getKnownVoters().getVoterSet();
    return view.getLeader() != null
        && view.listReports().stream()
                .map(StatusReport::status)
                .filter(status ->
                    !status.getNodeId().equals(config.self().nodeId())
                        && Protos.isMember(voters, status.getNodeId()))
                .filter(status ->
                    status.getRecovered()
                        && status.getAppliedIndex() > directory.getCommitMark().getIndex())
                .count()
            > Protos.listMembers(voters).size() / 2;
  }

  private void setDamagedLogAside(String damage) throws IOException {
    if (isOnlyVoter()) {
      throw new IOException(damage + " and has no other copy; restore a backup");
    }
    LOG.error(
        "The log of {} will be rebuilt from the other voters: {}", config.self().nodeId(), damage);
    vouched = false;
    gracefulStop.deleteRecord();
    directory.markIncomplete();
    directory.moveRaftDirectoryAside(LogDirectory.Reason.DAMAGED);
    hasSearchedDamagedLogs = true;
  }

  private void startSession(RaftSession.Seed seed) throws IOException {
    requireDiskSpace();
    Path raftDirectory = Files.createDirectories(directory.getRaftDirectory());
    boolean isOnlyCopy = isOnlyVoter();
    CommitMark commitMark = directory.getCommitMark();
    commitMark.resetIndex(commitMark.getIndex());
    LongConsumer commitListener = index -> commitMark.raiseIndex(index, isOnlyCopy);
    var started =
        new RaftSession(config, raftDirectory, seed, transport, view, gate, commitListener);
    startedAsSoleVoter = started.isSoleVoter();
    view.getKnownVoters().offerVoterSet(started.getNodeStatus().getVoters());
    session = started;
    hasSearchedDamagedLogs = true;
  }

  private void requireDiskSpace() throws IOException {
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < MIN_USABLE_BYTES) {
      throw new FileSystemException(
          config.directory() + " has less than " + (MIN_USABLE_BYTES >> 20) + " MiB of free space");
    }
  }

  private RecoveryPolicy.Decision decideRecovery() {
    List<StatusReport> reports =
        view.listReports().stream()
            .filter(report -> report.requestedNanos() - recoveryStartNanos > 0)
            .filter(report -> !report.peer().nodeId().equals(config.self().nodeId()))
            .toList();
    NodeStatus own = getStatus();
    if (!RecoveryPolicy.areRepliesConsistent(own.getVoters(), reports)) {
      view.pollSoon();
      return new RecoveryPolicy.Decision.Wait("a second reply from each running log voter");
    }
    long voteLifetimeNanos = RaftSession.getVoteLifetime(config).toNanos();
    return RecoveryPolicy.decideRecovery(
        own,
        reports.stream().map(StatusReport::status).toList(),
        reports.stream()
            .allMatch(report -> report.requestedNanos() - recoveryStartNanos > voteLifetimeNanos),
        config.historyId(),
        gracefulStop.getConfirmableStop());
  }

  private boolean isReplicationTarget() {
    return System.nanoTime() - lastReplicationNanos < REPLICATION_TIMEOUT_NANOS;
  }

  /**
   * Ratis elects a sole voter without a request that the gate could refuse. A log that release
   * 0.1.0 grew in place starts with such a configuration, which an old disk still has, and which a
   * voter has while it copies those entries.
   */
  private boolean predatesOtherVoters(RaftSession current) {
    return current.isSoleVoter()
        && view.getKnownVoters().getVoterSet().getCurrentList().stream()
            .anyMatch(voter -> !voter.getNodeId().equals(config.self().nodeId()))
        && (startedAsSoleVoter
            || System.nanoTime() - lastReplicationNanos > config.electionTimeout().toNanos() / 2);
  }

  private boolean isRemoved() {
    StatusReport leader = view.getLeader();
    return leader != null
        && !isReplicationTarget()
        && leader.status().getVotersCommitted()
        && !Protos.isMember(view.getKnownVoters().getVoterSet(), config.self().nodeId())
        && !Protos.isMember(leader.status().getVoters(), config.self().nodeId());
  }
}
