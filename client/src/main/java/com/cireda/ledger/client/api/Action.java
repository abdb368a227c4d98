package com.cireda.ledger.client.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A clinician's decision. {@code kind} is accept, dismiss or defer. */
public record Action(
    long sequence,
    String memberId,
    String packageId,
    String recommendationId,
    int recommendationVersion,
    String kind,
    Instant occurredAt,
    @Nullable String overrideReason,
    @Nullable String note,
    @Nullable Instant deferUntil) {
  public Action withSequence(long newSequence) {
    return new Action(
        newSequence,
        memberId,
        packageId,
        recommendationId,
        recommendationVersion,
        kind,
        occurredAt,
        overrideReason,
        note,
        deferUntil);
  }
}
