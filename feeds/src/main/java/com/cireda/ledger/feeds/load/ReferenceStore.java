package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.fhir.MedicationUse;
import com.cireda.ledger.feeds.fhir.PatientIdentifiers;
import com.cireda.ledger.feeds.fhir.References;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.h2.mvstore.MVStore;

/** Keeps the targets of an import's FHIR references on disk, since they grow with its rows. */
final class ReferenceStore implements AutoCloseable {
  private static final int CACHE_SIZE_MIB = 64;

  private final MVStore store;
  private final Map<String, String> targets;
  private final Map<String, String> medicationUses;
  private final References references;

  ReferenceStore(Path directory, PatientIdentifiers identifiers) throws IOException {
    Path file = Files.createTempFile(directory, ".", ".references");
    store = openStore(file);
    // The open file stays usable, and a killed import leaves nothing behind.
    Files.delete(file);
    store.setRetentionTime(0);
    targets = store.openMap("targets");
    medicationUses = store.openMap("medicationUses");
    references = new References(targets, medicationUses, identifiers);
  }

  /** Files without a manifest are one export if they share a directory. */
  References selectFile(ImportPlan.InputFile file) {
    Path path = file.path().toAbsolutePath();
    String export =
        file.manifest() == null
            ? ""
            : file.manifest().request() + file.manifest().transactionTime();
    return references.selectFile(
        LoadItem.computeDigest(path.toString()), LoadItem.computeDigest(path.getParent() + export));
  }

  /**
   * Saves this import's uses of Medications, and reports each resource whose Medication this import
   * changed without it.
   */
  void reportMedicationChanges(DependencyClient client, Consumer<FeedRecord> consumer) {
    client.saveDependencies(
        Iterables.transform(
            medicationUses.entrySet(),
            entry -> createDependency(entry.getKey(), entry.getValue())));
    client.visitOutdated(
        Iterables.transform(
            references.listMedicationVersions(),
            entry ->
                new DependencyClient.Target(
                    LoadItem.computeDigest(entry.getKey()),
                    LoadItem.computeDigest(entry.getValue()))),
        (_, use) -> references.findMedicationChange(use).ifPresent(consumer));
  }

  private static DependencyClient.Dependency createDependency(String resourceUrl, String content) {
    String recordId = LoadItem.computeDigest(resourceUrl);
    if (content.isEmpty()) {
      return new DependencyClient.Dependency(recordId, null, null, null);
    }
    var use = MedicationUse.parse(content);
    return new DependencyClient.Dependency(
        recordId,
        LoadItem.computeDigest(use.medicationUrl()),
        LoadItem.computeDigest(use.formatVersion()),
        content);
  }

  Optional<String> findDownloadFailure() {
    return references.findDownloadFailure();
  }

  @Override
  public void close() {
    store.closeImmediately();
  }

  private static MVStore openStore(Path file) {
    return new MVStore.Builder()
        .fileName(file.toAbsolutePath().toString())
        .cacheSize(CACHE_SIZE_MIB)
        .compress()
        .open();
  }
}
