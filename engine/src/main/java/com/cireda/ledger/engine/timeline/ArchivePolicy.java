package com.cireda.ledger.engine.timeline;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Coding;
import com.cireda.ledger.model.Fact;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Selects the old readings of frequent tests, which a chart can archive. It decides what entries
 * write, so a change takes an engine version.
 */
public final class ArchivePolicy {
  private static final CharMatcher PREFIX_SEPARATORS = CharMatcher.anyOf("/#");

  // A series keeps twice the week that the bundled rules compare, within these counts.
  private static final long KEPT_MICROS = TimeUnit.DAYS.toMicros(15);
  static final int MIN_KEPT_COUNT = 2500;
  private static final int MAX_KEPT_COUNT = 25_000;
  private static final int DATE_LENGTH = "2000-01-01".length();

  private static final Comparator<RecordKey> KEY_ORDER =
      Comparator.comparing(RecordKey::sourceId)
          .thenComparing(RecordKey::patientId)
          .thenComparing(RecordKey::recordId);

  /** One identifier's results of one test. */
  record Series(
      String sourceId,
      String patientId,
      Fact.Type type,
      String system,
      String code,
      List<Coding> otherCodings,
      String unit) {
    static Series of(Fact fact) {
      return new Series(
          fact.getSourceId(),
          fact.getPatientId(),
          fact.getType(),
          fact.getSystem(),
          fact.getCode(),
          fact.getOtherCodingsList(),
          fact.getUnit());
    }
  }

  private ArchivePolicy() {}

  /** Lists the prefixes of {@code recordId} whose retractions may be archived. */
  public static List<String> listArchivablePrefixes(String recordId) {
    var prefixes = new ArrayList<String>();
    for (int index = PREFIX_SEPARATORS.indexIn(recordId);
        index >= 0;
        index = PREFIX_SEPARATORS.indexIn(recordId, index + 1)) {
      prefixes.add(recordId.substring(0, index + 1));
    }
    return prefixes;
  }

  /** Returns the series of each record to archive. No revised or cited record is among them. */
  static Map<RecordKey, Series> selectRecords(
      Iterable<Fact> facts, Iterable<String> citedRecordIds, int engineVersion) {
    var firstByKey = new TreeMap<RecordKey, Fact>(KEY_ORDER);
    var uncitedIds = new HashSet<String>();
    var revisedKeys = new HashSet<RecordKey>();
    for (Fact fact : facts) {
      uncitedIds.add(fact.getRecordId());
      if (!firstByKey.computeIfAbsent(RecordKey.of(fact), _ -> fact).equals(fact)) {
        revisedKeys.add(RecordKey.of(fact));
      }
    }
    citedRecordIds.forEach(uncitedIds::remove);
    List<Fact> eligible =
        firstByKey.values().stream()
            .filter(fact ->
                Timeline.isObservation(fact)
                    && uncitedIds.contains(fact.getRecordId())
                    && !revisedKeys.contains(RecordKey.of(fact)))
            .toList();
    Map<RecordKey, Series> selected = selectOldReadings(eligible);
    eligible.stream()
        .filter(Fact::getPrefix)
        .map(RecordKey::of)
        .filter(key -> listArchivablePrefixes(key.recordId()).contains(key.recordId()))
        .forEach(key -> addPrefixRetraction(key, firstByKey, selected, engineVersion));
    return selected;
  }

  private static Map<RecordKey, Series> selectOldReadings(List<Fact> facts) {
    var readingsBySeries = new LinkedHashMap<Series, List<Fact>>();
    for (Fact fact : facts) {
      if (fact.getStatus() == Fact.Status.ACTIVE
          && (fact.getValidFromDate().isEmpty() || fact.getValidFromDate().length() == DATE_LENGTH)
          && (fact.getType() == Fact.Type.LAB || fact.getType() == Fact.Type.VITAL)) {
        readingsBySeries.computeIfAbsent(Series.of(fact), _ -> new ArrayList<>()).add(fact);
      }
    }
    var selected = new HashMap<RecordKey, Series>();
    readingsBySeries.values().removeIf(readings -> readings.size() <= MIN_KEPT_COUNT);
    readingsBySeries.forEach((series, readings) -> {
      readings.sort(Comparator.comparingLong(Fact::getValidFrom).reversed());
      long keptFrom =
          Math.clamp(
              readings.getFirst().getValidFrom() - KEPT_MICROS,
              readings.get(Math.min(MAX_KEPT_COUNT, readings.size()) - 1).getValidFrom(),
              readings.get(MIN_KEPT_COUNT - 1).getValidFrom());
      readings.stream()
          .filter(fact -> fact.getValidFrom() < keptFrom)
          .forEach(fact -> selected.put(RecordKey.of(fact), series));
    });
    return selected;
  }

  /**
   * A report's prefix retraction is archived once all its records are, unless it withdraws one.
   * From engine version 5, that of a reading without components is archived with the reading.
   */
  private static void addPrefixRetraction(
      RecordKey prefix,
      NavigableMap<RecordKey, Fact> records,
      Map<RecordKey, Series> selected,
      int engineVersion) {
    long revision = Objects.requireNonNull(records.get(prefix)).getRevision();
    var end =
        new RecordKey(
            prefix.sourceId(), prefix.patientId(), prefix.recordId() + Character.MAX_VALUE);
    NavigableMap<RecordKey, Fact> covered = records.subMap(prefix, false, end, false);
    if (EngineFeature.ARCHIVED_PREFIX_RETRACTIONS.isEnabledIn(engineVersion)
        && covered.isEmpty()
        && prefix.recordId().endsWith("#")) {
      String readingId = prefix.recordId().substring(0, prefix.recordId().length() - 1);
      Series series = selected.get(new RecordKey(prefix.sourceId(), prefix.patientId(), readingId));
      if (series != null) {
        selected.put(prefix, series);
      }
    } else if (!covered.isEmpty()
        && selected.keySet().containsAll(covered.keySet())
        && covered.values().stream().allMatch(fact -> fact.getRevision() >= revision)) {
      selected.put(prefix, Objects.requireNonNull(selected.get(covered.firstKey())));
    }
  }
}
