package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.server.cluster.Reports;
import com.cireda.ledger.server.replica.LocalReplicas;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Prepares staged rules on this node, and tells when the other nodes have done so. */
final class RulePreparation {
  /** A node that needs longer compiles in apply, which delays only its own replicas. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final LocalReplicas replicas;
  private final Reports reports;
  private volatile long preparedIndex;

  RulePreparation(LocalReplicas replicas, Reports reports) {
    this.replicas = replicas;
    this.reports = reports;
  }

  /** Called periodically, on one thread. */
  void prepareStagedRules() {
    if (replicas.isCaughtUp()) {
      Catalog catalog = replicas.getCatalog().getCatalog();
      long index = catalog.getPosition().index();
      catalog.getEnvironments().getCodeTables().prepareStagedRules();
      preparedIndex = index;
    }
  }

  long getPreparedIndex() {
    return preparedIndex;
  }

  /** Returns once every ready node has prepared what was staged up to {@code index}. */
  void awaitNodes(long index) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos
        && !Thread.currentThread().isInterrupted()
        && replicas.getTopology().members().stream()
            .filter(member -> reports.isReachable(member.id()))
            .map(member -> reports.getLast(member.id()))
            .anyMatch(report -> report.getReady() && report.getPreparedRulesIndex() < index)) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
