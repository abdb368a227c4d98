package com.cireda.ledger.engine.apply;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.actions.SyncSlice;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.model.Slice;
import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Schedules one partition's slices. The thread that adds them, one at a time, decides a sync at
 * once if its members' heads suffice and no undecided slice concerns them. A worker decides the
 * rest, each after the commit of all before it. Commits are in log order either way, so the stored
 * rows do not depend on which thread decided.
 */
public final class SliceQueue {
  private static final int MAX_SLICES_PER_RUN = 32;

  /** Bounds the search for a conflict. */
  private static final int MAX_PASSED_SLICE_COUNT = 256;

  /** {@code writes} is null if a worker must decide the slice. */
  private record Queued(SliceTask task, ReplicaHost.@Nullable Transaction writes) {}

  private final Partition partition;
  private final Catalog catalog;
  private final ReplicaHost host;
  private final ByteCache.Prefetch prefetch = new ByteCache.Prefetch();

  // Guarded by this. A slice leaves both queues only after its commit.
  private final ArrayDeque<Queued> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<SliceOutline> undecided = new ArrayDeque<>();
  private final Set<ReplicaHost.Priority> scheduledRuns =
      EnumSet.noneOf(ReplicaHost.Priority.class);
  private long awaitedIndex;
  private boolean running;

  private volatile @Nullable Queued oldest;
  private volatile boolean importing;
  private volatile boolean stopped;

  public SliceQueue(Partition partition, Catalog catalog, ReplicaHost host) {
    this.partition = partition;
    this.catalog = catalog;
    this.host = host;
  }

  /** Adds the next slice, whose entry the catalog has applied. Never waits for the store. */
  public void addSlice(SliceTask task) {
    runGuarded(() -> {
      SliceOutline outline = task.outline();
      SyncSlice sync = outline.findSync();
      ReplicaHost.Transaction writes =
          sync != null && !isBlocked(outline) ? tryDecideSync(task, sync) : null;
      if (sync != null) {
        CacheCounter.HEADS.recordLookup(writes != null);
      }
      if (writes != null && oldest == null && writes.canCommitWithoutWaiting(task.position())) {
        writes.commit(task.position());
      } else {
        enqueueSlice(new Queued(task, writes));
      }
    });
  }

  /** Speeds up {@link #addSlice} for {@code tasks}. */
  public void prefetchHeads(List<SliceTask> tasks) {
    runGuarded(() -> {
      for (SliceTask task : tasks) {
        SyncSlice sync = task.outline().findSync();
        if (sync != null) {
          partition.planPrefetch(sync, prefetch);
        }
      }
      prefetch.loadEntries();
    });
  }

  /** Encodes the recent rows that belong to the published {@code rows} of {@code task}. */
  public byte[] encodeRecentRows(SliceTask task, List<byte[]> rows) {
    SyncSlice sync = task.outline().findSync();
    return sync == null
        ? new byte[0]
        : partition.getRecentRows().encodePushedRows(sync, task.position().systemTime(), rows);
  }

  /** Raises the priority of the slices up to {@code index}, for which a request waits. */
  public void expediteThrough(long index) {
    synchronized (this) {
      awaitedIndex = Math.max(awaitedIndex, index);
    }
    scheduleRun();
  }

  /** Returns the first slice that is not committed. */
  public @Nullable SliceTask getOldest() {
    Queued first = oldest;
    return first == null ? null : first.task();
  }

  /** Whether the oldest slice waits for other partitions. */
  public boolean isImporting() {
    return importing;
  }

  public void stop() {
    stopped = true;
  }

  private boolean isBlocked(SliceOutline sync) {
    if (oldest == null) {
      return false;
    }
    synchronized (this) {
      return undecided.size() > MAX_PASSED_SLICE_COUNT
          || Iterables.any(undecided, earlier -> earlier.mayConflictWith(sync));
    }
  }

  private ReplicaHost.@Nullable Transaction tryDecideSync(SliceTask task, SyncSlice sync) {
    ReplicaHost.Transaction writes = host.beginTransaction();
    List<byte[]> rows = partition.tryApplySync(catalog, task.position().systemTime(), sync, writes);
    if (rows == null) {
      return null;
    }
    // The entry is durable, and replaying it gives these rows again.
    host.publishSyncRows(task, rows);
    return writes;
  }

  private void enqueueSlice(Queued slice) {
    synchronized (this) {
      uncommitted.add(slice);
      oldest = uncommitted.peek();
      if (slice.writes() == null) {
        undecided.add(slice.task().outline());
      }
    }
    boolean isAwaited = slice.writes() == null && !slice.task().outline().isBackground();
    expediteThrough(isAwaited ? slice.task().position().index() : 0);
  }

  /** A run that waits at background priority does not keep an urgent one from overtaking it. */
  private void scheduleRun() {
    ReplicaHost.Priority priority;
    synchronized (this) {
      if (running || uncommitted.isEmpty()) {
        return;
      }
      priority =
          uncommitted.element().task().position().index() <= awaitedIndex
              ? ReplicaHost.Priority.URGENT
              : ReplicaHost.Priority.BACKGROUND;
      if (!scheduledRuns.add(priority)) {
        return;
      }
    }
    host.runOnWorker(priority, () -> runGuarded(() -> applySlices(priority)));
  }

  private void applySlices(ReplicaHost.Priority priority) {
    long lastIndex;
    synchronized (this) {
      scheduledRuns.remove(priority);
      if (running) {
        return;
      }
      running = true;
      lastIndex = priority == ReplicaHost.Priority.URGENT ? awaitedIndex : Long.MAX_VALUE;
    }
    int decidedCount = 0;
    for (Queued next = oldest; next != null && !stopped; next = oldest) {
      Position position = next.task().position();
      if (next.writes() != null) {
        commitSlice(next, next.writes());
        continue;
      }
      if (decidedCount++ == MAX_SLICES_PER_RUN || position.index() > lastIndex) {
        break;
      }
      SyncSlice sync = next.task().outline().findSync();
      if (sync != null) {
        ReplicaHost.Transaction writes = host.beginTransaction();
        finishSlice(
            next, partition.applySyncSlice(catalog, position.systemTime(), sync, writes), writes);
        continue;
      }
      Slice slice = Messages.parseAliased(Slice.parser(), next.task().outline().getBytes());
      List<Read> imports = Partition.listImports(catalog, position.systemTime(), slice);
      if (!imports.isEmpty()) {
        startImport(next, slice, imports);
        return;
      }
      applySlice(next, slice, List.of());
    }
    endRun();
  }

  private void endRun() {
    synchronized (this) {
      running = false;
    }
    scheduleRun();
  }

  /** Holds no worker meanwhile, since the source partitions may need one to reach the index. */
  private void startImport(Queued queued, Slice slice, List<Read> imports) {
    importing = true;
    var _ =
        host.readImports(queued.task().position().index() - 1, imports)
            .whenComplete((rows, failure) -> {
              importing = false;
              if (failure != null) {
                fail(failure);
                return;
              }
              host.runOnWorker(
                  ReplicaHost.Priority.URGENT,
                  () ->
                      runGuarded(() -> {
                        applySlice(queued, slice, rows);
                        endRun();
                      }));
            });
  }

  private void applySlice(Queued queued, Slice slice, List<List<Row>> importedRows) {
    ReplicaHost.Transaction writes = host.beginTransaction();
    List<byte[]> syncRows =
        partition.applySlice(
            catalog, queued.task().position().systemTime(), slice, importedRows, writes);
    finishSlice(queued, syncRows, writes);
  }

  private void finishSlice(Queued queued, List<byte[]> syncRows, ReplicaHost.Transaction writes) {
    if (!syncRows.isEmpty()) {
      host.publishSyncRows(queued.task(), syncRows);
      host.flushSyncRows();
    }
    commitSlice(queued, writes);
  }

  private void commitSlice(Queued queued, ReplicaHost.Transaction writes) {
    writes.commit(queued.task().position());
    synchronized (this) {
      uncommitted.remove();
      oldest = uncommitted.peek();
      if (queued.writes() == null) {
        undecided.remove();
      }
    }
    host.reportProgress();
  }

  private void runGuarded(Runnable work) {
    try {
      if (!stopped) {
        work.run();
      }
    } catch (Throwable e) {
      fail(e);
    }
  }

  /** The host learns first, or it could take a slice that is dropped from now on as applied. */
  private void fail(Throwable cause) {
    host.reportFailure(cause);
    stopped = true;
  }
}
