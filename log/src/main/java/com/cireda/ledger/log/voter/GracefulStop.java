package com.cireda.ledger.log.voter;

import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.LogConfig;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.CleanStop;
import com.cireda.ledger.log.format.proto.NodeStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The record of a voter's graceful stop, with which one other voter, the witness, can confirm that
 * no process has run since. A process that runs on a vouch may never reach the witness. So the
 * witness confirms only within a lease, and such a vouch takes effect only after that lease. The
 * lease is unlimited if the third voter was already down at the stop.
 */
final class GracefulStop {
  private static final int ELECTION_TIMEOUTS_PER_LEASE = 150;

  /** Above the time between the ends of nodes that are stopped together. */
  private static final long MIN_DOWNTIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A witness that has been silent for longer than a stop takes is down too. */
  private static final long MAX_STOP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Path file;
  private final ClusterView view;
  private final String selfId;
  private final Duration lease;
  private final long startNanos = System.nanoTime();
  private final CleanStop stored;

  /** The record describes the disk only until a session has ended, or a file was found damaged. */
  private boolean describesDisk = true;

  GracefulStop(LogConfig config, ClusterView view) throws IOException {
    this.view = view;
    file = config.directory().resolve("clean-stop");
    selfId = config.self().nodeId();
    lease = config.electionTimeout().multipliedBy(ELECTION_TIMEOUTS_PER_LEASE);
    ChecksummedFile content = ChecksummedFile.readFile(file);
    stored =
        content.isVerified()
            ? CleanStop.parseFrom(content.getContent())
            : CleanStop.getDefaultInstance();
  }

  /**
   * Returns the record if this process reached its witness within the lease; otherwise an empty
   * one.
   */
  CleanStop getConfirmableStop() {
    boolean isWithinLease =
        findWitnessStatus()
            .filter(witness -> witness.getIncarnation() == stored.getWitnessIncarnation())
            .filter(witness ->
                stored.getHasUnlimitedLease()
                    || witness.getFirstPollMonotonicNanos() - stored.getWitnessMonotonicNanos()
                        < lease.toNanos())
            .isPresent();
    return describesDisk && isWithinLease ? stored : CleanStop.getDefaultInstance();
  }

  /** Returns what a vouch waits for, or null once the witness can confirm no copy of the disk. */
  @Nullable String findVouchWaitReason() {
    if (stored.getWitnessId().isEmpty() || findWitnessStatus().isPresent()) {
      return null;
    }
    if (stored.getHasUnlimitedLease()) {
      return Files.notExists(file)
          ? null
          : "a reply from log voter %s; if its process has ended, deleting %s lets the vouch take effect"
              .formatted(stored.getWitnessId(), file);
    }
    // The margin covers different rates of the two clocks.
    Duration delay = lease.plus(lease.dividedBy(9));
    return System.nanoTime() - startNanos > delay.toNanos()
        ? null
        : "a reply from log voter %s, or for the vouch to take effect %d s after this node's start"
            .formatted(stored.getWitnessId(), delay.toSeconds());
  }

  void markOutdated() {
    describesDisk = false;
  }

  /** Keeps a later process from being confirmed, and from delaying its vouch. */
  void deleteRecord() throws IOException {
    markOutdated();
    Files.deleteIfExists(file);
  }

  /** Waits, while polls continue, until a third voter that has just died counts as down. */
  void awaitVoterStates() throws InterruptedIOException {
    long stopNanos = System.nanoTime();
    while (System.nanoTime() - stopNanos < 2 * MIN_DOWNTIME_NANOS
        && !listOtherVoters().stream().allMatch(report -> report.requestedNanos() - stopNanos > 0)
        && listOtherVoters().stream().noneMatch(report -> report.status().getStopping())
        && findWitness()
            .filter(witness -> stopNanos - witness.receivedNanos() < MIN_DOWNTIME_NANOS)
            .filter(witness -> !isOnlyRunningPeer(witness))
            .isPresent()) {
      view.pollSoon();
      Futures.sleepFor(ClusterView.STEP);
    }
  }

  /** No report need be current, because closing the transport fails the polls in flight. */
  private List<StatusReport> listOtherVoters() {
    return view.listLastReports().stream()
        .filter(report -> !report.status().getNodeId().equals(selfId))
        .filter(report -> report.status().getRecovered())
        .toList();
  }

  private Optional<StatusReport> findWitness() {
    return Protos.listMembers(view.getKnownVoters().getVoterSet()).size()
            == LogConfig.MIN_REPLICATED_VOTER_COUNT
        ? listOtherVoters().stream().max(Comparator.comparingLong(StatusReport::receivedNanos))
        : Optional.empty();
  }

  void writeRecord(long syncedIndex) throws IOException {
    Optional<StatusReport> witness = findWitness();
    if (witness.isPresent()) {
      ChecksummedFile.writeFile(
          file,
          CleanStop.newBuilder()
              .setIncarnation(view.getIncarnation())
              .setWitnessId(witness.get().status().getNodeId())
              .setWitnessIncarnation(witness.get().status().getIncarnation())
              .setWitnessMonotonicNanos(witness.get().status().getMonotonicNanos())
              .setHasUnlimitedLease(isOnlyRunningPeer(witness.get()))
              .setSyncedIndex(syncedIndex)
              .build()
              .toByteArray());
    }
  }

  private boolean isOnlyRunningPeer(StatusReport witness) {
    return System.nanoTime() - witness.receivedNanos() < MAX_STOP_NANOS
        && view.listLastReports().stream()
            .filter(report ->
                report.status().getRecovered()
                    && witness.receivedNanos() - report.receivedNanos() < MIN_DOWNTIME_NANOS)
            .map(report -> report.status().getNodeId())
            .allMatch(
                nodeId -> nodeId.equals(selfId) || nodeId.equals(witness.status().getNodeId()));
  }

  private Optional<NodeStatus> findWitnessStatus() {
    return view.listLastReports().stream()
        .map(StatusReport::status)
        .filter(status -> status.getNodeId().equals(stored.getWitnessId()))
        .findAny();
  }
}
