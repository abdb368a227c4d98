package com.cireda.ledger.server.backup;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The checksums of a backup's store files. RocksDB's own do not show that a file is shortened. */
public final class BackupFiles {
  private BackupFiles() {}

  /** Returns the manifest of {@code backup}, unless a file that it lists is missing or differs. */
  public static BackupManifest verifyBackup(Path backup) throws IOException {
    BackupManifest manifest = BackupManifest.read(backup);
    for (var expected :
        Objects.requireNonNullElse(manifest.fileChecksums(), Map.<String, String>of()).entrySet()) {
      Path file = backup.resolve(expected.getKey());
      if (!computeChecksum(file).equals(expected.getValue())) {
        throw new IOException(file + " is damaged: its checksum does not match");
      }
    }
    return manifest;
  }

  /** Creates {@code target} with writable copies of a store's files, whatever their own modes. */
  public static void copyStore(Path backup, int storeId, Path target) throws IOException {
    Files.createDirectory(target);
    for (Path file : StoreDirectory.listFiles(backup.resolve(Replica.formatName(storeId)))) {
      try (InputStream input = Files.newInputStream(file)) {
        Files.copy(input, target.resolve(file.getFileName()));
      }
    }
  }

  static Map<String, String> computeChecksums(Path backup, int partitionCount) throws IOException {
    var checksums = new HashMap<String, String>();
    for (int storeId = Replica.CATALOG_ID; storeId < partitionCount; storeId++) {
      Path store = backup.resolve(Replica.formatName(storeId));
      for (Path file : StoreDirectory.listFiles(store)) {
        // RocksDB does not sync its diagnostic log.
        DurableFiles.syncPath(file);
        checksums.put(backup.relativize(file).toString(), computeChecksum(file));
      }
      DurableFiles.syncPath(store);
    }
    return checksums;
  }

  private static String computeChecksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.crc32c()).toString();
  }
}
