package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.IndexBuild;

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
