package com.cireda.ledger.log.node;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.LogTail;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.KnownVoters;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.ExportRequest;
import com.cireda.ledger.log.format.proto.NodeStatus;
import com.cireda.ledger.log.raft.RaftSession;
import com.cireda.ledger.log.voter.LogDirectory;
import com.cireda.ledger.log.voter.Voter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log on Apache Ratis. */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long TIMER_INTERVAL_MILLIS = ClusterView.STEP.toMillis();
  private static final long HOUSEKEEPING_INTERVAL_MILLIS = 200;

  private final LogConfig config;
  private final LogDirectory directory;
  private final RpcTransport transport;
  private final ClusterView view;
  private final Voter voter;
  private final Submitter submitter;
  private final BarrierCoalescer barriers;
  private final Administration administration;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().name("log-timer-", 1).daemon().factory());

  /** Refreshed by a timer, so that callers take none of Ratis's locks. */
  private volatile NodeStatus ownStatus;

  private RatisLog(
      LogConfig config, LogDirectory directory, KnownVoters knownVoters, RpcTransport transport)
      throws IOException {
    this.config = config;
    this.directory = directory;
    this.transport = transport;
    view = new ClusterView(config, knownVoters, transport);
    voter = new Voter(config, directory, transport, view, System::nanoTime);
    submitter = new Submitter(config, view, voter, transport);
    barriers = new BarrierCoalescer(() -> submit(LogEntry.EMPTY), view::getCommitDistanceNanos);
    administration = new Administration(config, view, voter, transport);
    ownStatus = voter.getStatus();
  }

  /** Starts listening and returns without waiting for a quorum. */
  public static ReplicatedLog open(LogConfig config) throws IOException {
    LogDirectory directory = new LogDirectory(config);
    Thread.ofPlatform().name("log-read-ahead").daemon().start(directory::readSegmentsAhead);
    RpcTransport transport = null;
    try {
      KnownVoters knownVoters = new KnownVoters(directory.getVotersFile(), config);
      transport =
          new RpcTransport(
              config.historyId().qualifyClusterId(config.clusterId()),
              config.self().nodeId(),
              config.bindHost(),
              config.tls());
      RatisLog log = new RatisLog(config, directory, knownVoters, transport);
      log.start();
      return log;
    } catch (IOException | RuntimeException e) {
      if (transport != null) {
        transport.close();
      }
      directory.close();
      throw e;
    }
  }

  /** Whether {@code directory} holds the log that the successor {@code history} continues. */
  public static boolean holdsPredecessor(Path directory, HistoryId history) throws IOException {
    return LogDirectory.holdsPredecessor(directory, history);
  }

  @Override
  public CompletableFuture<Receipt> submit(LogEntry entry) {
    return submitter.submitEntry(entry);
  }

  @Override
  public CompletableFuture<Receipt> submitBarrier() {
    return barriers.submitBarrier();
  }

  @Override
  public LogTail openTail(long firstIndex, long previousTimeMicros, Set<Integer> partitions) {
    if (firstIndex < 1) {
      throw new IllegalArgumentException("firstIndex must be at least 1: " + firstIndex);
    }
    BitSet partitionBits = new BitSet();
    partitions.forEach(partitionBits::set);
    RemoteReader remoteReader =
        new RemoteReader(config.self().nodeId(), view, transport, partitionBits);
    return new FailoverTail(
        voter, view, remoteReader, partitionBits, firstIndex, previousTimeMicros);
  }

  @Override
  public void truncateThrough(long index) {
    voter.truncateThrough(index);
  }

  @Override
  public LogState exportState(long index) throws IOException, LogTruncatedException {
    return administration.exportState(ExportRequest.newBuilder().setIndex(index).build());
  }

  @Override
  public long readSystemTime(long index) throws IOException, LogTruncatedException {
    return administration
        .exportState(ExportRequest.newBuilder().setIndex(index).setOmitRegisters(true).build())
        .systemTimeMicros();
  }

  @Override
  public LogStatus getStatus() {
    NodeStatus own = ownStatus;
    StatusReport leader = view.getLeader();
    List<String> waitingFor = new ArrayList<>();
    LogStatus.Role role = toRole(own);
    if (role == LogStatus.Role.RECOVERING) {
      waitingFor.add(Objects.requireNonNullElse(voter.getWaitReason(), "this node's log to open"));
    } else if (role == LogStatus.Role.FOLLOWER && leader == null) {
      Optional.ofNullable(voter.getWaitReason()).ifPresent(waitingFor::add);
    }
    if (leader == null) {
      List<String> failures = view.listFailures();
      waitingFor.add(
          "a log leader"
              + (failures.isEmpty() ? "" : "; unreachable voters: " + String.join("; ", failures)));
    }
    return new LogStatus(
        role,
        leader == null ? null : leader.peer().nodeId(),
        Math.max(own.getTerm(), leader == null ? 0 : leader.status().getTerm()),
        Protos.toPeers(own.getVoters().getCurrentList()),
        view.getKnownVoters().listCommittedVoters(),
        Math.max(view.getCommittedIndex(), own.getAppliedIndex()),
        own.getFirstRetainedIndex(),
        voter.getRetainedBytes(),
        view.getClock().getSkews(),
        List.copyOf(waitingFor),
        view.getKnownVoters().getRecordFailure());
  }

  @Override
  public InstantSource getClock() {
    return view.getClock()::readInstant;
  }

  @Override
  public void setTicksSuspended(boolean isSuspended) {
    view.setTicksSuspended(isSuspended);
  }

  @Override
  public boolean isIdleAt(long index) {
    StatusReport leader = view.getLeader();
    return leader != null
        && leader.status().getTicksSuspended()
        && leader.status().getLastEntry().getIndex() <= index;
  }

  @Override
  public NodeMonitor getMonitor() {
    return view;
  }

  @Override
  public void setVoters(List<Peer> voters) throws IOException {
    administration.setVoters(voters);
  }

  @Override
  public void handOverLeadership() throws IOException {
    handOverLeadership(config.submitTimeout());
  }

  private void handOverLeadership(Duration timeout) throws IOException {
    RaftSession session = voter.getSession();
    if (session != null) {
      session.getLeadership().handOver(timeout);
    }
  }

  @Override
  public void vouchForDisk() {
    voter.vouchForDisk();
  }

  @Override
  public void recordSuccessor() throws IOException {
    voter.recordSuccessor();
  }

  @Override
  public void close() {
    try {
      // The others elect a leader in less time than a second attempt takes.
      handOverLeadership(Duration.ZERO);
    } catch (IOException e) {
      LOG.info("Stopping without transferring leadership: {}", e.getMessage());
    }
    voter.prepareStop();
    stop();
  }

  /** Stops without a handover, which other nodes see as a crash. */
  void stop() {

    submitter.close();
    timers.close();
    transport.close();
    voter.close();
    try {
      directory.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start() throws IOException {
    HistoryId history = config.historyId();
    transport.listen(
        config.self().port(),
        new RequestDispatcher(voter, view),
        history.isSuccessor()
            ? Map.of()
            : Map.of(
                history.getSuccessor().qualifyClusterId(config.clusterId()),
                voter::markSuperseded));
    submitter.start();
    scheduleTask(voter::superviseSession, TIMER_INTERVAL_MILLIS);
    scheduleTask(voter::performHousekeeping, HOUSEKEEPING_INTERVAL_MILLIS);
    scheduleTask(
        () -> {
          ownStatus = voter.getStatus();
          view.refreshReports(ownStatus);
        },
        TIMER_INTERVAL_MILLIS);
  }

  private void scheduleTask(Runnable task, long intervalMillis) {
    var _ =
        timers.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (RuntimeException | Error e) {
                LOG.error("A periodic task of the log failed and will run again", e);
              }
            },
            0,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  private LogStatus.Role toRole(NodeStatus own) {
    if (own.getLeader()) {
      return LogStatus.Role.LEADER;
    }
    if (!Protos.isMember(own.getVoters(), own.getNodeId())) {
      return LogStatus.Role.NON_VOTER;
    }
    return own.getRecovered() ? LogStatus.Role.FOLLOWER : LogStatus.Role.RECOVERING;
  }
}
