package com.cireda.ledger.core.service.records.filing;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.records.RecordEntries;
import com.cireda.ledger.core.timeline.ChartRead;
import com.cireda.ledger.core.timeline.RecordKey;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Rules read a chart without its archived readings, where a late lower revision of one would be
 * effective. Such a row is therefore appended with a redelivery of what supersedes it.
 */
final class SupersededRows {
  private SupersededRows() {}

  /**
   * Includes facts that are not archived, because a rollover may precede the entry. {@code entries}
   * must already include {@code rows}.
   */
  static List<Fact> listSupersedingFacts(
      Snapshot snapshot, List<Fact> rows, RecordEntries entries) {
    var highestRevisions = new HashMap<RecordKey, Long>();
    SetMultimap<String, RecordKey> keysByHolder = LinkedHashMultimap.create();
    for (Fact row : rows) {
      for (var patient : entries.getEntry(row.getRecordId()).getHoldersList()) {
        if (patient.getHighestRevision() > row.getRevision()
            && patient.getPatientId().equals(row.getPatientId())
            && row.getStatus() == Fact.Status.ACTIVE) {
          for (String recordId : List.of(row.getRecordId(), row.getGroupPrefix())) {
            if (!recordId.isEmpty() && entries.getStoredEntry(recordId).getHoldersCount() > 0) {
              var key = new RecordKey(row.getSourceId(), row.getPatientId(), recordId);
              highestRevisions.merge(key, patient.getHighestRevision(), Math::min);
              keysByHolder.put(snapshot.getHolder(key.sourceId(), key.patientId()), key);
            }
          }
        }
      }
    }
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
}
