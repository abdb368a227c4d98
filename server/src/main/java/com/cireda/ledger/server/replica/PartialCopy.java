package com.cireda.ledger.server.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The files that unfinished copies of one store have received. Table files are immutable, so a
 * later checkpoint of the same source continues them. If that source has since reused a file's
 * name, {@link StoreDirectory#installStore} rejects the file by its checksums or its id in the
 * manifest.
 */
public record PartialCopy(Path root) {
  public boolean isFrom(String sourceId) {
    return Files.exists(root.resolve(sourceId));
  }

  /**
   * Returns the directory for a checkpoint with {@code fileSizes}, by name. Each file that is left
   * in it is a prefix of the checkpoint's.
   */
  public Path prepareDirectory(String sourceId, Map<String, Long> fileSizes) throws IOException {
    if (!isFrom(sourceId)) {
      deleteFiles();
    }
    Path directory = Files.createDirectories(root.resolve(sourceId));
    for (Path file : StoreDirectory.listFiles(directory)) {
      String name = file.getFileName().toString();
      if (!isTableFile(file) || Files.size(file) > fileSizes.getOrDefault(name, -1L)) {
        Files.delete(file);
      }
    }
    return directory;
  }

  public long countTableBytes(String sourceId) throws IOException {
    return isFrom(sourceId)
        ? StoreDirectory.listFiles(root.resolve(sourceId)).stream()
            .filter(PartialCopy::isTableFile)
            .mapToLong(file -> file.toFile().length())
            .sum()
        : 0;
  }

  private static boolean isTableFile(Path file) {
    return file.toString().endsWith(".sst");
  }

  public void deleteFiles() throws IOException {
    StoreDirectory.deleteRecursively(root);
  }
}
