package com.cireda.ledger.client;

import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes as one source. Each method returns the system time at which the write took effect. */
public final class FeedClient {
  /** The reply to a batch, with the first 100 causes for which the cluster quarantined its rows. */
  public record Receipt(Instant systemTime, List<String> quarantineCauses) {}

  private record SessionReport(String sessionId, @Nullable Instant drainedThrough, boolean ended) {}

  private final Transport transport;
  private final String path;
  private final String sessionsPath;
  private final String token;

  public FeedClient(Transport transport, String sourceId, String token) {
    this.transport = transport;
    this.path = Request.formatPath("/v1/sources/%s/observations", sourceId);
    sessionsPath = Request.formatPath("/v1/sources/%s/listener-sessions", sourceId);
    this.token = token;
  }

  public Instant sendBatch(ObservationBatch batch) {
    return sendBatch(batch, UUID.randomUUID().toString());
  }

  /** A batch is applied once per {@code idempotencyKey}; a repeat gets the first time. */
  public Instant sendBatch(ObservationBatch batch, String idempotencyKey) {
    return commitBatch(batch, idempotencyKey).systemTime();
  }

  /**
   * As {@link #sendBatch(ObservationBatch, String)}, and tells why the cluster quarantined rows.
   */
  public Receipt commitBatch(ObservationBatch batch, String idempotencyKey) {
    JsonNode reply =
        transport
            .execute(Request.of("POST", path, token, batch).withIdempotencyKey(idempotencyKey))
            .parseBody(JsonNode.class);
    return new Receipt(
        AdminClient.getSystemTime(reply), reply.path("quarantined").findValuesAsText("cause"));
  }

  /** States that the source is complete through {@code watermark}. */
  public Instant sendWatermark(Instant watermark) {
    return sendBatch(ObservationBatch.of(List.of(), watermark));
  }

  /**
   * Registers a listener that may receive messages which their sender never resends. The watermark
   * then rises only to {@code drainedThrough}: a stated one, after reading which the listener saved
   * all that it had received.
   */
  public Instant saveListenerSession(String sessionId, @Nullable Instant drainedThrough) {
    return sendReport(new SessionReport(sessionId, drainedThrough, false));
  }

  public Instant endListenerSession(String sessionId) {
    return sendReport(new SessionReport(sessionId, null, true));
  }

  private Instant sendReport(SessionReport report) {
    return AdminClient.getSystemTime(
        transport
            .execute(Request.of("POST", sessionsPath, token, report))
            .parseBody(JsonNode.class));
  }
}
