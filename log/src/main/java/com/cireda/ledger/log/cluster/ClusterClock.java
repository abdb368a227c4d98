package com.cireda.ledger.log.cluster;

import com.cireda.ledger.log.format.proto.PeerAddress;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time on which a majority of the voters' clocks currently agree. It runs on the monotonic
 * clock, and is corrected only when a majority is ahead of it or a majority is behind it.
 */
public final class ClusterClock {
  /** How long the clock runs after the last update that had a majority of samples. */
  private static final long HOLDOVER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How far right clocks may differ. */
  private static final long TOLERATED_SKEW_MICROS = TimeUnit.SECONDS.toMicros(2);

  private record Estimate(long monotonicOffsetMicros, long updatedNanos) {}

  private final Clock localClock;
  private volatile @Nullable Estimate estimate;
  private volatile Map<String, Duration> skews = Map.of();

  ClusterClock(Clock localClock) {
    this.localClock = localClock;
  }

  public long readLocalMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, localClock.instant());
  }

  /** Whether a majority of the voters has reported its clock recently. */
  public boolean isKnown() {
    Estimate current = estimate;
    return current != null && System.nanoTime() - current.updatedNanos() < HOLDOVER_NANOS;
  }

  /** Returns the time, which stands still while it is not {@linkplain #isKnown known}. */
  public long readMicros() {
    Estimate current = Objects.requireNonNull(estimate, "no majority has reported its clock");
    long elapsedNanos = Math.min(System.nanoTime() - current.updatedNanos(), HOLDOVER_NANOS);
    return current.monotonicOffsetMicros()
        + TimeUnit.NANOSECONDS.toMicros(current.updatedNanos() + elapsedNanos);
  }

  /**
   * Returns a time that never stands still. Before a majority's first report, it is this node's
   * own.
   */
  public Instant readInstant() {
    Estimate current = estimate;
    return current == null
        ? localClock.instant()
        : Instant.EPOCH.plus(
            current.monotonicOffsetMicros() + TimeUnit.NANOSECONDS.toMicros(System.nanoTime()),
            ChronoUnit.MICROS);
  }

  /** Returns how far this node's clock and each reachable voter's are ahead of this one. */
  public Map<String, Duration> getSkews() {
    return skews;
  }

  /** {@code reports} must be current: a voter may have corrected its clock since an old one. */
  void updateEstimate(List<PeerAddress> voters, List<StatusReport> reports, long nowNanos) {
    // Network delay can only make a sample lag, which is safe: system time never goes back.
    var offsetsByNodeId = new HashMap<String, Long>();
    for (StatusReport report : reports) {
      offsetsByNodeId.put(
          report.status().getNodeId(),
          report.status().getClockMicros() - TimeUnit.NANOSECONDS.toMicros(report.receivedNanos()));
    }
    List<Long> offsets =
        voters.stream()
            .flatMap(voter -> Stream.ofNullable(offsetsByNodeId.get(voter.getNodeId())))
            .sorted()
            .toList();
    int majority = voters.size() / 2 + 1;
    if (offsets.size() < majority) {
      return;
    }
    long upperBound = offsets.get(majority - 1);
    long lowerBound = offsets.get(offsets.size() - majority);
    // Of two clocks that disagree, one that is behind a time in the log cannot be the right one.
    List<Long> plausibleOffsets =
        listPlausibleIds(reports).stream()
            .filter(nodeId -> voters.stream().anyMatch(voter -> voter.getNodeId().equals(nodeId)))
            .map(offsetsByNodeId::get)
            .toList();
    if (!plausibleOffsets.isEmpty()) {
      lowerBound = Math.clamp(Collections.min(plausibleOffsets), lowerBound, upperBound);
    }
    Estimate previous = estimate;
    // Without an earlier estimate the lower bound is taken, because a jump ahead cannot be undone.
    long offset =
        previous == null
            ? lowerBound
            : Math.clamp(previous.monotonicOffsetMicros(), lowerBound, upperBound);
    estimate = new Estimate(offset, nowNanos);
    var measured = new TreeMap<String, Duration>();
    offsetsByNodeId.forEach(
        (nodeId, sample) -> measured.put(nodeId, Duration.of(sample - offset, ChronoUnit.MICROS)));
    skews = Collections.unmodifiableMap(measured);
  }

  /**
   * Lists the nodes whose clocks can have reached the log's time, whatever delayed their replies.
   */
  private static List<String> listPlausibleIds(List<StatusReport> reports) {
    long loggedMicros =
        reports.stream()
            .mapToLong(report -> report.status().getLoggedClockMicros())
            .max()
            .orElse(0);
    long nowNanos = System.nanoTime();
    return reports.stream()
        .filter(report ->
            report.status().getClockMicros()
                    + TimeUnit.NANOSECONDS.toMicros(nowNanos - report.requestedNanos())
                >= loggedMicros - TOLERATED_SKEW_MICROS)
        .map(report -> report.status().getNodeId())
        .toList();
  }
}
