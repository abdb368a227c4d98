package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.feeds.hl7.SessionRegistry;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The listener sessions of a source, through the HTTP API. */
public final class SessionClient implements SessionRegistry {
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final SourceSession source;

  public SessionClient(SourceSession source) {
    this.source = source;
  }

  @Override
  public SessionRegistry.Status readStatus() {
    JsonNode status = source.getStatus();
    return new SessionRegistry.Status(
        SourceSession.getStatedWatermark(status),
        status
            .path("listenerSessions")
            .valueStream()
            .collect(
                Collectors.toMap(
                    session -> session.required("sessionId").asText(),
                    session -> SourceSession.parseTimeOrMin(session.path("drainedThrough")))),
        status.path("acknowledgedMllp").asBoolean(),
        status.hasNonNull("timeZone") ? ZoneId.of(status.get("timeZone").asText()) : null);
  }

  @Override
  public void saveSession(String sessionId, @Nullable Instant drainedThrough) {
    source.feed().saveListenerSession(sessionId, drainedThrough);
  }

  @Override
  public void endSession(String sessionId) {
    source.feed().endListenerSession(sessionId);
  }

  @Override
  public void reportLoss(String lossId, String cause) {
    var item = new QuarantineItem("mllp-" + lossId, "mllp", 1, cause, "mllp", "");
    source.feed().sendBatch(new ObservationBatch(List.of(), null, List.of(item), null));
  }

  /** Returns what each listener, or else each import, has confirmed. */
  public List<Instant> listConfirmations(boolean isImport) {
    return readStatus().drainedThroughBySession().entrySet().stream()
        .filter(session -> ImportSession.isImport(session.getKey()) == isImport)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether every listener confirmed {@code watermark} within a few seconds. */
  public boolean awaitConfirmation(Instant watermark) {
    Instant stored = watermark.truncatedTo(ChronoUnit.MICROS);
    var stopwatch = Stopwatch.createStarted();
    while (listConfirmations(/* isImport= */ false).stream().anyMatch(stored::isAfter)) {
      if (stopwatch.elapsed().compareTo(CONFIRMATION_TIMEOUT) > 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return true;
  }
}
