package com.cireda.ledger.server.sync;

import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.SyncCommit;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.replica.EntryControls;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Submits syncs whose entries name the replicas that push the rows to this gateway. */
public final class SyncSubmitter {
  /** After this and twice the replicas' lag, missing rows are read from any replica. */
  private static final Duration MIN_PUSH_TIMEOUT = Duration.ofMillis(100);

  private final String nodeId;
  private final LogWriter writer;
  private final SyncRowCollector collector;
  private volatile ByteBuffer control = EntryControls.encodePlain();

  public SyncSubmitter(String nodeId, LogWriter writer, SyncRowCollector collector) {
    this.nodeId = nodeId;
    this.writer = writer;
    this.collector = collector;
  }

  /** As {@link Cluster#submitSync}. */
  public CompletableFuture<SyncCommit> submitSync(Proposal proposal) {
    int partitionCount = proposal.countSlices();
    return writer
        .commitProposal(proposal, control)
        .thenCompose(
            commit -> collector.collectRows(commit, commit.admitted() ? partitionCount : 0));
  }

  /** Called periodically, with the partitions by the node that is to answer for them. */
  public void updateResponders(Map<String, BitSet> responders, Duration applyLag) {
    control = EntryControls.encodeSync(nodeId, responders);
    collector.expireSyncs(MIN_PUSH_TIMEOUT.plus(applyLag.multipliedBy(2)).toNanos());
  }
}
