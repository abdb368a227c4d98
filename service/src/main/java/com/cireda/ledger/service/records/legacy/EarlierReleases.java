package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.timeline.FormerReadings;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.EarlierReading;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.FormerReading;
import com.cireda.ledger.model.RevisionClock;
import com.cireda.ledger.records.EarlierRows;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.base.Suppliers;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Matches rows with what earlier releases stored for the same input, under another record id,
 * revision or content. {@link RecordVersions} compares the revisions.
 */
public final class EarlierReleases {
  /** The system time at which release 0.1.0 ended, or 0 if it did not have the source. */
  private final Supplier<Long> firstUpgradeTime;

  /** Likewise for the latest release whose readers differ in more than {@link EarlierTexts}. */
  private final Supplier<Long> lastUpgradeTime;

  private final Supplier<Long> textUpgradeTime;
  private final Supplier<Boolean> mayHaveEarlierImporter;
  private final SourceZones zones;

  public EarlierReleases(Snapshot snapshot, String sourceId, SourceZones zones) {
    this.zones = zones;
    firstUpgradeTime =
        Suppliers.memoize(
            () -> findUpgradeTime(snapshot, sourceId, EngineFeature.RELEASE_0_2_WRITES));
    lastUpgradeTime =
        Suppliers.memoize(
            () -> findUpgradeTime(snapshot, sourceId, EngineFeature.RELEASE_0_3_WRITES));
    textUpgradeTime = Suppliers.memoize(() -> EarlierTexts.findUpgradeTime(snapshot, sourceId));
    mayHaveEarlierImporter = Suppliers.memoize(() -> EarlierTexts.mayHaveEarlierImporter(snapshot));
  }

  /** Returns when {@code feature} began, or 0 if the source was registered after that. */
  static long findUpgradeTime(Snapshot snapshot, String sourceId, EngineFeature feature) {
    Environments environments = snapshot.catalog().getEnvironments();
    long time = Math.min(environments.findStartTime(feature), snapshot.asOf() + 1);
    return environments.get(time - 1).sources().containsKey(sourceId) ? time : 0;
  }

  public boolean isFromFirstRelease(Fact stored) {
    return stored.getSystemTime() != 0 && stored.getSystemTime() < firstUpgradeTime.get();
  }

  public boolean isFromEarlierRelease(Fact stored) {
    return stored.getSystemTime() != 0 && stored.getSystemTime() < lastUpgradeTime.get();
  }

  /** Whether an earlier release may have read {@code stored} from the input of {@code row}. */
  public boolean isEarlierReading(Fact stored, Fact row) {
    if (row.getFiling().hasEarlierReading() && hasEarlierTexts(stored, row)) {
      return true;
    }
    return row.getFiling().hasEarlierReading()
        && isFromEarlierRelease(stored)
        && FactContents.isActive(stored)
        && stored.getRevision() == row.getRevision()
        && stored.getValidFrom() == row.getValidFrom()
        && stored.getPatientId().equals(row.getPatientId())
        && (!stored.hasDaysSupply() || stored.getDaysSupply() == row.getDaysSupply())
        && mayHaveSameInput(stored, row);
  }

  private boolean hasEarlierTexts(Fact stored, Fact row) {
    return EarlierRows.hasSameInput(stored, row)
        || (mayHaveEarlierReader(stored)
            && (EarlierTexts.mayHaveSameInput(stored, row)
                || (EarlierRows.hasEarlierRow(row)
                    && EarlierTexts.mayHaveSameInput(stored, EarlierRows.getEarlierRow(row)))));
  }

  /** Whether a release whose readers differ from this one's may have sent the fact. */
  public boolean mayHaveEarlierReader(Fact stored) {
    return stored.getSystemTime() != 0 && mayHaveEarlierImporter.get();
  }

  /** Whether {@code time} is not 0, and the nodes of such a release then had the source. */
  public boolean predatesReaders(long time) {
    return time != 0 && time < textUpgradeTime.get();
  }

  /** Whether the nodes of such a release had the source. */
  public boolean hasEarlierReaders() {
    return textUpgradeTime.get() != 0;
  }

  public boolean hasFirstReleaseData() {
    return firstUpgradeTime.get() != 0;
  }

  public boolean hasUpgraded() {
    return lastUpgradeTime.get() != 0;
  }

  /**
   * A reader derives the revision of release 0.1.0 in the source's present zone. This converts it
   * to the zone that the source had under that release.
   */
  public List<Fact> convertEarlierRevisions(List<Fact> rows) {
    if (!zones.hasChanged() || firstUpgradeTime.get() == 0) {
      return rows;
    }
    ZoneId zone = zones.findZone(firstUpgradeTime.get() - 1);
    return rows.stream()
        .map(row -> {
          if (row.getFiling().getClock().getZone() != RevisionClock.Zone.MESSAGE) {
            return row;
          }
          Fact.Builder converted = row.toBuilder();
          EarlierReading.Builder reading = converted.getFilingBuilder().getEarlierReadingBuilder();
          long revision =
              zones.convertRevision(
                  reading.hasRevision() ? reading.getRevision() : row.getRevision(), row, zone);
          if (revision == row.getRevision()) {
            reading.clearRevision();
          } else {
            reading.setRevision(revision);
          }
          return converted.build();
        })
        .toList();
  }

  /** Gives a row the id under which release 0.1.0 stored its record. */
  public List<Fact> adoptRecordIds(List<Fact> rows, RecordEntries entries) {
    Predicate<Fact> differs =
        row ->
            row.getFiling().getEarlierReading().hasRevision()
                || !row.getFiling().getEarlierReading().getRecordId().isEmpty();
    if (rows.stream().noneMatch(differs)) {
      return rows;
    }
    if (firstUpgradeTime.get() == 0) {
      return rows.stream()
          .map(row ->
              differs.test(row)
                  ? row.toBuilder()
                      .setFiling(
                          row.getFiling().toBuilder()
                              .setEarlierReading(
                                  row.getFiling().getEarlierReading().toBuilder()
                                      .clearRecordId()
                                      .clearRevision()))
                      .build()
                  : row)
          .toList();
    }
    entries.loadEntries(rows.stream().map(EarlierReleases::getEarlierId).toList());
    var result = new ArrayList<Fact>(rows.size());
    for (Fact row : rows) {
      String earlierId = getEarlierId(row);
      boolean isAdopted =
          !earlierId.equals(row.getRecordId())
              && entries.readRevisions(List.of(earlierId)).stream()
                  .anyMatch(this::isFromFirstRelease);
      if (isAdopted) {
        Fact.Builder adopted = row.toBuilder().setRecordId(earlierId);
        adopted.getFilingBuilder().clearInstance();
        result.add(adopted.build());
      }
      // Release 0.2.0 may have stored the record again under its present id.
      if (!isAdopted || entries.getStoredEntry(row.getRecordId()).getHoldersCount() > 0) {
        result.add(row);
      }
    }
    return result;
  }

  /**
   * Adds the retraction of each result of release 0.1.0 whose correction release 0.2.0 stored under
   * the id with its namespace.
   */
  public List<Fact> withdrawUnqualified(List<Fact> rows, RecordEntries entries) {
    var result = new ArrayList<>(rows);
    var plainIds = new HashSet<String>();
    for (Fact row : rows) {
      String qualifier = row.getFiling().getNamespace() + '^';
      if (!row.getRecordId().startsWith(qualifier)
          || row.getPrefix()
          || !row.getFiling().hasInstance()
          || firstUpgradeTime.get() == 0) {
        continue;
      }
      String plainId = row.getRecordId().substring(qualifier.length());
      entries.loadEntries(List.of(plainId, row.getRecordId()));
      Comparator<Fact> order = Comparator.comparingLong(Fact::getRevision);
      Fact original = entries.readRevisions(List.of(plainId)).stream().max(order).orElse(null);
      Fact correction =
          entries.readRevisions(List.of(row.getRecordId())).stream().min(order).orElse(null);
      if (original != null
          && correction != null
          && isMissedCorrection(original, correction)
          && plainIds.add(plainId)) {
        result.add(
            Fact.newBuilder()
                .setSourceId(row.getSourceId())
                .setPatientId(original.getPatientId())
                .setRecordId(plainId)
                .setRevision(Math.max(original.getRevision() + 1, correction.getRevision()))
                .setStatus(Fact.Status.RETRACTED)
                .build());
      }
    }
    return result;
  }

  private boolean isMissedCorrection(Fact original, Fact correction) {
    return isFromFirstRelease(original)
        && isFromEarlierRelease(correction)
        && FactContents.isActive(original)
        && FactContents.isActive(correction)
        && ReusedNumbers.isChange(correction)
        && original.getCode().equals(correction.getCode())
        && Math.abs(original.getValidFrom() - correction.getValidFrom())
            <= InstanceMatcher.TIME_TOLERANCE_MICROS;
  }

  private static String getEarlierId(Fact row) {
    String recordId = row.getFiling().getEarlierReading().getRecordId();
    return recordId.isEmpty() ? row.getRecordId() : recordId;
  }

  /**
   * Makes each of {@code facts} replace the variant of its revision that was read from the same
   * input by an earlier release, or in another time zone.
   *
   * @param rows the rows, with their filing, from which {@code facts} follow
   */
  public List<Fact> replaceVariants(
      List<Fact> rows, List<Fact> facts, Function<List<RecordKey>, List<Fact>> readRevisions) {
    Set<RecordKey> rereadKeys =
        rows.stream()
            .filter(row ->
                EarlierRows.hasEarlierRow(row)
                    || (row.getFiling().hasEarlierReading() && mayHaveEarlierImporter.get()))
            .map(RecordKey::of)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    var readings = new HashMap<Fact, EarlierReading>();
    rows.stream()
        .filter(row ->
            row.getFiling().getEarlierReading().hasValidFrom() || EarlierRows.hasEarlierRow(row))
        .forEach(
            row -> readings.put(FactContents.getContent(row), row.getFiling().getEarlierReading()));
    List<RecordKey> keys =
        zones.hasChanged()
            ? rows.stream().map(RecordKey::of).distinct().toList()
            : List.copyOf(rereadKeys);
    if (keys.isEmpty()) {
      return facts;
    }
    Map<RecordKey, List<Fact>> stored =
        readRevisions.apply(keys).stream()
            .collect(Collectors.groupingBy(RecordKey::of, Collectors.toCollection(ArrayList::new)));
    var result = new ArrayList<Fact>(facts.size());
    for (Fact fact : facts) {
      List<Fact> revisions = stored.get(RecordKey.of(fact));
      if (revisions == null || fact.getStatus() == Fact.Status.REASSIGNED) {
        result.add(fact);
      } else {
        result.add(
            replaceVariant(
                fact,
                rereadKeys.contains(RecordKey.of(fact)),
                readings.getOrDefault(
                    FactContents.getContent(fact), EarlierReading.getDefaultInstance()),
                revisions.stream()
                    .filter(other ->
                        other.getRevision() == fact.getRevision()
                            && other.getStatus() != Fact.Status.REASSIGNED)
                    .toList()));
        revisions.add(result.getLast());
      }
    }
    return result;
  }

  private Fact replaceVariant(
      Fact fact, boolean hasEarlierReading, EarlierReading reading, List<Fact> variants) {
    Fact row = fact.toBuilder().setFiling(Filing.newBuilder().setEarlierReading(reading)).build();
    Set<Long> replacedDigests =
        variants.stream()
            .filter(Fact::hasFormerReading)
            .map(variant -> variant.getFormerReading().getDigest())
            .collect(Collectors.toSet());
    List<Fact> current =
        variants.reversed().stream()
            .filter(variant -> !replacedDigests.contains(FormerReadings.computeDigest(variant)))
            .toList();
    for (Fact variant : current) {
      if (FactContents.getContent(variant).equals(FactContents.getContent(fact))
          && variant.getPrefix() == fact.getPrefix()) {
        return variant.toBuilder().clearSystemTime().build();
      }
    }
    return current.stream()
        .filter(variant ->
            (hasEarlierReading && isFromEarlierRelease(variant) && mayHaveSameInput(variant, fact))
                || (hasEarlierReading && hasEarlierTexts(variant, row))
                || (zones.hasChanged()
                    && FactContents.isActive(fact)
                    && zones.hasSameInput(variant, fact)))
        .findFirst()
        .map(variant ->
            fact.toBuilder()
                .setFormerReading(
                    FormerReading.newBuilder()
                        .setDigest(FormerReadings.computeDigest(variant))
                        .setStoredBefore(
                            Math.max(lastUpgradeTime.get(), variant.getSystemTime() + 1)))
                .build())
        .orElse(fact);
  }

  /**
   * No release has read another number, or dropped a code, so such a variant is the source's own.
   */
  private static boolean mayHaveSameInput(Fact stored, Fact fact) {
    if (!FactContents.isActive(stored)) {
      return fact.hasValidTo();
    }
    return FactContents.isActive(fact)
        && stored.getValue() == fact.getValue()
        && stored.getValueText().equals(fact.getValueText())
        && stored.getComparator().equals(fact.getComparator())
        && (stored.getCode().equals(fact.getCode())
            || stored.getCode().equals("uncoded")
            || fact.getOtherCodingsList().stream()
                .anyMatch(other -> other.getCode().equalsIgnoreCase(stored.getCode())));
  }
}
