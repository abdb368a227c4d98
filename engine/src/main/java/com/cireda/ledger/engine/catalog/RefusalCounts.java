package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.RefusalCount;

/** Counts by source the rows that full charts refused: a partition its own, and the catalog all. */
public record RefusalCounts(KeyValueReader reader) {
  public RefusalCount get(String sourceId) {
    byte[] stored = reader.get(Table.REFUSAL_COUNTS, Keys.encode(sourceId));
    return stored == null
        ? RefusalCount.newBuilder().setSourceId(sourceId).build()
        : Messages.parse(RefusalCount.parser(), stored);
  }

  public static void put(RefusalCount count, KeyValueWriter writer) {
    writer.put(Table.REFUSAL_COUNTS, Keys.encode(count.getSourceId()), count.toByteArray());
  }

  public static RefusalCount addRows(RefusalCount count, long rowCount, long systemTime) {
    return count.toBuilder()
        .setRowCount(count.getRowCount() + rowCount)
        .setLastRefusedAt(Math.max(count.getLastRefusedAt(), systemTime))
        .build();
  }
}
