package com.cireda.ledger.server.replica;

import com.cireda.ledger.store.StoreException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Flushes replicas as the log grows, and watches compaction backlog and free disk space. */
public final class StorageMaintenance {
  /** Bounds the flushes of a bulk enrolment, which imports into every partition all the time. */
  private static final Duration MIN_IMPORT_FLUSH_INTERVAL = Duration.ofSeconds(8);

  private final LocalReplicas replicas;
  private final DiskReserve disks;
  private final FlushClock flushClock;
  private final FlushSchedule<Replica> flushSchedule;
  private final Map<Replica, Long> importFlushNanos = new WeakHashMap<>();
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
    long applyNanos =
        replicas.listPartitions().stream().mapToLong(PartitionReplica::drainWorkerNanos).sum();
    long offset = flushClock.advanceOffset(replicas.getLogOffset(), applyNanos, System.nanoTime());
    var due = new LinkedHashSet<Replica>(takeImportingReplicas(System.nanoTime()));
    due.addAll(flushSchedule.takeDueStores(open, offset));
    for (Replica replica : due) {
      try {
        replica.saveProgress();
        replica.getStore().flush();
      } catch (StoreException e) {
        replica.fail(e);
      }
    }
  }

  /** The replay of an import needs its source partition, whose halt a crash would thus spread. */
  private List<PartitionReplica> takeImportingReplicas(long nowNanos) {
    importFlushNanos
        .values()
        .removeIf(nanos -> nowNanos - nanos >= MIN_IMPORT_FLUSH_INTERVAL.toNanos());
    List<PartitionReplica> importing =
        replicas.listPartitions().stream()
            .filter(
                replica -> replica.hasUnflushedImport() && !importFlushNanos.containsKey(replica))
            .toList();
    importing.forEach(replica -> importFlushNanos.put(replica, nowNanos));
    return importing;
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
