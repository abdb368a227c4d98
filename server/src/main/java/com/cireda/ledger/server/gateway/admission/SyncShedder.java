package com.cireda.ledger.server.gateway.admission;

import com.cireda.ledger.server.gateway.problem.Problem;
import java.time.Duration;

/**
 * Refuses a sync before its queue is full, when waiting here would be the slower way to an answer
 * (journal/admission.md). Not thread-safe.
 */
final class SyncShedder {
  /** Under overload a longer queue adds no throughput, and tablets would hedge their requests. */
  static final Duration MAX_QUEUE_DELAY_IN_OVERLOAD = Duration.ofMillis(100);

  static final Duration SLOW_SYNC_AGE = Duration.ofMillis(200);

  /** More than one, because a single sync may be slow for its size. */
  static final int MAX_SLOW_SYNC_COUNT = 3;

  /** A new process interprets its code and has empty caches, so its share grows with its work. */
  static final int INITIAL_CONCURRENCY = 2;

  static final int SYNCS_PER_CONCURRENCY_STEP = 32;

  /** Longer than a collection pause and shorter than an election. */
  static final Duration MIN_LOG_STALL = Duration.ofMillis(150);

  /** After a stall of the log every node has a burst of syncs, so none is the faster one. */
  static final Duration BURST_DURATION = Duration.ofSeconds(3);

  private final LaneState lane;
  private final Admission.Backpressure backpressure;
  private long logAdvancedNanos;
  private long burstEndNanos;

  SyncShedder(LaneState lane, Admission.Backpressure backpressure, long now) {
    this.lane = lane;
    this.backpressure = backpressure;
    logAdvancedNanos = now;
    burstEndNanos = now;
  }

  void handleTick(long now) {
    if (backpressure.isLogAdvancing()) {
      logAdvancedNanos = now;
    } else if (now - logAdvancedNanos > MIN_LOG_STALL.toNanos()) {
      burstEndNanos = now + BURST_DURATION.toNanos();
    }
  }

  /** Throws a 429 or 503 problem unless a sync that arrives now should be admitted. */
  void checkArrival(boolean prefersFailFast, long now) {
    if (lane.isOverloaded(now)) {
      // First attempts give way to the clients that have already waited. A node that is behind
      // needs its CPU to apply entries, or its lag throttles every other node.
      if (lane.hasQueuedLongerThan(MAX_QUEUE_DELAY_IN_OVERLOAD, now)
          || (prefersFailFast && lane.queue.size() > 0)
          || (backpressure.isNodeImpaired() && backpressure.isLogAdvancing())) {
        throw lane.refuseForLoad("The node is working off a backlog of syncs", now);
      }
    } else if (prefersFailFast && isBusy(now) && backpressure.isLogAdvancing()) {
      // While the log stands still, as in an election, the other nodes are no faster.
      throw Problem.OVERLOADED.toException("This node is busy, and the request prefers fail-fast");
    }
  }

  /** Whether syncs are queueing or slow, so that other work should give way. */
  boolean isCongested(long now) {
    return lane.isOverloaded(now)
        || lane.queue.size() > 0
        || lane.countRunningLongerThan(SLOW_SYNC_AGE, now) > MAX_SLOW_SYNC_COUNT;
  }

  private boolean isBusy(long now) {
    return (isCongested(now) && now - burstEndNanos >= 0)
        || lane.getRunningCount()
            >= INITIAL_CONCURRENCY + lane.getFinishedCount() / SYNCS_PER_CONCURRENCY_STEP
        || backpressure.isNodeImpaired();
  }
}
