package com.cireda.ledger.simulator.checker.wire;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A package's payload. A recommendations reply has only its freshness and recommendations. */
public record MemberView(
    String packageId,
    String deviceId,
    String memberId,
    int identityVersion,
    @Timestamp long systemTime,
    @Timestamp long expiresAt,
    Demographics member,
    @JsonDeserialize(contentUsing = Micros.Deserializer.class) Map<String, Long> currentWatermarks,
    boolean stale,
    @Timestamp @Nullable Long staleAt,
    List<StaleReason> staleReasons,
    List<CannotAssess> cannotAssess,
    List<Recommendation> recommendations,
    @Nullable Map<String, ChartSection> chart) {

  public static final List<String> SECTION_NAMES =
      List.of("medications", "allergies", "conditions", "results", "vitals");

  public record ChartSection(List<Observation> items, int omittedCount) {}

  public record StaleReason(String reason, @Nullable String sourceId) {}

  public record CannotAssess(String ruleId, List<String> sources) {}

  public record Recommendation(
      String recommendationId,
      int version,
      int ruleVersion,
      String severity,
      String disposition,
      List<Observation> supporting,
      int supportingOmitted,
      List<Observation> contradicting,
      int contradictingOmitted,
      @JsonDeserialize(contentUsing = Micros.Deserializer.class) Map<String, Long> watermarks,
      int watermarksOmitted,
      boolean stale,
      @Timestamp @Nullable Long staleAt,
      List<StaleReason> staleReasons) {}

  public boolean isPendingRecompute() {
    return staleReasons.stream().anyMatch(item -> item.reason().equals("pendingRecompute"));
  }
}
