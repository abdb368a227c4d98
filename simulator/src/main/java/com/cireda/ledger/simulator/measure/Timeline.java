package com.cireda.ledger.simulator.measure;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The waits of syncs by the second in which they fell due. */
public record Timeline(NavigableMap<Long, Waits> waitsBySecond) {
  private static final double MAX_NORMAL_P99_MILLIS = 250;

  /** Consecutive seconds that each have a p99 above 250 ms. */
  public record SlowPeriod(long atSeconds, long seconds, double worstWaitMs) {}

  public static Timeline of(List<Sample> syncs) {
    return new Timeline(
        syncs.stream()
            .collect(
                Collectors.groupingBy(
                    sync -> sync.dueMicros() / 1_000_000,
                    TreeMap::new,
                    Collectors.collectingAndThen(Collectors.toList(), Waits::of))));
  }

  public List<SlowPeriod> listSlowPeriods() {
    List<SlowPeriod> periods = new ArrayList<>();
    waitsBySecond.forEach((second, waits) -> {
      if (waits.p99Ms() > MAX_NORMAL_P99_MILLIS) {
        SlowPeriod period =
            !periods.isEmpty() && periods.getLast().atSeconds + periods.getLast().seconds == second
                ? periods.removeLast()
                : new SlowPeriod(second, 0, 0);
        periods.add(
            new SlowPeriod(
                period.atSeconds, period.seconds + 1, Math.max(period.worstWaitMs, waits.maxMs())));
      }
    });
    return periods;
  }

  /** Returns the seconds from {@code fromSecond} to before {@code toSecond}. */
  public Timeline selectSeconds(long fromSecond, long toSecond) {
    return new Timeline(
        waitsBySecond.subMap(fromSecond, true, Math.max(fromSecond, toSecond), false));
  }

  /**
   * Returns the time from {@code startSecond} to the end of the last slow period that starts by
   * {@code lastSecond}, or 0.
   */
  public long computeSecondsUntilNormal(long startSecond, long lastSecond) {
    List<SlowPeriod> periods =
        listSlowPeriods().stream().filter(period -> period.atSeconds <= lastSecond).toList();
    return periods.isEmpty()
        ? 0
        : Math.max(0, periods.getLast().atSeconds + periods.getLast().seconds - startSecond);
  }

  public double computeWorstWaitMs() {
    return waitsBySecond.values().stream().mapToDouble(Waits::maxMs).max().orElse(0);
  }
}
