package com.cireda.ledger.server.cluster;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Recomputation;
import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.log.Claims;
import com.cireda.ledger.log.Condition;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.Receipt;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.SubmitException;
import com.cireda.ledger.log.Update;
import com.cireda.ledger.server.replica.EntryControls;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.scheduling.IdleExecutor;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.store.StoreException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The core's port, implemented on the replicated log and the replicas. */
public final class LogCluster implements Cluster {
  /** The log register that holds the topology's version. */
  private static final String TOPOLOGY_REGISTER = "cluster:topology";

  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(4);

  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final ReadRouter router;
  private final IdleExecutor bulkExecutor = new IdleExecutor("gateway-idle-");

  public LogCluster(ReplicatedLog log, LocalReplicas replicas, ReadRouter router) {
    this.log = log;
    this.replicas = replicas;
    this.router = router;
  }

  @Override
  public Catalog getCatalog() {
    return replicas.getCatalog().getCatalog();
  }

  @Override
  public Commit submitProposal(Proposal proposal) {
    return awaitCommit(runBulkComputation(() -> submitEntry(toEntry(proposal))));
  }

  /**
   * Commits {@code next} as the successor of the version that it was derived from, and waits until
   * this node has applied the entry. The entry is void if another successor came first.
   */
  Commit submitTopology(Topology next) {
    long version = next.version();
    Commit commit =
        awaitCommit(
            submitEntry(
                new LogEntry(
                    List.of(new Condition(TOPOLOGY_REGISTER, version, version)),
                    List.of(new Update.ToValue(TOPOLOGY_REGISTER, version + 1)),
                    List.of(),
                    null,
                    EntryControls.encode(next.withVersion(version + 1)),
                    Duration.ZERO)));
    try {
      awaitCatalog(commit.position().index());
    } catch (LedgerException e) {
      throw new LedgerException(Code.OUTCOME_UNKNOWN, String.valueOf(e.getMessage()));
    }
    return commit;
  }

  @Override
  public @Nullable Recomputation prepareSyncMemo(String memberId) {
    Catalog catalog = getCatalog();
    PartitionReplica replica = replicas.findPartition(catalog.getPartition(memberId));
    if (replica == null || !replica.isServing()) {
      return null;
    }
    try {
      return replica
          .getPartition()
          .getEvaluationPreparer()
          .prepareSyncMemo(catalog, replica.getProgress().systemTime(), memberId);
    } catch (StoreException _) {
      // The store has recorded the failure for the supervisor, and the sync needs no memo.
      return null;
    }
  }

  /** Only bulk and background work has platform threads. A sync computes on its own thread. */
  @Override
  public <T> T runBulkComputation(Supplier<T> computation) {
    return Thread.currentThread().isVirtual()
        ? computation.get()
        : bulkExecutor.runTask(computation);
  }

  @Override
  public Position commitBarrier() {
    try {
      return awaitReceipt(log.submitBarrier()).position();
    } catch (LedgerException e) {
      // A barrier has no effect, so its outcome does not matter.
      throw new LedgerException(Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void awaitCatalog(long index) {
    try {
      if (replicas.awaitCatalog(index, System.nanoTime() + CATALOG_TIMEOUT.toNanos())) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new LedgerException(Code.UNAVAILABLE, "this node has not reached index " + index);
  }

  @Override
  public List<List<Row>> readRows(long index, List<? extends Read> reads) {
    return router.readRows(index, reads);
  }

  private Future<Receipt> submitEntry(LogEntry entry) {
    try {
      return log.submit(entry);
    } catch (IllegalArgumentException e) {
      throw new LedgerException(Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Commit awaitCommit(Future<Receipt> receipt) {
    try {
      Commit commit = awaitReceipt(receipt);
      if (commit.admitted()) {
        CommitScope.recordCommit();
      }
      return commit;
    } catch (LedgerException e) {
      if (e.getCode() == Code.OUTCOME_UNKNOWN) {
        CommitScope.recordCommit();
      }
      throw e;
    }
  }

  private static Commit awaitReceipt(Future<Receipt> future) {
    try {
      Receipt receipt = future.get();
      return new Commit(
          new Position(receipt.index(), receipt.systemTimeMicros()), receipt.admitted());
    } catch (ExecutionException e) {
      boolean refused =
          e.getCause() instanceof SubmitException failure
              && failure.getOutcome() == SubmitException.Outcome.NOT_COMMITTED;
      throw new LedgerException(
          refused ? Code.UNAVAILABLE : Code.OUTCOME_UNKNOWN,
          String.valueOf(e.getCause() == null ? e.getMessage() : e.getCause().getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LedgerException(Code.OUTCOME_UNKNOWN, "the node is stopping");
    }
  }

  private LogEntry toEntry(Proposal proposal) {
    var conditions = new ArrayList<Condition>();
    for (Proposal.Condition condition : proposal.getConditions()) {
      conditions.add(new Condition(condition.register(), condition.minimum(), condition.maximum()));
    }
    var updates = new ArrayList<Update>();
    for (Proposal.Update update : proposal.getUpdates()) {
      updates.add(
          update.value().isPresent()
              ? new Update.ToValue(update.register(), update.value().getAsLong())
              : new Update.ToEntryIndex(update.register()));
    }
    var slices = new ArrayList<Slice>();
    proposal
        .buildSlices()
        .forEach((partition, slice) ->
            slices.add(new Slice(partition, ByteBuffer.wrap(slice.toByteArray()))));
    CatalogChange change = proposal.buildCatalogChange();
    return new LogEntry(
        conditions,
        updates,
        slices,
        change == null ? null : ByteBuffer.wrap(change.toByteArray()),
        EntryControls.encodePlain(replicas.getTopology()),
        Duration.of(proposal.getClockAdvanceMicros(), ChronoUnit.MICROS),
        new Claims(proposal.getReadIndex(), proposal.getExclusiveKeys(), proposal.getSharedKeys()));
  }
}
