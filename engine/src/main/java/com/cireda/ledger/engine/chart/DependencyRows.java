package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Dependency;
import com.cireda.ledger.model.Slice;

/** Stores each {@link Dependency} under its record and under its target. */
public final class DependencyRows {
  private DependencyRows() {}

  public static byte[] encodeRecordKey(Dependency dependency) {
    return Keys.encode(dependency.getSourceId(), dependency.getRecordId());
  }

  public static void applySlice(Slice slice, KeyValueWriter writer) {
    for (Dependency dependency : slice.getDependenciesByRecordList()) {
      writeRow(Table.DEPENDENCIES_BY_RECORD, encodeRecordKey(dependency), dependency, writer);
    }
    for (Dependency dependency : slice.getDependenciesByTargetList()) {
      byte[] prefix = Keys.encode(dependency.getSourceId(), dependency.getTargetId());
      byte[] key =
          Keys.append(Keys.append(prefix, dependency.getTargetVersion()), dependency.getRecordId());
      writeRow(Table.DEPENDENCIES_BY_TARGET, key, dependency, writer);
    }
  }

  private static void writeRow(
      Table table, byte[] key, Dependency dependency, KeyValueWriter writer) {
    if (dependency.getContent().isEmpty()) {
      writer.delete(table, key);
    } else {
      writer.put(table, key, dependency.toByteArray());
    }
  }
}
