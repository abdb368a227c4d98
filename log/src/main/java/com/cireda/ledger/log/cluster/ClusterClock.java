package com.cireda.ledger.log.cluster;

import com.cireda.ledger.log.format.proto.PeerAddress;
import java.time.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The median of the voters' clocks, so that one wrong clock cannot move system time. */
public final class ClusterClock {
  private final Clock localClock;
  private final Map<String, Long> offsetsMicros = new ConcurrentHashMap<>();
  private volatile long medianOffsetMicros;
  private volatile boolean known;

  ClusterClock(Clock localClock) {
    this.localClock = localClock;
  }

  public long readLocalMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, localClock.instant());
  }

  /** Whether a majority of the voters has reported its clock. */
  public boolean isKnown() {
    return known;
  }

  public long readMicros() {
    return medianOffsetMicros + TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
  }

  /**
   * Keeps a reading as an offset from the monotonic clock. Network delay can only make it lag,
   * which is the safe direction: system time never goes back.
   */
  void recordSample(String nodeId, long clockMicros, long receivedNanos) {
    offsetsMicros.put(nodeId, clockMicros - TimeUnit.NANOSECONDS.toMicros(receivedNanos));
  }

  void updateMedian(List<PeerAddress> voters) {
    long[] offsets =
        voters.stream()
            .map(PeerAddress::getNodeId)
            .filter(offsetsMicros::containsKey)
            .mapToLong(nodeId -> Objects.requireNonNull(offsetsMicros.get(nodeId)))
            .sorted()
            .toArray();
    if (offsets.length > voters.size() / 2) {
      // Of two middle readings the earlier is taken, because a jump ahead cannot be undone.
      medianOffsetMicros = offsets[(offsets.length - 1) / 2];
      known = true;
    }
  }
}
