package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.cluster.ReadRouter;
import com.cireda.ledger.server.gateway.admission.WorkingMemory;
import com.cireda.ledger.server.gateway.http.Cancellation;
import com.cireda.ledger.server.gateway.http.CommitScope;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.scheduling.LowPriorityExecutor;
import com.cireda.ledger.server.sync.SyncSubmitter;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Cluster.Commit;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.SyncCommit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements the core's port by delegating to this node's components. */
public final class NodeCluster implements Cluster {
  private final LogWriter writer;
  private final LocalReplicas replicas;
  private final SyncSubmitter syncs;
  private final ReadRouter router;
  private final LowPriorityExecutor bulkExecutor = new LowPriorityExecutor("gateway-bulk-");
  private final LongConsumer rulePreparationWaiter;

  public NodeCluster(
      LogWriter writer,
      SyncSubmitter syncs,
      LocalReplicas replicas,
      ReadRouter router,
      LongConsumer rulePreparationWaiter) {
    this.rulePreparationWaiter = rulePreparationWaiter;
    this.writer = writer;
    this.replicas = replicas;
    this.router = router;
    this.syncs = syncs;
  }

  @Override
  public Catalog getCatalog() {
    return replicas.getCatalog().getCatalog();
  }

  @Override
  public Commit submitProposal(Proposal proposal) {
    requireImportSources(proposal);
    return CommitScope.trackSubmission(
        () -> LogWriter.awaitCommit(bulkExecutor.runTask(() -> writer.submitProposal(proposal))));
  }

  /**
   * A partition halts until its import's source answers. Reports show the loss of that source only
   * after seconds, so it is read once now.
   */
  private void requireImportSources(Proposal proposal) {
    List<Read.Get> reads =
        proposal
            .streamImportHolders()
            .map(holder -> getCatalog().getPartition(holder))
            .distinct()
            .map(partition -> new Read.Get(partition, Table.AUDIT, Keys.FIRST))
            .toList();
    if (!reads.isEmpty()) {
      var _ = router.readRows(proposal.getReadIndex(), reads);
    }
  }

  @Override
  public CompletableFuture<SyncCommit> submitSync(Proposal proposal) {
    return syncs.submitSync(proposal).thenApply(commit -> commit.addRecentRows(this::findLocalRow));
  }

  @Override
  public boolean isHalted(int partition) {
    return router.isHaltedWhileReady(partition);
  }

  private byte @Nullable [] findLocalRow(int partition, byte[] key) {
    PartitionReplica replica = replicas.findPartition(partition);
    return replica == null || !replica.isServing()
        ? null
        : replica.getPartition().getRecentRows().findRow(key);
  }

  @Override
  public void startBlockingTask(Runnable task) {
    Thread.startVirtualThread(task);
  }

  @Override
  public <T> T runBulkComputation(Supplier<T> computation) {
    return bulkExecutor.runTask(computation);
  }

  @Override
  public Position commitBarrier() {
    Position barrier = writer.commitBarrier();
    // The caller's token was verified with this node's secret, which the log may have replaced.
    replicas.awaitCatalog(barrier.index());
    writer.checkSecret(replicas.getTopology());
    return barrier;
  }

  @Override
  public void awaitCatalog(long index) {
    replicas.awaitCatalog(index);
  }

  @Override
  public void awaitPreparedRules(long index) {
    rulePreparationWaiter.accept(index);
  }

  @Override
  public List<List<Row>> readRows(long index, List<? extends Read> reads) {
    return readWithinMemory(reads, () -> router.readRows(index, reads));
  }

  @Override
  public List<Row> readLargeRows(long index, Read read) {
    return readWithinMemory(List.of(read), () -> router.readLargeRows(index, List.of(read)))
        .getFirst();
  }

  @Override
  public Executor createRequestExecutor() {
    WorkingMemory.Reservation reservation = WorkingMemory.findCurrent();
    return task -> startBlockingTask(reservation == null ? task : () -> reservation.runTask(task));
  }

  @Override
  public void reserveMemory(long byteCount) {
    WorkingMemory.Reservation reservation = WorkingMemory.findCurrent();
    if (reservation != null) {
      reservation.reserveBytes(byteCount);
    }
  }

  @Override
  public void releaseMemory() {
    WorkingMemory.Reservation reservation = WorkingMemory.findCurrent();
    if (reservation != null) {
      reservation.releaseBytes();
    }
  }

  /** Rows for which the request must wait are dropped meanwhile, and read again. */
  @SuppressWarnings("UnusedVariable") // An interpreted frame would keep the rows reachable.
  private List<List<Row>> readWithinMemory(
      List<? extends Read> reads, Supplier<List<List<Row>>> reader) {
    Cancellation.checkCurrent();
    router.requireNotHalted(reads);
    WorkingMemory.Reservation reservation = WorkingMemory.findCurrent();
    List<List<Row>> answers = reader.get();
    long byteCount = 0;
    for (int index = 0; index < reads.size(); index++) {
      byteCount += reads.get(index).hasMemoryPermit() ? 0 : Row.countValueBytes(answers.get(index));
    }
    if (reservation == null || reservation.tryReserve(byteCount)) {
      return answers;
    }
    answers = List.of();
    reservation.reserveBytes(byteCount);
    return reader.get();
  }
}
