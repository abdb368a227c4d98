package com.cireda.ledger.server.sync;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.partition.Partition;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the cached state of the members that clinicians will visit, on this node's replicas, and
 * updates it after a feed. A sync builds what is missing, so this yields to syncs. Thread-safe.
 */
public final class MemberPreparer {
  private static final Logger LOG = LoggerFactory.getLogger(MemberPreparer.class);

  /** The pause between two calls of {@link #prepareMembers}. */
  public static final Duration STEP_DELAY = Duration.ofMillis(20);

  private static final Duration STEP_DURATION = Duration.ofMillis(200);

  /** Limits the work beside syncs to 5% of one thread. */
  private static final int REST_FACTOR = 19;

  /** A member is updated once after a feed, and not after each of its rows. */
  private static final Duration FEED_PAUSE = Duration.ofSeconds(2);

  private static final Duration MAX_FEED_DELAY = Duration.ofMinutes(10);

  private final LocalReplicas replicas;
  private final BooleanSupplier hasSpareCapacity;
  private final Executor threads =
      Executors.newCachedThreadPool(PreemptibleThreads.createLongSliceFactory("member-preparer-"));

  // Guarded by this.
  private final SequencedSet<String> clinicianIds = new LinkedHashSet<>();
  private final Queue<String> memberIds = new ArrayDeque<>();

  // For the thread that calls prepareMembers.
  private long seenSliceCount = countSyncSlices();
  private long resumeNanos = System.nanoTime();
  private long feedCheckNanos = resumeNanos;
  private long feedUpdateNanos = resumeNanos;
  private int seenChangedCount;

  public MemberPreparer(LocalReplicas replicas, BooleanSupplier hasSpareCapacity) {
    this.replicas = replicas;
    this.hasSpareCapacity = hasSpareCapacity;
  }

  /** Queues a clinician whose visits have changed, ahead of the others. */
  synchronized void addChangedClinician(String clinicianId) {
    clinicianIds.addFirst(clinicianId);
  }

  synchronized void addClinician(String clinicianId) {
    clinicianIds.add(clinicianId);
  }

  /** Counts the clinicians whose members are not prepared yet. */
  public synchronized int countBacklog() {
    return clinicianIds.size() + (memberIds.isEmpty() ? 0 : 1);
  }

  /** Works for one step: on half of the cores, or on one member if syncs have arrived. */
  public void prepareMembers() {
    long startNanos = System.nanoTime();
    if (startNanos - resumeNanos < 0) {
      return;
    }
    long sliceCount = countSyncSlices();
    boolean isServing = sliceCount != seenSliceCount;
    seenSliceCount = sliceCount;
    if (countBacklog() == 0 && startNanos - feedCheckNanos >= FEED_PAUSE.toNanos()) {
      queueChangedMembers(startNanos);
    }
    if (countBacklog() == 0 || !replicas.isCaughtUp() || !hasSpareCapacity.getAsBoolean()) {
      return;
    }
    long endNanos =
        startNanos + (isServing ? STEP_DELAY.dividedBy(REST_FACTOR) : STEP_DURATION).toNanos();
    PreemptibleThreads.runCopiesAndJoin(
        () -> {
          while (prepareNextMember()
              && System.nanoTime() - endNanos < 0
              && (isServing || countSyncSlices() == sliceCount)) {}
        },
        isServing ? 1 : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
        threads);
    if (isServing) {
      resumeNanos = startNanos + (REST_FACTOR + 1) * (System.nanoTime() - startNanos);
    }
  }

  private void queueChangedMembers(long nowNanos) {
    feedCheckNanos = nowNanos;
    List<Partition> partitions =
        replicas.listPartitions().stream().map(PartitionReplica::getPartition).toList();
    int changedCount = partitions.stream().mapToInt(Partition::countChangedMembers).sum();
    if (changedCount == seenChangedCount || nowNanos - feedUpdateNanos > MAX_FEED_DELAY.toNanos()) {
      feedUpdateNanos = nowNanos;
      partitions.forEach(partition -> addMembers(partition.drainChangedMembers()));
    }
    seenChangedCount = changedCount;
  }

  private synchronized void addMembers(List<String> changedIds) {
    memberIds.addAll(changedIds);
  }

  /** Returns false if none is queued. */
  private boolean prepareNextMember() {
    Catalog catalog = replicas.getCatalog().getCatalog();
    String memberId = pollMember(catalog);
    if (memberId == null) {
      return false;
    }
    PartitionReplica replica = replicas.findPartition(catalog.getPartition(memberId));
    if (replica != null && replica.isCaughtUp()) {
      try {
        replica.getPartition().prepareMember(catalog, replica.getProgress().systemTime(), memberId);
      } catch (RuntimeException e) {
        LOG.debug("A member's next sync must build its state", e);
      }
    }
    return true;
  }

  private synchronized @Nullable String pollMember(Catalog catalog) {
    long systemTime = catalog.getPosition().systemTime();
    while (memberIds.isEmpty() && !clinicianIds.isEmpty()) {
      memberIds.addAll(
          catalog.getSchedule().listVisitedIds(clinicianIds.removeFirst(), systemTime));
    }
    return memberIds.poll();
  }

  private static long countSyncSlices() {
    return CacheCounter.HEADS.getHitCount() + CacheCounter.HEADS.getMissCount();
  }
}
