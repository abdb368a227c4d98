package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.csv.DelimitedReader;
import com.cireda.ledger.feeds.csv.Mapping;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps in the cluster the mapping versions that have read a source's records. Every revision of a
 * version outranks those of a lower one, whose rows would therefore have no effect.
 */
final class MappingVersions implements DelimitedReader.LayoutCheck {
  private final DependencyClient dependencies;
  private final int version;
  private final Set<String> checkedIds = new HashSet<>();

  MappingVersions(SourceSession session, Mapping mapping) {
    dependencies = new DependencyClient(session);
    version = mapping.version();
  }

  /** Layouts with different {@code recordId} columns may belong to mappings of their own. */
  @Override
  public void checkLayout(Mapping.Layout layout) throws IOException {
    String id = "mapping-" + LoadItem.computeDigest(layout.formatRecordKey());
    if (layout.facts() == null || checkedIds.contains(id)) {
      return;
    }
    int highest =
        dependencies.listContents(id).stream().mapToInt(Integer::parseInt).max().orElse(1);
    if (version < highest) {
      throw new IOException(
          "layout %s has mapping version %d, but version %d has read this source's records with the recordId %s, and outranks it; use the current mapping, or set 'version: %3$d'"
              .formatted(layout.name(), version, highest, layout.recordId()));
    }
    if (version > highest) {
      dependencies.saveDependencies(
          List.of(
              new DependencyClient.Dependency(
                  id + "-" + version, id, "stored", String.valueOf(version))));
    }
    checkedIds.add(id);
  }
}
