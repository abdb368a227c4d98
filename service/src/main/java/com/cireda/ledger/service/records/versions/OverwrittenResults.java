package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Restores an HL7 result that an earlier release replaced with another one of the same number. It
 * becomes a record of its own, so the later rows of either result leave the other unchanged.
 */
public final class OverwrittenResults {
  private static final Pattern RESULT_ID = Pattern.compile("(.*\\^)?OBX/.+");

  /** The occurrence within a message, and the suffix of a reused number. */
  private static final Pattern SUFFIX = Pattern.compile("(#\\d+)?(~r\\d+|~\\p{XDigit}{12})*$");

  /** Exceeds the error of a time that release 0.1.0 read in the wrong zone. */
  private static final long MAX_SHIFT_SECONDS = TimeUnit.DAYS.toSeconds(2);

  private final RecordEntries entries;
  private final EarlierReleases releases;
  private final InstanceDirectory instances;

  public OverwrittenResults(Snapshot snapshot, String sourceId, RecordEntries entries) {
    this.entries = entries;
    releases = new EarlierReleases(snapshot, sourceId, new SourceZones(snapshot, sourceId));
    instances = new InstanceDirectory(snapshot, entries, releases);
  }

  public static boolean isResult(Fact stored) {
    return RESULT_ID.matcher(stored.getRecordId()).matches();
  }

  /**
   * Returns the latest version of each draw among one record's {@code revisions} that the report of
   * another draw replaced before {@code upgradeTime}. A draw is a time with an unmarked final.
   */
  public static List<Fact> listReplacedDraws(List<Fact> revisions, long upgradeTime) {
    if (revisions.size() < 2 || !isResult(revisions.getFirst())) {
      return List.of();
    }
    List<Fact> earlier =
        revisions.stream()
            .filter(stored ->
                stored.getSystemTime() < upgradeTime
                    && stored.getStatus() != Fact.Status.REASSIGNED)
            .sorted(Comparator.comparingLong(Fact::getRevision))
            .toList();
    List<Fact> versions = earlier.stream().filter(FactContents::isActive).toList();
    var latestByTime = new TreeMap<Long, Fact>();
    versions.forEach(stored -> latestByTime.put(stored.getValidFrom(), stored));
    latestByTime
        .keySet()
        .retainAll(
            versions.stream()
                .filter(stored ->
                    !ReusedNumbers.isChange(stored)
                        && stored.getRevision() >= 2 * ReusedNumbers.TIER)
                .map(Fact::getValidFrom)
                .collect(Collectors.toSet()));
    // A correction to yet another time may be meant for any of the draws.
    if (versions.isEmpty() || !latestByTime.containsValue(versions.getLast())) {
      return List.of();
    }
    Fact last = versions.getLast();
    boolean isDeleted = !FactContents.isActive(earlier.getLast());
    return latestByTime.values().stream()
        .filter(draw ->
            draw.getRevision() < last.getRevision()
                && (isDistant(draw, last) || (!isDeleted && draw.getValue() != last.getValue())))
        .toList();
  }

  /**
   * Whether {@code draw} is one of a standing order's results, of which the source has changed
   * none, so that no steward need confirm it.
   */
  public static boolean isStandingResult(
      Fact draw, List<Fact> replacedDraws, List<Fact> revisions) {
    return replacedDraws.size() > 1
        && revisions.stream()
            .allMatch(other ->
                !ReusedNumbers.isChange(other)
                    && (other.getValidFrom() == draw.getValidFrom() || isDistant(draw, other)));
  }

  private static boolean isDistant(Fact draw, Fact other) {
    return Math.abs(draw.getValidFrom() - other.getValidFrom())
        > InstanceMatcher.TIME_TOLERANCE_MICROS;
  }

  /**
   * Gives the instances of {@code version} a suffix of their own, unless they have one, and returns
   * the id of their record.
   */
  public static String separateVersion(Fact version, String baseId, RecordEntries entries) {
    RecordHolders.Builder entry = entries.getEntry(baseId).toBuilder();
    String storedSuffix = version.getRecordId().substring(baseId.length());
    int digest = FactContents.hashEssentials(version).asInt();
    String separateSuffix = null;
    for (int index = 0; index < entry.getInstancesCount(); index++) {
      RecordInstance instance = entry.getInstances(index);
      if (!instance.getPatientId().equals(version.getPatientId())
          || (instance.getTime() != version.getValidFrom()
              && instance.getContentDigest() != digest)) {
        continue;
      }
      if (instance.getStoredSuffix().startsWith(storedSuffix + ReusedNumbers.SUFFIX_MARK)) {
        separateSuffix = instance.getStoredSuffix();
      } else if (instance.getStoredSuffix().equals(storedSuffix)) {
        separateSuffix =
            separateSuffix == null ? findFreeSuffix(entry, storedSuffix) : separateSuffix;
        entry.getInstancesBuilder(index).setStoredSuffix(separateSuffix);
      }
    }
    if (separateSuffix == null) {
      // The number has more instances than its entry holds.
      separateSuffix = storedSuffix + ReusedNumbers.SUFFIX_MARK + version.getRevision();
    }
    entries.putEntry(baseId, entry.build());
    return baseId + separateSuffix;
  }

  private static String findFreeSuffix(RecordHolders.Builder entry, String storedSuffix) {
    return IntStream.rangeClosed(0, entry.getInstancesCount())
        .mapToObj(number -> storedSuffix + ReusedNumbers.SUFFIX_MARK + number)
        .filter(suffix ->
            entry.getInstancesList().stream()
                .noneMatch(instance -> instance.getStoredSuffix().equals(suffix)))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the restored copy of {@code lost}, or nothing if its separate record has a revision,
   * from an earlier scan or from the source.
   */
  public Optional<Fact> restoreResult(Fact lost, Fact cause) {
    String baseId = SUFFIX.matcher(lost.getRecordId()).replaceFirst("");
    entries.loadEntries(List.of(baseId));
    Fact.Builder row = lost.toBuilder().setGroupPrefix(findGroupPrefix(baseId));
    row.getFilingBuilder().getInstanceBuilder().setBaseId(baseId).setTime(lost.getValidFrom());
    var _ = instances.listInstances(baseId, row.build());
    String recordId = separateVersion(lost, baseId, entries);
    entries.loadEntries(List.of(recordId));
    RecordHolders entry = entries.getEntry(recordId);
    if (entry.getHoldersCount() > 0) {
      return Optional.empty();
    }
    // A repeat, which this release may read differently, must replace the copy.
    long leadSeconds = releases.isFromFirstRelease(lost) ? MAX_SHIFT_SECONDS : 1;
    Fact copy =
        lost.toBuilder()
            .clearSystemTime()
            .clearReissueRevision()
            .clearFormerReading()
            .setRecordId(recordId)
            .setRevision(Math.max(0, lost.getRevision() - leadSeconds * ReusedNumbers.RANK_COUNT))
            .setDerivation(Derivations.of(Derivation.Kind.RESTORATION, cause))
            .build();
    entries.putEntry(
        recordId, entry.toBuilder().addHolders(PatientConflicts.toHolder(copy)).build());
    return Optional.of(copy);
  }

  /** A stored fact does not name its group, and the parts of an id may contain slashes. */
  private String findGroupPrefix(String recordId) {
    List<String> prefixes =
        IntStream.range(recordId.indexOf("OBX/") + "OBX/".length(), recordId.length())
            .filter(index -> recordId.charAt(index) == '/')
            .mapToObj(index -> recordId.substring(0, index + 1))
            .toList();
    entries.loadEntries(prefixes);
    return prefixes.stream()
        .filter(prefix -> entries.getEntry(prefix).getGroupedRecordIdsList().contains(recordId))
        .findFirst()
        .orElse("");
  }
}
