package com.cireda.ledger.engine.catalog;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The members that partitions do not evaluate, because apply failed for them on every replica. A
 * suspension starts at the entry that failed, which precedes the entry that records it. So a
 * partition must not replay ahead of a catalog that has caught up. The host stores them.
 * Thread-safe.
 */
public final class Suspensions {
  private volatile Map<String, List<Suspension>> byMemberId = Map.of();
  private volatile long lastEndTime;

  /**
   * A half-open period of system time.
   *
   * @param coversChart whether facts are appended without compacting the chart or checking its
   *     limits
   * @param failure the exception's class and origin, without its message
   */
  public record Suspension(
      String memberId, long startTime, long endTime, boolean coversChart, String failure) {
    public static final long NOT_ENDED = Long.MAX_VALUE;

    /** In a proposal, stands for the time of its entry. */
    public static final long ENTRY_TIME = 0;

    public boolean hasEnded() {
      return endTime != NOT_ENDED;
    }

    private boolean containsTime(long systemTime) {
      return startTime <= systemTime && systemTime < endTime;
    }

    public Suspension withEndTime(long time) {
      return new Suspension(memberId, startTime, time, coversChart, failure);
    }
  }

  public void replaceSuspensions(List<Suspension> suspensions) {
    byMemberId = suspensions.stream().collect(Collectors.groupingBy(Suspension::memberId));
    lastEndTime =
        suspensions.stream()
            .filter(Suspension::hasEnded)
            .mapToLong(Suspension::endTime)
            .max()
            .orElse(0);
  }

  public boolean isSuspended(String memberId, long systemTime) {
    List<Suspension> periods = byMemberId.get(memberId);
    return periods != null && periods.stream().anyMatch(period -> period.containsTime(systemTime));
  }

  public boolean isChartSuspended(String holder, long systemTime) {
    List<Suspension> periods = byMemberId.get(holder);
    return periods != null
        && periods.stream()
            .anyMatch(period -> period.coversChart() && period.containsTime(systemTime));
  }

  /** Whether no member has ever been suspended. */
  public boolean isEmpty() {
    return byMemberId.isEmpty();
  }

  /** Returns 0 if no suspension has ended. */
  public long getLastEndTime() {
    return lastEndTime;
  }
}
