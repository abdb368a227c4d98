package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.DeviceNotices;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** By device, the review items that undermine its actions. That there are none needs no read. */
public final class Notices {
  private static final byte[] NEXT_KEY_SETTING = Keys.encode("nextNoticeKey");

  private final KeyValueReader reader;
  private final Map<String, Long> latestTimeByDevice = new ConcurrentHashMap<>();

  Notices(KeyValueReader reader) {
    this.reader = reader;
    for (Row row :
        reader.scan(Table.NOTICE_TIMES, Keys.FIRST, Keys.LAST, Integer.MAX_VALUE, false)) {
      latestTimeByDevice.put(Keys.decodeId(row.key()), Keys.decodeNumber(row.value()));
    }
  }

  /** Lists the last {@code limit} references added after {@code afterTime}, latest first. */
  public List<DeviceNotices.Reference> listReferences(
      String deviceId, long afterTime, long asOf, int limit) {
    Long latestTime = latestTimeByDevice.get(deviceId);
    if (latestTime == null || Math.min(latestTime, asOf) <= afterTime) {
      return List.of();
    }
    byte[] from = Keys.encode(deviceId, afterTime + 1);
    List<Row> rows = reader.scan(Table.NOTICES, from, Keys.encode(deviceId, asOf + 1), limit, true);
    return Messages.parseAll(DeviceNotices.parser(), rows).stream()
        .flatMap(row -> row.getReferencesList().reversed().stream())
        .limit(limit)
        .toList();
  }

  /** Returns the first key of {@link Table#REVIEWS} that no batch has covered. */
  public byte[] getNextReviewKey() {
    return Objects.requireNonNullElse(reader.get(Table.SETTINGS, NEXT_KEY_SETTING), Keys.FIRST);
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    if (!change.hasNotices()) {
      return;
    }
    for (DeviceNotices notices : change.getNotices().getDevicesList()) {
      String deviceId = notices.getDeviceId();
      writer.put(Table.NOTICES, Keys.encode(deviceId, systemTime), notices.toByteArray());
      writer.put(Table.NOTICE_TIMES, Keys.encode(deviceId), Keys.encode(systemTime));
      latestTimeByDevice.put(deviceId, systemTime);
    }
    writer.put(Table.SETTINGS, NEXT_KEY_SETTING, change.getNotices().getNextKey().toByteArray());
  }
}
