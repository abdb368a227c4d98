package com.cireda.ledger.server.replica;

import static com.cireda.ledger.io.file.DurableFiles.syncPath;

import com.cireda.ledger.io.file.DurableFiles;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The stores under one directory. A store appears and disappears by an atomic rename, so a crash
 * never leaves half of one under its name.
 */
public final class StoreDirectory {
  private static final String TEMPORARY_DIRECTORY = "tmp";
  private static final String PARTIAL_PREFIX = "partial-";

  private final Path root;
  private final Path temporary;
  private final StorageEngine engine;

  private final boolean keepsReplacedStores;

  public StoreDirectory(Path root, StorageEngine engine) throws IOException {
    this(root, engine, false);
  }

  private StoreDirectory(Path root, StorageEngine engine, boolean keepsReplacedStores)
      throws IOException {
    this.keepsReplacedStores = keepsReplacedStores;
    this.root = root;
    this.engine = engine;
    temporary = Files.createDirectories(root.resolve(TEMPORARY_DIRECTORY));
  }

  /**
   * Deletes the temporary files that an earlier process left among the stores in {@code root}, and
   * its partial copies if the disk is nearly full.
   */
  public static void deleteTemporaryFiles(Path root) throws IOException {
    deleteRecursively(root.resolve(TEMPORARY_DIRECTORY));
    if (Files.exists(root) && isDiskNearlyFull(root)) {
      for (Path path : listFiles(root)) {
        if (path.getFileName().toString().startsWith(PARTIAL_PREFIX)) {
          deleteRecursively(path);
        }
      }
    }
  }

  public PartialCopy getPartialCopy(int storeId) {
    return new PartialCopy(root.resolve(PARTIAL_PREFIX + Replica.formatName(storeId)));
  }

  /** Returns a view in which {@link #installStore} moves the replaced store to {@code foreign}. */
  StoreDirectory withReplacedStoresKept() throws IOException {
    return new StoreDirectory(root, engine, true);
  }

  public boolean contains(int storeId) {
    return Files.exists(getPath(storeId));
  }

  public Store openStore(int storeId) {
    Path path = getPath(storeId);
    return storeId == Replica.CATALOG_ID ? engine.openCatalogStore(path) : engine.openStore(path);
  }

  Store openOrCreate(int storeId) throws IOException {
    if (!contains(storeId)) {
      Path created = newTemporaryPath();
      engine.createStore(created).close();
      Files.move(created, getPath(storeId), StandardCopyOption.ATOMIC_MOVE);
      syncPath(root);
    }
    return openStore(storeId);
  }

  /** Returns an unused path on the stores' file system. */
  public Path newTemporaryPath() {
    return temporary.resolve(UUID.randomUUID().toString());
  }

  /** Syncs and verifies the checkpoint in {@code source}, then replaces the store with it. */
  public void installStore(int storeId, Path source) throws IOException {
    for (Path file : listFiles(source)) {
      syncPath(file);
    }
    syncPath(source);
    try (Store store = engine.openStore(source)) {
      store.verifyChecksums();
    }
    if (keepsReplacedStores && contains(storeId)) {
      Files.move(
          getPath(storeId),
          DurableFiles.findUnusedPath(root.resolve("foreign"), Replica.formatName(storeId)));
    }
    deleteStore(storeId);
    Files.move(source, getPath(storeId), StandardCopyOption.ATOMIC_MOVE);
    syncPath(root);
  }

  void deleteStore(int storeId) throws IOException {
    if (contains(storeId)) {
      Path deleted = newTemporaryPath();
      Files.move(getPath(storeId), deleted, StandardCopyOption.ATOMIC_MOVE);
      deleteRecursively(deleted);
    }
  }

  /** Takes a diverged store out of use for good, and keeps the latest one for diagnosis. */
  void quarantineStore(int storeId) throws IOException {
    Path quarantined = root.resolve("diverged");
    deleteRecursively(quarantined);
    Files.move(getPath(storeId), quarantined, StandardCopyOption.ATOMIC_MOVE);
    syncPath(root);
  }

  ServedDigests readServedDigests() {
    return new ServedDigests(root);
  }

  public boolean isDiskNearlyFull() throws IOException {
    return isDiskNearlyFull(root);
  }

  private static boolean isDiskNearlyFull(Path root) throws IOException {
    return Files.getFileStore(root).getUsableSpace() < DiskReserve.RESERVED_BYTES;
  }

  private Path getPath(int storeId) {
    return root.resolve(Replica.formatName(storeId));
  }

  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }

  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
