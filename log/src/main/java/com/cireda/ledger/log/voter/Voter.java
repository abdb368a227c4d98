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
import com.cireda.ledger.log.format.proto.Exclusion;
import com.cireda.ledger.log.format.proto.ExportRequest;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.format.proto.StateSnapshot;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.raft.RecoveryTerms;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supervises this node's copy of the log. It starts a Ratis server when the node is or becomes a
 * voter, takes it through recovery, and starts over after any storage failure. {@link VoterState}
 * has the states.
 */
public final class Voter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long after a leader's last request a node outside the voter set keeps its copy. */
  private static final long REPLICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long after its start a run waits even for dead nodes, which may have returned. */
  private static final long DEAD_NODE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Long enough to notice that a voter has just become silent, and to exclude it. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration EXPORT_COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private final LogConfig config;
  private final LogDirectory directory;
  private final RpcTransport transport;
  private final ClusterView view;
  private final OptionalInt initialStateHash;
  private final SuccessorFence successorFence;
  private final LongSupplier nanoClock;
  private final ExclusionFile exclusionFile;
  private final SessionOpener opener;
  private final Truncator truncator = new Truncator();
  private final CountDownLatch readyToStop = new CountDownLatch(1);
  private volatile VoterState state;
  private volatile @Nullable String waitReason;
  private volatile @Nullable Long stopRequestedNanos;
  private volatile long retainedBytes;
  private volatile long lastReplicationNanos;
  private boolean housekeepingFailing;
  private long nextStartNanos;

  /** {@code nanoClock} is the monotonic clock that also dates the reports of {@code view}. */
  public Voter(
      LogConfig config,
      LogDirectory directory,
      RpcTransport transport,
      ClusterView view,
      LongSupplier nanoClock)
      throws IOException {
    this.config = config;
    this.directory = directory;
    this.transport = transport;
    this.view = view;
    this.successorFence = new SuccessorFence(config);
    this.nanoClock = nanoClock;
    exclusionFile = new ExclusionFile(config.directory().resolve("exclusions"));
    opener = new SessionOpener(config, directory, transport, view);
    nextStartNanos = nanoClock.getAsLong();
    lastReplicationNanos = nextStartNanos - REPLICATION_TIMEOUT_NANOS;
    state = new VoterState.Closed(new VoterRun(exclusionFile, nextStartNanos));
    LogState initialState = config.initialState();
    this.initialStateHash =
        initialState == null ? OptionalInt.empty() : OptionalInt.of(initialState.hashCode());
  }

  public @Nullable RaftSession getSession() {
    return state instanceof VoterState.Open open ? open.session() : null;
  }

  /** Returns the session for a leader's request, which also makes a non-voter start one. */
  public RaftSession acceptReplication() throws IOException {
    lastReplicationNanos = nanoClock.getAsLong();
    return requireSession();
  }

  public RaftSession requireSession() throws IOException {
    RaftSession current = getSession();
    if (current == null) {
      throw new IOException("this node has no running copy of the log");
    }
    return current;
  }

  public NodeStatus getStatus() {
    VoterState currentState = state;
    VoterRun run = currentState.run();
    RaftSession current = currentState instanceof VoterState.Open open ? open.session() : null;
    long commitMark = directory.getCommitMark().getIndex();
    NodeStatus.Builder status = NodeStatus.newBuilder();
    if (current == null) {
      status
          .setAvailable(!directory.hasRaftDirectory())
          .setLastEntry(Protos.EMPTY_LOG)
          .setVouched(run.isVouched() && awaitsSuccessorLog());
    } else if (current.findFailure() == null && !predatesOtherVoters(current)) {
      RecoveryTerms terms = run.getGate().getTerms();
      status =
          current
              .getNodeStatus()
              .setAvailable(true)
              .setRecovered(run.getGate().isRecovered())
              .setVouched(run.isVouched());
      status.setTerm(Math.max(status.getTerm(), terms == null ? 0 : terms.minTerm()));
      view.getKnownVoters().offerVoterSet(status.getVoters());
    }
    initialStateHash.ifPresent(status::setInitialStateHash);
    // In this order, the voters include what the counted replies have reported.
    Set<String> repliedIds = view.findNodeIds(NodeStatus::getAvailable);
    VoterSet voters = view.getKnownVoters().getVoterSet();
    if (!status.getRecovered()) {
      status.addAllForgottenVoterIds(
          RecoveryPolicy.listSilentNonVoters(
              view.getKnownVoters().listForgottenVoters(), voters, repliedIds));
      if (run.getGate().getTerms() == null) {
        status.addAllAwaitedNodeIds(
            RecoveryPolicy.listSilentNonVoters(
                listAwaitedNodes(run, voters, status.getLastEntry()), voters, repliedIds));
      }
    }
    return status
        .setNodeId(config.self().nodeId())
        .setClockMicros(view.getClock().readLocalMicros())
        .setVoters(voters)
        .setCommitMark(commitMark)
        .setStopping(stopRequestedNanos != null)
        .setSavedAnnouncement(view.getKnownVoters().getSavedAnnouncement())
        .setRunId(run.getId())
        .setHasRecordedTerm(view.getKnownVoters().hasRecordedTerm())
        .putAllSilenceNanos(run.measureSilences(nanoClock.getAsLong()))
        .setIncomplete(
            !status.getRecovered()
                && (directory.isMarkedIncomplete()
                    || status.getLastEntry().getIndex() < commitMark))
        .setDamaged(!status.getRecovered() && directory.hasDamagedCopy())
        .build();
  }

  /**
   * An empty disk does not know which nodes are dead, and leaves that to the other voters. If none
   * of them knows of an election, only the remaining nodes can tell a lost log from a new cluster.
   */
  private List<Peer> listAwaitedNodes(VoterRun run, VoterSet voters, LogPosition lastEntry) {
    boolean mayCreateEmptyLog =
        lastEntry.getIndex() < 0
            && voters.getSeenAt().getTerm() == 0
            && LogState.INITIAL.equals(config.initialState());
    if (mayCreateEmptyLog || nanoClock.getAsLong() - run.getStartNanos() < DEAD_NODE_WAIT_NANOS) {
      return config.layout().nodes();
    }
    return lastEntry.getIndex() < 0 ? List.of() : view.getDeadNodes().listLiveNodes();
  }

  /** Returns the status for the reply to a poll, with this voter's exclusion. */
  public NodeStatus getStatusFor(String callerId) {
    Exclusion exclusion = state.run().getExclusions().advertiseTo(callerId, nanoClock.getAsLong());
    return exclusion == null
        ? getStatus()
        : getStatus().toBuilder().setExclusion(exclusion).build();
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
    RaftSession current = getSession();
    if ((!directory.hasRaftDirectory() && !awaitsSuccessorLog())
        || (current != null && current.getLastEntry().getIndex() < 0)) {
      throw new IllegalStateException("node " + config.self().nodeId() + " has no copy of the log");
    }
    LOG.warn("An operator has vouched for the disk of {}", config.self().nodeId());
    state.run().setVouched(true);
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
      RaftSession current = getSession();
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
      } else {
        state =
            switch (state) {
              case VoterState.Closed closed -> openSessionIfNeeded(closed);
              case VoterState.AwaitingReplies awaiting -> continueRecovery(awaiting);
              case VoterState.CatchingUp catchingUp -> continueRecovery(catchingUp);
              case VoterState.Voting voting -> continueVoting(voting);
            };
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
      nextStartNanos = nanoClock.getAsLong() + RESTART_DELAY_NANOS;
      close();
    }
  }

  /** Writes snapshots and the voter set. One thread calls this periodically. */
  public void performHousekeeping() {
    RaftSession current = getSession();
    retainedBytes = directory.countRaftBytes();
    try {
      view.getDeadNodes().saveNodeIds();
      view.getKnownVoters().saveVoterSet();
      if (state instanceof VoterState.Voting) {
        view.getKnownVoters().resetRecord();
      }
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
    if (state instanceof VoterState.Open open) {
      // The next run starts only when this one can send no further message.
      state = new VoterState.Closed(open.run());
      try {
        open.session().close();
      } catch (IOException e) {
        LOG.warn("Closing the Raft server failed", e);
      } finally {
        state = new VoterState.Closed(new VoterRun(exclusionFile, nanoClock.getAsLong()));
      }
    }
  }

  /** Waits, while polls continue, until the witnesses hold this voter's last exclusion. */
  public void prepareStop() {
    stopRequestedNanos = nanoClock.getAsLong();
    try {
      if (state instanceof VoterState.Voting
          && !readyToStop.await(STOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        LOG.info("Stopping without a witness; the next start needs replies from all voters");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private VoterState openSessionIfNeeded(VoterState.Closed closed) throws IOException {
    if (nanoClock.getAsLong() - nextStartNanos < 0) {
      return closed;
    }
    VoterRun run = closed.run();
    RaftSession session =
        directory.hasRaftDirectory() ? opener.reopenSession(run) : createSessionIfNeeded(run);
    return session == null ? closed : new VoterState.AwaitingReplies(run, session);
  }

  private @Nullable RaftSession createSessionIfNeeded(VoterRun run) throws IOException {
    VoterSet voters = view.getKnownVoters().getVoterSet();
    if (!Protos.isMember(voters, config.self().nodeId()) && !isReplicationTarget()) {
      waitReason = null;
      return null;
    }
    return switch (decideRecovery(run, listReplies(run))) {
      case RecoveryPolicy.Decision.Wait(String reason) -> {
        waitReason = reason;
        opener.restoreUsableLog();
        yield null;
      }
      case RecoveryPolicy.Decision.Proceed _ -> {
        run.setVouched(false); // A vouch for a disk without a log permits only the log's creation.
        yield opener.createSession(run, null);
      }
      case RecoveryPolicy.Decision.CreateCluster(RecoveryTerms terms) -> {
        // If the voters have changed since creation, the current ones get time to say so.
        if (nanoClock.getAsLong() - run.getStartNanos() <= config.electionTimeout().toNanos()) {
          yield null;
        }
        LOG.info("Creating the log of cluster {}", config.clusterId());
        yield opener.createSession(run, getInitialState(terms.target()));
      }
    };
  }

  private VoterState continueRecovery(VoterState.Open current) throws IOException {
    VoterRun run = current.run();
    RaftSession session = current.session();
    session.performPeriodicDuties();
    List<StatusReport> replies = listReplies(run);
    switch (decideRecovery(run, replies)) {
      case RecoveryPolicy.Decision.Wait(String reason) -> waitReason = reason;
      case RecoveryPolicy.Decision.Proceed(RecoveryTerms terms) -> {
        view.getKnownVoters().saveVoterSet(); // The disk may have lost an announcement.
        run.acceptTerms(terms, toStatuses(replies));
        waitReason = "this node's log to catch up with index " + terms.target().getIndex();
      }
      case RecoveryPolicy.Decision.CreateCluster _ -> {
        close(); // The directory is empty: a crash interrupted an earlier creation.
        directory.moveRaftDirectoryAside(LogDirectory.Reason.SUPERSEDED);
        return state;
      }
    }
    if (run.getGate().getTerms() == null) {
      return current;
    }
    var _ = run.updateExclusions(getStatus(), toStatuses(replies), session, nanoClock.getAsLong());
    run.getGate().checkCaughtUp(session.getLastEntry());
    if (!run.getGate().isRecovered()) {
      return new VoterState.CatchingUp(run, session);
    }
    directory.markComplete(() -> session.getLastEntry().getIndex());
    view.getKnownVoters().resetRecord();
    waitReason = null;
    return new VoterState.Voting(run, session);
  }

  private VoterState continueVoting(VoterState.Voting current) {
    VoterRun run = current.run();
    current.session().performPeriodicDuties();
    Long stopNanos = stopRequestedNanos;
    List<StatusReport> replies = listReplies(run);
    // An earlier reply may be from a voter that has died since, which must not become the witness.
    boolean isStopping =
        stopNanos != null
            && replies.stream()
                .allMatch(reply ->
                    !reply.status().getRecovered() || reply.requestedNanos() - stopNanos > 0);
    NodeStatus own = getStatus().toBuilder().setStopping(isStopping).build();
    boolean isWitnessed =
        run.updateExclusions(own, toStatuses(replies), current.session(), nanoClock.getAsLong());
    waitReason = run.findExclusionWaitReason(toStatuses(replies));
    if (view.getLeader() != null) {
      run.setVouched(false);
    }
    if (stopNanos != null) {
      view.pollSoon();
    }
    if (isStopping && isWitnessed) {
      readyToStop.countDown();
    }
    return current;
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

  /** Returns the other nodes' current replies to polls of {@code run}. */
  private List<StatusReport> listReplies(VoterRun run) {
    return view.listReports().stream()
        .filter(report -> report.status().getCallerRunId() == run.getId())
        .toList();
  }

  private static List<NodeStatus> toStatuses(List<StatusReport> reports) {
    return reports.stream().map(StatusReport::status).toList();
  }

  private RecoveryPolicy.Decision decideRecovery(VoterRun run, List<StatusReport> reports) {
    NodeStatus own = getStatus();
    if (!RecoveryPolicy.areRepliesConsistent(own.getVoters(), reports)) {
      view.pollSoon();
      return new RecoveryPolicy.Decision.Wait("a second reply from each running log voter");
    }
    long voteLifetimeNanos = RaftSession.getVoteLifetime(config).toNanos();
    return RecoveryPolicy.decideRecovery(
        own,
        toStatuses(reports),
        reports.stream()
            .allMatch(report -> report.requestedNanos() - run.getStartNanos() > voteLifetimeNanos),
        config.historyId());
  }

  private boolean isReplicationTarget() {
    return nanoClock.getAsLong() - lastReplicationNanos < REPLICATION_TIMEOUT_NANOS;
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
        && (current.hasStartedAsSoleVoter()
            || nanoClock.getAsLong() - lastReplicationNanos
                > config.electionTimeout().toNanos() / 2);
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
