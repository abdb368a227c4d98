package com.cireda.ledger.store;

import com.cireda.ledger.core.storage.Table;
import java.util.List;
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

  static boolean isFactKey(byte[] encodedKey) {
    return encodedKey[0] == Table.CHARTS.getId() || encodedKey[0] == Table.RECORDS.getId();
  }

  ColumnFamilyHandle selectHandle(byte[] encodedKey) {
    return isFactKey(encodedKey) ? facts : other;
  }

  List<ColumnFamilyHandle> listHandles() {
    return List.of(other, facts);
  }
}
