package com.cireda.ledger.server.archive;

import com.cireda.ledger.core.catalog.Credentials;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.replica.BackupReplay;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** Turns a part of an archive into a backup, without a running cluster. */
public final class ArchiveRestore {
  private static final int DOWNLOAD_THREAD_COUNT = 8;
  private static final long MEMORY_BUDGET_BYTES = 1L << 30;

  private ArchiveRestore() {}

  /**
   * Fills the empty {@code directory}. With {@code keepsTokens}, the backup also has the plan's
   * later access changes.
   */
  public static void writeBackup(
      Archive archive, RestorePlan plan, boolean keepsTokens, Path directory)
      throws IOException, InterruptedException {
    ArchiveCheckpoint checkpoint = plan.checkpoint();
    downloadFiles(archive, checkpoint.getFilesList(), directory);
    int partitionCount = checkpoint.getPartitionCount();
    ArchiveTail tail;
    Topology topology;
    try (var engine =
        new StorageEngine(
            MEMORY_BUDGET_BYTES,
            partitionCount,
            PreemptibleThreads::lowerPriority,
            directory.resolve(DataDirectory.LIBRARY_DIRECTORY))) {
      tail =
          new ArchiveTail(
              archive,
              plan,
              keepsTokens ? listAccessChanges(archive, plan, engine, directory) : List.of());
      topology =
          BackupReplay.replayOffline(
              tail, plan.latestTopology(), new StoreDirectory(directory, engine), partitionCount);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    var registers = new HashMap<>(tail.getRegisters());
    registers.put(LogWriter.TOPOLOGY_REGISTER, topology.version());
    var state =
        new LogState(
            tail.getPosition().index(),
            tail.getPosition().systemTime(),
            checkpoint.getClockOffsetMicros(),
            registers);
    new BackupManifest(
            checkpoint.getClusterId(),
            plan.historyId(),
            partitionCount,
            state,
            plan.systemTime(),
            Map.of(),
            null)
        .write(directory);
  }

  private static List<CatalogChange> listAccessChanges(
      Archive archive, RestorePlan plan, StorageEngine engine, Path directory)
      throws IOException, InterruptedException {
    var changesByTime = new TreeMap<Long, CatalogChange>();
    ArchiveCheckpoint later = plan.checkpointAfterGap();
    if (later != null) {
      Path laterDirectory = Files.createTempDirectory(directory, "later-");
      downloadFiles(
          archive,
          later.getFilesList().stream()
              .filter(file -> file.getStoreId() == Replica.CATALOG_ID)
              .toList(),
          laterDirectory);
      try (Store catalog =
          new StoreDirectory(laterDirectory, engine).openStore(Replica.CATALOG_ID)) {
        changesByTime.putAll(Credentials.readChangesAfter(catalog, plan.systemTime()));
      }
      StoreDirectory.deleteRecursively(laterDirectory);
    }
    changesByTime.putAll(plan.laterAccessChanges());
    return List.copyOf(changesByTime.values());
  }

  private static void downloadFiles(
      Archive archive, List<ArchiveCheckpoint.StoreFile> files, Path directory)
      throws IOException, InterruptedException {
    var _ =
        ParallelTransfers.runTransfers(
            DOWNLOAD_THREAD_COUNT,
            files.stream()
                .<Callable<Path>>map(file -> () -> downloadFile(archive, file, directory))
                .toList());
  }

  private static Path downloadFile(
      Archive archive, ArchiveCheckpoint.StoreFile file, Path directory) throws IOException {
    Path path =
        Files.createDirectories(directory.resolve(Replica.formatName(file.getStoreId())))
            .resolve(file.getName());
    try (var output = Files.newOutputStream(path)) {
      for (String partName : file.getPartNamesList()) {
        output.write(archive.readObject(partName));
      }
    }
    return path;
  }
}
