package com.cireda.ledger.simulator.cluster;

import com.cireda.ledger.simulator.scenario.Event;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The impaired link of one node, which all its connections share. Thread-safe. */
final class DegradedLink {
  private static final long DELAY_NANOS = 200_000_000;
  private static final long NANOS_PER_BYTE = 800;
  private static final double LOSS_PROBABILITY = 0.2;

  /** Linux's minimum, which doubles with each loss of the same packet. */
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

  private final Event.Fault fault;
  private final AtomicLong outboundIdleNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong inboundIdleNanos = new AtomicLong(System.nanoTime());

  DegradedLink(Event.Fault fault) {
    this.fault = fault;
  }

  /** Returns when a chunk that was sent at {@code sentNanos} has passed the link. */
  void awaitDelivery(boolean isOutbound, long sentNanos, int byteCount)
      throws InterruptedException {
    long deliveryNanos = sentNanos;
    if (fault == Event.Fault.LOW_BANDWIDTH) {
      deliveryNanos =
          (isOutbound ? outboundIdleNanos : inboundIdleNanos)
              .updateAndGet(
                  idleNanos -> Math.max(idleNanos, sentNanos) + byteCount * NANOS_PER_BYTE);
    } else if (isOutbound && fault == Event.Fault.DELAY) {
      deliveryNanos += DELAY_NANOS;
    } else if (isOutbound) {
      for (long timeoutNanos = RETRANSMISSION_TIMEOUT_NANOS;
          ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY;
          timeoutNanos *= 2) {
        deliveryNanos += timeoutNanos;
      }
    }
    Thread.sleep(Duration.ofNanos(deliveryNanos - System.nanoTime()));
  }
}
