package com.cireda.ledger.simulator.measure;

import com.cireda.ledger.simulator.measure.Measurement.Sample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Syncs of the slowest 1% that were in progress together. A few large bursts point to stalls, and
 * many small ones to a cost of single syncs.
 *
 * @param atMillis when the first fell due
 */
public record TailBurst(long atMillis, int count, long maxMs) {
  private static final int MAX_LISTED_COUNT = 20;

  /** Returns the largest bursts, in the order of time. */
  public static List<TailBurst> listLargest(List<Sample> syncs) {
    List<Sample> slowest =
        syncs.stream()
            .sorted(Comparator.comparingLong(Sample::waitMicros).reversed())
            .limit(syncs.size() / 100)
            .sorted(Comparator.comparingLong(Sample::dueMicros))
            .toList();
    var bursts = new ArrayList<TailBurst>();
    long endMicros = Long.MIN_VALUE;
    for (Sample sync : slowest) {
      TailBurst burst =
          sync.dueMicros() <= endMicros
              ? bursts.removeLast()
              : new TailBurst(sync.dueMicros() / 1000, 0, 0);
      bursts.add(
          new TailBurst(
              burst.atMillis, burst.count + 1, Math.max(burst.maxMs, sync.waitMicros() / 1000)));
      endMicros = Math.max(endMicros, sync.computeEndMicros());
    }
    return bursts.stream()
        .sorted(Comparator.comparingInt(TailBurst::count).reversed())
        .limit(MAX_LISTED_COUNT)
        .sorted(Comparator.comparingLong(TailBurst::atMillis))
        .toList();
  }
}
