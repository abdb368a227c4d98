package com.cireda.ledger.server.topology;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The distribution of nodes over zones. */
public final class Zones {
  /** With fewer zones, every choice of voters loses its majority with one of them. */
  private static final int MIN_ZONE_COUNT = 3;

  private Zones() {}

  /**
   * Whether a cluster with nodes in {@code zones} must store every acknowledged write in two zones.
   */
  public static boolean isMultiZone(Stream<String> zones) {
    return zones.distinct().count() >= MIN_ZONE_COUNT;
  }

  /** Returns the zone, if any, that has a majority of the voters and so can commit by itself. */
  public static Optional<String> findMajorityZone(Stream<String> voterZones) {
    List<String> zones = voterZones.toList();
    return zones.stream()
        .filter(zone -> Collections.frequency(zones, zone) > zones.size() / 2)
        .findAny();
  }
}
