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

/** Copies the files of every store that a generation lacks, from the nodes that serve them. */
final class CheckpointUploader {
  private static final int PART_BYTES = 8 << 20;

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

  ArchiveCheckpoint uploadCheckpoint(int generation)
      throws IOException, InterruptedException, LogTruncatedException {
    var checkpoint =
        ArchiveCheckpoint.newBuilder()
            .setClusterId(config.clusterId())
            .setPartitionCount(config.partitionCount())
            .setGeneration(generation)
            .setMinIndex(Long.MAX_VALUE);
    for (int storeId = Replica.CATALOG_ID; storeId < config.partitionCount(); storeId++) {
      try (RemoteCheckpoints.Checkpoint store = checkpoints.openCheckpoint(storeId)) {
        checkpoint.setMinIndex(
            Math.min(checkpoint.getMinIndex(), store.getListing().getMinIndex()));
        for (Map.Entry<String, Long> file : store.getListing().getFileSizesMap().entrySet()) {
          checkpoint
              .addFilesBuilder()
              .setStoreId(storeId)
              .setName(file.getKey())
              .addAllPartNames(uploadFile(generation, store, file.getKey(), file.getValue()));
        }
      }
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
