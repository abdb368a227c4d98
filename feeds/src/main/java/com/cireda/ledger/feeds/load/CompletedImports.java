package com.cireda.ledger.feeds.load;

import java.util.List;

/** Remembers in the cluster the imports that saved every record, whose repeats change nothing. */
final class CompletedImports {
  private CompletedImports() {}

  /** Returns false if this release had already completed the import {@code importId}. */
  static boolean addImport(DependencyClient client, String importId) {
    String id =
        "import-"
            + LoadItem.computeDigest(
                importId + CompletedImports.class.getPackage().getImplementationVersion());
    if (!client.listContents(id).isEmpty()) {
      return false;
    }
    client.saveDependencies(
        List.of(new DependencyClient.Dependency(id, id, "stored", "completed")));
    return true;
  }
}
