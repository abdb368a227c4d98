package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A stock HTTP client behind a load balancer: each attempt goes to a random gateway whose {@code
 * /ready} succeeded within the last second, with no hedging and no {@code Prefer}. Thread-safe.
 */
final class PlainClient implements SyncClient, AutoCloseable {
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final Duration PROBE_VALIDITY = Duration.ofSeconds(1);
  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_JITTER_MILLIS = 1000;

  private final Transport transport;
  private final Transport probeTransport;
  private final List<URI> gateways;
  private final Map<URI, Long> readyNanosByGateway = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ready-probe").daemon().factory());

  /**
   * {@code transport} must have {@link #ATTEMPT_TIMEOUT} and the gateways of {@code probeOptions}.
   */
  PlainClient(Transport transport, TransportOptions probeOptions) {
    this.transport = transport;
    gateways = probeOptions.gateways();
    probeTransport = new Transport(probeOptions.withTimeouts(PROBE_VALIDITY, PROBE_VALIDITY));
    var _ =
        timer.scheduleAtFixedRate(
            () -> gateways.forEach(this::probeGateway),
            0,
            PROBE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public Reply execute(Request request) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RecordedTransport.REQUEST_TIMEOUT.toNanos();
    while (true) {
      Attempt attempt = transport.sendOnce(request, chooseGateway()).join();
      Reply reply = attempt.reply();
      if (reply != null
          && !reply.isRetryLater()
          && reply.status() != 502
          && reply.status() != 504) {
        return reply.requireSuccess();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "%s has no final reply after %s".formatted(request, RecordedTransport.REQUEST_TIMEOUT),
            attempt.failure());
      }
      long delayMillis =
          Math.max(MIN_RETRY_DELAY_MILLIS, reply == null ? 0 : reply.retryAfter().toMillis());
      Thread.sleep(
          delayMillis
              + ThreadLocalRandom.current().nextLong(Math.min(delayMillis / 2, MAX_JITTER_MILLIS)));
    }
  }

  /** Chooses among all gateways if none is ready, as load balancers do. */
  private URI chooseGateway() {
    long oldestNanos = System.nanoTime() - PROBE_VALIDITY.toNanos();
    List<URI> ready =
        gateways.stream()
            .filter(
                gateway -> readyNanosByGateway.getOrDefault(gateway, oldestNanos) - oldestNanos > 0)
            .toList();
    List<URI> candidates = ready.isEmpty() ? gateways : ready;
    return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
  }

  private void probeGateway(URI gateway) {
    var _ =
        probeTransport
            .sendOnce(Request.get("/ready", null), gateway)
            .thenAccept(attempt -> {
              if (attempt.reply() != null && attempt.reply().status() == 200) {
                readyNanosByGateway.put(gateway, attempt.endNanos());
              }
            });
  }

  @Override
  public void close() {
    timer.close();
    probeTransport.close();
  }
}
