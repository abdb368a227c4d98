package com.cireda.ledger.client.transport;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Settings of a {@link Transport}. */
public record TransportOptions(
    List<URI> gateways,
    @Nullable Path caFile,
    Connections connections,
    Failover failover,
    Timeouts timeouts,
    Consumer<Attempt> listener) {
  /** Without {@code reuse}, each attempt opens a TLS connection, as separate tablets do. */
  public record Connections(boolean reuse, int eventLoopCount, boolean http3) {
    public Connections(boolean reuse, int eventLoopCount) {
      this(reuse, eventLoopCount, false);
    }
  }

  /**
   * When a request goes to another gateway.
   *
   * @param hedgeDelay wait for a reply before also trying another gateway; doubles with each hedge
   * @param suspectDuration how long later requests avoid a gateway that failed; zero makes requests
   *     independent of each other
   */
  public record Failover(Duration hedgeDelay, Duration suspectDuration) {}

  /**
   * When to give up.
   *
   * @param attempt how long an attempt may send and receive nothing
   * @param request how long new attempts are started
   */
  public record Timeouts(Duration attempt, Duration request) {}

  public TransportOptions {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways must not be empty");
    }
  }

  /** Without {@code caFile}, the JDK's certificate authorities are trusted. */
  public static TransportOptions of(List<URI> gateways, @Nullable Path caFile) {
    return new TransportOptions(
        gateways,
        caFile,
        new Connections(true, 2),
        new Failover(Duration.ofMillis(900), Duration.ofSeconds(2)),
        new Timeouts(Duration.ofSeconds(20), Duration.ofMinutes(2)),
        _ -> {});
  }

  public TransportOptions withGateways(List<URI> gateways) {
    return new TransportOptions(gateways, caFile, connections, failover, timeouts, listener);
  }

  public TransportOptions withConnections(boolean connectionReuse, int eventLoopCount) {
    var changed = new Connections(connectionReuse, eventLoopCount, connections.http3());
    return new TransportOptions(gateways, caFile, changed, failover, timeouts, listener);
  }

  /**
   * Tries HTTP/3 before TCP, which saves a new connection one round trip and survives a change of
   * address. Off by default, because gateways do not serve it by default (journal/http3.md). Turn
   * it on for a tablet whose gateways do.
   */
  public TransportOptions withHttp3(boolean http3) {
    var changed = new Connections(connections.reuse(), connections.eventLoopCount(), http3);
    return new TransportOptions(gateways, caFile, changed, failover, timeouts, listener);
  }

  public TransportOptions withFailover(Duration hedgeDelay, Duration suspectDuration) {
    var failover = new Failover(hedgeDelay, suspectDuration);
    return new TransportOptions(gateways, caFile, connections, failover, timeouts, listener);
  }

  public TransportOptions withTimeouts(Duration attemptTimeout, Duration requestTimeout) {
    var timeouts = new Timeouts(attemptTimeout, requestTimeout);
    return new TransportOptions(gateways, caFile, connections, failover, timeouts, listener);
  }

  /** {@code listener} runs on an event loop, so it must be thread-safe and must not block. */
  public TransportOptions withListener(Consumer<Attempt> listener) {
    return new TransportOptions(gateways, caFile, connections, failover, timeouts, listener);
  }
}
