package com.cireda.ledger.log.state;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.format.EntryFormat;
import com.cireda.ledger.log.format.proto.Admission;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Connects the register machine and its history to Ratis. */
public final class LogStateMachine extends BaseStateMachine {
  private static final CompletableFuture<Message> APPLIED =
      CompletableFuture.completedFuture(Message.EMPTY);

  private final @Nullable LogState initialState;
  private final Consumer<Throwable> failureListener;
  private final LongConsumer commitListener;
  private final SnapshotStore snapshots = new SnapshotStore();
  private final OutcomeHistory history = new OutcomeHistory();
  private final RecentSubmissions recentSubmissions = new RecentSubmissions();
  private RegisterMachine machine = new RegisterMachine(LogState.INITIAL);
  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.RUNNING;
  private volatile @Nullable Path segmentDirectory;
  private volatile @Nullable DirectorySync directorySync;
  private volatile @Nullable ConfigurationFiles configurationFiles;
  private volatile long loggedClockMicros;
  private volatile RaftServer.@Nullable Division division;

  /**
   * @param initialState the first snapshot, when this voter creates the cluster
   * @param failureListener notified when the log can no longer be written or read
   * @param commitListener receives the committed index before any reader or submitter sees an entry
   *     up to it
   */
  public LogStateMachine(
      @Nullable LogState initialState,
      Consumer<Throwable> failureListener,
      LongConsumer commitListener) {
    this.commitListener = commitListener;
    this.initialState = initialState;
    this.failureListener = failureListener;
  }

  public RecentSubmissions getRecentSubmissions() {
    return recentSubmissions;
  }

  public CommittedLog createCommittedLog(RaftLog raftLog) {
    return new CommittedLog(
        history, raftLog, Objects.requireNonNull(segmentDirectory), failureListener);
  }

  /** Returns the last applied entry's system time, without the simulated clock's offset. */
  public long getLoggedClockMicros() {
    return loggedClockMicros;
  }

  public long countUnappliedEntries() {
    return Objects.requireNonNull(division).getRaftLog().getLastCommittedIndex()
        - history.getLastIndex();
  }

  /** Moves the snapshot to the applied {@code index} and deletes the segments that it covers. */
  public void truncateThrough(long index) throws IOException, LogTruncatedException {
    RaftLog raftLog = Objects.requireNonNull(division).getRaftLog();
    synchronized (this) {
      TermIndex entry = raftLog.getTermIndex(index);
      if (lifeCycleState != LifeCycle.State.RUNNING || entry == null) {
        return; // A snapshot from the leader is replacing this one.
      }
      LogState state = history.computeState(index);
      snapshots.saveSnapshot(entry.getTerm(), state);
      history.rebaseOnState(state);
    }
    SegmentPurge.purgeSegments(
        Objects.requireNonNull(segmentDirectory), index, () -> raftLog.purge(index));
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    division = server.getDivision(groupId);
    snapshots.init(storage);
    segmentDirectory = storage.getStorageDir().getCurrentDir().toPath();
    directorySync = new DirectorySync(segmentDirectory);
    configurationFiles = new ConfigurationFiles(segmentDirectory);
    new TermFile(segmentDirectory).attachToStorage(storage, failureListener);
    // Ratis does not sync the directories that it creates.
    for (String ancestor : List.of("..", "../..", "../../..")) {
      DurableFiles.syncPath(segmentDirectory.resolve(ancestor));
    }
    if (initialState != null) {
      snapshots.saveSnapshot(0, initialState);
    }
    reinitialize();
  }

  @Override
  public synchronized void pause() {
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    LogState state = snapshots.loadLatestSnapshot();
    if (state != null) {
      machine = new RegisterMachine(state);
      recentSubmissions.reset(state.index());
      history.rebaseOnState(state);
      setLastAppliedTermIndex(getLatestSnapshot().getTermIndex());
    }
    lifeCycleState = LifeCycle.State.RUNNING;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  /** Runs under Ratis's lock, so the term cannot change between this check and the append. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    long fencedTerm = ((FencedMessage) transaction.getClientRequest().getMessage()).term();
    if (fencedTerm != Objects.requireNonNull(division).getInfo().getCurrentTerm()) {
      throw new StateMachineException("term " + fencedTerm + " has ended", false);
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    ByteBuffer entry = CommittedLog.getPayload(logEntry);
    EntryFormat.checkVersion(entry);
    try {
      Outcome outcome =
          machine.decideOutcome(
              EntryFormat.decodeAdmission(entry), EntryFormat.getClockMicros(entry));
      applyOutcome(
          logEntry.getTerm(), logEntry.getIndex(), EntryFormat.getSubmissionId(entry), outcome);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("entry " + logEntry.getIndex() + " is malformed", e);
    }
    return APPLIED;
  }

  /** Raft's own entries count as empty ones, which keeps indexes dense. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    applyOutcome(
        term,
        index,
        RecentSubmissions.NO_ID,
        machine.decideOutcome(Admission.getDefaultInstance(), 0));
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
    try {
      Objects.requireNonNull(configurationFiles)
          .writeCopy(
              LogEntryProto.newBuilder()
                  .setTerm(term)
                  .setIndex(index)
                  .setConfigurationEntry(voters)
                  .build());
    } catch (IOException e) {
      failureListener.accept(e);
      throw new UncheckedIOException(e);
    }
  }

  /** Ratis calls this before each sync of the open segment. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      Objects.requireNonNull(directorySync).syncIfChanged();
      return CompletableFuture.allOf();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    failureListener.accept(cause);
  }

  @Override
  public void close() throws IOException {
    DirectorySync current = directorySync;
    if (current != null) {
      current.close();
    }
  }

  private void applyOutcome(long term, long index, long submissionId, Outcome outcome) {
    if (index != machine.getIndex() + 1) {
      throw new IllegalStateException("entry " + index + " does not follow " + machine.getIndex());
    }
    try {
      commitListener.accept(Objects.requireNonNull(division).getRaftLog().getLastCommittedIndex());
    } catch (UncheckedIOException e) {
      failureListener.accept(e);
      throw e;
    }
    loggedClockMicros = outcome.systemTimeMicros() - outcome.clockOffsetMicros();
    machine.applyOutcome(outcome);
    recentSubmissions.appendOutcome(submissionId, outcome);
    history.appendOutcome(outcome, countUnappliedEntries() <= 1);
    updateLastAppliedTermIndex(term, index);
  }
}
