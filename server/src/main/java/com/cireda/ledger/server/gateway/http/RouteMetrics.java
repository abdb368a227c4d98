package com.cireda.ledger.server.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Latency by status for one route. Labels hold the path template, never an identifier. */
final class RouteMetrics {
  private static final Duration[] BUCKETS =
      LongStream.of(5, 10, 25, 50, 100, 250, 1000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final Route route;
  private final MeterRegistry meters;
  private final Map<Integer, Timer> timersByStatus = new ConcurrentHashMap<>();

  RouteMetrics(Route route, MeterRegistry meters) {
    this.route = route;
    this.meters = meters;
  }

  void recordResponse(int status, long elapsedNanos) {
    timersByStatus
        .computeIfAbsent(status, this::createTimer)
        .record(elapsedNanos, TimeUnit.NANOSECONDS);
  }

  private Timer createTimer(int status) {
    return Timer.builder("cireda.http.requests")
        .description("Time from a request's headers until its reply is ready")
        .tags("method", route.method().name(), "route", route.path())
        .tag("status", Integer.toString(status))
        .serviceLevelObjectives(BUCKETS)
        .register(meters);
  }
}
