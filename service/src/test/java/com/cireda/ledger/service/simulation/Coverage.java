package com.cireda.ledger.service.simulation;

import java.util.Map;
import java.util.TreeMap;

/** Counts the situations that simulations reached, so that a check cannot pass by never running. */
final class Coverage {
  private final Map<String, Integer> counts = new TreeMap<>();

  void recordSituation(String situation) {
    counts.merge(situation, 1, Integer::sum);
  }

  Map<String, Integer> getCounts() {
    return counts;
  }
}
