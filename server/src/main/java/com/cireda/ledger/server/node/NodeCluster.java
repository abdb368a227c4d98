package com.cireda.ledger.server.node;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.SyncCommit;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.cluster.ReadRouter;
import com.cireda.ledger.server.gateway.http.Cancellation;
import com.cireda.ledger.server.gateway.http.CommitScope;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.scheduling.IdleExecutor;
import com.cireda.ledger.server.sync.SyncSubmitter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Implements the core's port by delegating to this node's components. */
public final class NodeCluster implements Cluster {
  private final LogWriter writer;
  private final LocalReplicas replicas;
  private final SyncSubmitter syncs;
  private final ReadRouter router;
  private final IdleExecutor bulkExecutor = new IdleExecutor("gateway-idle-");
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
    return CommitScope.trackSubmission(
        () -> LogWriter.awaitCommit(bulkExecutor.runTask(() -> writer.submitProposal(proposal))));
  }

  @Override
  public CompletableFuture<SyncCommit> submitSync(Proposal proposal) {
    return syncs.submitSync(proposal);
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
    return writer.commitBarrier();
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
    Cancellation.checkCurrent();
    return router.readRows(index, reads);
  }
}
