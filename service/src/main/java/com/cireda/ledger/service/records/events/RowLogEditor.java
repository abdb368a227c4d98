package com.cireda.ledger.service.records.events;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RowLog;
import com.cireda.ledger.model.SentRow;
import com.cireda.ledger.records.Dispute;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.Reading;
import com.cireda.ledger.records.SentRows;
import com.cireda.ledger.records.StoredReadings;
import com.cireda.ledger.service.records.PatientConflicts;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SourceZones;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes one {@link RowLog}, and the directory entries and quarantine items of its records. */
public final class RowLogEditor {
  private final RowLogId logId;
  private final RecordEntries entries;
  private final SourceZones zones;
  private final SentRows rows;
  private final StoredReadings readings;
  private final Map<String, String> itemIdsByDisputeKey = new LinkedHashMap<>();
  private int itemCount;

  /** The entry of {@code logId} must be loaded. */
  public RowLogEditor(RowLogId logId, RecordEntries entries, SourceZones zones) {
    this.logId = logId;
    this.entries = entries;
    this.zones = zones;
    RowLog log = entries.getEntry(logId.formatEntryId()).getRowLog();
    rows = new SentRows(log.getRowsList());
    readings = new StoredReadings(log.getReadingsList());
    log.getDisputesList()
        .forEach(dispute -> itemIdsByDisputeKey.put(dispute.getKey(), dispute.getQuarantineId()));
    itemCount = log.getItemCount();
  }

  public SentRows getRows() {
    return rows;
  }

  Set<String> getRecordIds() {
    return readings.asMap().keySet();
  }

  Set<String> collectSentIds() {
    return rows.listRows().stream()
        .map(SentRow::getFact)
        .flatMap(row -> Stream.of(row.getRecordId(), row.getFiling().getInstance().getBaseId()))
        .collect(Collectors.toSet());
  }

  void addRow(SentRow row) {
    if (!zones.hasChanged()
        || !rows.correctTimes(
            row, zones.getPresentZone(), (stored, sent) -> zones.hasSameInput(stored, sent))) {
      rows.addRow(row);
    }
  }

  /**
   * Adds the revisions that no reducer derived: an earlier release's, and those of rows without an
   * event.
   *
   * @param patientId the patient of the log, or empty text if it may have several
   */
  void adoptStoredRecords(RecordSeeds seeds, String patientId, List<Fact> newRows) {
    for (RowLog.StoredReading reading : List.copyOf(readings.asMap().values())) {
      String recordId = reading.getFact().getRecordId();
      if (findRevisionFloor(recordId) > reading.getFact().getRevision()) {
        seeds.findEffective(logId, recordId).ifPresent(this::addForeignRevision);
      }
    }
    if (rows.isEmpty() && readings.asMap().isEmpty()) {
      RecordSeeds.Seeds stored = seeds.readSeeds(logId, patientId, newRows);
      stored.rows().forEach(rows::addRow);
      stored.highestRevisions().forEach(fact -> readings.putRevision("", fact));
    }
  }

  /** Records {@code revision}, which has replaced a reading, as the log's latest event. */
  void addForeignRevision(Fact revision) {
    RowLog.StoredReading replaced =
        Objects.requireNonNull(readings.asMap().get(revision.getRecordId()));
    readings.putRevision(replaced.getKey(), revision);
    List<Fact> remaining =
        FactContents.isActive(revision)
            ? List.of(revision)
            : readings.listAlternatives(replaced.getKey());
    if (remaining.size() == 1) {
      appendRow(remaining.getFirst(), RecordEvent.Action.SEED, replaced.getKey());
    } else if (FactContents.isActive(replaced.getFact())) {
      appendRow(replaced.getFact(), RecordEvent.Action.REJECT, replaced.getKey());
    }
  }

  private void appendRow(Fact content, RecordEvent.Action action, String readingKey) {
    Fact.Builder row = RecordSeeds.createSyntheticRow(logId, content, action);
    row.getFilingBuilder()
        .getEventBuilder()
        .setReadingKey(readingKey.isEmpty() ? "\0" : readingKey);
    rows.appendRow(row.build(), zones.getPresentZone());
  }

  /** Returns the revisions that make {@code effective} the log's readings. */
  List<Fact> storeReadings(List<Reading> effective) {
    var revisions = new ArrayList<>(readings.replaceReadings(effective, this::findRevisionFloor));
    if (readings.asMap().isEmpty() && !rows.isEmpty()) {
      // The chart shows a withdrawal that found nothing, which also lets a merge find this log.
      Fact row = rows.listRows().getFirst().getFact();
      revisions.add(StoredReadings.createRetraction(row, findRevisionFloor(row.getRecordId())));
      readings.putRevision("", revisions.getLast());
    }
    var markers = new ArrayList<Fact>();
    entries.loadEntries(List.copyOf(getRecordIds()));
    for (Fact revision : revisions) {
      entries.putEntry(
          revision.getRecordId(),
          PatientConflicts.moveRecord(entries.getEntry(revision.getRecordId()), revision, markers));
    }
    for (String recordId : getRecordIds()) {
      RecordHolders entry = entries.getEntry(recordId);
      if (entry.getRowLogId().isEmpty()) {
        entries.putEntry(recordId, entry.toBuilder().setRowLogId(logId.formatEntryId()).build());
      }
    }
    revisions.addAll(markers);
    return revisions;
  }

  /** Returns the revision that the next one of {@code recordId} must exceed to take effect. */
  private long findRevisionFloor(String recordId) {
    entries.loadEntries(List.of(recordId));
    return Math.max(
        findStoredRevision(recordId), logId.isList() ? findStoredRevision(logId.baseId()) : 0);
  }

  private long findStoredRevision(String recordId) {
    return RecordEntries.findHighestRevision(entries.getEntry(recordId)).orElse(0);
  }

  /** Opens an item for each new dispute, and closes those of the disputes that have ended. */
  void storeDisputes(List<Dispute> disputes, Snapshot snapshot, Proposal proposal) {
    var factsByKey = new HashMap<String, Fact>();
    readings.asMap().values().stream()
        .filter(reading -> FactContents.isActive(reading.getFact()))
        .forEach(reading -> factsByKey.put(reading.getKey(), reading.getFact()));
    var earlierItemIds = new LinkedHashMap<>(itemIdsByDisputeKey);
    itemIdsByDisputeKey.clear();
    for (Dispute dispute : disputes) {
      List<Fact> facts =
          dispute.readings().stream()
              .map(reading -> Objects.requireNonNull(factsByKey.get(reading.key())))
              .toList();
      List<String> keys =
          facts.stream().map(fact -> dispute.key() + '\0' + fact.getRecordId()).toList();
      // A dispute that has only lost readings keeps its item, so a resolution stays in force.
      String itemId =
          earlierItemIds.keySet().containsAll(keys)
              ? Objects.requireNonNull(earlierItemIds.get(keys.getFirst()))
              : openItem(dispute, facts, proposal);
      keys.forEach(key -> itemIdsByDisputeKey.put(key, itemId));
    }
    for (String itemId :
        Sets.difference(
            new TreeSet<>(earlierItemIds.values()), Set.copyOf(itemIdsByDisputeKey.values()))) {
      Fact fact = readings.asMap().values().iterator().next().getFact();
      QuarantineItem item =
          snapshot.catalog().getQuarantine().get(fact.getSourceId(), itemId, snapshot.asOf());
      if (item == null || item.getResolution().isEmpty()) {
        RecordConflicts.proposeResolution(itemId, fact, proposal);
      } else {
        // A facility repeats its denial after each list of the other one.
        itemIdsByDisputeKey.putAll(
            Maps.filterEntries(
                earlierItemIds,
                earlier ->
                    earlier.getValue().equals(itemId)
                        && earlier.getKey().startsWith(Dispute.Cause.OTHER_SENDER.name())
                        && !itemIdsByDisputeKey.containsKey(earlier.getKey())
                        && factsByKey.values().stream()
                            .anyMatch(
                                kept -> earlier.getKey().endsWith('\0' + kept.getRecordId()))));
      }
    }
  }

  private String openItem(Dispute dispute, List<Fact> facts, Proposal proposal) {
    String itemId =
        RowLogs.ITEM_ID_PREFIX + Keys.computeDigest(logId.formatEntryId() + '\0' + itemCount++);
    String cause =
        "record '%s' %s. Send its present state, or resolve this item with keep or withdraw"
            .formatted(facts.getFirst().getRecordId(), dispute.cause().getDescription());
    RecordConflicts.proposeItem(
        RecordConflicts.createItem(itemId, dispute.row(), facts, cause).toBuilder()
            .clearPatientIds()
            .addAllPatientIds(facts.stream().map(Fact::getPatientId).distinct().toList())
            .addAllDisputedRecordIds(Lists.transform(facts, Fact::getRecordId))
            .build(),
        dispute.row(),
        proposal);
    return itemId;
  }

  public void saveLog() {
    var log =
        RowLog.newBuilder()
            .addAllRows(rows.listRows())
            .addAllReadings(readings.asMap().values())
            .setItemCount(itemCount);
    itemIdsByDisputeKey.forEach(
        (key, itemId) -> log.addDisputesBuilder().setKey(key).setQuarantineId(itemId));
    RecordHolders entry = RecordHolders.newBuilder().setRowLog(log).build();
    RecordHolders stored = entries.getEntry(logId.formatEntryId());
    if ((!rows.isEmpty() || stored.hasRowLog()) && !entry.equals(stored)) {
      entries.putEntry(logId.formatEntryId(), entry);
    }
  }
}
