package com.cireda.ledger.simulator.scenario;

import java.util.List;
import java.util.Map;

/**
 * The zones over which the nodes are placed round-robin.
 *
 * @param roundTripMillis by two zone names joined with a hyphen, in either order; 0 if absent
 */
public record ZoneLayout(List<String> names, Map<String, Double> roundTripMillis) {
  public static final ZoneLayout NONE = new ZoneLayout(List.of(), Map.of());

  public ZoneLayout {
    List<String> pairs =
        names.stream()
            .flatMap(first -> names.stream().map(second -> first + "-" + second))
            .toList();
    roundTripMillis.forEach((pair, millis) -> {
      if (!pairs.contains(pair) || !(millis >= 0)) {
        throw new IllegalArgumentException(
            "roundTripMillis needs two of the names %s, such as a-b, and a value of at least 0, not %s: %s"
                .formatted(names, pair, millis));
      }
    });
  }

  public long computeOneWayNanos(String firstZone, String secondZone) {
    double millis =
        roundTripMillis.getOrDefault(
            firstZone + "-" + secondZone,
            roundTripMillis.getOrDefault(secondZone + "-" + firstZone, 0.0));
    return (long) (millis * 1e6 / 2);
  }
}
