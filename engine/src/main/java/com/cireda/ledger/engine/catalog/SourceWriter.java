package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.SourceProgress;
import java.util.Objects;
import java.util.Optional;

/** Stores an entry's changes of sources: their configuration, watermarks and quarantine items. */
record SourceWriter(
    Quarantine quarantine,
    DisputeIndex disputes,
    LostIntervals lostIntervals,
    EngineVersions engineVersions) {
  Environment registerSource(
      Environment environment, Source configuration, long systemTime, KeyValueWriter writer) {
    Source source = applyConfiguration(environment, configuration);
    if (!environment.sources().containsKey(source.getSourceId())) {
      Optional<QuarantineItem> item =
          lostIntervals
              .findLastInterval(systemTime)
              .filter(lost ->
                  lost.restoreTime()
                      >= engineVersions.findStartTime(EngineFeature.RESTORE_HOLDS.getVersion()))
              .map(RestoreItems::createForUnknownSource);
      if (item.isPresent()) {
        source = quarantine.openItem(source, item.get(), systemTime, writer);
      }
    }
    return putSource(environment, source, systemTime, writer);
  }

  /** Opens an item for each source, if the entry at {@code systemTime} ends a lost interval. */
  Environment holdWatermarks(Environment environment, long systemTime, KeyValueWriter writer) {
    LostIntervals.Interval lost = lostIntervals.findLastInterval(systemTime).orElseThrow();
    if (lost.restoreTime() != systemTime) {
      return environment;
    }
    Environment held = environment;
    for (Source source : environment.sources().values()) {
      QuarantineItem item =
          environment.isEnabled(EngineFeature.LISTENER_RESTORE_ITEMS)
              ? RestoreItems.createForListeningSource(lost, source)
              : RestoreItems.createForRestoredSource(lost);
      // The item covers what the backup's listeners lost, and a running one registers again.
      Source restored = source.toBuilder().clearListenerSessions().build();
      held =
          putSource(
              held, quarantine.openItem(restored, item, systemTime, writer), systemTime, writer);
    }
    return held;
  }

  private static Source applyConfiguration(Environment environment, Source configuration) {
    Source.Builder source =
        environment
            .sources()
            .getOrDefault(configuration.getSourceId(), Source.getDefaultInstance())
            .toBuilder();
    String zone = source.getTimeZone();
    if (environment.isEnabled(EngineFeature.TIME_ZONE_CHANGE_ITEMS)
        && !zone.isEmpty()
        && !zone.equals(configuration.getTimeZone())
        && !source.getEarlierTimeZonesList().contains(zone)) {
      source.addEarlierTimeZones(zone);
    }
    return source
        .setSourceId(configuration.getSourceId())
        .setKind(configuration.getKind())
        .setMaxLagMicros(configuration.getMaxLagMicros())
        .setScope(configuration.getScope())
        .setTimeZone(configuration.getTimeZone())
        .setTimeZoneUnstated(configuration.getTimeZoneUnstated())
        .setMayEnroll(configuration.getMayEnroll())
        .setCompleteExports(configuration.getCompleteExports())
        .setUnterminatedFiles(configuration.getUnterminatedFiles())
        .setAcknowledgedMllp(configuration.getAcknowledgedMllp())
        .build();
  }

  Source applyProgress(
      Environment environment, SourceProgress progress, long systemTime, KeyValueWriter writer) {
    var source =
        Objects.requireNonNull(environment.sources().get(progress.getSourceId())).toBuilder();
    disputes.applyProgress(progress, environment.engineVersion(), systemTime, writer);
    quarantine.applyProgress(
        Watermarks.applyStatements(progress, source, environment.engineVersion(), systemTime),
        source,
        systemTime,
        writer);
    Watermarks.raiseWatermark(source);
    return source.build();
  }

  Environment putSource(
      Environment environment, Source source, long systemTime, KeyValueWriter writer) {
    Source previous = environment.sources().get(source.getSourceId());
    if (source.equals(previous)) {
      return environment;
    }
    if (previous == null) {
      writer.put(Table.SOURCE_IDS, Keys.encode(source.getSourceId()), new byte[0]);
    }
    writer.put(Table.SOURCES, Keys.encode(source.getSourceId(), systemTime), source.toByteArray());
    return environment.withSource(source);
  }
}
