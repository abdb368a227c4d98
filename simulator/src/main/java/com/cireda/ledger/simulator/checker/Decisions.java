package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The applied actions on one member's recommendation versions, added in system time order. */
final class Decisions {
  private final Map<Trace.Version, Latest> latestByVersion = new HashMap<>();

  /** The last decision, and the time of the last one by any other device than its own. */
  private record Latest(SentAction decision, long otherDeviceTime) {}

  void addAction(SentAction sent) {
    latestByVersion.merge(
        getVersion(sent),
        new Latest(sent, Micros.MIN),
        (previous, _) ->
            new Latest(
                sent,
                previous.decision.deviceId().equals(sent.deviceId())
                    ? previous.otherDeviceTime
                    : previous.decision.time()));
  }

  /** Whether another device decided the cited version after {@code packageTime}. */
  boolean isDecidedByOtherDevice(SentAction sent, long packageTime) {
    Latest latest = latestByVersion.get(getVersion(sent));
    return latest != null
        && packageTime
            < (latest.decision.deviceId().equals(sent.deviceId())
                ? latest.otherDeviceTime
                : latest.decision.time());
  }

  String getDisposition(Trace.Version version, long time) {
    Latest latest = latestByVersion.get(version);
    if (latest == null) {
      return "open";
    }
    Action action = latest.decision.action();
    long deferralEnd =
        action.deferUntil() == null
            ? latest.decision.time() + 7 * Micros.DAY
            : Micros.parse(action.deferUntil());
    return switch (Objects.requireNonNull(action.kind())) {
      case "accept" -> "accepted";
      case "dismiss" -> "dismissed";
      default -> time < deferralEnd ? "deferred" : "open";
    };
  }

  private static Trace.Version getVersion(SentAction sent) {
    return new Trace.Version(
        Objects.requireNonNull(sent.action().recommendationId()), sent.action().getVersion());
  }
}
