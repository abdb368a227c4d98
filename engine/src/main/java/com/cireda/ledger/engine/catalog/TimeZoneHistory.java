package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Source;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The time zones that each source has had. */
public final class TimeZoneHistory {
  private final KeyValueReader reader;
  private final EngineVersions engineVersions;

  /** A view of the latest environments, by start time. */
  private final NavigableMap<Long, Environment> recent;

  private final Map<String, List<String>> legacyTimeZones = new ConcurrentHashMap<>();

  TimeZoneHistory(
      KeyValueReader reader,
      EngineVersions engineVersions,
      NavigableMap<Long, Environment> recent) {
    this.reader = reader;
    this.engineVersions = engineVersions;
    this.recent = recent;
  }

  /** Returns the time zone of a source at {@code asOf}, without loading the rules of that time. */
  public Optional<String> findTimeZone(String sourceId, long asOf) {
    var entry = recent.floorEntry(asOf);
    byte[] from = Keys.encode(sourceId);
    return Optional.ofNullable(
            entry != null
                ? entry.getValue().sources().get(sourceId)
                : Messages.parseFirst(
                    Source.parser(),
                    reader.scan(Table.SOURCES, from, Keys.append(from, asOf + 1), 1, true)))
        .map(Source::getTimeZone);
  }

  /**
   * Lists the other time zones that {@code source} has had. Earlier releases did not list them, so
   * of theirs it finds the first, and the last of each release.
   */
  public List<String> listEarlierTimeZones(Source source) {
    return Stream.concat(
            legacyTimeZones
                .computeIfAbsent(source.getSourceId(), this::loadLegacyTimeZones)
                .stream(),
            source.getEarlierTimeZonesList().stream())
        .filter(zone -> !zone.equals(source.getTimeZone()))
        .distinct()
        .toList();
  }

  private List<String> loadLegacyTimeZones(String sourceId) {
    byte[] from = Keys.encode(sourceId);
    return Stream.concat(
            Messages.parseAll(
                    Source.parser(),
                    reader.scan(Table.SOURCES, from, Keys.getPrefixEnd(from), 1, false))
                .stream()
                .map(Source::getTimeZone),
            engineVersions.listStartTimes().stream()
                .flatMap(time -> findTimeZone(sourceId, time - 1).stream()))
        .toList();
  }
}
