package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.rules.Truth;
import com.cireda.ledger.simulator.checker.wire.Action;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The applied decisions on one member's recommendations, added in system time order. */
final class Decisions {
  private final Map<String, Latest> latestByRecommendation = new HashMap<>();

  /** The last decision, and the time of the last one by any other device than its own. */
  private record Latest(SentAction decision, long otherDeviceTime) {}

  void addAction(SentAction sent) {
    latestByRecommendation.merge(
        Objects.requireNonNull(sent.action().recommendationId()),
        new Latest(sent, Micros.MIN),
        (previous, _) ->
            new Latest(
                sent,
                previous.decision.deviceId().equals(sent.deviceId())
                    ? previous.otherDeviceTime
                    : previous.decision.time()));
  }

  /** Whether another device decided the cited recommendation after {@code packageTime}. */
  boolean isDecidedByOtherDevice(SentAction sent, long packageTime) {
    Latest latest = latestByRecommendation.get(sent.action().recommendationId());
    return latest != null
        && packageTime
            < (latest.decision.deviceId().equals(sent.deviceId())
                ? latest.otherDeviceTime
                : latest.decision.time());
  }

  /**
   * Lists the possible dispositions of the active {@code version}.
   *
   * @param keepsDecision whether a decision on an earlier version applies to it
   */
  List<String> listDispositions(
      Trace.Version version, long time, Function<SentAction, Truth> keepsDecision) {
    Latest latest = latestByRecommendation.get(version.recommendationId());
    if (latest == null) {
      return List.of("open");
    }
    SentAction decision = latest.decision;
    return switch (decision.action().getVersion() == version.version()
        ? Truth.TRUE
        : keepsDecision.apply(decision)) {
      case TRUE -> List.of(getDisposition(decision, time));
      case UNKNOWN -> List.of(getDisposition(decision, time), "open");
      case FALSE -> List.of("open");
    };
  }

  private static String getDisposition(SentAction decision, long time) {
    Action action = decision.action();
    long deferralEnd =
        action.deferUntil() == null
            ? decision.time() + 7 * Micros.DAY
            : Micros.parse(action.deferUntil());
    return switch (Objects.requireNonNull(action.kind())) {
      case "accept" -> "accepted";
      case "dismiss" -> "dismissed";
      default -> time < deferralEnd ? "deferred" : "open";
    };
  }
}
