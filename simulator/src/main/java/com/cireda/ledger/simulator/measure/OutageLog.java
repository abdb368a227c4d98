package com.cireda.ledger.simulator.measure;

import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why attempts fail while none succeeds, since a request retries for minutes. Thread-safe. */
final class OutageLog {
  private static final Logger LOG = LoggerFactory.getLogger(OutageLog.class);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /** The end of the first failed attempt after the last success. */
  private @Nullable Long startNanos;

  private long loggedCount;

  synchronized void recordAttempt(Attempt attempt) {
    Reply reply = attempt.reply();
    if (reply != null && reply.status() < 500) {
      startNanos = null;
      loggedCount = 0;
    } else if (startNanos == null) {
      startNanos = attempt.endNanos();
    } else if ((attempt.endNanos() - startNanos) / INTERVAL.toNanos() > loggedCount) {
      loggedCount = (attempt.endNanos() - startNanos) / INTERVAL.toNanos();
      LOG.warn(
          "No node has served a request for {} s; the last attempt at {} ended with {}",
          loggedCount * INTERVAL.toSeconds(),
          attempt.gateway(),
          reply == null ? String.valueOf(attempt.failure()) : "status " + reply.status());
    }
  }
}
