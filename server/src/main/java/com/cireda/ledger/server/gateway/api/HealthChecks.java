package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.server.gateway.problem.Problem;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Lets load balancers take a stopping node out of service before its listener closes. */
public final class HealthChecks {
  /** Outlasts two failed checks at the interval of docs/haproxy.cfg. */
  private static final Duration NOTICE_PERIOD = Duration.ofSeconds(3);

  private volatile long lastCheckNanos = System.nanoTime() - NOTICE_PERIOD.toNanos();
  private volatile boolean isStopping;

  /**
   * Fails later checks. If anything polls often enough to notice, waits for it while the node
   * serves.
   */
  public void announceShutdown() {
    isStopping = true;
    if (System.nanoTime() - lastCheckNanos < NOTICE_PERIOD.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(NOTICE_PERIOD);
    }
  }

  /** Throws a 503 problem once the node is stopping. */
  void recordCheck() {
    lastCheckNanos = System.nanoTime();
    if (isStopping) {
      throw Problem.NOT_READY.toException("This node is stopping");
    }
  }
}
