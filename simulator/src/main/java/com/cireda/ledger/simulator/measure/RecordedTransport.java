package com.cireda.ledger.simulator.measure;

import static com.cireda.ledger.simulator.history.Attempt.NOT_SENT;
import static com.cireda.ledger.simulator.history.Attempt.NO_REPLY;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.history.Exchange;
import com.cireda.ledger.simulator.history.HistoryWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A transport that writes every attempt to a history. */
public final class RecordedTransport implements AutoCloseable {
  /** Long enough for any scenario's faults; the checker needs every write to end acknowledged. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);

  private final HistoryWriter history;
  private final Transport transport;
  private final Map<URI, String> nodeIds = new HashMap<>();

  /** A request tag that sees each attempt first, on an event loop. */
  public interface Interceptor {
    /** Returns true to take over the recording of {@code attempt}. */
    boolean interceptAttempt(Attempt attempt);
  }

  /** The gateways of {@code options} must correspond to the nodes of {@code cluster}, in order. */
  public RecordedTransport(ClusterFile cluster, TransportOptions options, Path historyDirectory)
      throws IOException {
    for (int index = 0; index < cluster.nodes().size(); index++) {
      nodeIds.put(options.gateways().get(index), cluster.nodes().get(index).id());
    }
    history = new HistoryWriter(historyDirectory);
    transport =
        new Transport(
            options
                .withTimeouts(options.timeouts().attempt(), REQUEST_TIMEOUT)
                .withListener(attempt -> {
                  if (!(attempt.request().tag() instanceof Interceptor interceptor
                      && interceptor.interceptAttempt(attempt))) {
                    recordAttempt(attempt, attempt.reply());
                  }
                }));
  }

  public Transport getTransport() {
    return transport;
  }

  /** Records {@code attempt} as having received {@code reply}; null records a lost reply. */
  public void recordAttempt(Attempt attempt, @Nullable Reply reply) {
    String nodeId = Objects.requireNonNull(nodeIds.get(attempt.gateway()));
    history.appendExchange(toExchange(nodeId, attempt, reply));
  }

  public static Exchange toExchange(String nodeId, Attempt attempt, @Nullable Reply reply) {
    Request request = attempt.request();
    int statusWithoutReply = attempt.sent() ? NO_REPLY : NOT_SENT;
    return new Exchange(
        new com.cireda.ledger.simulator.history.Attempt(
            nodeId,
            request.method(),
            request.path(),
            attempt.startNanos(),
            attempt.endNanos(),
            reply == null ? statusWithoutReply : reply.status()),
        Body.of(request.body()),
        reply == null
            ? Body.EMPTY
            : new Body(
                reply.compressed() ? Body.Encoding.ZSTD : Body.Encoding.IDENTITY,
                reply.wireBody()));
  }

  @Override
  public void close() {
    // A hedged attempt can outlive its request, and it may still have an effect.
    transport.awaitAttempts();
    transport.close();
    history.close();
  }
}
