package com.cireda.ledger.server.replica;

import com.cireda.ledger.store.StoreException;
import java.util.List;

/** Flushes replicas as the log grows, and watches compaction backlog and free disk space. */
public final class StorageMaintenance {

  private final LocalReplicas replicas;
  private final DiskReserve disks;
  private final FlushClock flushClock;
  private final FlushSchedule<Replica> flushSchedule;
  private volatile double compactionDebt;
  private volatile boolean diskNearlyFull;
  private volatile List<String> problems = List.of();

  public StorageMaintenance(LocalReplicas replicas, DiskReserve disks, long flushIntervalBytes) {
    this.replicas = replicas;
    this.disks = disks;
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

  public void measurePressure() {
    diskNearlyFull = disks.isNearlyFull();
    problems = disks.listProblems();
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
    return problems;
  }
}
