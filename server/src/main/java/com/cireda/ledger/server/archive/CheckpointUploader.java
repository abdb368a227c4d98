package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.cluster.RemoteCheckpoints;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.Replica;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** Copies the files of every store that a generation lacks, from the nodes that serve them. */
final class CheckpointUploader {
  private static final int PART_BYTES = 8 << 20;
  private static final int UPLOAD_THREAD_COUNT = 4;

  /**
   * The end of a table file has its properties, which include the id of the RocksDB session that
   * wrote it.
   */
  private static final int IDENTIFYING_BYTES = 16 << 10;

  private final Archive archive;
  private final NodeConfig config;
  private final ReplicatedLog log;
  private final RemoteCheckpoints checkpoints;

  CheckpointUploader(
      Archive archive, NodeConfig config, ReplicatedLog log, RemoteCheckpoints checkpoints) {
    this.archive = archive;
    this.config = config;
    this.log = log;
    this.checkpoints = checkpoints;
  }

  /** {@code isUrgent} if the archive cannot restore the present without it. */
  ArchiveCheckpoint uploadCheckpoint(int generation, boolean isUrgent)
      throws IOException, InterruptedException, LogTruncatedException {
    var checkpoint =
        ArchiveCheckpoint.newBuilder()
            .setClusterId(config.clusterId())
            .setPartitionCount(config.partitionCount())
            .setGeneration(generation)
            .setMinIndex(Long.MAX_VALUE);
    for (ArchiveCheckpoint store :
        ParallelTransfers.runTransfers(
            UPLOAD_THREAD_COUNT,
            IntStream.range(Replica.CATALOG_ID, config.partitionCount())
                .<Callable<ArchiveCheckpoint>>mapToObj(
                    storeId -> () -> uploadStore(generation, storeId, isUrgent))
                .toList())) {
      checkpoint
          .setMinIndex(Math.min(checkpoint.getMinIndex(), store.getMinIndex()))
          .addAllFiles(store.getFilesList());
    }
    LogState state = log.exportState(log.submitBarrier().join().index());
    return checkpoint
        .setIndex(state.index())
        .setSystemTime(state.systemTimeMicros())
        .setClockOffsetMicros(state.clockOffsetMicros())
        .putAllRegisters(state.registers())
        .build();
  }

  void requireParts(ArchiveCheckpoint checkpoint) throws IOException {
    for (ArchiveCheckpoint.StoreFile file : checkpoint.getFilesList()) {
      for (String partName : file.getPartNamesList()) {
        if (!archive.hasObject(partName)) {
          throw new IOException("its object " + partName + " was removed during the upload");
        }
      }
    }
  }

  /** Returns the files and the index of one store. */
  private ArchiveCheckpoint uploadStore(int generation, int storeId, boolean isUrgent)
      throws IOException, InterruptedException {
    try (RemoteCheckpoints.Checkpoint store = checkpoints.openCheckpoint(storeId, isUrgent)) {
      var uploaded = ArchiveCheckpoint.newBuilder().setMinIndex(store.getListing().getMinIndex());
      for (Map.Entry<String, Long> file : store.getListing().getFileSizesMap().entrySet()) {
        uploaded
            .addFilesBuilder()
            .setStoreId(storeId)
            .setName(file.getKey())
            .addAllPartNames(uploadFile(generation, store, file.getKey(), file.getValue()));
      }
      return uploaded.build();
    }
  }

  private List<String> uploadFile(
      int generation, RemoteCheckpoints.Checkpoint store, String fileName, long size)
      throws IOException, InterruptedException {
    // Reading also keeps the checkpoint open while the archive already has its files.
    byte[] end = store.readRange(fileName, Math.max(0, size - IDENTIFYING_BYTES), size);
    String fileId =
        fileName.endsWith(".sst")
            ? Hashing.sha256()
                .newHasher()
                .putUnencodedChars(fileName)
                .putLong(size)
                .putBytes(end)
                .hash()
                .toString()
            : UUID.randomUUID().toString();
    var partNames = new ArrayList<String>();
    for (long offset = 0; offset < size; offset += PART_BYTES) {
      partNames.add(Archive.formatPartName(generation, fileId, offset));
      if (!archive.hasObject(partNames.getLast())) {
        archive.writeObject(
            partNames.getLast(),
            store.readRange(fileName, offset, Math.min(size, offset + PART_BYTES)));
      }
    }
    return partNames;
  }
}
