package com.cireda.ledger.server.metrics;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.ResourceBundle;

/** Adds the HELP texts of {@code metric-descriptions.properties} to meters that have none. */
final class MetricDescriptions implements MeterFilter {
  private final ResourceBundle descriptions = ResourceBundle.getBundle("metric-descriptions");

  @Override
  public Meter.Id map(Meter.Id id) {
    return id.getDescription() == null && descriptions.containsKey(id.getName())
        ? new Meter.Id(
            id.getName(),
            Tags.of(id.getTags()),
            id.getBaseUnit(),
            descriptions.getString(id.getName()),
            id.getType())
        : id;
  }
}
