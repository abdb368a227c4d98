package com.cireda.ledger.client.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A clinician's decision. {@code kind} is accept, dismiss or defer.
 *
 * @param wasConflict true if a restore lost its verdict, which was a conflict; otherwise null
 */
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
    @Nullable Instant deferUntil,
    @Nullable Boolean wasConflict) {
  /** Creates an action that has never had a verdict. */
  public Action(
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
    this(
        sequence,
        memberId,
        packageId,
        recommendationId,
        recommendationVersion,
        kind,
        occurredAt,
        overrideReason,
        note,
        deferUntil,
        null);
  }

  public Action withSequence(long newSequence) {
    return copyWith(newSequence, wasConflict);
  }

  public Action toFormerConflict() {
    return copyWith(sequence, true);
  }

  private Action copyWith(long newSequence, @Nullable Boolean newWasConflict) {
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
        deferUntil,
        newWasConflict);
  }
}
