package com.cireda.ledger.server.metrics;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The histogram of one stage of a sync, in Micrometer's global registry. */
public enum SyncStage {
  PARSE,
  /** Until the entry is queued for the log. */
  PLAN,
  /** Until the log's receipt. */
  COMMIT,
  /** From the receipt until every partition's rows have arrived. */
  ROWS,
  /** From then until the reply's content is complete, with any wait for the event loop or reads. */
  ASSEMBLE,
  /** Rendering, signing, compressing and writing to the socket. */
  RENDER,
  /** Not of one sync: the apply loop's work on the entries of one commit. */
  APPLY_ROUND,
  /** Of one slice at its replica, within {@link #ROWS}: from its commit until it has its charts. */
  CHARTS,
  /** Of one chart at its replica, within {@link #ASSEMBLE}, with the wait for a thread. */
  CHART_DERIVATION;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Timer timer =
      Timer.builder("cireda.sync.stage")
          .tag("stage", name().toLowerCase(Locale.ROOT))
          .serviceLevelObjectives(listBuckets())
          .register(Metrics.globalRegistry);

  /** Records the time since {@code startNanos}, and returns the present {@link System#nanoTime}. */
  public long recordSince(long startNanos) {
    long endNanos = System.nanoTime();
    timer.record(endNanos - startNanos, TimeUnit.NANOSECONDS);
    return endNanos;
  }

  public static Duration[] listBuckets() {
    return LongStream.of(
            100, 200, 500, 1000, 2000, 3000, 5000, 7500, 10_000, 15_000, 25_000, 50_000, 100_000,
            1_000_000)
        .mapToObj(micros -> Duration.ofNanos(micros * 1000))
        .toArray(Duration[]::new);
  }
}
