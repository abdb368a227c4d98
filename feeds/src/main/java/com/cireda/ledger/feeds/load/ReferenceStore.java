package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.AtomicFiles;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.fhir.References;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.MVStoreException;

/** Keeps the targets of an import's FHIR references on disk, since they grow with its rows. */
final class ReferenceStore implements AutoCloseable {
  private static final int CACHE_SIZE_MIB = 64;

  private final MVStore store;
  private final Map<String, String> targets;
  private final Map<String, String> medicationUses;
  private final References references;

  ReferenceStore(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, ".", ".references");
    store = openStore(file);
    // The open file stays usable, and a killed import leaves nothing behind.
    Files.delete(file);
    store.setRetentionTime(0);
    targets = store.openMap("targets");
    medicationUses = store.openMap("medicationUses");
    references = new References(targets, medicationUses);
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
   * Adds this import's uses of Medications to those in {@code historyFile}, and reports each
   * resource whose Medication this import changed without it.
   */
  void reportMedicationChanges(Path historyFile, Consumer<FeedRecord> consumer) throws IOException {
    if (!Files.exists(historyFile) && medicationUses.values().stream().allMatch(String::isEmpty)) {
      return;
    }
    try (var lockFile =
            FileChannel.open(
                Path.of(historyFile + ".lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      if (!Files.exists(historyFile)) {
        AtomicFiles.writeFile(historyFile, new byte[0]);
      }
      try (MVStore history = openStore(historyFile)) {
        Map<String, String> uses = history.openMap("medicationUses");
        medicationUses.forEach(
            (url, use) -> uses.compute(url, (_, _) -> use.isEmpty() ? null : use));
        if (!targets.isEmpty()) {
          uses.forEach((url, use) -> references.findMedicationChange(url, use).ifPresent(consumer));
        }
      } catch (MVStoreException e) {
        throw new IOException(historyFile + ": " + e.getMessage(), e);
      }
    }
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
