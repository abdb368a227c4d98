package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.LogStatus;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.topology.PlacementPlanner;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.topology.Topology.Placement;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.StoreReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides how much of the log may be discarded. */
public final class LogTruncation {
  /** The least that a backup may add to the budget: several of the log's segments. */
  private static final long MIN_BACKUP_ALLOWANCE_BYTES = 64 << 20;

  /**
   * A retained entry takes about 300 bytes of heap however small it is, so this many take 7% of it.
   * The minimum is twice the number of empty entries between two flushes by default.
   */
  static final long MAX_ENTRY_COUNT = Math.max(1 << 18, Runtime.getRuntime().maxMemory() >> 12);

  /** Beyond this, a log that cannot be truncated takes no more requests. */
  static final long FULL_ENTRY_COUNT = 3 * MAX_ENTRY_COUNT;

  /** A voter needs half of this free space to start, and so to truncate. */
  static final long FULL_DISK_FREE_BYTES = 128 << 20;

  private LogTruncation() {}

  /** Whether a partition has too few open replicas for any entry to be discarded. */
  public static boolean lacksReplicas(Topology topology, Reports reports) {
    return IntStream.range(0, topology.placements().size())
        .anyMatch(partition -> {
          Placement placement = topology.getPlacement(partition);
          return placement.replicas().stream().filter(id -> reports.isOpen(id, partition)).count()
                  < countRequiredReplicas(placement)
              || findTwoZoneIndex(topology, partition, id -> reports.isOpen(id, partition) ? 1 : 0)
                  == 0;
        });
  }

  /** Whether a log disk with {@code freeBytes} should take no entry that cannot be discarded. */
  public static boolean lacksLogSpace(long freeBytes) {
    return freeBytes < FULL_DISK_FREE_BYTES;
  }

  /**
   * Whether commits depend on a voter that {@link #lacksLogSpace}. Otherwise that voter may fail
   * alone. A voter with space counts for the duration of a restart after its last report.
   */
  static boolean needsVoterWithoutSpace(List<String> voterIds, Reports reports) {
    List<NodeReport> recent =
        voterIds.stream()
            .filter(id -> !reports.isSilentFor(id, Reports.MAX_RESTART_DURATION))
            .map(reports::getLast)
            .filter(report -> !report.getNodeId().isEmpty())
            .toList();
    long countWithSpace = recent.stream().filter(report -> !report.getLacksLogSpace()).count();
    return countWithSpace < recent.size() && countWithSpace <= voterIds.size() / 2;
  }

  static long countEntries(LogStatus status) {
    return status.firstRetainedIndex() == 0
        ? 0
        : status.committedIndex() - status.firstRetainedIndex();
  }

  /** One of two suffices, or the log would grow without bound while the other is down. */
  private static int countRequiredReplicas(Placement placement) {
    return placement.replicas().size() == 2 ? 1 : placement.countMajority();
  }

  /**
   * Returns the {@code usedBytes} that decide what is kept for replicas. With less than the reserve
   * in {@code freeBytes}, the log counts as over {@code budgetBytes}, unless it could double and
   * not be full: a replica that falls behind the log needs a copy, which the reserve would refuse.
   */
  public static long raiseUsageForReplicas(long usedBytes, long budgetBytes, long freeBytes) {
    if (usedBytes < freeBytes - FULL_DISK_FREE_BYTES) {
      return usedBytes;
    }
    return Math.max(
        raiseUsageForArchive(usedBytes, freeBytes),
        freeBytes < DiskReserve.RESERVED_BYTES ? budgetBytes + 1 : 0);
  }

  /** The archive and a backup keep their entries until syncs have used half of the reserve. */
  public static long raiseUsageForArchive(long usedBytes, long freeBytes) {
    return freeBytes < DiskReserve.RESERVED_BYTES / 2 ? Long.MAX_VALUE : usedBytes;
  }

  /** Returns how much of {@code budgetBytes} the log uses, by its size or its entry count. */
  public static long measureUsedBytes(LogStatus status, long budgetBytes) {
    return measureUsedBytes(status.retainedBytes(), countEntries(status), budgetBytes);
  }

  static long measureUsedBytes(long retainedBytes, long entryCount, long budgetBytes) {
    return Math.max(retainedBytes, (long) ((double) entryCount / MAX_ENTRY_COUNT * budgetBytes));
  }

  /**
   * Returns the highest index to discard. A majority of every store's replicas must have flushed
   * it, by their current reports: a restarted node may have an older disk than it last reported.
   * Within {@code budgetBytes}, entries are also kept for every other replica, whether it is down,
   * behind or being copied. A backup keeps them up to twice that size, because a node that is down
   * may already have used the budget.
   */
  public static long findTruncationIndex(
      Topology topology,
      List<String> voterIds,
      Reports reports,
      long retainedBytes,
      long budgetBytes) {
    if (retainedBytes - budgetBytes <= Math.max(budgetBytes, MIN_BACKUP_ALLOWANCE_BYTES)
        && topology.members().stream()
            .map(Member::id)
            .anyMatch(id -> reports.isReachable(id) && reports.getLast(id).getPinsLog())) {
      return 0;
    }
    long index = Long.MAX_VALUE;
    for (int storeId = Replica.CATALOG_ID; storeId < topology.placements().size(); storeId++) {
      index = Math.min(index, findMajorityIndex(topology.getPlacement(storeId), storeId, reports));
      // A zone that can commit by itself may be the only one in which a catalog runs.
      if (storeId != Replica.CATALOG_ID || topology.spreadsVoters(voterIds)) {
        int flushedStoreId = storeId;
        index =
            Math.min(
                index,
                findTwoZoneIndex(
                    topology,
                    storeId,
                    id -> reports.getStore(id, flushedStoreId).getFlushedIndex()));
      }
      // A sole voter is the only disk that the cluster requires, so it must suffice by itself.
      if (voterIds.size() == 1 && topology.getPlacement(storeId).replicas().containsAll(voterIds)) {
        index = Math.min(index, reports.getStore(voterIds.getFirst(), storeId).getFlushedIndex());
      }
    }
    if (retainedBytes <= budgetBytes) {
      for (Member member : topology.members()) {
        index =
            Math.min(index, findUnneededIndex(topology, member.id(), reports.getLast(member.id())));
      }
    }
    return index;
  }

  private static long findMajorityIndex(Placement placement, int storeId, Reports reports) {
    int requiredCount = countRequiredReplicas(placement);
    if (storeId == Replica.CATALOG_ID) {
      // Every node has the catalog, and the log continues while most of them are down.
      int reachableCount = (int) placement.replicas().stream().filter(reports::isReachable).count();
      requiredCount =
          Math.min(requiredCount, Math.max(reachableCount, PlacementPlanner.REPLICA_COUNT) / 2 + 1);
    }
    return placement.replicas().stream()
        .map(nodeId -> reports.getStore(nodeId, storeId).getFlushedIndex())
        .sorted(Comparator.reverseOrder())
        .skip(requiredCount - 1)
        .findFirst()
        .orElse(0L);
  }

  /**
   * Returns the highest index that replicas in two zones have reached, or {@link Long#MAX_VALUE} if
   * the store need not or cannot be in two zones.
   */
  private static long findTwoZoneIndex(
      Topology topology, int storeId, ToLongFunction<String> getIndex) {
    if (!topology.requiresTwoZones()) {
      return Long.MAX_VALUE;
    }
    List<String> replicaIds = topology.getPlacement(storeId).replicas();
    Map<String, Long> indexByZone =
        topology.members().stream()
            .filter(member -> replicaIds.contains(member.id()))
            .collect(
                Collectors.toMap(
                    Member::zone, member -> getIndex.applyAsLong(member.id()), Math::max));
    return indexByZone.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static long findUnneededIndex(Topology topology, String nodeId, NodeReport report) {
    long index = getFlushedIndex(report, Replica.CATALOG_ID);
    for (int partition : topology.findPartitions(nodeId)) {
      index = Math.min(index, getFlushedIndex(report, partition));
    }
    return index;
  }

  private static long getFlushedIndex(NodeReport report, int storeId) {
    return report.getStoresOrDefault(storeId, StoreReport.getDefaultInstance()).getFlushedIndex();
  }
}
