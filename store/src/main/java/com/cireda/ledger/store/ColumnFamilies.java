package com.cireda.ledger.store;

import com.cireda.ledger.core.storage.Table;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;

/**
 * A store's two column families, which always flush together. They compact separately, so a
 * backfill does not rewrite the members' history, nor a storm their charts.
 *
 * @param facts the tables that take a write per fact
 */
record ColumnFamilies(ColumnFamilyHandle other, ColumnFamilyHandle facts) {
  /** Part of the storage format. */
  static final String FACTS_NAME = "hashed";

  private static final long FACT_TABLE_BITS =
      Stream.of(
              Table.LEGACY_CHARTS,
              Table.RECORDS,
              Table.CHARTS,
              Table.CHART_SEGMENTS,
              Table.CHART_FINGERPRINTS)
          .mapToLong(table -> 1L << table.getId())
          .sum();

  static boolean isFactTable(byte tableId) {
    return (FACT_TABLE_BITS >>> tableId & 1) != 0;
  }

  ColumnFamilyHandle selectHandle(byte[] encodedKey) {
    return isFactTable(encodedKey[0]) ? facts : other;
  }

  List<ColumnFamilyHandle> listHandles() {
    return List.of(other, facts);
  }
}
