package com.cireda.ledger.feeds.hl7;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's record of one source's listener sessions. The source's watermark does not pass the
 * {@code drainedThrough} of any of them. Each method throws if the cluster is unavailable.
 */
public interface SessionRegistry {
  /**
   * The state of a source. A missing time is {@link Instant#MIN}.
   *
   * @param isAcknowledged whether the source declares that its senders wait for acknowledgements
   */
  record Status(
      Instant statedWatermark,
      Map<String, Instant> drainedThroughBySession,
      boolean isAcknowledged,
      @Nullable ZoneId zone) {}

  Status readStatus();

  /** Registers the session, unless it is registered, and raises its {@code drainedThrough}. */
  void saveSession(String sessionId, @Nullable Instant drainedThrough);

  void endSession(String sessionId);

  /** Opens a quarantine item that holds the watermark, once per {@code lossId}. */
  void reportLoss(String lossId, String cause);
}
