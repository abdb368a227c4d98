package com.cireda.ledger.server.archive;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.server.archive.wire.AccessChange;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.backup.BackupFiles;
import com.cireda.ledger.server.backup.BackupManifest;
import com.cireda.ledger.server.cluster.LogWriter;
import com.cireda.ledger.server.replica.BackupReplay;
import com.cireda.ledger.server.replica.DataDirectory;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.scheduling.PreemptibleThreads;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replays a part of an archive, or later access changes, into a backup, without a running cluster.
 */
public final class ArchiveRestore {
  private static final long MEMORY_BUDGET_BYTES = 1L << 30;

  private ArchiveRestore() {}

  /**
   * What {@link #writeBackup} could not read.
   *
   * @param warnings one for each checkpoint that it skipped, and for missing access changes
   * @param accessChangeTime the backup has every access change through this system time
   */
  public record Result(List<String> warnings, long accessChangeTime) {}

  /** Fills the empty {@code directory}. The backup also has the plan's later access changes. */
  @CanIgnoreReturnValue
  public static Result writeBackup(
      Archive archive, RestorePlan latestPlan, boolean keepsTokens, Path directory)
      throws IOException, InterruptedException {
    try (StorageEngine engine =
        openEngine(latestPlan.checkpoint().getPartitionCount(), directory)) {
      RestorePlan.Download download =
          latestPlan.downloadFiles(archive, directory, /* keepsTables= */ true);
      RestorePlan plan = download.plan();
      ArchiveCheckpoint checkpoint = plan.checkpoint();
      var state =
          new LogState(
              checkpoint.getIndex(),
              checkpoint.getSystemTime(),
              checkpoint.getClockOffsetMicros(),
              checkpoint.getRegistersMap());
      var warnings = new ArrayList<>(download.warnings());
      if (plan.gapEndTime() != 0) {
        warnings.add(
            "the archive has a gap between that time and %s, and lacks its revocations"
                .formatted(Transactions.formatTime(plan.gapEndTime())));
      }
      List<AccessChange> accessChanges = List.of();
      long accessChangeTime = plan.systemTime();
      try {
        accessChanges =
            AccessChanges.selectChanges(
                listAccessChanges(archive, plan, engine, directory), keepsTokens);
        if (plan.gapEndTime() == 0) {
          accessChangeTime = plan.head().getLastSystemTime();
        }
      } catch (DamagedObjectException e) {
        warnings.add(plan.describeMissingAccess(e));
      }
      var tail =
          new ArchiveTail(
              new Position(0, 0),
              state,
              plan.segmentNames().stream()
                  .<ArchiveTail.SegmentReader>map(
                      name -> () -> archive.readSegment(name).getEntriesList())
                  .toList(),
              plan.systemTime(),
              accessChanges);
      replayTail(
          new BackupManifest(
              checkpoint.getClusterId(),
              plan.historyId(),
              checkpoint.getPartitionCount(),
              state,
              plan.systemTime(),
              null,
              Map.of(),
              null),
          tail,
          plan.decodeLatestTopology(),
          engine,
          directory);
      return new Result(warnings, accessChangeTime);
    }
  }

  /**
   * Fills the empty {@code directory} with a copy of {@code backup} that also has {@code changes}.
   */
  public static void appendChanges(Path backup, List<AccessChange> changes, Path directory)
      throws IOException, InterruptedException {
    BackupManifest manifest = BackupFiles.verifyBackup(backup);
    for (int storeId = Replica.CATALOG_ID; storeId < manifest.partitionCount(); storeId++) {
      BackupFiles.copyStore(backup, storeId, directory.resolve(Replica.formatName(storeId)));
    }
    LogState state = manifest.logState();
    var end = new Position(state.index(), state.systemTimeMicros());
    try (StorageEngine engine = openEngine(manifest.partitionCount(), directory)) {
      replayTail(
          new BackupManifest(
              manifest.clusterId(),
              manifest.historyId(),
              manifest.partitionCount(),
              state,
              end.systemTime(),
              null,
              Map.of(),
              null),
          new ArchiveTail(end, state, List.of(), end.systemTime(), changes),
          Topology.NONE,
          engine,
          directory);
    }
  }

  private static StorageEngine openEngine(int partitionCount, Path directory) throws IOException {
    return new StorageEngine(
        MEMORY_BUDGET_BYTES,
        partitionCount,
        PreemptibleThreads::lowerPriority,
        directory.resolve(DataDirectory.LIBRARY_DIRECTORY));
  }

  /** Writes {@code start} as the manifest, with the log's state at the end of {@code tail}. */
  private static void replayTail(
      BackupManifest start,
      ArchiveTail tail,
      Topology latestTopology,
      StorageEngine engine,
      Path directory)
      throws IOException, InterruptedException {
    Topology topology;
    try {
      topology =
          BackupReplay.replayOffline(
              tail, latestTopology, new StoreDirectory(directory, engine), start.partitionCount());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    var registers = new HashMap<>(tail.getRegisters());
    registers.put(LogWriter.TOPOLOGY_REGISTER, topology.version());
    var state =
        new LogState(
            tail.getPosition().index(),
            tail.getPosition().systemTime(),
            start.logState().clockOffsetMicros(),
            registers);
    new BackupManifest(
            start.clusterId(),
            start.historyId(),
            start.partitionCount(),
            state,
            start.lostAfter(),
            null,
            Map.of(),
            null)
        .write(directory);
  }

  private static List<AccessChange> listAccessChanges(
      Archive archive, RestorePlan plan, StorageEngine engine, Path directory)
      throws IOException, InterruptedException {
    RestorePlan.LaterAccess access = plan.readLaterAccess(archive);
    var changes = new ArrayList<>(AccessChanges.encodeChanges(access.changesByTime()));
    ArchiveCheckpoint later = access.checkpointAfterGap();
    if (later != null) {
      Path laterDirectory = Files.createTempDirectory(directory, "later-");
      var _ =
          CheckpointDownload.downloadFiles(
              archive,
              later.getFilesList().stream()
                  .filter(file -> file.getStoreId() == Replica.CATALOG_ID)
                  .toList(),
              laterDirectory,
              /* keepsTables= */ true);
      try (Store catalog =
          new StoreDirectory(laterDirectory, engine).openStore(Replica.CATALOG_ID)) {
        changes.addAll(
            AccessChanges.readStoredChanges(
                catalog, plan.systemTime(), catalog.getState().position().systemTime()));
      }
      StoreDirectory.deleteRecursively(laterDirectory);
    }
    return changes.stream()
        .distinct()
        .sorted(Comparator.comparingLong(AccessChange::getSystemTime))
        .toList();
  }
}
