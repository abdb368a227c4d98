package com.cireda.ledger.client.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One version of a recommendation, with its disposition and staleness as of the reply. */
public record Recommendation(
    String recommendationId,
    int version,
    String ruleId,
    int ruleVersion,
    String severity,
    String summary,
    String disposition,
    List<Evidence> supporting,
    List<Evidence> contradicting,
    int supportingOmitted,
    int contradictingOmitted,
    Map<String, @Nullable Instant> watermarks,
    boolean stale,
    @Nullable Instant staleAt,
    List<StaleReason> staleReasons,
    SyncReply.@Nullable Decision decision,
    SyncReply.@Nullable Decision previousDecision) {
  public Recommendation {
    supporting = Json.getOrEmpty(supporting);
    contradicting = Json.getOrEmpty(contradicting);
    staleReasons = Json.getOrEmpty(staleReasons);
  }

  /** A cited fact. {@code reason} says why one in {@code cannotAssess} was not understood. */
  public record Evidence(
      String sourceId,
      String recordId,
      long revision,
      @Nullable String code,
      @Nullable String display,
      @Nullable Object value,
      @Nullable String unit,
      @Nullable String comparator,
      @Nullable String validFrom,
      @Nullable String validTo,
      @Nullable String type,
      @Nullable String codeName,
      boolean negated,
      @Nullable String reason,
      @Nullable Integer daysSupply,
      @Nullable List<String> qualifiers,
      boolean contradicted,
      @Nullable String system,
      @Nullable String directions,
      @Nullable String prescriber,
      @Nullable String author,
      List<Coding> otherCodings,
      @Nullable String details,
      List<String> securityLabels) {
    public Evidence {
      securityLabels = Json.getOrEmpty(securityLabels);
      otherCodings = Json.getOrEmpty(otherCodings);
    }
  }

  /** {@code reason} is sourceBehind or pendingRecompute. */
  public record StaleReason(String reason, @Nullable String sourceId, @Nullable String kind) {}
}
