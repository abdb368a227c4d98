package com.cireda.ledger.server.backup;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.log.HistoryId;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.model.Credential;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Describes a backup, and marks it as complete by being written last. A restored data directory
 * keeps a copy until its log has started from it.
 *
 * @param historyId null in a backup of release 0.1.0
 * @param logState the log's state at the index that every store of the backup has
 * @param lostAfter the time after which writes are lost, if that is not that of {@code logState}
 * @param hold what a restored data directory's cluster refuses until it is confirmed, if anything
 * @param fileChecksums the CRC32C of each store file by relative path; null before release 0.3.0
 * @param checksum the CRC32C of the other fields; null before release 0.3.0
 */
public record BackupManifest(
    String clusterId,
    @Nullable String historyId,
    int partitionCount,
    LogState logState,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lostAfter,
    @JsonInclude(JsonInclude.Include.NON_NULL) Credential.@Nullable Hold hold,
    @Nullable Map<String, String> fileChecksums,
    @Nullable String checksum) {
  static final String FILE_NAME = "backup.json";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

  /** Throws if the file is damaged. */
  public static Optional<BackupManifest> find(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!DurableFiles.exists(file)) {
      return Optional.empty();
    }
    BackupManifest manifest;
    try {
      manifest = MAPPER.readValue(Files.readAllBytes(file), BackupManifest.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
    if ((manifest.checksum != null || manifest.fileChecksums != null)
        && !manifest.equals(manifest.withChecksum())) {
      throw new IOException(file + " is damaged: its checksum does not match");
    }
    return Optional.of(manifest);
  }

  /** Reads the manifest of the backup in {@code directory}, which must be complete. */
  public static BackupManifest read(Path directory) throws IOException {
    return find(directory)
        .orElseThrow(
            () -> new IOException(directory + " is not a complete backup: it has no " + FILE_NAME));
  }

  public void write(Path directory) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(FILE_NAME), MAPPER.writeValueAsBytes(withChecksum()));
  }

  boolean belongsTo(HistoryId history) {
    return history.value().equals(historyId) || history.getOriginal().value().equals(historyId);
  }

  BackupManifest withHold(Credential.Hold newHold) {
    return copyWith(newHold == Credential.Hold.NOT_HELD ? null : newHold, null);
  }

  private BackupManifest withChecksum() throws IOException {
    byte[] content = MAPPER.writeValueAsBytes(copyWith(hold, null));
    return copyWith(hold, Hashing.crc32c().hashBytes(content).toString());
  }

  private BackupManifest copyWith(Credential.@Nullable Hold newHold, @Nullable String newChecksum) {
    return new BackupManifest(
        clusterId,
        historyId,
        partitionCount,
        logState,
        lostAfter,
        newHold,
        fileChecksums,
        newChecksum);
  }
}
