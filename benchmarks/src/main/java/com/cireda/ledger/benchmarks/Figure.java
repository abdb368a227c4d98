package com.cireda.ledger.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A compared quantity, and where a report of {@code cireda simulate} has it. */
record Figure(String name, String scenario, String reportPointer) {
  static final List<Figure> ALL =
      List.of(
          new Figure("stormP99Ms", "storm", "/syncs/p99Ms"),
          new Figure("syncsPerSecond", "capacity", "/sustainedPerSecond"),
          new Figure("backfillRowsPerSecond", "backfill", "/backfill/readableRowsPerSecond"),
          new Figure("bytesPerFact", "backfill", "/backfill/bytesPerFact"));

  double computeMedian(JsonNode runs) {
    double[] values =
        runs.valueStream().mapToDouble(run -> run.required(name).asDouble()).sorted().toArray();
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }
}
