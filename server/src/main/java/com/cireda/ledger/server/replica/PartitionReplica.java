package com.cireda.ledger.server.replica;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.partition.Partition;
import com.cireda.ledger.core.service.LedgerException;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.server.replica.IndexWaiters.Waiter;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One partition's queue of slices and the state machine that applies them in order. Its progress is
 * that of its {@link SliceRouter} whenever the queue is empty, so an entry without a slice for it
 * costs it nothing.
 */
public final class PartitionReplica extends Replica {
  /** Bounds the queue by the log that it spans, because a slice retains its whole entry. */
  private static final long MAX_QUEUED_LOG_BYTES = 64 << 20;

  private static final Duration MAX_IMPORT_STALL = Duration.ofSeconds(1);
  private static final int MAX_SLICES_PER_RUN = 32;

  /** Across all partitions. The events of three days of visited members take about 200 MiB. */
  private static final long EVENT_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 10;

  /** A slice to apply; {@code logOffset} is its router's byte count at that entry. */
  record Task(Position position, ByteBuffer data, long logOffset, long enqueuedNanos) {}

  private final Partition partition;
  private final Catalog catalog;
  private final ApplyContext context;
  private final long initialIndex;
  private volatile SliceRouter router;

  /** The head of the queue, for admission, which queries every replica at each request. */
  private volatile @Nullable Task oldestTask;

  // Guarded by this. The head of the queue is removed only after it has been committed.
  private final ArrayDeque<Task> queue = new ArrayDeque<>();
  private final IndexWaiters waiters = new IndexWaiters();
  private boolean importing;
  private long importStartNanos;
  private boolean routerBlocked;

  /** The replica stays at its store's position until it is added to a router. */
  PartitionReplica(int number, Store store, Catalog catalog, ApplyContext context) {
    super(number, store);
    this.catalog = catalog;
    this.context = context;
    router = new SliceRouter(0, store.getState().position());
    partition = new Partition(number, EVENT_CACHE_BYTES / context.partitionCount(), store);
    initialIndex = store.getState().position().index();
  }

  public Partition getPartition() {
    return partition;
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
    }
  }

  private synchronized void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  private long getUnappliedIndex() {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().position().index();
  }

  @Override
  public Position getProgress() {
    // Read first: a slice at or before this position is then either queued or committed.
    Position routed = router.getPosition();
    synchronized (this) {
      Position stored = getStore().getState().position();
      boolean idle = !isStopped() && getUnappliedIndex() > routed.index();
      return idle && routed.index() > stored.index() ? routed : stored;
    }
  }

  /** Returns the index and the time just before the first slice that is not applied yet. */
  Position getAppliedBound() {
    Position routed = router.getPosition();
    synchronized (this) {
      if (getUnappliedIndex() > routed.index()) {
        return routed;
      }
      Position unapplied = queue.element().position();
      return new Position(unapplied.index() - 1, unapplied.systemTime() - 1);
    }
  }

  /** Returns how long the oldest unapplied slice has been queued. */
  public long getLagNanos() {
    Task task = oldestTask;
    return task == null ? 0 : System.nanoTime() - task.enqueuedNanos();
  }

  /** Whether it waits for a partition that is unavailable, which is no sign of load. */
  public synchronized boolean isStalled() {
    return importing && System.nanoTime() - importStartNanos > MAX_IMPORT_STALL.toNanos();
  }

  void setRouter(SliceRouter router) {
    this.router = router;
  }

  /** Queues a slice, blocking while the queue is full and is being applied. */
  void enqueueTask(Task task) throws InterruptedException {
    if (task.position().index() > initialIndex && addTask(task)) {
      context.executor().execute(this::applyQueuedSlices);
    }
  }

  /** Returns whether the caller must start a run; one is in progress while tasks are queued. */
  private synchronized boolean addTask(Task task) throws InterruptedException {
    while (!isStopped()
        && !queue.isEmpty()
        && task.logOffset() - queue.element().logOffset() > MAX_QUEUED_LOG_BYTES) {
      if (isStalled()) {
        // Blocking on would stall every partition of this node behind an unavailable one.
        fail(new ReplicaException(ReplicaException.Reason.QUEUE_FULL, "its queue is full"));
      } else {
        routerBlocked = true;
        wait(MAX_IMPORT_STALL.toMillis());
      }
    }
    boolean startsRun = !isStopped() && queue.add(task) && queue.size() == 1;
    oldestTask = queue.peek();
    return startsRun;
  }

  private void applyQueuedSlices() {
    try {
      Task task = peekTask();
      for (int count = 0; task != null && count < MAX_SLICES_PER_RUN; count++) {
        Slice slice = Slice.parseFrom(task.data());
        List<? extends Read> imports =
            Partition.listImports(catalog, task.position().systemTime(), slice);
        if (!imports.isEmpty()) {
          startImport(task.position(), slice, imports);
          return;
        }
        task = applySlice(task.position(), slice, List.of());
      }
      scheduleRun(task);
    } catch (Throwable e) {
      fail(e);
    }
  }

  /** Waits for the source partitions on a virtual thread, which frees the apply thread. */
  private void startImport(Position position, Slice slice, List<? extends Read> imports) {
    setImporting(true);
    Thread.startVirtualThread(() -> {
      try {
        List<List<Row>> rows = readImports(position.index() - 1, imports);
        setImporting(false);
        if (rows != null) {
          context.executor().execute(() -> finishImport(position, slice, rows));
        }
      } catch (Throwable e) {
        fail(e);
      }
    });
  }

  private @Nullable List<List<Row>> readImports(long index, List<? extends Read> imports) {
    while (!isStopped()) {
      try {
        return context.importReader().readRows(index, imports);
      } catch (LedgerException _) {
        // No replica of a source partition has reached the index yet.
      }
    }
    return null;
  }

  private void finishImport(Position position, Slice slice, List<List<Row>> rows) {
    try {
      scheduleRun(applySlice(position, slice, rows));
    } catch (Throwable e) {
      fail(e);
    }
  }

  private void scheduleRun(@Nullable Task next) {
    if (next != null) {
      context.executor().execute(this::applyQueuedSlices);
    }
  }

  /** Applies the head of the queue and returns the next task, if any. */
  private @Nullable Task applySlice(Position position, Slice slice, List<List<Row>> importedRows) {
    var writes = new WriteSet();
    partition.applySlice(catalog, position.systemTime(), slice, importedRows, writes);
    commitWrites(position, writes);
    synchronized (this) {
      queue.remove();
      oldestTask = queue.peek();
      waiters.releaseThrough(getUnappliedIndex() - 1);
      wakeRouter();
      return peekTask();
    }
  }

  private synchronized @Nullable Task peekTask() {
    return isStopped() ? null : queue.peek();
  }

  private synchronized void setImporting(boolean value) {
    importing = value;
    importStartNanos = System.nanoTime();
  }

  private void wakeRouter() {
    if (routerBlocked) {
      routerBlocked = false;
      notifyAll();
    }
  }

  @Override
  synchronized void stop() {
    super.stop();
    waiters.releaseThrough(Long.MAX_VALUE);
    wakeRouter();
  }
}
