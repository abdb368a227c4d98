package com.cireda.ledger.feeds;

import com.cireda.ledger.feeds.hl7.SessionRegistry;
import com.google.common.collect.Comparators;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a source's sessions and losses in memory. */
final class FakeSessionRegistry implements SessionRegistry {
  private final Map<String, Instant> drainedThroughBySession = new HashMap<>();
  private final Map<String, String> causesByLossId = new HashMap<>();
  private Instant statedWatermark = Instant.MIN;

  synchronized void stateWatermark(Instant time) {
    statedWatermark = Comparators.max(statedWatermark, time);
  }

  /** Whether the cluster would have raised the watermark to {@code time}. */
  synchronized boolean isEffective(Instant time) {
    return !time.isAfter(statedWatermark)
        && causesByLossId.isEmpty()
        && drainedThroughBySession.values().stream().noneMatch(time::isAfter);
  }

  synchronized List<String> listLosses() {
    return List.copyOf(causesByLossId.values());
  }

  @Override
  public synchronized SessionRegistry.Status readStatus() {
    return new SessionRegistry.Status(
        statedWatermark, Map.copyOf(drainedThroughBySession), false, ZoneOffset.UTC);
  }

  @Override
  public synchronized void saveSession(String sessionId, @Nullable Instant drainedThrough) {
    drainedThroughBySession.merge(
        sessionId, Objects.requireNonNullElse(drainedThrough, Instant.MIN), Comparators::max);
  }

  @Override
  public synchronized void endSession(String sessionId) {
    drainedThroughBySession.remove(sessionId);
  }

  @Override
  public synchronized void reportLoss(String lossId, String cause) {
    causesByLossId.put(lossId, cause);
  }
}
