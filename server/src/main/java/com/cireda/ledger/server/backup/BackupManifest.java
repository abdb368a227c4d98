package com.cireda.ledger.server.backup;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.LogState;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Describes a backup, and marks it as complete by being written last. A restored data directory
 * keeps a copy, from which its log starts.
 *
 * @param historyId null in a backup of release 0.1.0
 * @param logState the log's state at the index that every store of the backup has
 */
public record BackupManifest(
    String clusterId, @Nullable String historyId, int partitionCount, LogState logState) {
  private static final String FILE_NAME = "backup.json";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static Optional<BackupManifest> find(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(MAPPER.readValue(file.toFile(), BackupManifest.class))
        : Optional.empty();
  }

  /** Reads the manifest of the backup in {@code directory}, which must be complete. */
  public static BackupManifest read(Path directory) throws IOException {
    return find(directory)
        .orElseThrow(
            () -> new IOException(directory + " is not a complete backup: it has no " + FILE_NAME));
  }

  void write(Path directory) throws IOException {
    DurableFiles.writeAtomically(directory.resolve(FILE_NAME), MAPPER.writeValueAsBytes(this));
  }
}
