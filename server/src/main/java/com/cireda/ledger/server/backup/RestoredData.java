package com.cireda.ledger.server.backup;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.replica.StoreDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a restore leaves in a data directory. It waits in a subdirectory for the node's first start,
 * so that copying the node's directory to its host again overwrites no live file.
 */
public final class RestoredData {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredData.class);
  private static final String STORES_DIRECTORY = "stores";

  /** Earlier releases kept the manifest, which had no checksum, and deleted this file instead. */
  private static final String EARLIER_MARKER_FILE = "lost-after";

  private RestoredData() {}

  static Path getPendingDirectory(Path dataDirectory) {
    return dataDirectory.resolve("restored");
  }

  static Path getPendingStores(Path dataDirectory) {
    return getPendingDirectory(dataDirectory).resolve(STORES_DIRECTORY);
  }

  /** Moves restored data into place, unless the node has stores. The stores are moved last. */
  public static void installPendingData(Path dataDirectory) throws IOException {
    Path pending = getPendingDirectory(dataDirectory);
    if (!DurableFiles.exists(getPendingStores(dataDirectory))) {
      return;
    }
    Path stores = dataDirectory.resolve(STORES_DIRECTORY);
    if (hasStoreFiles(stores)) {
      LOG.warn("{} is ignored, because this node has later data; delete it", pending);
      return;
    }
    BackupManifest.read(pending).write(dataDirectory);
    StoreDirectory.deleteRecursively(stores);
    Files.move(getPendingStores(dataDirectory), stores);
    DurableFiles.syncPath(dataDirectory);
    StoreDirectory.deleteRecursively(pending);
  }

  /** A node that was started before it got its restored data has only empty subdirectories. */
  private static boolean hasStoreFiles(Path stores) throws IOException {
    for (Path child : DurableFiles.listFiles(stores)) {
      if (Files.isDirectory(child) && !DurableFiles.listFiles(child).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the time after which writes are lost, until {@link #finishRestore}. */
  public static OptionalLong findLostAfter(Path dataDirectory) throws IOException {
    BackupManifest manifest = BackupManifest.find(dataDirectory).orElse(null);
    return manifest == null
            || (manifest.checksum() == null
                && !DurableFiles.exists(dataDirectory.resolve(EARLIER_MARKER_FILE)))
        ? OptionalLong.empty()
        : OptionalLong.of(
            Objects.requireNonNullElse(
                manifest.lostAfter(), manifest.logState().systemTimeMicros()));
  }

  /** Returns what the restore holds, until {@link #finishRestore}. */
  public static Credential.Hold readHold(Path dataDirectory) throws IOException {
    return BackupManifest.find(dataDirectory)
        .map(BackupManifest::hold)
        .orElse(Credential.Hold.NOT_HELD);
  }

  /**
   * Deletes the manifest, so that a lost log is never created from it again. The log must have
   * recorded the restore.
   */
  public static void finishRestore(Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(EARLIER_MARKER_FILE));
    if (Files.deleteIfExists(dataDirectory.resolve(BackupManifest.FILE_NAME))) {
      DurableFiles.syncPath(dataDirectory);
    }
  }
}
