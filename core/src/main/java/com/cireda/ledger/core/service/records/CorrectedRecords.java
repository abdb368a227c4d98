package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.RecordInstance;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import java.util.List;

/** A quarantined correction may move its record, so it also concerns the record's patients. */
public final class CorrectedRecords {
  private CorrectedRecords() {}

  /** Replaces each item's {@code corrects} with the patients of those records. */
  public static List<QuarantineItem> addPatients(
      Snapshot snapshot, String sourceId, List<QuarantineItem> items) {
    // The entries are only read, so their claims are discarded.
    var entries = new RecordEntries(snapshot, sourceId, new Proposal());
    entries.loadEntries(
        items.stream()
            .flatMap(item -> item.getCorrectsList().stream())
            .map(QuarantineItem.CorrectedRecord::getRecordId)
            .toList());
    return items.stream().map(item -> addPatients(item, entries)).toList();
  }

  /** An item without patients holds the watermark, and one without content is known by them. */
  private static QuarantineItem addPatients(QuarantineItem item, RecordEntries entries) {
    QuarantineItem.Builder result = item.toBuilder().clearCorrects();
    if (item.getPatientIdsCount() > 0 && !item.getContent().isEmpty()) {
      item.getCorrectsList().stream()
          .filter(record -> isSameRecord(record, entries.getEntry(record.getRecordId())))
          .flatMap(record -> entries.getEntry(record.getRecordId()).getHoldersList().stream())
          .map(RecordHolders.Holder::getPatientId)
          .distinct()
          .limit(RecordLimits.MAX_PATIENT_COUNT)
          .filter(patientId -> !item.getPatientIdsList().contains(patientId))
          .forEach(result::addPatientIds);
    }
    return result.build();
  }

  /** Another issuer's number, or one that several reports share, may be an unrelated record's. */
  private static boolean isSameRecord(QuarantineItem.CorrectedRecord record, RecordHolders entry) {
    return entry.getInstancesList().stream().map(RecordInstance::getPatientId).distinct().count()
            <= 1
        && (record.getNamespace().isEmpty()
            || entry.getNamespace().isEmpty()
            || record.getNamespace().equals(entry.getNamespace()));
  }
}
