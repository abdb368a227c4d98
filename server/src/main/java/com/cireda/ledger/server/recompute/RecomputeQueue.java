package com.cireda.ledger.server.recompute;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.evaluation.DueMemberScanner;
import com.cireda.ledger.engine.member.MemberIdSet;
import com.cireda.ledger.engine.member.PendingMembers;
import com.cireda.ledger.server.replica.PartitionReplica;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the out-of-date members of a node's driven partitions. Members with a visit come first,
 * soonest visit first. A sweep takes all members of one partition in key order, so that adjacent
 * members share block reads. For one thread, except {@link #countDueMembers}.
 */
final class RecomputeQueue {
  /**
   * A sweep waits for a pause in new marks, since a load in progress will mark its members again.
   */
  private static final Duration QUIET_DURATION = Duration.ofMillis(200);

  private static final Duration MAX_SWEEP_INTERVAL = Duration.ofMinutes(2);

  /** A running sweep gets at least one in this many candidates, so it never starves. */
  private static final int SWEEP_SHARE = 4;

  /** Scans for timers take one part in this many of the thread's time. */
  private static final int SCAN_COST_FACTOR = 50;

  private static final Duration SCAN_SLICE = Duration.ofMillis(5);

  /** So short a queue drains within a few steps, so looking up its visits would gain nothing. */
  private static final int MAX_UNORDERED_COUNT = 1000;

  record Candidate(int partition, String memberId, long nextVisitStart) {}

  /** A driven partition's out-of-date members. */
  private final class Backlog {
    final PartitionReplica replica;
    final PendingMembers pending;
    final MemberIdSet due = new MemberIdSet();
    long markedNanos = nanoClock.getAsLong();
    long scannedAt;

    Backlog(PartitionReplica replica) {
      this.replica = replica;
      pending = replica.getPartition().getPendingMembers();
    }
  }

  private final LongSupplier nanoClock;

  /**
   * By partition. A partition that this node has not swept yet is due, and a deadline outlives its
   * backlog, so a change of the driver delays no sweep.
   */
  private final Map<Integer, Long> sweepDeadlineNanos = new HashMap<>();

  private final Map<Integer, Backlog> backlogs = new ConcurrentHashMap<>();
  private final NavigableSet<Candidate> visited =
      new TreeSet<>(
          Comparator.comparingLong(Candidate::nextVisitStart).thenComparing(Candidate::memberId));
  private final Queue<Candidate> sweep = new ArrayDeque<>();

  /** The partitions that may still start a sweep before the next {@link #updatePartitions}. */
  private int sweepableCount;

  private List<Backlog> rotation = List.of();
  private int sweepCursor;
  private int scanCursor;
  private long pollCount;
  private long markCount;
  private long nextScanNanos;

  RecomputeQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextScanNanos = nanoClock.getAsLong();
  }

  /** Random deadlines keep the partitions' sweeps apart. */
  private static long drawSweepDeadline(long startNanos) {
    long intervalNanos = MAX_SWEEP_INTERVAL.toNanos();
    return startNanos + ThreadLocalRandom.current().nextLong(intervalNanos / 2, intervalNanos);
  }

  /** Collects the members of {@code driven} that became out of date since the last call. */
  void updatePartitions(List<PartitionReplica> driven, Catalog catalog) {
    if (backlogs.values().removeIf(backlog -> !driven.contains(backlog.replica))) {
      // The rest of such a sweep is dropped, and must not wait for the next deadline.
      sweep.stream()
          .map(Candidate::partition)
          .filter(partition -> !backlogs.containsKey(partition))
          .forEach(sweepDeadlineNanos::remove);
    }
    rotation =
        driven.stream()
            .map(replica ->
                backlogs.computeIfAbsent(replica.getStoreId(), _ -> new Backlog(replica)))
            .toList();
    sweepableCount = rotation.size();
    scanForDueMembers(catalog);
    for (Backlog backlog : rotation) {
      List<String> markedIds = backlog.pending.drainAddedIds();
      if (!markedIds.isEmpty()) {
        markCount += markedIds.size();
        backlog.markedNanos = nanoClock.getAsLong();
        prioritizeMembers(backlog, markedIds, catalog);
      }
    }
  }

  /** Returns the next member of a driven partition, or null when none is ready. */
  @Nullable Candidate pollCandidate(boolean maySweep) {
    while (true) {
      boolean prefersSweep = ++pollCount % SWEEP_SHARE == 0 || visited.isEmpty();
      Candidate candidate =
          maySweep && prefersSweep && fillSweep() ? sweep.remove() : visited.pollFirst();
      if (candidate == null || isOutdated(candidate)) {
        return candidate;
      }
    }
  }

  /** Takes back a candidate whose step failed. */
  void restoreCandidate(Candidate candidate) {
    (candidate.nextVisitStart() == Long.MAX_VALUE ? sweep : visited).add(candidate);
  }

  void completeCandidate(Candidate candidate) {
    Backlog backlog = backlogs.get(candidate.partition());
    if (backlog != null) {
      backlog.due.remove(candidate.memberId());
    }
  }

  /** Returns how many times a member has become pending. */
  long getMarkCount() {
    return markCount;
  }

  boolean hasVisitedMembers() {
    return !visited.isEmpty();
  }

  long countDueMembers() {
    return backlogs.values().stream().mapToLong(backlog -> backlog.due.size()).sum();
  }

  private boolean isOutdated(Candidate candidate) {
    Backlog backlog = backlogs.get(candidate.partition());
    return backlog != null
        && (backlog.pending.contains(candidate.memberId())
            || backlog.due.contains(candidate.memberId()));
  }

  /** Returns whether a sweep has candidates, after starting the next one if it may. */
  private boolean fillSweep() {
    while (sweep.isEmpty() && sweepableCount > 0) {
      long nowNanos = nanoClock.getAsLong();
      sweepableCount--;
      Backlog backlog = rotation.get(++sweepCursor % rotation.size());
      sweepCursor %= rotation.size();
      int partition = backlog.replica.getStoreId();
      if (nowNanos - backlog.markedNanos < QUIET_DURATION.toNanos()
          && nowNanos - sweepDeadlineNanos.getOrDefault(partition, nowNanos) < 0) {
        continue;
      }
      sweepDeadlineNanos.put(partition, drawSweepDeadline(nowNanos));
      Stream.concat(backlog.pending.listMemberIds().stream(), backlog.due.toList().stream())
          .sorted()
          .distinct()
          .forEach(memberId -> sweep.add(new Candidate(partition, memberId, Long.MAX_VALUE)));
    }
    return !sweep.isEmpty();
  }

  /** Scans at once after a rule activation or a source's recovery, and otherwise on a budget. */
  private void scanForDueMembers(Catalog catalog) {
    long startNanos = nanoClock.getAsLong();
    boolean hasBudget = startNanos - nextScanNanos >= 0;
    long invalidatedAt = catalog.getEnvironments().getInvalidatedAt();
    for (int count = 0;
        count < rotation.size() && nanoClock.getAsLong() - startNanos < SCAN_SLICE.toNanos();
        count++) {
      // Without budget the cursor keeps its position, so that every partition gets timer scans.
      int index = hasBudget ? ++scanCursor : count;
      Backlog backlog = rotation.get(Math.floorMod(index, rotation.size()));
      DueMemberScanner scanner = backlog.replica.getPartition().getDueMemberScanner();
      long appliedTime = backlog.replica.getProgress().systemTime();
      boolean isInvalidated = backlog.scannedAt < invalidatedAt && invalidatedAt <= appliedTime;
      if ((hasBudget || isInvalidated)
          && backlog.due.size() == 0
          && scanner.mayHaveDueMembers(catalog, appliedTime)) {
        long scanStartNanos = nanoClock.getAsLong();
        List<String> memberIds = scanner.findDueMembers(catalog, appliedTime);
        if (!isInvalidated) {
          nextScanNanos =
              Math.max(nextScanNanos, startNanos)
                  + SCAN_COST_FACTOR * (nanoClock.getAsLong() - scanStartNanos);
        }
        backlog.scannedAt = appliedTime;
        memberIds.forEach(backlog.due::add);
        prioritizeMembers(backlog, memberIds, catalog);
      }
    }
  }

  private void prioritizeMembers(Backlog backlog, List<String> memberIds, Catalog catalog) {
    long systemTime = catalog.getPosition().systemTime();
    Schedule schedule = catalog.getSchedule();
    for (String memberId : memberIds) {
      long start =
          visited.size() < MAX_UNORDERED_COUNT && schedule.mayHaveVisit(memberId, systemTime)
              ? systemTime
              : schedule.findNextVisitStart(memberId, systemTime);
      if (start != Long.MAX_VALUE) {
        visited.add(new Candidate(backlog.replica.getStoreId(), memberId, start));
      }
    }
  }
}
