package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Decision;

/**
 * A {@link Decision}, written relative to the device and time of its event: flags, the device
 * unless it is the event's, the age, the version, and each present time as a difference.
 *
 * @param deferUntil like {@code occurredAt}, {@link #NO_TIME} if absent
 */
public record FlatDecision(
    int kind, ByteSpan deviceId, long systemTime, int version, long deferUntil, long occurredAt) {
  public static final long NO_TIME = Long.MIN_VALUE;

  private static final int HAS_DEVICE = 1;
  private static final int HAS_DEFER_UNTIL = 2;
  private static final int HAS_OCCURRED_AT = 4;
  private static final int KIND_SHIFT = 3;

  public static FlatDecision of(Decision decision) {
    return new FlatDecision(
        decision.getKindValue(),
        ByteSpan.ofText(decision.getDeviceId()),
        decision.getSystemTime(),
        decision.getVersion(),
        decision.hasDeferUntil() ? decision.getDeferUntil() : NO_TIME,
        decision.hasOccurredAt() ? decision.getOccurredAt() : NO_TIME);
  }

  static FlatDecision readFrom(WireReader input, ByteSpan eventDeviceId, long eventTime) {
    int flags = (int) input.readVarint();
    ByteSpan deviceId = (flags & HAS_DEVICE) == 0 ? eventDeviceId : input.readBytes();
    long time = eventTime - input.readVarint();
    return new FlatDecision(
        flags >>> KIND_SHIFT,
        deviceId,
        time,
        (int) input.readVarint(),
        (flags & HAS_DEFER_UNTIL) == 0 ? NO_TIME : time + input.readSignedVarint(),
        (flags & HAS_OCCURRED_AT) == 0 ? NO_TIME : time + input.readSignedVarint());
  }

  void writeTo(WireWriter output, ByteSpan eventDeviceId, long eventTime) {
    boolean hasDevice = !deviceId.equals(eventDeviceId);
    output.appendVarint(
        (kind << KIND_SHIFT)
            | (hasDevice ? HAS_DEVICE : 0)
            | (deferUntil == NO_TIME ? 0 : HAS_DEFER_UNTIL)
            | (occurredAt == NO_TIME ? 0 : HAS_OCCURRED_AT));
    if (hasDevice) {
      output.appendDelimited(deviceId);
    }
    output.appendVarint(eventTime - systemTime);
    output.appendVarint(version);
    if (deferUntil != NO_TIME) {
      output.appendSignedVarint(deferUntil - systemTime);
    }
    if (occurredAt != NO_TIME) {
      output.appendSignedVarint(occurredAt - systemTime);
    }
  }

  public Decision toMessage() {
    var decision =
        Decision.newBuilder()
            .setKindValue(kind)
            .setDeviceId(deviceId.decodeText())
            .setSystemTime(systemTime)
            .setVersion(version);
    if (deferUntil != NO_TIME) {
      decision.setDeferUntil(deferUntil);
    }
    if (occurredAt != NO_TIME) {
      decision.setOccurredAt(occurredAt);
    }
    return decision.build();
  }
}
