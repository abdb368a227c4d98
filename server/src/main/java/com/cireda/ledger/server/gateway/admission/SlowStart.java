package com.cireda.ledger.server.gateway.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds the new connections of a node that has just started before their TLS handshakes, which cost
 * a cold process as much as its replay. A client with other gateways connects to one of those
 * meanwhile (journal/restart.md). Only {@link #isActive} is thread-safe.
 */
final class SlowStart {
  /** Counts from the start, and again from readiness. */
  static final Duration DURATION = Duration.ofSeconds(30);

  /** One connection per interval is not held, so that probes and operators get their replies. */
  static final Duration BYPASS_INTERVAL = Duration.ofMillis(50);

  static final int MAX_BYPASS_BURST = 10;
  static final int INITIAL_WINDOW = 8;
  private static final int HANDSHAKES_PER_WINDOW_STEP = 8;

  private record Held(Handshake handshake, long arrivalNanos) {}

  private final Deque<Held> held = new ArrayDeque<>();
  private final int maxWindow;
  private long endNanos;
  private long nextBypassNanos;
  private boolean hasBeenReady;
  private int releasedCount;
  private int unfinishedCount;
  private volatile boolean isActive = true;

  /** {@code maxWindow} bounds the sum of unanswered syncs and handshakes in progress. */
  SlowStart(int maxWindow, long nowNanos) {
    this.maxWindow = maxWindow;
    endNanos = nowNanos + DURATION.toNanos();
    nextBypassNanos = nowNanos - DURATION.toNanos();
  }

  boolean isActive() {
    return isActive;
  }

  /** Returns false if {@code handshake} is not held. */
  boolean tryHold(Handshake handshake, long nowNanos) {
    long intervalNanos = BYPASS_INTERVAL.toNanos();
    if (nowNanos - nextBypassNanos >= 0) {
      long creditNanos =
          Math.min(nowNanos - nextBypassNanos, (MAX_BYPASS_BURST - 1) * intervalNanos);
      nextBypassNanos = nowNanos - creditNanos + intervalNanos;
      return false;
    }
    return held.add(new Held(handshake, nowNanos));
  }

  void finishHandshake() {
    unfinishedCount--;
  }

  void updatePhase(boolean isNodeReady, long nowNanos) {
    if (isNodeReady && !hasBeenReady) {
      hasBeenReady = true;
      endNanos = nowNanos + DURATION.toNanos();
    }
    isActive = nowNanos - endNanos < 0;
  }

  /**
   * Starts handshakes as far as the window has space beside {@code syncCount}. Every other one is
   * the newest, so that a read, whose priority is not known yet, does not wait for a whole backlog.
   */
  void releaseHandshakes(int syncCount) {
    while (!held.isEmpty()) {
      if (held.getFirst().handshake().isAbandoned()) {
        held.removeFirst();
      } else if (held.getLast().handshake().isAbandoned()) {
        held.removeLast();
      } else if (hasSpace(syncCount)) {
        unfinishedCount++;
        (releasedCount++ % 2 == 0 ? held.removeFirst() : held.removeLast()).handshake().start();
      } else {
        return;
      }
    }
  }

  /** Returns for how long the oldest connection has been held, or 0 before readiness. */
  long getDelayNanos(long nowNanos) {
    return held.isEmpty() || !hasBeenReady ? 0 : nowNanos - held.element().arrivalNanos();
  }

  private boolean hasSpace(int syncCount) {
    if (!isActive) {
      return unfinishedCount < maxWindow;
    }
    int window = Math.min(maxWindow, INITIAL_WINDOW + releasedCount / HANDSHAKES_PER_WINDOW_STEP);
    return hasBeenReady && syncCount + unfinishedCount < window;
  }
}
