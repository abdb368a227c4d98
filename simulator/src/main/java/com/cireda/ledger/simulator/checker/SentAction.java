package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.BinaryReader;
import com.cireda.ledger.simulator.checker.wire.BinaryWriter;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Trace;
import org.jspecify.annotations.Nullable;

/**
 * An action that was or may have been saved.
 *
 * @param verdict the label of its verdict, or null if no reply ever contained one
 * @param time its system time; without a verdict, the earliest that it could have
 */
record SentAction(String deviceId, Action action, @Nullable String verdict, long time) {
  static final String APPLIED = "applied";

  boolean isApplied() {
    return APPLIED.equals(verdict);
  }

  Trace.ActionKey getKey() {
    return new Trace.ActionKey(deviceId, action.sequence());
  }

  @Override
  public String toString() {
    return "Action %s/%d %s of package %s at %s"
        .formatted(
            deviceId,
            action.sequence(),
            action.isFinding()
                ? action.kind() + " " + action.observation()
                : "on " + action.recommendationId() + " v" + action.getVersion(),
            action.packageId(),
            Micros.format(time));
  }

  void writeTo(BinaryWriter output) {
    action.writeTo(output.writeString(deviceId));
    output.writeString(verdict).writeNumber(time);
  }

  static SentAction readFrom(BinaryReader input) {
    return new SentAction(
        input.readString(), Action.readFrom(input), input.readNullableString(), input.readLong());
  }
}
