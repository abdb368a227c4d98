package com.cireda.ledger.service.records.filing;

import com.cireda.ledger.engine.timeline.ArchivePolicy;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Rules read a chart without its archived readings, where a late lower revision of one would be
 * effective. Such a row is therefore appended with a redelivery of what supersedes it.
 */
final class SupersededRows {
  private static final int PREFIXES_PER_READ = 1000;

  private SupersededRows() {}

  /**
   * Includes facts that are not archived, because a rollover may precede the entry. {@code entries}
   * must already include {@code rows}.
   */
  static List<Fact> listSupersedingFacts(
      Snapshot snapshot, List<Fact> rows, RecordEntries entries, Proposal proposal) {
    Map<RecordKey, Long> highestRevisions = findHigherPrefixes(snapshot, rows, proposal);
    for (Fact row : rows) {
      for (var patient : entries.getEntry(row.getRecordId()).getHoldersList()) {
        if (isSuperseded(row, patient) && row.getStatus() == Fact.Status.ACTIVE) {
          for (String recordId : List.of(row.getRecordId(), row.getGroupPrefix())) {
            if (!recordId.isEmpty() && entries.getStoredEntry(recordId).getHoldersCount() > 0) {
              var key = new RecordKey(row.getSourceId(), row.getPatientId(), recordId);
              highestRevisions.merge(key, patient.getHighestRevision(), Math::min);
            }
          }
        }
      }
    }
    SetMultimap<String, RecordKey> keysByHolder = LinkedHashMultimap.create();
    highestRevisions
        .keySet()
        .forEach(key -> keysByHolder.put(snapshot.getHolder(key.sourceId(), key.patientId()), key));
    var answers =
        snapshot
            .readRows(
                keysByHolder.keySet().stream()
                    .map(holder -> snapshot.planChartRead(holder, 0))
                    .toList())
            .iterator();
    var facts = new ArrayList<Fact>();
    for (String holder : keysByHolder.keySet()) {
      if (ChartRead.mayHaveArchives(answers.next())) {
        entries.readRecords(List.copyOf(keysByHolder.get(holder))).stream()
            .filter(
                fact -> fact.getRevision() >= highestRevisions.getOrDefault(RecordKey.of(fact), 0L))
            .forEach(facts::add);
      }
    }
    return facts;
  }

  /** Returns the highest revision of each prefix of a row's id that is above the row's own. */
  private static Map<RecordKey, Long> findHigherPrefixes(
      Snapshot snapshot, List<Fact> rows, Proposal proposal) {
    var rowsByPrefix = new LinkedHashMap<String, List<Fact>>();
    for (Fact row : rows) {
      if (row.getStatus() == Fact.Status.ACTIVE) {
        for (String prefix : ArchivePolicy.listArchivablePrefixes(row.getRecordId())) {
          rowsByPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(row);
        }
      }
    }
    var highestRevisions = new LinkedHashMap<RecordKey, Long>();
    for (List<String> prefixes : Iterables.partition(rowsByPrefix.keySet(), PREFIXES_PER_READ)) {
      String sourceId = rows.getFirst().getSourceId();
      // Concurrent batches share prefixes such as "Observation/", so their claims are not
      // exclusive.
      prefixes.forEach(prefix -> proposal.claimShared(ClaimKeys.hashRecord(sourceId, prefix)));
      var entries = new RecordEntries(snapshot, sourceId, new Proposal());
      entries.loadEntries(prefixes);
      for (String prefix : prefixes) {
        for (var patient : entries.getStoredEntry(prefix).getHoldersList()) {
          if (Objects.requireNonNull(rowsByPrefix.get(prefix)).stream()
              .anyMatch(row -> isSuperseded(row, patient))) {
            highestRevisions.put(
                new RecordKey(sourceId, patient.getPatientId(), prefix),
                patient.getHighestRevision());
          }
        }
      }
    }
    return highestRevisions;
  }

  private static boolean isSuperseded(Fact row, RecordHolders.Holder patient) {
    return patient.getHighestRevision() > row.getRevision()
        && patient.getPatientId().equals(row.getPatientId());
  }
}
