package com.cireda.ledger.server.sync;

import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.metrics.SyncStage;
import com.cireda.ledger.server.replica.EntryControls;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.SyncCommit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Submits syncs whose entries name the replicas that push the rows to this gateway. */
public final class SyncSubmitter {
  /** After this and twice the replicas' lag, missing rows are read from any replica. */
  private static final Duration MIN_PUSH_TIMEOUT = Duration.ofMillis(100);

  /** Half of the 100 ms within which a sync should end; the rest is for its client's connection. */
  private static final Duration SLOW_SYNC_DURATION = Duration.ofMillis(50);

  private final AtomicInteger syncCount = new AtomicInteger();
  private final AtomicInteger slowSyncCount = new AtomicInteger();
  private final String nodeId;
  private final LogWriter writer;
  private final SyncRowCollector collector;
  private final Consumer<String> lateNodeListener;
  private final NodeMonitor monitor;
  private volatile long slowSyncNanos = SLOW_SYNC_DURATION.toNanos();
  private volatile Responders responders = new Responders(Map.of(), EntryControls.encodePlain());

  private record Responders(Map<String, BitSet> partitionsByNodeId, ByteBuffer control) {}

  public SyncSubmitter(
      String nodeId,
      LogWriter writer,
      SyncRowCollector collector,
      Consumer<String> lateNodeListener,
      NodeMonitor monitor) {
    this.monitor = monitor;
    this.lateNodeListener = lateNodeListener;
    this.nodeId = nodeId;
    this.writer = writer;
    this.collector = collector;
  }

  /** As {@link Cluster#submitSync}. */
  public CompletableFuture<SyncCommit> submitSync(Proposal proposal) {
    int partitionCount = proposal.countSlices();
    long startNanos = System.nanoTime();
    Responders asked = responders;
    return writer
        .commitProposal(proposal, asked.control())
        .thenCompose(commit -> {
          long committedNanos = SyncStage.COMMIT.recordSince(startNanos);
          return collector
              .collectRows(commit, commit.admitted() ? partitionCount : 0)
              .whenComplete((_, _) -> SyncStage.ROWS.recordSince(committedNanos));
        })
        .whenComplete((result, _) -> {
          countSync(System.nanoTime() - startNanos);
          if (result != null
              && result.commit().admitted()
              && result.rowsByPartition().size() < partitionCount) {
            asked
                .partitionsByNodeId()
                .forEach((responderId, partitions) -> {
                  if (partitions.stream()
                      .anyMatch(partition ->
                          proposal.hasSlice(partition)
                              && !result.rowsByPartition().containsKey(partition))) {
                    lateNodeListener.accept(responderId);
                  }
                });
          }
        });
  }

  /** Adds to {@code report} the counts of the syncs since the last call. */
  public NodeReport.Builder drainCounts(NodeReport.Builder report) {
    return report.setSlowSyncCount(slowSyncCount.getAndSet(0)).setSyncCount(syncCount.getAndSet(0));
  }

  private void countSync(long durationNanos) {
    syncCount.incrementAndGet();
    if (durationNanos > slowSyncNanos) {
      slowSyncCount.incrementAndGet();
    }
  }

  /** Called periodically, with the partitions by the node that is to answer for them. */
  public void updateResponders(Map<String, BitSet> partitionsByNodeId, Duration applyLag) {
    responders =
        new Responders(partitionsByNodeId, EntryControls.encodeSync(nodeId, partitionsByNodeId));
    // Distance is not load: less background work would not shorten it.
    long responderNanos =
        partitionsByNodeId.keySet().stream().mapToLong(monitor::getDistanceNanos).max().orElse(0);
    slowSyncNanos =
        SLOW_SYNC_DURATION.toNanos() + monitor.getCommitDistanceNanos() + responderNanos;
    collector.expireSyncs(
        responderNanos + MIN_PUSH_TIMEOUT.plus(applyLag.multipliedBy(2)).toNanos());
  }
}
