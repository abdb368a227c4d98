package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation.Delivery;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Numbers the frames that are acknowledged. Their sender waits for each reply, so a connection
 * continues the delivery of one that has closed. Connections that are open together have no order.
 * Thread-safe.
 */
final class AcknowledgedDeliveries {
  /** A sender may connect again before the end of its earlier connection has been read. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(100);

  /** The next position in each delivery whose connection has closed, latest first. */
  private final BlockingDeque<Delivery> released =
      new LinkedBlockingDeque<>(MllpServer.CONNECTION_COUNT_MAX);

  private final AtomicBoolean hasDelivery = new AtomicBoolean();

  /** Returns the position of a connection's first acknowledged frame. */
  Delivery acquireDelivery() throws InterruptedException {
    Delivery next =
        hasDelivery.getAndSet(true)
            ? released.pollFirst(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            : null;
    return next != null ? next : new Delivery(UUID.randomUUID().toString(), 0);
  }

  /** {@code next} follows the last frame of a connection that has closed. */
  void releaseDelivery(Delivery next) {
    var _ = released.offerFirst(next);
  }
}
