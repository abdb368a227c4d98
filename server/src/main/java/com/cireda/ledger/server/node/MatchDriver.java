package com.cireda.ledger.server.node;

import com.cireda.ledger.core.service.Cluster;
import com.cireda.ledger.core.service.legacy.IndexBuilder;
import com.cireda.ledger.core.service.matching.Matcher;
import com.cireda.ledger.server.cluster.BackgroundBudget;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Runs the {@link Matcher} on one node, at the pace of the background budget. */
final class MatchDriver {
  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Every node's catalog applies an entry before the syncs that follow it. */
  private static final int TASK_COUNT_BESIDE_SYNCS = 2;

  private static final int IDLE_TASK_COUNT = 20;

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
      int taskCount = budget.hasRecentSync() ? TASK_COUNT_BESIDE_SYNCS : IDLE_TASK_COUNT;
      if (!indexBuilder.advanceMatchIndexes() && !matcher.completeTasks(taskCount)) {
        return;
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      Thread.sleep(Duration.ofNanos(budget.scaleDuration(elapsedNanos) - elapsedNanos));
    }
  }
}
