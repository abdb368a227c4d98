package com.cireda.ledger.server.replica;

import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.util.List;

/** Flushes replicas as the log grows, and watches compaction backlog and free disk space. */
public final class StorageMaintenance {
  /** Below this, bulk requests are refused so that the remaining space goes to syncs. */
  static final long MIN_FREE_BYTES = 512 << 20;

  private final LocalReplicas replicas;
  private final StoreDirectory directory;
  private final FlushClock flushClock;
  private final FlushSchedule<Replica> flushSchedule;
  private volatile double compactionDebt;
  private volatile boolean diskNearlyFull;

  public StorageMaintenance(
      LocalReplicas replicas, StoreDirectory directory, long flushIntervalBytes) {
    this.replicas = replicas;
    this.directory = directory;
    flushSchedule = new FlushSchedule<>(flushIntervalBytes);
    flushClock = new FlushClock(flushIntervalBytes, System.nanoTime());
  }

  /** Flushes, one at a time, the replicas that are due. For one thread. */
  public void flushDueReplicas() {
    List<Replica> open = replicas.listReplicas();
    long offset = flushClock.advanceOffset(replicas.getLogOffset(), System.nanoTime());
    for (Replica replica : flushSchedule.takeDueStores(open, offset)) {
      try {
        replica.saveProgress();
        replica.getStore().flush();
      } catch (StoreException e) {
        replica.fail(e);
      }
    }
  }

  public void measurePressure() throws IOException {
    diskNearlyFull = directory.isDiskNearlyFull();
    compactionDebt =
        replicas.listReplicas().stream()
            .mapToDouble(replica -> replica.getStore().getCompactionDebt())
            .max()
            .orElse(0);
  }

  /** Returns the last measurement, from 0 to 1. */
  public double getPressure() {
    return diskNearlyFull ? 1 : compactionDebt;
  }

  public List<String> listProblems() {
    return diskNearlyFull
        ? List.of("disk space: less than " + (MIN_FREE_BYTES >> 20) + " MiB is free")
        : List.of();
  }
}
