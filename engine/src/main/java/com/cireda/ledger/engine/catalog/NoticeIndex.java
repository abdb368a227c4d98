package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.DeviceNotices;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The review rows that concern each recipient. That a recipient has no new one needs no read. */
public final class NoticeIndex {
  private final KeyValueReader reader;
  private final Table referenceTable;
  private final Table timeTable;
  private final Map<String, Long> latestTimeByRecipient = new ConcurrentHashMap<>();

  NoticeIndex(KeyValueReader reader, Table referenceTable, Table timeTable) {
    this.reader = reader;
    this.referenceTable = referenceTable;
    this.timeTable = timeTable;
    for (Row row : reader.scan(timeTable, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      latestTimeByRecipient.put(Keys.decodeId(row.key()), Keys.decodeNumber(row.value()));
    }
  }

  /** Does not read the store. */
  public boolean mayHaveReferences(String recipientId, long afterTime, long asOf) {
    Long latestTime = latestTimeByRecipient.get(recipientId);
    return latestTime != null && Math.min(latestTime, asOf) > afterTime;
  }

  /** Lists the last {@code limit} references added after {@code afterTime}, latest first. */
  public List<DeviceNotices.Reference> listReferences(
      String recipientId, long afterTime, long asOf, int limit) {
    if (!mayHaveReferences(recipientId, afterTime, asOf)) {
      return List.of();
    }
    byte[] from = Keys.encode(recipientId, afterTime + 1);
    List<Row> rows =
        reader.scan(referenceTable, from, Keys.encode(recipientId, asOf + 1), limit, true);
    return Messages.parseAll(DeviceNotices.parser(), rows).stream()
        .flatMap(row -> row.getReferencesList().reversed().stream())
        .limit(limit)
        .toList();
  }

  void addReferences(
      String recipientId, DeviceNotices notices, long systemTime, KeyValueWriter writer) {
    writer.put(referenceTable, Keys.encode(recipientId, systemTime), notices.toByteArray());
    writer.put(timeTable, Keys.encode(recipientId), Keys.encode(systemTime));
    latestTimeByRecipient.put(recipientId, systemTime);
  }
}
