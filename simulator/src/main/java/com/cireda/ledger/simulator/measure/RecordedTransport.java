package com.cireda.ledger.simulator.measure;

import static com.cireda.ledger.simulator.history.Attempt.NOT_SENT;
import static com.cireda.ledger.simulator.history.Attempt.NO_REPLY;

import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.client.transport.TransportOptions;
import com.cireda.ledger.client.transport.TruncatedReplyException;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.simulator.checker.wire.IncrementalReplies;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.history.Exchange;
import com.cireda.ledger.simulator.history.HistoryWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A transport that writes every attempt to a history. */
public final class RecordedTransport implements AutoCloseable {
  /** Long enough for any scenario's faults; the checker needs every write to end acknowledged. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);

  private static final int MAX_TOKEN_REPLY_BYTES = 4096;
  private static final Pattern TOKEN = Pattern.compile("(\"token\":\")[^\"]*");

  private final HistoryWriter history;
  private final OutageLog outageLog = new OutageLog();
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
                  outageLog.recordAttempt(attempt);
                  if (!(attempt.request().tag() instanceof Interceptor interceptor
                      && interceptor.interceptAttempt(attempt))) {
                    recordAttempt(attempt);
                  }
                }));
  }

  public void recordAttempt(Attempt attempt) {
    Body reply = getReplyBody(attempt);
    recordAttempt(attempt, getRequestBody(attempt), reply == null ? null : removeToken(reply));
  }

  /** A history is copied between machines, and the checker needs no token. */
  private static Body removeToken(Body reply) {
    if (reply.format() != Body.Format.JSON || reply.bytes().length > MAX_TOKEN_REPLY_BYTES) {
      return reply;
    }
    return Body.of(
        TOKEN
            .matcher(new String(reply.decode(), StandardCharsets.UTF_8))
            .replaceAll("$1")
            .getBytes(StandardCharsets.UTF_8));
  }

  public Transport getTransport() {
    return transport;
  }

  /** Records {@code attempt} with other bodies; a null {@code reply} records a lost reply. */
  public void recordAttempt(Attempt attempt, Body request, @Nullable Body reply) {
    history.appendExchange(toExchange(getNodeId(attempt), attempt, request, reply));
  }

  public void recordLostReply(Attempt attempt) {
    recordAttempt(attempt, getRequestBody(attempt), null);
  }

  public static Exchange toExchange(String nodeId, Attempt attempt) {
    return toExchange(nodeId, attempt, getRequestBody(attempt), getReplyBody(attempt));
  }

  /** Returns the body of the reply as it was transferred, or null if none arrived. */
  public static @Nullable Body getReplyBody(Attempt attempt) {
    if (attempt.failure() instanceof TruncatedReplyException truncated) {
      byte[] fields = IncrementalReplies.decodeTruncated(truncated.getReceived());
      return fields.length == 0 ? null : Body.of(Body.Format.COMPACT, fields);
    }
    Reply reply = attempt.reply();
    return reply == null
        ? null
        : new Body(
            reply.status() / 100 == 2 ? getFormat(attempt) : Body.Format.JSON,
            reply.compressed() ? Body.Encoding.ZSTD : Body.Encoding.IDENTITY,
            reply.wireBody());
  }

  private static Exchange toExchange(
      String nodeId, Attempt attempt, Body request, @Nullable Body reply) {
    int statusWithoutReply = attempt.sent() ? NO_REPLY : NOT_SENT;
    return new Exchange(
        new com.cireda.ledger.simulator.history.Attempt(
            nodeId,
            attempt.request().method(),
            attempt.request().path(),
            attempt.startNanos(),
            attempt.endNanos(),
            reply == null
                ? statusWithoutReply
                : attempt.reply() == null ? 200 : attempt.reply().status()),
        request,
        reply == null ? Body.EMPTY : reply);
  }

  private static Body getRequestBody(Attempt attempt) {
    return Body.of(getFormat(attempt), attempt.request().body());
  }

  private static Body.Format getFormat(Attempt attempt) {
    return attempt.request().contentType().equals(CompactFormat.MEDIA_TYPE)
        ? Body.Format.COMPACT
        : Body.Format.JSON;
  }

  private String getNodeId(Attempt attempt) {
    return Objects.requireNonNull(nodeIds.get(attempt.gateway()));
  }

  @Override
  public void close() {
    // A hedged attempt can outlive its request, and it may still have an effect.
    transport.awaitAttempts();
    transport.close();
    history.close();
  }
}
