package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.records.FactContents;
import com.google.common.math.LongMath;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The time zones in which a source's local times are read, and were read when its facts arrived.
 */
public final class SourceZones {
  public static final int REVISIONS_PER_SECOND = 4;

  private final Environments environments;
  private final String sourceId;
  private final ZoneId presentZone;
  private final List<ZoneId> earlierZones;
  private final Map<Long, ZoneId> zonesBySystemTime = new HashMap<>();

  public SourceZones(Snapshot snapshot, String sourceId) {
    this.sourceId = sourceId;
    environments = snapshot.catalog().getEnvironments();
    Source source = snapshot.getSource(sourceId);
    presentZone = parseZone(source.getTimeZone());
    earlierZones =
        environments.getTimeZones().listEarlierTimeZones(source).stream()
            .map(SourceZones::parseZone)
            .toList();
  }

  public boolean hasChanged() {
    return !earlierZones.isEmpty();
  }

  public ZoneId getPresentZone() {
    return presentZone;
  }

  public List<ZoneId> getEarlierZones() {
    return earlierZones;
  }

  /** Returns the zone that the source had when release 0.3.0 took over. */
  public ZoneId findZoneAtUpgrade() {
    return findZone(environments.findStartTime(EngineFeature.RELEASE_0_3_WRITES) - 1);
  }

  public ZoneId findZone(long systemTime) {
    return zonesBySystemTime.computeIfAbsent(
        systemTime,
        _ ->
            environments
                .getTimeZones()
                .findTimeZone(sourceId, systemTime)
                .map(SourceZones::parseZone)
                .orElse(presentZone));
  }

  /**
   * Returns what reading the local time of the row's clock in {@code zone} adds to its revision.
   */
  public long computeRevisionShift(Fact row, ZoneId zone) {
    long time = TimeUnit.SECONDS.toMicros(row.getFiling().getClock().getSecond());
    return TimeUnit.MICROSECONDS.toSeconds(convertTime(time, zone) - time) * REVISIONS_PER_SECOND;
  }

  /**
   * Returns the instant in {@code zone} of the local time that {@code time} has in the present
   * zone.
   */
  public long convertTime(long time, ZoneId zone) {
    return convertTime(time, presentZone, zone);
  }

  /**
   * Returns the instant in {@code toZone} of the local time that {@code time} has in {@code
   * fromZone}.
   */
  public static long convertTime(long time, ZoneId fromZone, ZoneId toZone) {
    long second = TimeUnit.MICROSECONDS.toSeconds(time);
    return time
        + TimeUnit.SECONDS.toMicros(
            Instant.ofEpochSecond(second).atZone(fromZone).withZoneSameLocal(toZone).toEpochSecond()
                - second);
  }

  /** Whether {@code stored} and {@code row} differ at most by the zones in which they were read. */
  public boolean hasSameInput(Fact stored, Fact row) {
    return FactContents.getContent(FactContents.removeFhirGaps(copyTimes(stored, row)))
            .equals(FactContents.getContent(FactContents.removeFhirGaps(stored)))
        && hasSameLocalTimes(stored, row);
  }

  public boolean hasSameLocalTimes(Fact stored, Fact row) {
    return mayHaveSameLocalTime(stored.getValidFrom(), row.getValidFrom())
        && mayHaveSameLocalTime(stored.getValidTo(), row.getValidTo());
  }

  /** Whether one local time gives both instants, in any of the source's zones. */
  public boolean mayHaveSameLocalTime(long first, long second) {
    return first == second || !Collections.disjoint(listLocalTimes(first), listLocalTimes(second));
  }

  private List<LocalDateTime> listLocalTimes(long time) {
    return Stream.concat(Stream.of(presentZone), earlierZones.stream())
        .map(zone -> LocalDateTime.ofInstant(Instant.EPOCH.plus(time, ChronoUnit.MICROS), zone))
        .toList();
  }

  /** Returns {@code row} with the instants of {@code stored}. */
  public static Fact copyTimes(Fact stored, Fact row) {
    Fact.Builder copy = row.toBuilder().setValidFrom(stored.getValidFrom());
    return (row.hasValidTo() ? copy.setValidTo(stored.getValidTo()) : copy).build();
  }

  /**
   * Converts a {@code revision} on the scale of the row's own, which for a list item falls by 1 per
   * second.
   */
  public long convertRevision(long revision, Fact row, ZoneId zone) {
    long shift = computeRevisionShift(row, zone);
    return Math.max(
        0,
        LongMath.saturatedAdd(
            revision,
            row.getFiling().getRestatementRevision() == 0 ? shift : -shift / REVISIONS_PER_SECOND));
  }

  private static ZoneId parseZone(String id) {
    return ZoneId.of(id.isEmpty() ? "UTC" : id);
  }
}
