package com.cireda.ledger.feeds.hl7;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;

/** Finds the highest watermark that was already stated a given time ago. Not thread-safe. */
final class AgedWatermarks {
  private record Sample(long readNanos, Instant watermark) {}

  private final Duration minimumAge;
  private final Deque<Sample> recentSamples = new ArrayDeque<>();
  private Instant agedWatermark = Instant.MIN;

  AgedWatermarks(Duration minimumAge) {
    this.minimumAge = minimumAge;
  }

  /**
   * Records that {@code statedWatermark} is stated now. Returns the highest watermark that was
   * recorded at least {@code minimumAge} ago, or {@link Instant#MIN}.
   */
  Instant recordWatermark(Instant statedWatermark) {
    long nowNanos = System.nanoTime();
    if (statedWatermark.isAfter(
        recentSamples.isEmpty() ? agedWatermark : recentSamples.getLast().watermark())) {
      recentSamples.addLast(new Sample(nowNanos, statedWatermark));
    }
    while (!recentSamples.isEmpty()
        && nowNanos - recentSamples.getFirst().readNanos() >= minimumAge.toNanos()) {
      agedWatermark = recentSamples.removeFirst().watermark();
    }
    return agedWatermark;
  }
}
