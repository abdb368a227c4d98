package com.cireda.ledger.service.records.versions;

import static com.cireda.ledger.records.versions.InstanceMatcher.select;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.RecordInstance.Role;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.InstanceMatcher;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.ReusedNumbers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The instances that are stored for each base id. On first use it derives those of a record that an
 * earlier release stored, and separates the draws that such a release overwrote.
 */
public final class InstanceDirectory {
  /** The types whose start, unlike that of a problem, is the same in every resend. */
  private static final Set<Fact.Type> MOVABLE_TYPES =
      Set.of(Fact.Type.LAB, Fact.Type.VITAL, Fact.Type.MEDICATION_ORDER, Fact.Type.ENCOUNTER);

  private final Snapshot snapshot;
  private final RecordEntries entries;
  private final EarlierReleases releases;
  private final Map<String, String> holdersByPatientId = new HashMap<>();

  /** The base ids whose replaced draws have their own records. */
  private final Set<String> checkedBaseIds = new HashSet<>();

  public InstanceDirectory(Snapshot snapshot, RecordEntries entries, EarlierReleases releases) {
    this.snapshot = snapshot;
    this.entries = entries;
    this.releases = releases;
  }

  /** The instances of a record that was stored without any are derived from its charts. */
  public List<RecordInstance> listInstances(String baseId, Fact row) {
    RecordHolders entry = entries.getEntry(baseId);
    if (entry.getInstancesCount() == 0 && entry.getHoldersCount() > 0) {
      var recordIds = new ArrayList<>(List.of(baseId));
      if (row.getPrefix() || !row.getFiling().getInstance().getBaseId().isEmpty()) {
        listGroupedIds(row.getPrefix() ? row.getRecordId() : row.getGroupPrefix()).stream()
            .filter(id -> id.startsWith(baseId + "#"))
            .forEach(recordIds::add);
      }
      var instances = new LinkedHashMap<Fact, RecordInstance>();
      for (Fact stored : entries.readRevisions(recordIds)) {
        if (stored.getStatus() == Fact.Status.ACTIVE
            && instances.size() < RecordLimits.MAX_INSTANCE_COUNT) {
          RecordInstance.Builder instance =
              describeFact(RecordInstance.newBuilder(), stored, baseId);
          if (row.getFiling().getInstance().hasTime() || stored.getType() == Fact.Type.LAB) {
            instance.setTime(stored.getValidFrom());
          }
          instances.put(
              stored,
              instance
                  .setRole(
                      stored.getQualifiersList().contains("pending")
                          ? Role.PROVISIONAL
                          : Role.ORIGINAL)
                  .setStoredSuffix(instance.getSentSuffix())
                  .build());
        }
      }
      new ReusedNumbers(releases, row.getFiling().getInstance().getRecurring(), this::isOwn)
          .separateRecords(instances, entries.readRevisions(recordIds))
          .forEach(instance -> addInstance(baseId, instance));
      if (row.getFiling().getInstance().getRecurring()) {
        ReusedNumbers.separatePostedResources(baseId, entries);
      }
    }
    if (checkedBaseIds.add(baseId)) {
      separateReplacedDraws(baseId);
    }
    return entries.getEntry(baseId).getInstancesList();
  }

  /** Releases before 0.4.0 stored two draws under one number as the revisions of one result. */
  private void separateReplacedDraws(String baseId) {
    List<RecordInstance> instances = entries.getEntry(baseId).getInstancesList();
    if (instances.size() < 2) {
      return;
    }
    var timesBySuffix = LinkedHashMultimap.<String, Long>create();
    select(instances, known -> known.getRole() == Role.ORIGINAL)
        .forEach(known -> timesBySuffix.put(known.getStoredSuffix(), known.getTime()));
    List<String> recordIds =
        timesBySuffix.keySet().stream()
            .filter(suffix -> timesBySuffix.get(suffix).size() > 1)
            .map(baseId::concat)
            .toList();
    entries.loadEntries(recordIds);
    long upgradeTime =
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_4_WRITES);
    for (Collection<Fact> revisions :
        Multimaps.index(entries.readRevisions(recordIds), RecordKey::of).asMap().values()) {
      OverwrittenResults.listReplacedDraws(List.copyOf(revisions), upgradeTime)
          .forEach(draw -> OverwrittenResults.separateVersion(draw, baseId, entries));
    }
  }

  /**
   * Releases up to 0.4.0 stored the provisional values of several observations as one record. If
   * {@code row} repeats one that such a release replaced, this removes its instance, so that it is
   * filed as new input.
   *
   * @param hasSpecimens as for {@link InstanceMatcher#isOtherProvisionalResult}
   */
  void removeReplacedReading(
      String baseId, Fact row, InstanceMatcher matcher, boolean hasSpecimens) {
    if (matcher.row().getRole() != Role.PROVISIONAL || !releases.hasEarlierReaders()) {
      return;
    }
    RecordHolders entry = entries.getEntry(baseId);
    List<RecordInstance> own = select(entry.getInstancesList(), known -> isOwn(known, row));
    List<RecordInstance> repeated =
        select(own, known -> matcher.hasSameSentId(known) && matcher.hasSameTime(known));
    if (repeated.isEmpty()
        || !repeated.stream().allMatch(known -> known.getRole() == Role.PROVISIONAL)) {
      return;
    }
    String suffix = repeated.getFirst().getStoredSuffix();
    List<RecordInstance> others =
        select(own, known -> known.getStoredSuffix().equals(suffix) && !repeated.contains(known));
    if (matcher.isOtherProvisionalResult(row, others, hasSpecimens)
        && !mayHaveLaterStage(matcher, others, hasSpecimens)
        && isReplacedByEarlierRelease(row, baseId + suffix)) {
      entries.putEntry(
          baseId,
          entry.toBuilder()
              .clearInstances()
              .addAllInstances(select(entry.getInstancesList(), known -> !repeated.contains(known)))
              .build());
    }
  }

  /**
   * Whether one of {@code others} may supersede the row: a final that has no provisional value of
   * its own time, or a report of the same specimen. Such a release stored no {@code group_time}.
   */
  private static boolean mayHaveLaterStage(
      InstanceMatcher matcher, List<RecordInstance> others, boolean hasSpecimens) {
    Set<Long> provisionalTimes =
        select(others, known -> known.getRole() == Role.PROVISIONAL).stream()
            .map(RecordInstance::getTime)
            .collect(Collectors.toSet());
    boolean hasOrderTime = hasSpecimens && !matcher.isRecurring() && matcher.row().hasGroupTime();
    return others.stream()
        .anyMatch(known ->
            provisionalTimes.contains(known.getTime())
                ? hasOrderTime && !known.hasGroupTime() && matcher.isNear(known)
                : known.getRole() == Role.ORIGINAL
                    && (matcher.isRecurring()
                        ? matcher.isNear(known)
                        : matcher.mayBeRedated(known)));
  }

  /**
   * Whether such a release stored, above the versions with the time of {@code row}, one with the
   * time of another provisional value.
   */
  private boolean isReplacedByEarlierRelease(Fact row, String recordId) {
    entries.loadEntries(List.of(recordId));
    List<Fact> revisions =
        entries.readRecords(
            List.of(new RecordKey(row.getSourceId(), row.getPatientId(), recordId)));
    long lastRevision =
        revisions.stream()
            .filter(stored -> stored.getValidFrom() == row.getValidFrom())
            .mapToLong(Fact::getRevision)
            .max()
            .orElse(Long.MAX_VALUE);
    Set<Long> provisionalTimes =
        revisions.stream()
            .filter(ReusedNumbers::isProvisional)
            .map(Fact::getValidFrom)
            .collect(Collectors.toSet());
    return revisions.stream()
        .filter(stored -> stored.getRevision() > lastRevision)
        .min(Comparator.comparingLong(Fact::getRevision))
        .filter(next ->
            provisionalTimes.contains(next.getValidFrom())
                && releases.predatesReaders(next.getSystemTime()))
        .isPresent();
  }

  /** Keeps the earliest sending of equal instances. */
  void addInstance(String baseId, RecordInstance instance) {
    RecordHolders entry = entries.getEntry(baseId);
    for (int index = 0; index < entry.getInstancesCount(); index++) {
      RecordInstance known = entry.getInstances(index);
      if (known.getContentDigest() == instance.getContentDigest()
          && known.toBuilder().setSentAt(instance.getSentAt()).build().equals(instance)) {
        if (instance.getSentAt() < known.getSentAt()) {
          entries.putEntry(baseId, entry.toBuilder().setInstances(index, instance).build());
        }
        return;
      }
    }
    entries.putEntry(baseId, entry.toBuilder().addInstances(instance).build());
  }

  static RecordInstance.Builder describeFact(
      RecordInstance.Builder instance, Fact fact, String baseId) {
    // The instance's time is in the zone in which the record was first stored.
    Fact content =
        fact.getFiling().getClock().hasLocalRecordTime()
            ? fact.toBuilder().setValidFrom(instance.getTime()).build()
            : fact;
    return instance
        .setPatientId(fact.getPatientId())
        .setSentSuffix(fact.getRecordId().substring(baseId.length()))
        .setContentDigest(
            fact.getStatus() == Fact.Status.ACTIVE && MOVABLE_TYPES.contains(fact.getType())
                ? FactContents.hashEssentials(content).asInt()
                : 0);
  }

  /** Returns the instances of each record, by its stored suffix. */
  static Map<String, List<RecordInstance>> groupBySuffix(List<RecordInstance> instances) {
    return instances.stream()
        .collect(
            Collectors.groupingBy(
                RecordInstance::getStoredSuffix, LinkedHashMap::new, Collectors.toList()));
  }

  List<String> listGroupedIds(String groupId) {
    return groupId.isEmpty() ? List.of() : entries.getEntry(groupId).getGroupedRecordIdsList();
  }

  boolean isOwn(RecordInstance instance, Fact row) {
    return instance.getPatientId().equals(row.getPatientId())
        || getHolder(instance.getPatientId(), row).equals(getHolder(row.getPatientId(), row));
  }

  /**
   * Returns {@code withdrawal} with the latest time at which it may have been sent, compared with
   * the stored rows. A sender's clock may have been set back with its source's time zone.
   */
  RecordInstance allowForZoneChange(RecordInstance withdrawal, Fact row) {
    return withdrawal.getSentAt() == 0
            || snapshot.getSource(row.getSourceId()).getEarlierTimeZonesCount() == 0
        ? withdrawal
        : withdrawal.toBuilder()
            .setSentAt(withdrawal.getSentAt() + InstanceMatcher.TIME_TOLERANCE_MICROS)
            .build();
  }

  boolean isLinked(String patientId, Fact row) {
    return Keys.isMember(getHolder(patientId, row));
  }

  private String getHolder(String patientId, Fact row) {
    return holdersByPatientId.computeIfAbsent(
        patientId, _ -> snapshot.getHolder(row.getSourceId(), patientId));
  }
}
