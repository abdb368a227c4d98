package com.cireda.ledger.server.recompute;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.model.Recomputation;
import com.cireda.ledger.server.cluster.BackgroundBudget;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartitionReplica;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.Proposal;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the out-of-date members of the partitions that this node drives, and proposes the
 * results in small entries. Apply checks each result, so a repeated or outdated proposal is
 * harmless and two drivers may overlap. For one thread.
 */
public final class RecomputeDriver {
  private static final int STEP_BYTES = 256 << 10;

  /** A member without a memo costs every replica an evaluation, and may raise many reviews. */
  private static final int UNPREPARED_BYTES = STEP_BYTES / 32;

  /** A result is discarded if its member changes before the step is applied. */
  private static final Duration STEP_DURATION = Duration.ofMillis(20);

  /**
   * Such a step ends a drain, so the soonest visits proceed at about a twentieth of the full rate.
   */
  private static final int YIELDING_STEP_MEMBER_COUNT = 20;

  private static final int THREAD_COUNT_BESIDE_SYNCS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private static final int MAX_THREAD_COUNT =
      Math.min(Runtime.getRuntime().availableProcessors(), 8);

  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(1);

  /** The evaluations of one entry. After a full step, more members may be ready. */
  private record Step(
      Proposal proposal,
      Set<PartitionReplica> targets,
      Map<String, RecomputeQueue.Candidate> candidates,
      boolean isFull) {
    static final Step NONE = new Step(new Proposal(), Set.of(), Map.of(), true);
  }

  private final String nodeId;
  private final Cluster cluster;
  private final LocalReplicas replicas;
  private final Reports reports;
  private final BackgroundBudget budget;
  private final RecomputeQueue queue = new RecomputeQueue(System::nanoTime);
  private final BulkLoadDetector bulkLoad = new BulkLoadDetector(System.nanoTime());

  /** They end when unused. */
  private final Executor evaluationThreads =
      Executors.newCachedThreadPool(PreemptibleThreads.createLowPriorityFactory("recompute-"));

  /**
   * The budget delays only sweeps: a visited member that waits costs three evaluations in its next
   * sync.
   */
  private long sweepResumeNanos = System.nanoTime();

  public RecomputeDriver(
      String nodeId,
      Cluster cluster,
      LocalReplicas replicas,
      Reports reports,
      BackgroundBudget budget) {
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.replicas = replicas;
    this.reports = reports;
    this.budget = budget;
  }

  /**
   * Runs steps until no member is ready. Each is prepared while the one before it is being applied.
   *
   * @param progressListener is called at the start and after each step
   */
  public void drainMembers(Runnable progressListener) throws InterruptedException {
    progressListener.run();
    Step previous = Step.NONE;
    CompletableFuture<?> previousApplied = CompletableFuture.completedFuture(null);
    while (previous.isFull() && replicas.isCaughtUp()) {
      long startNanos = System.nanoTime();
      boolean maySweep = startNanos - sweepResumeNanos >= 0;
      Step step =
          prepareStep(
              findDrivenReplicas(), cluster.getCatalog(), previous, previousApplied, maySweep);
      long stepNanos = Math.min(System.nanoTime() - startNanos, STEP_DURATION.toNanos());
      if (maySweep) {
        sweepResumeNanos = startNanos + budget.scaleDuration(stepNanos);
      }
      // One entry in flight: a slow replica slows the steps down instead of queueing them.
      completeStep(previous, previousApplied, step);
      progressListener.run();
      if (step.candidates().isEmpty()) {
        return;
      }
      previous = step;
      previousApplied =
          CompletableFuture.runAsync(() -> applyStep(step), Thread::startVirtualThread);
      if (step.isFull() && !queue.hasVisitedMembers()) {
        TimeUnit.NANOSECONDS.sleep(
            Math.min(sweepResumeNanos - System.nanoTime(), STEP_DURATION.toNanos()));
      }
    }
    completeStep(previous, previousApplied, Step.NONE);
  }

  private void applyStep(Step step) {
    long index = cluster.commitUnconditional(step.proposal()).index();
    try {
      PartitionReplica.awaitAll(step.targets(), index, System.nanoTime() + APPLY_TIMEOUT.toNanos());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** If {@code step} failed, {@code next} is never submitted. */
  private void completeStep(Step step, CompletableFuture<?> applied, Step next) {
    try {
      applied.join();
    } catch (CompletionException e) {
      step.candidates().values().forEach(queue::restoreCandidate);
      next.candidates().values().forEach(queue::restoreCandidate);
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    step.candidates().values().forEach(queue::completeCandidate);
  }

  /** Counts the members of this node's replicas that are pending, or known here to be due. */
  public long countPendingMembers() {
    return replicas.listPartitions().stream()
            .mapToLong(replica -> replica.getPartition().getPendingMembers().size())
            .sum()
        + queue.countDueMembers();
  }

  /** A partition's driver is one of its replicas that keep up, chosen so as to spread the work. */
  private Map<Integer, PartitionReplica> findDrivenReplicas() {
    List<List<String>> rankings = replicas.getTopology().rankReplicas();
    // A node with a replaced secret, or without a route to the leader, can commit nothing.
    List<Long> replacedSecrets = replicas.getTopology().replacedFingerprints();
    var driven = new HashMap<Integer, PartitionReplica>();
    for (PartitionReplica replica : replicas.listPartitions()) {
      int partition = replica.getStoreId();
      List<String> candidateIds =
          rankings.get(partition).stream()
              .filter(id ->
                  reports.isServing(id, partition) && !budget.isStraggler(reports.getLast(id)))
              .filter(id -> !replacedSecrets.contains(reports.getLast(id).getSecretFingerprint()))
              .filter(id -> !reports.getLast(id).getLacksLeader())
              .toList();
      if (replica.isServing()
          && reports.chooseTaskRunner(candidateIds).equals(Optional.of(nodeId))) {
        driven.put(partition, replica);
      } else {
        // Only the driver prioritizes them.
        replica.getPartition().getPendingMembers().drainAddedIds();
      }
    }
    return driven;
  }

  private Step prepareStep(
      Map<Integer, PartitionReplica> driven,
      Catalog catalog,
      Step previous,
      CompletableFuture<?> previousApplied,
      boolean maySweep) {
    queue.updatePartitions(List.copyOf(driven.values()), catalog);
    // Without syncs, no one pays for a pending member, and the load may mark it again.
    boolean yieldsToLoad =
        bulkLoad.detectLoad(queue.getMarkCount(), System.nanoTime()) && !budget.hasRecentSync();
    var builder =
        new StepBuilder(
            previous,
            previousApplied,
            maySweep,
            yieldsToLoad ? YIELDING_STEP_MEMBER_COUNT : Integer.MAX_VALUE);
    // Only a backlog fills the previous step.
    int backlogThreadCount = budget.hasRecentSync() ? THREAD_COUNT_BESIDE_SYNCS : MAX_THREAD_COUNT;
    int threadCount = previous.candidates().isEmpty() ? 1 : backlogThreadCount;
    PreemptibleThreads.runCopiesAndJoin(
        () -> builder.evaluateCandidates(driven, catalog), threadCount, evaluationThreads);
    return builder.buildStep();
  }

  /** Shared by the threads of one step, which use the queue only under its lock. */
  private final class StepBuilder {
    private final Step previous;
    private final CompletableFuture<?> previousApplied;
    private final boolean maySweep;
    private final int maxMemberCount;
    private final long deadlineNanos = System.nanoTime() + STEP_DURATION.toNanos();
    private final Proposal proposal = new Proposal();
    private final Set<PartitionReplica> targets = new HashSet<>();
    private final Map<String, RecomputeQueue.Candidate> candidates = new HashMap<>();
    private int byteCount;
    private boolean isFull;

    StepBuilder(
        Step previous, CompletableFuture<?> previousApplied, boolean maySweep, int maxMemberCount) {
      this.previous = previous;
      this.previousApplied = previousApplied;
      this.maySweep = maySweep;
      this.maxMemberCount = maxMemberCount;
    }

    void evaluateCandidates(Map<Integer, PartitionReplica> driven, Catalog catalog) {
      RecomputeQueue.Candidate candidate;
      while ((candidate = takeCandidate()) != null) {
        PartitionReplica replica = Objects.requireNonNull(driven.get(candidate.partition()));
        addResult(
            replica,
            replica
                .getPartition()
                .getEvaluationPreparer()
                .prepareRecomputation(
                    catalog, replica.getProgress().systemTime(), candidate.memberId()));
      }
    }

    private synchronized RecomputeQueue.@Nullable Candidate takeCandidate() {
      while (!isFull && candidates.size() < maxMemberCount) {
        RecomputeQueue.Candidate candidate = queue.pollCandidate(maySweep);
        // A visited member is also part of its partition's sweep.
        if (candidate == null
            || (!previous.candidates().containsKey(candidate.memberId())
                && candidates.putIfAbsent(candidate.memberId(), candidate) == null)) {
          return candidate;
        }
      }
      return null;
    }

    private synchronized void addResult(PartitionReplica replica, Recomputation recomputation) {
      proposal.editSlice(replica.getStoreId()).addRecomputations(recomputation);
      targets.add(replica);
      byteCount +=
          recomputation.getPreparedAt() == 0 ? UNPREPARED_BYTES : recomputation.getSerializedSize();
      // Visited members go on while the step cannot be submitted anyway.
      isFull |=
          byteCount >= STEP_BYTES
              || (System.nanoTime() - deadlineNanos >= 0
                  && (previousApplied.isDone() || !queue.hasVisitedMembers()));
    }

    synchronized Step buildStep() {
      return new Step(proposal, targets, candidates, isFull);
    }
  }
}
