package com.cireda.ledger.client.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Spreads requests over the gateways and records which of them failed recently. */
final class Gateways {

  private static final int HANDSHAKE_SAMPLE_COUNT = 15;

  private final AtomicInteger nextIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private final AtomicLongArray suspectUntilNanos;
  private final long suspectNanos;
  private volatile long roundTripMillis;
  private final ArrayDeque<Long> handshakeMillis = new ArrayDeque<>();

  Gateways(TransportOptions options) {
    suspectNanos = options.failover().suspectDuration().toNanos();
    suspectUntilNanos = new AtomicLongArray(options.gateways().size());
    for (int index = 0; index < suspectUntilNanos.length(); index++) {
      suspectUntilNanos.set(index, System.nanoTime());
    }
  }

  /** Returns gateway indexes in the order in which one request should try them. */
  List<Integer> chooseOrder(@Nullable String affinityKey) {
    List<Integer> order = new ArrayList<>();
    List<Integer> suspects = new ArrayList<>();
    long nowNanos = System.nanoTime();
    int gatewayCount = suspectUntilNanos.length();
    // Starts from the whole list, so that a suspect gateway moves only the keys that it had.
    int firstIndex = affinityKey == null ? 0 : Math.floorMod(affinityKey.hashCode(), gatewayCount);
    for (int offset = 0; offset < gatewayCount; offset++) {
      int index = (firstIndex + offset) % gatewayCount;
      (suspectUntilNanos.get(index) - nowNanos > 0 ? suspects : order).add(index);
    }
    if (affinityKey == null) {
      Collections.rotate(order, nextIndex.getAndIncrement());
    }
    if (!order.isEmpty()) {
      // In a fixed order, one gateway would get all the requests of a failed one.
      Collections.shuffle(order.subList(1, order.size()), ThreadLocalRandom.current());
    }
    order.addAll(suspects);
    return order;
  }

  void markSuspect(int index) {
    suspectUntilNanos.set(index, System.nanoTime() + suspectNanos);
  }

  /**
   * Returns the recent median, which a slow link or a busy cluster raises, but not one slow
   * gateway.
   */
  synchronized Optional<Long> findUsualHandshakeMillis() {
    return handshakeMillis.stream().sorted().skip(handshakeMillis.size() / 2).findFirst();
  }

  /** Returns the link's round trip at its last TCP handshake. */
  long getRoundTripMillis() {
    return roundTripMillis;
  }

  void recordRoundTrip(long durationMillis) {
    roundTripMillis = durationMillis;
  }

  synchronized void recordHandshake(long durationMillis) {
    handshakeMillis.add(durationMillis);
    if (handshakeMillis.size() > HANDSHAKE_SAMPLE_COUNT) {
      handshakeMillis.remove();
    }
  }
}
