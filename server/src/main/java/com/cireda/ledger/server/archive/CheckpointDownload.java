package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.store.CheckpointFiles;
import com.cireda.ledger.store.StoreException;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;

/** Downloads the stores of an archived checkpoint, and checks their own checksums. */
final class CheckpointDownload {
  private static final int THREAD_COUNT = 8;

  private CheckpointDownload() {}

  /**
   * Writes one subdirectory of {@code directory} per store, and returns the size of {@code files}.
   *
   * @param keepsTables false to delete each table file once it is checked
   */
  static long downloadFiles(
      Archive archive, List<ArchiveCheckpoint.StoreFile> files, Path directory, boolean keepsTables)
      throws IOException, InterruptedException {
    List<Long> sizes =
        ParallelTransfers.runTransfers(
            THREAD_COUNT,
            files.stream()
                .<Callable<Long>>map(
                    file -> () -> downloadFile(archive, file, directory, keepsTables))
                .toList());
    for (ArchiveCheckpoint.StoreFile file : files) {
      if (file.getName().startsWith("MANIFEST")) {
        checkFile(file, () -> CheckpointFiles.verifyManifest(resolveStore(directory, file)));
      }
    }
    return sizes.stream().mapToLong(Long::longValue).sum();
  }

  private static long downloadFile(
      Archive archive, ArchiveCheckpoint.StoreFile file, Path directory, boolean keepsTables)
      throws IOException {
    Path path = Files.createDirectories(resolveStore(directory, file)).resolve(file.getName());
    try (OutputStream output = Files.newOutputStream(path)) {
      for (String partName : file.getPartNamesList()) {
        output.write(archive.readObject(partName));
      }
    }
    long size = Files.size(path);
    if (CheckpointFiles.isTable(file.getName())) {
      checkFile(file, () -> CheckpointFiles.verifyTable(path));
      if (!keepsTables) {
        Files.delete(path);
      }
    }
    return size;
  }

  private static Path resolveStore(Path directory, ArchiveCheckpoint.StoreFile file) {
    return directory.resolve(Replica.formatName(file.getStoreId()));
  }

  private static void checkFile(ArchiveCheckpoint.StoreFile file, Runnable check)
      throws DamagedObjectException {
    try {
      check.run();
    } catch (StoreException e) {
      throw new DamagedObjectException(
          Iterables.getFirst(file.getPartNamesList(), file.getName()),
          "starts the damaged file %s of %s: %s"
              .formatted(file.getName(), Replica.formatName(file.getStoreId()), e.getMessage()),
          e);
    }
  }
}
