package com.cireda.ledger.server.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Publishes this node's report and collects the others', which the log's polls carry. For one
 * thread.
 */
public final class ReportExchange implements AutoCloseable {
  private static final Duration MAX_PASS_INTERVAL = Duration.ofSeconds(1);

  private final String nodeId;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;

  private final Reports reports;
  private final Map<String, Long> versionsByNodeId = new HashMap<>();
  private final long fullEntryCount = LogTruncation.FULL_ENTRY_COUNT;
  private long lastPassNanos = System.nanoTime();

  // The log had committed sampledIndex at sampledNanos; kept until the catalog has reached it.
  private long sampledIndex;
  private long sampledNanos;

  private long startedAt;

  public ReportExchange(String nodeId, ReplicatedLog log, LocalReplicas replicas, Reports reports) {

    this.nodeId = nodeId;
    this.log = log;
    this.replicas = replicas;

    this.reports = reports;
  }

  /** Records the reports that have arrived, and the members that have none. */
  public void collectReports() {
    // A node that was paused or partitioned must not conclude that the others are dead.
    long nowNanos = System.nanoTime();
    if (!replicas.isReceivingEntries() || nowNanos - lastPassNanos > MAX_PASS_INTERVAL.toNanos()) {
      reports.discountSilenceSince(lastPassNanos);
    }
    lastPassNanos = nowNanos;
    List<Member> members = replicas.getTopology().members();
    log.getMonitor()
        .setMembers(members.stream().map(member -> member.address().toLogPeer()).toList());
    var knownIds = new HashSet<>(Set.of(nodeId));
    members.stream().map(Member::id).filter(knownIds::add).forEach(this::collectReport);
    reports.retainNodes(knownIds);

    if (replicas.isCaughtUp() && replicas.isReceivingEntries() && !members.isEmpty()) {
      knownIds.removeIf(reports::isDead);
      log.getMonitor().setLiveNodes(knownIds);
    }
  }

  /**
   * Returns whether the log is full. No node is ready then, and ticks would exhaust the heap or the
   * disk.
   */
  public boolean suspendTicksIfFull(LogStatus status, boolean lacksReplicas) {
    List<String> voterIds = status.voters().stream().map(Peer::nodeId).toList();
    long entryCount = LogTruncation.countEntries(status);
    boolean isFull =
        lacksReplicas
            && (entryCount > fullEntryCount
                || (entryCount > 0 && LogTruncation.needsVoterWithoutSpace(voterIds, reports)));
    log.setTicksSuspended(isFull);
    return isFull;
  }

  /** Completes {@code report} with the state of the replicas, and publishes it. */
  public void publishReport(NodeReport.Builder report) {
    if (startedAt == 0 && replicas.isCaughtUp()) {
      startedAt = replicas.getPosition().systemTime();
    }
    NodeReport complete = addReplicas(report.setNodeId(nodeId).setStartedAt(startedAt)).build();
    reports.recordReport(complete);
    // Only a ready leader sends webhooks, and only one with a current catalog moves replicas.
    log.getMonitor()
        .setLeadershipPenalty((complete.getReady() ? 0 : 1) + (replicas.isCaughtUp() ? 0 : 1));
    log.getMonitor().publishAttachment(complete.toByteArray());
  }

  @Override
  public void close() {
    log.getMonitor().publishAttachment(new byte[0]);
  }

  private NodeReport.Builder addReplicas(NodeReport.Builder report) {

    long queueLagNanos = 0;
    // A node without a leader cannot reach new indexes, so reads should go elsewhere.
    boolean receiving = replicas.isReceivingEntries();
    for (Replica replica : replicas.listReplicas()) {
      report.putStores(
          replica.getStoreId(),
          StoreReport.newBuilder()
              .setServing(receiving && replica.isServing())
              .setStalled(replica instanceof PartitionReplica importer && importer.isStalled())
              .setFlushedIndex(replica.getStore().getFlushedIndex())
              .putAllDigests(replica.getDigests().getLatest())
              .build());
      if (replica instanceof PartitionReplica partition
          && partition.isServing()
          && !partition.isStalled()) {
        queueLagNanos = Math.max(queueLagNanos, partition.getLagNanos());
      }
    }
    return report
        .setAppliedIndex(replicas.getAppliedBound().index())
        .setApplyLagMillis(
            TimeUnit.NANOSECONDS.toMillis(queueLagNanos + measureDispatchLagNanos()));
  }

  /** Returns for how long the catalog has been short of an index that was already committed. */
  public long measureDispatchLagNanos() {
    long committedIndex = log.getStatus().committedIndex();
    // The committed index falls after a vouch for a shorter log.
    if (replicas.getPosition().index() >= sampledIndex || committedIndex < sampledIndex) {
      sampledIndex = committedIndex;
      sampledNanos = System.nanoTime();
    }
    return System.nanoTime() - sampledNanos;
  }

  private void collectReport(String memberId) {
    NodeMonitor.Attachment attachment = log.getMonitor().findAttachment(memberId);
    if (attachment == null) {
      return;
    }
    if (!attachment.content().hasRemaining()) {
      reports.recordFailure(memberId);
    } else if (!Objects.equals(
        versionsByNodeId.put(memberId, attachment.version()), attachment.version())) {
      try {
        reports.recordReport(NodeReport.parseFrom(attachment.content()));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
