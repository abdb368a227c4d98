package com.cireda.ledger.store;

import com.cireda.ledger.engine.storage.Table;
import java.util.BitSet;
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

  private static final BitSet FACT_TABLE_IDS =
      Stream.of(
              Table.LEGACY_CHARTS,
              Table.RECORDS,
              Table.CHARTS,
              Table.CHART_SEGMENTS,
              Table.CHART_FINGERPRINTS)
          .mapToInt(Table::getId)
          .collect(BitSet::new, BitSet::set, BitSet::or);

  static boolean isFactTable(byte tableId) {
    return FACT_TABLE_IDS.get(Byte.toUnsignedInt(tableId));
  }

  ColumnFamilyHandle selectHandle(byte[] encodedKey) {
    return isFactTable(encodedKey[0]) ? facts : other;
  }

  List<ColumnFamilyHandle> listHandles() {
    return List.of(other, facts);
  }
}
