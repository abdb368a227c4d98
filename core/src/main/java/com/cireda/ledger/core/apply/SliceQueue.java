package com.cireda.ledger.core.apply;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.Slice;
import com.cireda.ledger.core.partition.Partition;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies and commits one partition's slices in log order. One thread at a time adds them. */
public final class SliceQueue {
  private static final int MAX_SLICES_PER_RUN = 32;

  private final Partition partition;
  private final Catalog catalog;
  private final ReplicaHost host;

  /** Guarded by this. A slice is removed only after its commit. */
  private final ArrayDeque<SliceTask> uncommitted = new ArrayDeque<>();

  private volatile @Nullable SliceTask oldest;
  private volatile boolean importing;
  private volatile boolean stopped;

  public SliceQueue(Partition partition, Catalog catalog, ReplicaHost host) {
    this.partition = partition;
    this.catalog = catalog;
    this.host = host;
  }

  /** Adds the next slice, whose entry the catalog has applied. */
  public void addSlice(SliceTask task) {
    synchronized (this) {
      uncommitted.add(task);
      if (uncommitted.size() > 1) {
        return;
      }
      oldest = task;
    }
    host.runOnWorker(this::applySlices);
  }

  /** Returns the first slice that is not committed. */
  public @Nullable SliceTask getOldest() {
    return oldest;
  }

  /** Whether the oldest slice waits for other partitions. */
  public boolean isImporting() {
    return importing;
  }

  public void stop() {
    stopped = true;
  }

  private void applySlices() {
    runGuarded(() -> {
      for (int count = 0; count < MAX_SLICES_PER_RUN; count++) {
        SliceTask task = Objects.requireNonNull(oldest);
        Slice slice = Messages.parse(Slice.parser(), ByteString.copyFrom(task.data().duplicate()));
        List<Read> imports = Partition.listImports(catalog, task.position().systemTime(), slice);
        if (!imports.isEmpty()) {
          startImport(task, slice, imports);
          return;
        }
        if (!applySlice(task, slice, List.of())) {
          return;
        }
      }
      host.runOnWorker(this::applySlices);
    });
  }

  /** Holds no worker meanwhile, since the source partitions may need one to reach the index. */
  private void startImport(SliceTask task, Slice slice, List<Read> imports) {
    importing = true;
    var _ =
        host.readImports(task.position().index() - 1, imports)
            .whenComplete((rows, failure) -> {
              importing = false;
              if (failure != null) {
                fail(failure);
                return;
              }
              host.runOnWorker(() ->
                  runGuarded(() -> {
                    if (applySlice(task, slice, rows)) {
                      host.runOnWorker(this::applySlices);
                    }
                  }));
            });
  }

  /** Returns whether another slice is queued. */
  private boolean applySlice(SliceTask task, Slice slice, List<List<Row>> importedRows) {
    ReplicaHost.Transaction transaction = host.beginTransaction();
    partition.applySlice(catalog, task.position().systemTime(), slice, importedRows, transaction);
    transaction.commit(task.position());
    boolean hasNext;
    synchronized (this) {
      uncommitted.remove();
      oldest = uncommitted.peek();
      hasNext = !uncommitted.isEmpty();
    }
    host.reportProgress();
    return hasNext && !stopped;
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

  private void fail(Throwable cause) {
    stopped = true;
    host.reportFailure(cause);
  }
}
