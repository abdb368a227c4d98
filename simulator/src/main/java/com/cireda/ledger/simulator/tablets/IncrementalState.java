package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.measure.Meter;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a device with incremental syncs keeps of its last reply. */
final class IncrementalState {
  private static final Logger LOG = LoggerFactory.getLogger(IncrementalState.class);
  private static final Duration ALERT_DELAY_GOAL = Duration.ofSeconds(5);

  private final Map<String, Integer> identityVersionsByMember = new HashMap<>();
  private long systemTime;
  private long keySetTag;

  Instant getSystemTime() {
    return Micros.toInstant(systemTime);
  }

  Wire.Incremental createOptions() {
    return Wire.Incremental.newBuilder().setKeySetTag(keySetTag).build();
  }

  void applyHead(Wire.IncrementalReply.Head head) {
    systemTime = head.getReply().getSystemTime();
    keySetTag = head.getKeysCount() > 0 ? head.getKeySetTag() : keySetTag;
  }

  /** Counts a complete reply if it has no new package. */
  void measureReply(Attempt attempt, Wire.IncrementalReply reply, Meter meter) {
    if (reply.getPackagesCount() == 0) {
      meter.addCount("idle.count", 1);
      meter.addCount("idle.requestBytes", attempt.request().getWireBody().length);
      meter.addCount("idle.replyBytes", Objects.requireNonNull(attempt.reply()).wireBody().length);
    }
  }

  /** Measures the delays of a reply's alerts, before its head is applied. */
  void measureAlerts(Attempt attempt, Wire.IncrementalReply reply, Meter meter) {
    reply
        .getPackagesList()
        .forEach(part ->
            measureAlerts(
                attempt, reply.getHead().getReply().getSystemTime(), part.getEntries(0), meter));
  }

  /**
   * An alert's delay is from its newest fact to the sync's commit, plus the whole exchange. That
   * does not hold for the first package after a merge or split: its facts can be of any age.
   */
  private void measureAlerts(
      Attempt attempt, long replyTime, Wire.PackageBundle.Entry entry, Meter meter) {
    Wire.Package payload = CompactCodec.parseMessage(Wire.Package.parser(), entry.getPayload());
    boolean isSameMember =
        Objects.requireNonNullElse(
                identityVersionsByMember.put(payload.getMemberId(), payload.getIdentityVersion()),
                1)
            == payload.getIdentityVersion();
    for (Wire.Content content :
        entry.getVersionsList().subList(0, payload.getRecommendationsCount())) {
      Wire.Version version = CompactCodec.parseMessage(Wire.Version.parser(), content.getPlain());
      long factTime =
          version.getSupportingList().stream().mapToLong(Wire.Fact::getSystemTime).max().orElse(0);
      long factNanos = attempt.startNanos() - TimeUnit.MICROSECONDS.toNanos(replyTime - factTime);
      if (version.getSeverity() == Wire.Severity.CRITICAL
          && factTime > systemTime
          && factNanos - meter.toNanoTime(0) > 0) {
        Duration delay = Duration.ofNanos(attempt.endNanos() - factNanos);
        if (delay.compareTo(ALERT_DELAY_GOAL) > 0) {
          LOG.info(
              "A critical alert in package {} of member {} arrived {} after its fact of {}; same identity: {}",
              payload.getPackageId(),
              payload.getMemberId(),
              delay,
              Micros.toInstant(factTime),
              isSameMember);
        }
        if (isSameMember) {
          meter.addSample("alert", factNanos, attempt.endNanos());
        }
      }
    }
  }
}
