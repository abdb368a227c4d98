package com.cireda.ledger.simulator.measure;

import static java.util.stream.Collectors.groupingBy;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import java.util.List;

/**
 * How syncs were served during a load and after it. Times count from the end of the load.
 *
 * @param servedPerSecond syncs completed during the load
 * @param backlogCount syncs that were waiting when it ended
 * @param drainedSeconds until the last of those had completed
 * @param normalSeconds until the waits of newly due syncs were normal in every later second
 */
public record Recovery(
    long servedPerSecond, int backlogCount, double drainedSeconds, long normalSeconds) {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final double MAX_NORMAL_MEDIAN_MILLIS = 100;

  /** The shortest {@code Retry-After}, so a second in which a sync was refused is not normal. */
  private static final double MAX_NORMAL_WAIT_MILLIS = 1000;

  public static Recovery of(List<Sample> syncs, double loadSeconds) {
    long endMicros = (long) (loadSeconds * MICROS_PER_SECOND);
    long servedCount = syncs.stream().filter(sync -> sync.computeEndMicros() <= endMicros).count();
    List<Long> backlogMicros =
        syncs.stream()
            .filter(sync -> sync.dueMicros() < endMicros && sync.computeEndMicros() > endMicros)
            .map(sync -> sync.computeEndMicros() - endMicros)
            .toList();
    long normalSeconds =
        syncs.stream()
            .filter(sync -> sync.dueMicros() >= endMicros)
            .collect(groupingBy(sync -> (sync.dueMicros() - endMicros) / MICROS_PER_SECOND))
            .entrySet()
            .stream()
            .filter(second -> !isNormal(Waits.of(second.getValue())))
            .mapToLong(second -> second.getKey() + 1)
            .max()
            .orElse(0);
    return new Recovery(
        Math.round(servedCount / loadSeconds),
        backlogMicros.size(),
        backlogMicros.stream().mapToDouble(micros -> micros / 1e6).max().orElse(0),
        normalSeconds);
  }

  public boolean isWithin(double limitSeconds) {
    return Math.max(drainedSeconds, (double) normalSeconds) <= limitSeconds;
  }

  private static boolean isNormal(Waits waits) {
    return waits.p50Ms() <= MAX_NORMAL_MEDIAN_MILLIS && waits.maxMs() < MAX_NORMAL_WAIT_MILLIS;
  }
}
