package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.DisputeIndex;
import com.cireda.ledger.engine.catalog.SourcePatients;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.records.PatientScopedIds;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows that are sent under an alias are stored under the patient that it stands for. A split that
 * separates the two numbers moves such records by their sent number, or else disputes them.
 */
public final class AliasedRecords {
  private static final String OWN_NUMBER = "";

  /** Bounds the entry. Further records are disputed. */
  private static final int MAX_MOVED_RECORD_COUNT = 20_000;

  private final SplitSides sides;
  private final SourcePatients patients;

  /** By patient id, its aliases whose numbers end on the other side. */
  private final ListMultimap<String, SourcePatient> separatedAliases = ArrayListMultimap.create();

  private final Map<RecordKey, String> targetIdsByRecord = new LinkedHashMap<>();
  private final ListMultimap<List<String>, RecordSummary> ambiguousByPatients =
      LinkedListMultimap.create();

  AliasedRecords(SplitSides sides) {
    this.sides = sides;
    patients = sides.snapshot().catalog().getDirectory().getSourcePatients();
    for (String patientId : sides.nextHolders().keySet()) {
      for (SourcePatient alias : patients.listAliases(sides.sourceId(), patientId)) {
        if (sides.areSeparated(
            alias.getAliasOf(),
            resolveNumber(alias.getIdentifier().getPatientId(), alias.getAliasOf()))) {
          separatedAliases.put(alias.getAliasOf(), alias);
        }
      }
    }
  }

  /** Adds the sent number of {@code row} to its record's entry. */
  public static void trackRow(Fact row, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(row.getRecordId());
    String number = isAliased(row) ? row.getFiling().getSentPatientId() : OWN_NUMBER;
    if (!row.getFiling().getSentPatientId().isEmpty()
        && !entry.getSentPatientIdsList().contains(number)
        && entry.getSentPatientIdsCount() < RecordLimits.MAX_PATIENT_COUNT) {
      entries.putEntry(row.getRecordId(), entry.toBuilder().addSentPatientIds(number).build());
    }
  }

  static boolean isAliased(Fact row) {
    String number = row.getFiling().getSentPatientId();
    return !number.isEmpty() && !(number + '^').startsWith(row.getPatientId() + '^');
  }

  /** {@code sentNumbers} are those of the record's rows, and empty if they stated none. */
  void checkRecord(RecordSummary record, Collection<String> sentNumbers, boolean isMovable) {
    String patientId = record.key().patientId();
    Stream<String> possibleNumbers =
        sentNumbers.isEmpty()
            ? separatedAliases.get(patientId).stream()
                .filter(alias -> alias.getChangedAt() <= record.lastSystemTime())
                .map(alias -> alias.getIdentifier().getPatientId())
            : sentNumbers.stream();
    List<String> ownerIds =
        possibleNumbers.map(number -> resolveNumber(number, patientId)).distinct().toList();
    for (String ownerId : ownerIds) {
      if (!sides.areSeparated(patientId, ownerId)) {
        continue;
      }
      if (isMovable
          && !sentNumbers.isEmpty()
          && ownerIds.size() == 1
          && targetIdsByRecord.size() < MAX_MOVED_RECORD_COUNT) {
        targetIdsByRecord.put(record.key(), ownerId);
      } else {
        ambiguousByPatients.put(List.of(patientId, ownerId), record);
      }
    }
  }

  /** Returns a row log's {@code row} as its sent number would have it after the split. */
  Fact refileRow(Fact row) {
    String patientId = row.getPatientId();
    String ownerId =
        isAliased(row) ? resolveNumber(row.getFiling().getSentPatientId(), patientId) : patientId;
    if (!sides.areSeparated(patientId, ownerId)) {
      return row;
    }
    UnaryOperator<String> replacePatient =
        id -> PatientScopedIds.replacePatient(id, patientId, ownerId);
    Fact.Builder refiled =
        row.toBuilder().setPatientId(ownerId).setRecordId(replacePatient.apply(row.getRecordId()));
    Filing.Builder filing = refiled.getFilingBuilder();
    filing.getEventBuilder().setListId(replacePatient.apply(filing.getEvent().getListId()));
    if (filing.hasInstance()) {
      RecordInstance.Builder instance = filing.getInstanceBuilder();
      instance
          .setId(replacePatient.apply(instance.getId()))
          .setBaseId(replacePatient.apply(instance.getBaseId()));
    }
    return refiled.build();
  }

  /** Returns the member's patient id for {@code number}, or else {@code defaultId}. */
  private String resolveNumber(String number, String defaultId) {
    if (sides.nextHolders().containsKey(number)) {
      return number;
    }
    int separatorIndex = number.indexOf('^');
    String value = number.substring(0, Math.max(0, separatorIndex));
    return sides.nextHolders().containsKey(value)
            && List.of("", number.substring(separatorIndex + 1))
                .contains(patients.get(sides.sourceId(), value).getAuthority())
        ? value
        : defaultId;
  }

  /** Opens the items of the checked records, and returns the facts that move the others. */
  public List<Fact> proposeChanges(RecordEntries entries, SplitDisputes disputes) {
    entries.loadEntries(
        targetIdsByRecord.keySet().stream()
            .flatMap(record -> listBaseIds(record.recordId()).stream())
            .toList());
    if (!separatedAliases.isEmpty()) {
      // Archived readings are too many to look up and move in one entry.
      sides.summarizeArchives().forEach(readings -> checkRecord(readings, List.of(), false));
    }
    ambiguousByPatients
        .asMap()
        .forEach((patientIds, records) -> proposeItems(patientIds, records, disputes));
    var facts = new ArrayList<Fact>();
    targetIdsByRecord.forEach(
        (record, targetId) -> facts.addAll(moveRecord(record, targetId, entries)));
    moveDisputes(disputes);
    return facts;
  }

  private void moveDisputes(SplitDisputes disputes) {
    Catalog catalog = sides.snapshot().catalog();
    var itemIds = new TreeSet<String>();
    targetIdsByRecord
        .keySet()
        .forEach(record ->
            itemIds.addAll(catalog.getDisputes().listItemIds(DisputeIndex.truncateKey(record))));
    for (String itemId : itemIds) {
      QuarantineItem item =
          catalog.getQuarantine().get(sides.sourceId(), itemId, sides.snapshot().asOf());
      if (item != null && item.getResolution().isEmpty()) {
        var patientIds = new LinkedHashSet<String>();
        for (String patientId : item.getPatientIdsList()) {
          item.getDisputedRecordIdsList()
              .forEach(id ->
                  patientIds.add(
                      targetIdsByRecord.getOrDefault(
                          new RecordKey(sides.sourceId(), patientId, id), patientId)));
        }
        if (!patientIds.equals(Set.copyOf(item.getPatientIdsList()))) {
          disputes.replacePatients(item, patientIds);
        }
      }
    }
  }

  private void proposeItems(
      List<String> patientIds, Collection<RecordSummary> records, SplitDisputes disputes) {
    String cause =
        "of patient '%s' may have been sent under its alias '%s'"
            .formatted(patientIds.getFirst(), patientIds.getLast());
    disputes.proposeSharedItems(
        patientIds.subList(0, 1),
        records.stream()
            .filter(RecordSummary::isEffective)
            .map(record -> record.key().recordId())
            .toList(),
        cause);
    // A dispute does not flag a person who lacks the record.
    disputes.proposeItem(
        QuarantineItem.newBuilder()
            .setQuarantineId(
                "alias-" + Keys.computeDigest(patientIds.toString() + sides.change().getChangeId()))
            .setCause(
                "records "
                    + cause
                    + ", which is now another person. Send each person's records again; then resolve this item")
            .addAllPatientIds(patientIds)
            .addAllTypes(
                records.stream()
                    .map(RecordSummary::type)
                    .filter(type -> type != Fact.Type.TYPE_UNSPECIFIED)
                    .distinct()
                    .toList())
            .build());
  }

  /**
   * The copies keep their revisions, so later rows and repeats under {@code targetId} continue the
   * record.
   */
  private static List<Fact> moveRecord(RecordKey record, String targetId, RecordEntries entries) {
    var derivation =
        Derivation.newBuilder().setKind(Derivation.Kind.SPLIT).setRecordId(record.recordId());
    var facts = new ArrayList<Fact>();
    long highestRevision = 0;
    for (Fact stored : entries.readRecords(List.of(record))) {
      facts.add(stored.toBuilder().clearSystemTime().setPatientId(targetId).build());
      highestRevision = Math.max(highestRevision, stored.getRevision());
    }
    facts.add(
        Fact.newBuilder()
            .setSourceId(record.sourceId())
            .setPatientId(record.patientId())
            .setRecordId(record.recordId())
            .setRevision(LongMath.saturatedAdd(highestRevision, 1))
            .setStatus(Fact.Status.REASSIGNED)
            .setDerivation(derivation.setPatientId(targetId).setRevision(highestRevision))
            .build());
    RecordHolders.Builder entry =
        entries.getEntry(record.recordId()).toBuilder()
            .clearSentPatientIds()
            .addSentPatientIds(OWN_NUMBER);
    entry.getHoldersBuilder(0).setPatientId(targetId);

    if (entry.hasPrefixRetraction()) {
      entry.getPrefixRetractionBuilder().setPatientId(targetId);
    }
    if (entry.hasReissues()) {
      entry
          .getReissuesBuilder()
          .getReportsBuilderList()
          .forEach(report -> report.setPatientId(targetId));
    }
    entries.putEntry(record.recordId(), entry.build());
    moveInstances(record, targetId, entries);
    return facts;
  }

  /** Lists the ids whose entries may have the instances of a record. */
  private static List<String> listBaseIds(String recordId) {
    return IntStream.rangeClosed(1, recordId.length())
        .filter(end -> end == recordId.length() || !Character.isLetterOrDigit(recordId.charAt(end)))
        .mapToObj(end -> recordId.substring(0, end))
        .toList();
  }

  private static void moveInstances(RecordKey record, String targetId, RecordEntries entries) {
    String recordId = record.recordId();
    for (String baseId : listBaseIds(recordId)) {
      RecordHolders.Builder entry = entries.getEntry(baseId).toBuilder();
      entry.getInstancesBuilderList().stream()
          .filter(instance -> recordId.equals(baseId + instance.getStoredSuffix()))
          .forEach(instance -> instance.setPatientId(targetId));
      if (entry.getInstancesCount() > 0) {
        entries.putEntry(baseId, entry.build());
      }
    }
  }
}
