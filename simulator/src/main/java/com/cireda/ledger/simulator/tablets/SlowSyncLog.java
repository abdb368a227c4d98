package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the attempts of this process's slowest sync in each window, which a worst wait omits. */
final class SlowSyncLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowSyncLog.class);
  private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);
  private static final long WINDOW_SECONDS = 5;
  private static final Map<Long, SlowSync> SLOWEST_BY_WINDOW = new ConcurrentHashMap<>();

  private record SlowSync(long startNanos, long durationNanos, Collection<Attempt> attempts) {}

  private SlowSyncLog() {}

  /** {@code attempts} may still receive those that lost a hedge. */
  static void recordSync(long startNanos, Collection<Attempt> attempts) {
    long endNanos = System.nanoTime();
    if (endNanos - startNanos < MIN_DURATION_NANOS) {
      return;
    }
    long window = TimeUnit.NANOSECONDS.toSeconds(endNanos) / WINDOW_SECONDS;
    var sync = new SlowSync(startNanos, endNanos - startNanos, attempts);
    SLOWEST_BY_WINDOW.merge(
        window,
        sync,
        (first, second) -> first.durationNanos() < second.durationNanos() ? second : first);
    CompletableFuture.delayedExecutor(WINDOW_SECONDS + 1, TimeUnit.SECONDS)
        .execute(() -> logWindow(window));
  }

  private static void logWindow(long window) {
    SlowSync sync = SLOWEST_BY_WINDOW.remove(window);
    if (sync != null) {
      LOG.info(
          "Slow sync, {} ms: {}",
          TimeUnit.NANOSECONDS.toMillis(sync.durationNanos()),
          List.copyOf(sync.attempts()).stream()
              .sorted(Comparator.comparingLong(Attempt::startNanos))
              .map(attempt -> formatAttempt(attempt, sync.startNanos()))
              .collect(Collectors.joining(", ")));
    }
  }

  private static String formatAttempt(Attempt attempt, long startNanos) {
    Reply reply = attempt.reply();
    return "%d-%d :%d %s"
        .formatted(
            TimeUnit.NANOSECONDS.toMillis(attempt.startNanos() - startNanos),
            TimeUnit.NANOSECONDS.toMillis(attempt.endNanos() - startNanos),
            attempt.gateway().getPort(),
            reply != null ? reply.status() : attempt.sent() ? "sent" : "unsent");
  }
}
