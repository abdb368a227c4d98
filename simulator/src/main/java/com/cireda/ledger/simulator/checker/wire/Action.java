package com.cireda.ledger.simulator.checker.wire;

import com.ethlo.time.ITU;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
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
    @Nullable String note,
    @Nullable StatedFinding observation) {
  /** Stands for any valid {@code occurredAt} of a decision, which orders nothing. */
  public static final String ANY_TIME = "1970-01-01T00:00:00Z";

  private static final List<String> DECISION_KINDS = List.of("accept", "dismiss", "defer");
  private static final List<String> FINDING_TYPES =
      List.of("vital", "allergy", "medicationStatement");

  /** Whether this records or retracts a finding. */
  public boolean isFinding() {
    return "observe".equals(kind) || isRetraction();
  }

  public boolean isRetraction() {
    return "retract".equals(kind);
  }

  public boolean isWellFormed() {
    return isPresent(memberId)
        && isPresent(packageId)
        && (isFinding()
            ? observation != null && FINDING_TYPES.contains(observation.type())
            : isPresent(recommendationId)
                && getVersion() > 0
                && kind != null
                && DECISION_KINDS.contains(kind))
        && occurredAt != null
        && (occurredAt.equals(ANY_TIME) || ITU.isValid(occurredAt))
        && (deferUntil == null || ITU.isValid(deferUntil));
  }

  /** Returns {@code recommendationVersion}, or 0 if it is not an integer. */
  public int getVersion() {
    return recommendationVersion instanceof Integer version ? version : 0;
  }

  /** Omits the free text, on which no verdict depends. */
  public void writeTo(BinaryWriter output) {
    output
        .writeNumber(sequence)
        .writeString(memberId)
        .writeString(packageId)
        .writeString(recommendationId)
        .writeNumber(getVersion())
        .writeString(kind)
        .writeString(occurredAt)
        .writeString(deferUntil)
        .writeNullable(observation, StatedFinding::writeTo);
  }

  public static Action readFrom(BinaryReader input) {
    return new Action(
        input.readLong(),
        input.readNullableString(),
        input.readNullableString(),
        input.readNullableString(),
        input.readInt(),
        input.readNullableString(),
        input.readNullableString(),
        input.readNullableString(),
        null,
        null,
        input.readNullable(StatedFinding::readFrom));
  }

  private static boolean isPresent(@Nullable String id) {
    return id != null && !id.isEmpty();
  }
}
