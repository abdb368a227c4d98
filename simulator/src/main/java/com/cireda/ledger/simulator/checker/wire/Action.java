package com.cireda.ledger.simulator.checker.wire;

import com.ethlo.time.ITU;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's command. The types are permissive because malformed actions are part of the workload.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Action(
    long sequence,
    @Nullable String memberId,
    @Nullable String packageId,
    @Nullable String recommendationId,
    @Nullable Object recommendationVersion,
    @Nullable String kind,
    @Nullable String occurredAt,
    @Nullable String deferUntil,
    @Nullable String overrideReason,
    @Nullable String note) {
  private static final List<String> KINDS = List.of("accept", "dismiss", "defer");

  public boolean isWellFormed() {
    return Stream.of(memberId, packageId, recommendationId)
            .allMatch(id -> id != null && !id.isEmpty())
        && getVersion() > 0
        && kind != null
        && KINDS.contains(kind)
        && occurredAt != null
        && ITU.isValid(occurredAt)
        && (deferUntil == null || ITU.isValid(deferUntil));
  }

  /** Returns {@code recommendationVersion}, or 0 if it is not an integer. */
  public int getVersion() {
    return recommendationVersion instanceof Integer version ? version : 0;
  }
}
