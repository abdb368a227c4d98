package com.cireda.ledger.client.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A clinician's decision, whose {@code kind} is accept, dismiss or defer, or a finding.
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
    @Nullable Boolean wasConflict,
    @Nullable Finding observation) {
  /** {@code kind} is observe or retract. */
  public static Action ofFinding(
      long sequence, MemberPackage shown, String kind, Instant occurredAt, Finding finding) {
    return new Action(
        sequence,
        shown.memberId(),
        shown.packageId(),
        "",
        0,
        kind,
        occurredAt,
        null,
        null,
        null,
        null,
        finding);
  }

  public Action withoutObservation() {
    return new Action(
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
        wasConflict);
  }

  /** Creates a decision. */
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
      @Nullable Instant deferUntil,
      @Nullable Boolean wasConflict) {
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
        wasConflict,
        null);
  }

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
        newWasConflict,
        observation);
  }
}
