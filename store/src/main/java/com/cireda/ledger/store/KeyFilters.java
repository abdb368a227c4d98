package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers most lookups of absent keys without RocksDB's search of every sorted run, in the tables
 * that a bulk load asks about each new row (journal/enrolment.md).
 */
final class KeyFilters {
  /** A live feed misses too rarely to justify the scan soon, but it never ends. */
  private static final TableKeys.Sizing RECORD_SIZING = new TableKeys.Sizing(8, Long.MAX_VALUE);

  /** A restarted node scans no large table until a bulk load begins. */
  private static final TableKeys.Sizing DEFAULT_SIZING = new TableKeys.Sizing(24, 1024);

  private static final List<Table> OTHER_TABLES =
      List.of(
          Table.LEGACY_CHARTS,
          Table.MEMBERS,
          Table.LINKS,
          Table.LATENT_ITEMS,
          Table.SOURCE_PATIENTS,
          Table.STRONG_IDS,
          Table.SHARED_STRONG_IDS,
          Table.DISTINCT_PATIENTS,
          Table.PATIENT_GRADES,
          Table.UNLINKED_CHARTS,
          Table.UNLINKED_PATIENTS);

  private final @Nullable TableKeys[] keysByTableId = new TableKeys[Byte.MAX_VALUE + 1];

  /** {@code maxFilterBytes} bounds the filter of each table. */
  KeyFilters(int maxFilterBytes) {
    keysByTableId[Table.RECORDS.getId()] =
        new TableKeys(Table.RECORDS, RECORD_SIZING, maxFilterBytes);
    for (Table table : OTHER_TABLES) {
      keysByTableId[table.getId()] = new TableKeys(table, DEFAULT_SIZING, maxFilterBytes);
    }
  }

  boolean mayContain(byte[] encodedKey) {
    TableKeys keys = keysByTableId[encodedKey[0]];
    return keys == null || keys.mayContain(encodedKey);
  }

  /** Records that a key which passed {@link #mayContain} was absent. */
  void recordMiss(byte[] encodedKey) {
    TableKeys keys = keysByTableId[encodedKey[0]];
    if (keys != null) {
      keys.recordMiss();
    }
  }

  /** Requires the commit lock, from before this call until {@code writes} are committed. */
  void addKeys(List<Write> writes) {
    // The loads of this pass overlap, whereas each atomic update waits for its own cache miss.
    boolean hasNewKey = false;
    for (Write write : writes) {
      TableKeys keys = keysByTableId[write.key()[0]];
      hasNewKey |= keys != null && keys.lacksKey(write.key());
    }
    if (hasNewKey) {
      for (Write write : writes) {
        TableKeys keys = keysByTableId[write.key()[0]];
        if (keys != null) {
          keys.addKey(write.key());
        }
      }
    }
  }

  /** As {@link TableKeys#buildFilterIfDue}, for each table. */
  void buildDueFilters(Database database, WriteBuffer buffer, Object commitLock) {
    for (TableKeys keys : keysByTableId) {
      if (keys != null) {
        keys.buildFilterIfDue(database, buffer, commitLock);
      }
    }
  }
}
