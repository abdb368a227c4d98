package com.cireda.ledger.server.gateway.api;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.server.runtime.NodeRuntime;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;

/** The gauges of each source, from this node's catalog. */
final class SourceMetrics {
  private interface Reading {
    double getValue(Source source, Catalog catalog);
  }

  private static final Map<String, Reading> READINGS =
      Map.of(
          "cireda.source.behind",
          (source, catalog) ->
              Freshness.isBehind(source, catalog.getPosition().systemTime()) ? 1 : 0,
          "cireda.source.watermark.age.seconds",
          (source, catalog) ->
              source.hasWatermark()
                  ? (catalog.getPosition().systemTime() - source.getWatermark()) / 1e6
                  : Double.NaN,
          "cireda.source.max.lag.seconds",
          (source, _) -> source.getMaxLagMicros() / 1e6,
          "cireda.source.quarantined.items",
          (source, _) -> source.getQuarantinedCount(),
          "cireda.source.unlinked.patients",
          (source, catalog) -> (double) getMatchCounts(source, catalog).getUnlinkedCount(),
          "cireda.source.probable.matches",
          (source, catalog) -> (double) getMatchCounts(source, catalog).getProbableCount(),
          "cireda.source.refused.rows",
          (source, catalog) ->
              (double) catalog.getRefusalCounts().get(source.getSourceId()).getRowCount());

  private SourceMetrics() {}

  /** Registers the gauges of the sources that have none yet. */
  static void registerMeters(MeterRegistry meters, NodeRuntime runtime) {
    if (runtime.isReady()) {
      for (String sourceId : getSources(runtime.getCluster().getCatalog()).keySet()) {
        if (meters.find("cireda.source.behind").tag("source", sourceId).gauge() == null) {
          READINGS.forEach((name, reading) ->
              Gauge.builder(name, () -> readValue(runtime, sourceId, reading))
                  .tag("source", sourceId)
                  .register(meters));
        }
      }
    }
  }

  private static double readValue(NodeRuntime runtime, String sourceId, Reading reading) {
    if (!runtime.isReady()) {
      return Double.NaN;
    }
    Catalog catalog = runtime.getCluster().getCatalog();
    Source source = getSources(catalog).get(sourceId);
    return source == null ? Double.NaN : reading.getValue(source, catalog);
  }

  private static MatchCounts getMatchCounts(Source source, Catalog catalog) {
    return catalog.getMatchIndexes().getGrades().getLatestCounts(source.getSourceId());
  }

  private static Map<String, Source> getSources(Catalog catalog) {
    return catalog.getEnvironments().get(catalog.getPosition().systemTime()).sources();
  }
}
