package com.cireda.ledger.client.transport;

import io.netty.handler.codec.quic.BoringSSLContextOption;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.util.internal.SystemPropertyUtil;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decides whether a new connection tries HTTP/3, which a network may block. Thread-safe. */
final class Http3Policy {
  /** One failure can be a lost packet. */
  private static final int FAILURE_COUNT_BEFORE_PAUSE = 2;

  private static final Duration PAUSE_DURATION = Duration.ofMinutes(5);

  /** Netty's switch for the session cache over TCP. A QUIC context always has a cache. */
  private static final boolean RESUMES_SESSIONS =
      SystemPropertyUtil.getBoolean("io.netty.handler.ssl.openssl.sessionCacheClient", true);

  private record Failures(int count, long lastNanos) {}

  private final @Nullable Path caFile;
  private final QuicSslContext tls;
  private final long hedgeDelayMillis;
  private final boolean remembersFailures;
  private final Map<URI, Failures> failuresByGateway = new ConcurrentHashMap<>();

  Http3Policy(TransportOptions options) {
    caFile = options.caFile();
    tls = createTlsContext(caFile);
    hedgeDelayMillis = options.failover().hedgeDelay().toMillis();
    remembersFailures = !options.failover().suspectDuration().isZero();
  }

  QuicSslContext getTls() {
    return RESUMES_SESSIONS ? tls : createTlsContext(caFile);
  }

  /** Returns how much later than TCP's answer the first QUIC packet may arrive. */
  long getAnswerMillis(long roundTripMillis) {
    return hedgeDelayMillis / 4 + roundTripMillis / 2;
  }

  /** Returns how much longer an answered handshake may take, with a lost packet. */
  long getHandshakeMillis(long roundTripMillis) {
    return 3 * (hedgeDelayMillis + roundTripMillis);
  }

  boolean isAllowed(URI gateway) {
    Failures failures = failuresByGateway.get(gateway);
    return failures == null
        || failures.count() < FAILURE_COUNT_BEFORE_PAUSE
        || System.nanoTime() - failures.lastNanos() > PAUSE_DURATION.toNanos();
  }

  void recordSuccess(URI gateway) {
    failuresByGateway.remove(gateway);
  }

  void recordFailure(URI gateway) {
    if (remembersFailures) {
      failuresByGateway.merge(
          gateway,
          new Failures(1, System.nanoTime()),
          (earlier, latest) -> new Failures(earlier.count() + 1, latest.lastNanos()));
    }
  }

  private static QuicSslContext createTlsContext(@Nullable Path caFile) {
    QuicSslContextBuilder builder =
        QuicSslContextBuilder.forClient()
            .applicationProtocols("h3")
            .endpointIdentificationAlgorithm("HTTPS")
            // The key exchanges that TLS over TCP offers.
            .option(
                BoringSSLContextOption.GROUPS, new String[] {"X25519MLKEM768", "X25519", "P-256"});
    return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
  }
}
