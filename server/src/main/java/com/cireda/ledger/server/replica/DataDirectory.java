package com.cireda.ledger.server.replica;

import com.cireda.ledger.io.file.DirectoryLock;
import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.store.CacheStore;
import com.cireda.ledger.store.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a node's data directory, and the lock that gives it to one process. */
public final class DataDirectory implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  public static final String LIBRARY_DIRECTORY = "lib";
  public static final String RESTORE_MARKER_FILE = "restore-incomplete";

  private final Path root;
  private final DirectoryLock lock;

  private DataDirectory(Path root, DirectoryLock lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Creates {@code root}, readable only by its owner, if it is missing, and locks it. */
  public static DataDirectory lock(Path root) throws IOException {
    createPrivateDirectory(root);
    if (Files.exists(root.resolve(RESTORE_MARKER_FILE))) {
      throw new IOException(root + " holds an incomplete restore; delete it and restore again");
    }
    return new DataDirectory(root, new DirectoryLock(root));
  }

  static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.syncPath(directory.resolve(".."));
  }

  public Path getLogPath() {
    return root.resolve("log");
  }

  public Path getStoresPath() {
    return root.resolve("stores");
  }

  public boolean hasCatalog() {
    return !Files.notExists(getStoresPath().resolve(Replica.formatName(Replica.CATALOG_ID)));
  }

  public StorageEngine openEngine(NodeConfig config) throws IOException {
    return new StorageEngine(
        (long) config.memoryBudgetMiB() << 20,
        config.partitionCount(),
        PreemptibleThreads::lowerPriority,
        root.resolve(LIBRARY_DIRECTORY));
  }

  /** Requires an open engine. */
  public CacheStore openCacheStore(NodeConfig config) {
    return new CacheStore(
        root.resolve("cache"),
        (long) config.memberCacheMiB() << 20,
        ((long) config.memoryBudgetMiB() << 20) / 16,
        failure -> LOG.warn("Discarding the member cache: {}", failure.toString()));
  }

  /** Refuses a directory that has content. */
  public void beginRestore() throws IOException {
    if (StoreDirectory.listFiles(root).size() > 1) {
      throw new IOException(root + " is not empty");
    }
    DurableFiles.writeAtomically(root.resolve(RESTORE_MARKER_FILE), new byte[0]);
  }

  public void finishRestore() throws IOException {
    Files.delete(root.resolve(RESTORE_MARKER_FILE));
    DurableFiles.syncPath(root);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
