package com.cireda.ledger.server.node;

import com.cireda.ledger.server.cluster.BackgroundBudget;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.service.matching.Matcher;
import com.cireda.ledger.service.migration.IndexBuilder;
import com.cireda.ledger.service.transaction.Cluster;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Runs the {@link Matcher} on one node, at the pace of the background budget. */
final class MatchDriver {
  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Every node's catalog applies an entry before the syncs that follow it. */
  private static final int TASK_COUNT_BESIDE_SYNCS = 2;

  private static final int IDLE_TASK_COUNT = 20;

  private final Executor threads =
      Executors.newCachedThreadPool(PreemptibleThreads.createLowPriorityFactory("matcher-"));
  private final IndexBuilder indexBuilder;
  private final Matcher matcher;
  private final BackgroundBudget budget;
  private final BooleanSupplier isDesignated;

  MatchDriver(Cluster cluster, BackgroundBudget budget, BooleanSupplier isDesignated) {
    indexBuilder = new IndexBuilder(cluster);
    matcher = new Matcher(cluster);
    this.budget = budget;
    this.isDesignated = isDesignated;
  }

  void drainTasks() throws InterruptedException {
    while (isDesignated.getAsBoolean()) {
      long startNanos = System.nanoTime();
      if (!indexBuilder.advanceMatchIndexes() && !completeTasks()) {
        return;
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      Thread.sleep(Duration.ofNanos(budget.scaleDuration(elapsedNanos) - elapsedNanos));
    }
  }

  private boolean completeTasks() {
    return budget.hasRecentSync()
        ? matcher.completeTasks(TASK_COUNT_BESIDE_SYNCS)
        : matcher.completeTasks(
            IDLE_TASK_COUNT,
            task ->
                PreemptibleThreads.runCopiesAndJoin(
                    task, Runtime.getRuntime().availableProcessors(), threads));
  }
}
