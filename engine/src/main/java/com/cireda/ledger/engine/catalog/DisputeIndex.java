package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.QuarantineIds;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourceProgress;
import java.util.List;

/** Finds the quarantine items that dispute a record. Written from engine version 4 on. */
public final class DisputeIndex {
  private final KeyValueReader reader;
  private final Quarantine quarantine;

  DisputeIndex(KeyValueReader reader, Quarantine quarantine) {
    this.reader = reader;
    this.quarantine = quarantine;
  }

  /**
   * Returns the part of {@code record} that is indexed: its id up to the first slash, which it
   * shares with every prefix of it.
   */
  public static RecordKey truncateKey(RecordKey record) {
    String id = record.recordId();
    int end = id.indexOf('/') + 1;
    return end == 0
        ? record
        : new RecordKey(record.sourceId(), record.patientId(), id.substring(0, end));
  }

  /** Returns the ids of the items, open or not, that may dispute {@code record}. */
  public List<String> listItemIds(RecordKey record) {
    byte[] stored = reader.get(Table.DISPUTES, encodeKey(record));
    return stored == null
        ? List.of()
        : Messages.parse(QuarantineIds.parser(), stored).getQuarantineIdsList();
  }

  private void addItem(String sourceId, QuarantineItem item, KeyValueWriter writer) {
    byte[] value =
        QuarantineIds.newBuilder().addQuarantineIds(item.getQuarantineId()).build().toByteArray();
    for (String patientId : item.getPatientIdsList()) {
      for (String recordId : item.getDisputedRecordIdsList()) {
        writer.append(
            Table.DISPUTES, encodeKey(new RecordKey(sourceId, patientId, recordId)), value);
      }
    }
  }

  /** Must precede {@link Quarantine#applyProgress}. */
  void applyProgress(
      SourceProgress progress, int engineVersion, long systemTime, KeyValueWriter writer) {
    for (QuarantineItem item : progress.getQuarantinedList()) {
      if (EngineFeature.DISPUTE_INDEX.isEnabledIn(engineVersion)
          && item.getDisputedRecordIdsCount() > 0
          && quarantine.get(progress.getSourceId(), item.getQuarantineId(), systemTime) == null) {
        addItem(progress.getSourceId(), item, writer);
      }
    }
  }

  /** Adds the open items if {@code after} is the first environment that has the index. */
  void applyUpgrade(Environment before, Environment after, long systemTime, KeyValueWriter writer) {
    if (before.isEnabled(EngineFeature.DISPUTE_INDEX)
        || !after.isEnabled(EngineFeature.DISPUTE_INDEX)) {
      return;
    }
    var items = VersionedTable.of(reader, Table.QUARANTINE, QuarantineItem.parser());
    for (Row row : items.scanRows(Keys.FIRST, Keys.LAST)) {
      QuarantineItem item = items.decodeValue(row.key(), row.value(), systemTime);
      if (item != null && item.getResolution().isEmpty()) {
        addItem(Keys.decodeId(row.key()), item, writer);
      }
    }
  }

  private static byte[] encodeKey(RecordKey record) {
    return Keys.append(
        Keys.encode(record.sourceId(), record.patientId()), truncateKey(record).recordId());
  }
}
