package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.apply.ReplicaHost;
import com.cireda.ledger.engine.apply.SliceQueue;
import com.cireda.ledger.engine.apply.SliceTask;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.chart.SnapshotThresholds;
import com.cireda.ledger.engine.partition.ChartRows;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.summary.EncodedChartRead;
import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.replica.IndexWaiters.Waiter;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One partition's queue of slices and the state machine that applies them in order. Its progress is
 * that of its {@link SliceRouter} whenever the queue is empty, so an entry without a slice for it
 * costs it nothing.
 */
public final class PartitionReplica extends Replica {
  /** Bounds the queue by the log that it spans, because a slice retains its whole entry. */
  private static final long MAX_QUEUED_LOG_BYTES = 64 << 20;

  private static final Duration MAX_IMPORT_STALL = Duration.ofSeconds(1);

  /** Across all partitions. The events of three days of visited members take about 200 MiB. */
  private static final long EVENT_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  private final Partition partition;

  private final ApplyContext context;
  private final long initialIndex;
  private volatile SliceRouter router;
  private volatile BooleanSupplier hasImportTimedOut =
      () -> getLagNanos() > MAX_IMPORT_STALL.toNanos();

  private volatile boolean lacksImportSource;
  private final AtomicLong lastImportIndex = new AtomicLong();
  private final AtomicLong workerNanos = new AtomicLong();

  private final SliceQueue queue;
  private final ChartResponder charts;

  /** Guarded by this. */
  private final IndexWaiters waiters = new IndexWaiters();

  /**
   * The replica stays at its store's position until it is added to a router.
   *
   * @param localReplicaCount how many replicas share this node's memory for heads
   */
  PartitionReplica(
      int number, Store store, Catalog catalog, ApplyContext context, int localReplicaCount) {
    super(number, store);

    this.context = context;
    router = new SliceRouter(0, store.getState().position());
    partition =
        new Partition(
            number,
            EVENT_CACHE_BYTES / localReplicaCount,
            SnapshotThresholds.DEFAULT,
            context.cacheOpener().apply(store),
            store);
    charts =
        new ChartResponder(
            partition.getCachedCharts(),
            catalog,
            context.chartWorkers(),
            context.rowSink()::flushRows);
    queue = new SliceQueue(partition, catalog, new Host());
    initialIndex = store.getState().position().index();
  }

  public Partition getPartition() {
    return partition;
  }

  /** Returns the time that workers have spent on this replica's slices since the last call. */
  long drainWorkerNanos() {
    return workerNanos.getAndSet(0);
  }

  /** The replica must have reached the index of {@code read}. */
  List<Row> executeRead(Read read) {
    return read instanceof EncodedChartRead chart
        ? charts.answerRead(chart)
        : read.execute(getStore());
  }

  /** Waits, with one wake-up for all of them, until the replicas have applied {@code index}. */
  public static boolean awaitAll(
      Collection<PartitionReplica> replicas, long index, long deadlineNanos)
      throws InterruptedException {
    for (PartitionReplica replica : replicas) {
      if (index > replica.initialIndex && !replica.router.awaitIndex(index, deadlineNanos)) {
        return false;
      }
    }
    var waiter = new Waiter(index, new CountDownLatch(replicas.size()));
    for (PartitionReplica replica : replicas) {
      replica.addWaiter(waiter);
    }
    if (!waiter.latch().await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      replicas.forEach(replica -> replica.removeWaiter(waiter));
      return false;
    }
    for (PartitionReplica replica : replicas) {
      if (replica.isStopped()) {
        return false;
      }
    }
    return true;
  }

  private synchronized void addWaiter(Waiter waiter) {
    if (isStopped() || getUnappliedIndex() > waiter.index()) {
      waiter.latch().countDown();
    } else {
      waiters.add(waiter);
      queue.expediteThrough(waiter.index());
    }
  }

  private synchronized void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  private long getUnappliedIndex() {
    SliceTask oldest = queue.getOldest();
    return oldest == null ? Long.MAX_VALUE : oldest.position().index();
  }

  @Override
  public Position getProgress() {
    // Read first: a slice at or before this position is then either queued or committed.
    Position routed = router.getPosition();
    boolean idle = getUnappliedIndex() > routed.index() && !isStopped();
    Position stored = getStore().getState().position();
    return idle && routed.index() > stored.index() ? routed : stored;
  }

  /** Returns the index and the time just before the first slice that is not applied yet. */
  Position getAppliedBound() {
    Position routed = router.getPosition();
    SliceTask oldest = queue.getOldest();
    return oldest == null || oldest.position().index() > routed.index()
        ? routed
        : new Position(oldest.position().index() - 1, oldest.position().systemTime() - 1);
  }

  /** Returns how long the oldest unapplied slice has been queued. */
  public long getLagNanos() {
    SliceTask task = queue.getOldest();
    return task == null ? 0 : System.nanoTime() - task.receivedNanos();
  }

  /** Whether it waits for a partition that is unavailable, which is no sign of load. */
  public boolean isStalled() {
    return queue.isImporting() && hasImportTimedOut.getAsBoolean();
  }

  /** Whether a read of the current import has failed, because no replica of its source answered. */
  boolean lacksImportSource() {
    return lacksImportSource;
  }

  /** Whether a replay after a crash would read another partition again. */
  boolean hasUnflushedImport() {
    return lastImportIndex.get() > getStore().getFlushedIndex();
  }

  /** For a replica whose router feeds no serving replica, and so may wait for longer. */
  void setImportTimeout(BooleanSupplier hasTimedOut) {
    hasImportTimedOut = hasTimedOut;
  }

  void setRouter(SliceRouter router) {
    this.router = router;
  }

  void enqueueTasks(List<SliceTask> tasks) throws InterruptedException {
    queue.prefetchHeads(tasks);
    for (SliceTask task : tasks) {
      enqueueTask(task);
    }
  }

  /** Queues a slice, blocking while the queue is full and is being applied. */
  private void enqueueTask(SliceTask task) throws InterruptedException {
    if (isFull(task)) {
      awaitSpace(task);
    }
    if (task.position().index() > initialIndex && !isStopped()) {
      queue.addSlice(task);
    }
  }

  private boolean isFull(SliceTask next) {
    SliceTask oldest = queue.getOldest();
    return oldest != null && next.logOffset() - oldest.logOffset() > MAX_QUEUED_LOG_BYTES;
  }

  private synchronized void awaitSpace(SliceTask next) throws InterruptedException {
    while (!isStopped() && isFull(next)) {
      if (isStalled()) {
        // Blocking on would stall every partition of this node behind an unavailable one.
        fail(new ReplicaException(ReplicaException.Reason.QUEUE_FULL, "its queue is full"));
      } else {
        queue.expediteThrough(next.position().index());
        wait(MAX_IMPORT_STALL.toMillis());
      }
    }
  }

  @Override
  synchronized void stop() {
    super.stop();
    waiters.releaseThrough(Long.MAX_VALUE);
    notifyAll();
  }

  private final class Host implements ReplicaHost {
    @Override
    public Transaction beginTransaction() {
      return new StoreTransaction();
    }

    @Override
    public void runOnWorker(Priority priority, Runnable work) {
      (priority == Priority.URGENT ? context.urgentWorkers() : context.backgroundWorkers())
          .execute(() -> {
            long startNanos = System.nanoTime();
            work.run();
            workerNanos.addAndGet(System.nanoTime() - startNanos);
          });
    }

    @Override
    public void publishSyncRows(SliceTask task, List<byte[]> rows) {
      String gatewayId = task.gatewayId();
      if (gatewayId == null || !isServing()) {
        return;
      }
      long index = task.position().index();
      Consumer<List<byte[]>> publisher =
          pushed ->
              context
                  .rowSink()
                  .addRows(
                      gatewayId,
                      index,
                      getStoreId(),
                      pushed,
                      () -> queue.encodeRecentRows(task, rows));
      SyncSlice sync = task.outline().findSync();
      if (sync == null || !ChartRows.needsCharts(sync, task.position().systemTime(), rows)) {
        publisher.accept(rows);
        return;
      }
      charts.holdRows(task, sync, rows, publisher);
      queue.expediteThrough(index);
    }

    @Override
    public CompletionStage<List<List<Row>>> readImports(long index, List<Read> reads) {
      var imported = new CompletableFuture<List<List<Row>>>();
      Thread.startVirtualThread(() -> {
        while (!isStopped() && !imported.isDone()) {
          try {
            context
                .importReader()
                .importRows(
                    index,
                    reads,
                    rows -> {
                      lacksImportSource = false;
                      imported.complete(rows);
                      awaitCommit(index + 1);
                      lastImportIndex.accumulateAndGet(index + 1, Math::max);
                    });
          } catch (LedgerException _) {
            // No replica of a source partition has reached the index yet.
            lacksImportSource = true;
          } catch (RuntimeException | Error e) {
            imported.completeExceptionally(e);
          }
        }
        imported.completeExceptionally(new CancellationException("the replica has stopped"));
      });
      return imported;
    }

    /** Also returns when the replica stops. */
    private void awaitCommit(long index) {
      var waiter = new Waiter(index, new CountDownLatch(1));
      addWaiter(waiter);
      Uninterruptibles.awaitUninterruptibly(waiter.latch());
    }

    @Override
    public void flushSyncRows() {
      context.rowSink().flushRows();
    }

    @Override
    public void reportProgress() {
      synchronized (PartitionReplica.this) {
        waiters.releaseThrough(getUnappliedIndex() - 1);
        PartitionReplica.this.notifyAll();
      }
    }

    @Override
    public void reportFailure(Throwable cause) {
      fail(cause);
    }
  }

  private final class StoreTransaction extends WriteSet implements ReplicaHost.Transaction {
    @Override
    public boolean canCommitWithoutWaiting(Position position) {
      return getStore().canCommitWithoutWaiting(position, this);
    }

    @Override
    public void commit(Position position) {
      commitWrites(position, this);
      charts.recordCommit(position);
    }
  }
}
