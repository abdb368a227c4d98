package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.IndexBuild;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Table;

/** How far each index covers the rows that were stored before it existed. */
public final class IndexBuilds {
  private final KeyValueReader reader;

  IndexBuilds(KeyValueReader reader) {
    this.reader = reader;
  }

  public IndexBuild getLatest(IndexBuild.Index index) {
    byte[] stored = reader.get(Table.INDEX_BUILDS, Keys.encode(index.getNumber()));
    return stored == null
        ? IndexBuild.newBuilder().setIndex(index).build()
        : Messages.parse(IndexBuild.parser(), stored);
  }

  public boolean isComplete(IndexBuild.Index index, long asOf) {
    IndexBuild build = getLatest(index);
    return build.getComplete() && build.getSystemTime() <= asOf;
  }

  void applyChange(CatalogChange change, long systemTime, KeyValueWriter writer) {
    IndexBuild build = change.getIndexBuild();
    if (change.hasIndexBuild() && !getLatest(build.getIndex()).getComplete()) {
      writer.put(
          Table.INDEX_BUILDS,
          Keys.encode(build.getIndexValue()),
          build.toBuilder().setSystemTime(systemTime).build().toByteArray());
    }
  }
}
