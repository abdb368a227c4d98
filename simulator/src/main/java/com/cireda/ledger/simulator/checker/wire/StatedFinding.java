package com.cireda.ledger.simulator.checker.wire;

import org.jspecify.annotations.Nullable;

/**
 * The {@code observation} of an action.
 *
 * @param recordId in a retraction, the id of the finding that it withdraws
 */
public record StatedFinding(
    String type,
    String system,
    String code,
    @Nullable String display,
    @Nullable Double value,
    @Nullable String unit,
    boolean negated,
    @Nullable String validFrom,
    @Nullable String validTo,
    @Nullable String recordId) {
  void writeTo(BinaryWriter output) {
    output
        .writeString(type)
        .writeString(system)
        .writeString(code)
        .writeString(display)
        .writeNullable(
            value, (number, _) -> output.writeNumber(Long.reverse(Double.doubleToLongBits(number))))
        .writeString(unit)
        .writeBoolean(negated)
        .writeString(validFrom)
        .writeString(validTo)
        .writeString(recordId);
  }

  static StatedFinding readFrom(BinaryReader input) {
    return new StatedFinding(
        input.readString(),
        input.readString(),
        input.readString(),
        input.readNullableString(),
        input.readNullable(_ -> Double.longBitsToDouble(Long.reverse(input.readLong()))),
        input.readNullableString(),
        input.readBoolean(),
        input.readNullableString(),
        input.readNullableString(),
        input.readNullableString());
  }
}
