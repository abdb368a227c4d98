package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/** The system times at which the engine version rose. */
final class EngineVersions {
  private final KeyValueReader reader;
  private final Map<Integer, Long> startTimes = new ConcurrentHashMap<>();

  EngineVersions(KeyValueReader reader) {
    this.reader = reader;
  }

  /** See {@link Environments#findStartTime}. */
  long findStartTime(int engineVersion) {
    Long known = startTimes.get(engineVersion);
    if (known != null) {
      return known;
    }
    OptionalLong time =
        listRows(Keys.LAST).stream()
            .filter(row -> Keys.decodeNumber(row.value()) >= engineVersion)
            .mapToLong(TimedRows::decodeTime)
            .findFirst();
    time.ifPresent(found -> startTimes.put(engineVersion, found));
    return time.orElse(Long.MAX_VALUE);
  }

  private List<Row> listRows(byte[] endKey) {
    return reader.scan(Table.ENGINE_VERSIONS, Keys.FIRST, endKey, Integer.MAX_VALUE, false);
  }

  int findVersion(long asOf) {
    List<Row> rows = listRows(Keys.encode(asOf + 1));
    return rows.isEmpty()
        ? EngineFeature.FIRST_VERSION
        : (int) Keys.decodeNumber(rows.getLast().value());
  }

  List<Long> listStartTimes() {
    return listRows(Keys.LAST).stream().map(TimedRows::decodeTime).toList();
  }
}
