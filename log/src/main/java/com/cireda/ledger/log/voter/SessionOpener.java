package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.io.rpc.RpcTransport;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.cireda.ledger.log.raft.RaftSession;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies and repairs a node's copy of the log, and starts a Raft server on it. For one thread.
 */
final class SessionOpener {
  private static final Logger LOG = LoggerFactory.getLogger(SessionOpener.class);
  private static final long MIN_USABLE_BYTES = 64 << 20;

  private final LogConfig config;
  private final LogDirectory directory;
  private final RpcTransport transport;
  private final ClusterView view;
  private final LogRepair repair;
  private boolean hasSearchedDamagedLogs;

  SessionOpener(
      LogConfig config, LogDirectory directory, RpcTransport transport, ClusterView view) {
    this.config = config;
    this.directory = directory;
    this.transport = transport;
    this.view = view;
    repair = new LogRepair(directory);
  }

  /** Once per process, lets a voter without a log take back a usable one that was set aside. */
  void restoreUsableLog() throws IOException {
    if (!hasSearchedDamagedLogs && !listSeedVoters().isEmpty()) {
      repair.restoreUsableLog();
      hasSearchedDamagedLogs = true;
    }
  }

  /** Starts on an empty directory; with {@code initialState} if this node creates the cluster. */
  RaftSession createSession(VoterRun run, @Nullable LogState initialState) throws IOException {
    return startSession(run, new RaftSession.Seed(listSeedVoters(), initialState));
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

  /** Returns null if the log was damaged and has been set aside. */
  @Nullable RaftSession reopenSession(VoterRun run) throws IOException {
    requireDiskSpace();
    try {
      StoredLog log = repair.readLog(hasCompleteMajorityElsewhere());
      if (isOnlyVoter()) {
        repair.checkOnlyCopy(log, run.isVouched());
      } else if (!repair.isIntact(log)) {
        run.setVouched(false);
      }
      // With its own name, a sole voter would elect itself on an empty log.
      if (repair.repairLog(log) || (isOnlyVoter() && log.getLastIndex() < 0)) {
        return startSession(run, RaftSession.Seed.NONE);
      } else if (isOnlyVoter() || log.getLastTerm() == 0) {
        return createSession(run, null);
      } else {
        throw new DamagedLogException("no intact file names the log's voters");
      }
    } catch (DamagedLogException e) {
      setDamagedLogAside(run, String.valueOf(e.getMessage()));
      return null;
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

  private void setDamagedLogAside(VoterRun run, String damage) throws IOException {
    if (isOnlyVoter()) {
      throw new IOException(damage + " and has no other copy; restore a backup");
    }
    LOG.error(
        "The log of {} will be rebuilt from the other voters: {}", config.self().nodeId(), damage);
    run.setVouched(false);
    directory.markIncomplete();
    directory.moveRaftDirectoryAside(LogDirectory.Reason.DAMAGED);
    hasSearchedDamagedLogs = true;
  }

  private RaftSession startSession(VoterRun run, RaftSession.Seed seed) throws IOException {
    requireDiskSpace();
    Path raftDirectory = Files.createDirectories(directory.getRaftDirectory());
    boolean isOnlyCopy = isOnlyVoter();
    CommitMark commitMark = directory.getCommitMark();
    commitMark.resetIndex(commitMark.getIndex());
    LongConsumer commitListener = index -> commitMark.raiseIndex(index, isOnlyCopy);
    var started =
        new RaftSession(
            config, raftDirectory, seed, transport, view, run.getGate(), commitListener);

    view.getKnownVoters().offerVoterSet(started.getNodeStatus().getVoters());
    hasSearchedDamagedLogs = true;
    return started;
  }

  private void requireDiskSpace() throws IOException {
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < MIN_USABLE_BYTES) {
      throw new FileSystemException(
          config.directory() + " has less than " + (MIN_USABLE_BYTES >> 20) + " MiB of free space");
    }
  }
}
