package com.cireda.ledger.server.archive;

import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.archive.wire.ArchiveCheckpoint;
import com.cireda.ledger.server.cluster.CheckpointReader;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.store.CheckpointFiles;
import com.cireda.ledger.store.StoreException;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of every store that a generation lacks, from the nodes that serve them. A file
 * is checked on this node's disk before its upload.
 */
final class CheckpointUploader {
  private static final int PART_BYTES = 8 << 20;
  private static final int UPLOAD_THREAD_COUNT = 4;

  /**
   * The end of a table file has its properties, which include the id of the RocksDB session that
   * wrote it.
   */
  private static final int IDENTIFYING_BYTES = 16 << 10;

  /** Separates the parts of checked files from those that release 0.4.0 uploaded unchecked. */
  private static final String FILE_ID_SALT = "verified";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointUploader.class);

  /** A replica's file cannot be read or is damaged, so another replica may succeed. */
  private static final class ReplicaException extends IOException {
    private static final long serialVersionUID = 1;

    ReplicaException(String fileName, Exception cause) {
      super(fileName + ": " + cause.getMessage(), cause);
    }
  }

  private final Archive archive;
  private final NodeConfig config;
  private final ReplicatedLog log;
  private final CheckpointReader checkpoints;
  private final StoreDirectory stores;
  private final DiskReserve.CopyGuard copyGuard;

  CheckpointUploader(
      Archive archive,
      NodeConfig config,
      ReplicatedLog log,
      CheckpointReader checkpoints,
      StoreDirectory stores,
      DiskReserve.CopyGuard copyGuard) {
    this.copyGuard = copyGuard;
    this.stores = stores;
    this.archive = archive;
    this.config = config;
    this.log = log;
    this.checkpoints = checkpoints;
  }

  /**
   * {@code isUrgent} if the archive cannot restore the present without it. A damaged part may be
   * the cause, so it then reads the parts that it reuses.
   */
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
    for (String partName : RestorePlan.listPartNames(checkpoint)) {
      if (!archive.hasObject(partName)) {
        throw new IOException("its object " + partName + " was removed during the upload");
      }
    }
  }

  /** Returns the files and the index of one store. */
  private ArchiveCheckpoint uploadStore(int generation, int storeId, boolean isUrgent)
      throws IOException, InterruptedException {
    var failure = new IOException("no node serves " + Replica.formatName(storeId));
    for (NodeAddress source : checkpoints.listSources(storeId)) {
      Path directory = Files.createDirectory(stores.newTemporaryPath());
      try (CheckpointReader.Checkpoint store =
          checkpoints.openCheckpoint(source, storeId, isUrgent)) {
        return new StoreUpload(store, directory, generation, isUrgent).uploadFiles(storeId);
      } catch (ReplicaException e) {
        failure =
            new IOException(
                "%s on %s: %s".formatted(Replica.formatName(storeId), source.id(), e.getMessage()),
                e);
        LOG.warn("Cannot archive {}", failure.getMessage());
      } finally {
        StoreDirectory.deleteRecursively(directory);
      }
    }
    throw failure;
  }

  /** The upload of one replica. {@code directory} holds at most one of its table files. */
  private final class StoreUpload {
    private final CheckpointReader.Checkpoint store;
    private final Path directory;
    private final int generation;
    private final boolean readsReusedParts;

    StoreUpload(
        CheckpointReader.Checkpoint store,
        Path directory,
        int generation,
        boolean readsReusedParts) {
      this.store = store;
      this.directory = directory;
      this.generation = generation;
      this.readsReusedParts = readsReusedParts;
    }

    ArchiveCheckpoint uploadFiles(int storeId) throws IOException, InterruptedException {
      var uploaded = ArchiveCheckpoint.newBuilder().setMinIndex(store.getListing().getMinIndex());
      for (Map.Entry<String, Long> file : store.getListing().getFileSizesMap().entrySet()) {
        uploaded
            .addFilesBuilder()
            .setStoreId(storeId)
            .setName(file.getKey())
            .addAllPartNames(uploadFile(file.getKey(), file.getValue()));
      }
      try {
        CheckpointFiles.verifyManifest(directory);
      } catch (StoreException e) {
        throw new ReplicaException("MANIFEST", e);
      }
      return uploaded.build();
    }

    private List<String> uploadFile(String fileName, long size)
        throws IOException, InterruptedException {
      boolean isTable = CheckpointFiles.isTable(fileName);
      String fileId = isTable ? computeTableId(fileName, size) : UUID.randomUUID().toString();
      var partNames = new ArrayList<String>();
      var missingNames = new HashSet<String>();
      for (long offset = 0; offset < size; offset += PART_BYTES) {
        String name = Archive.formatPartName(generation, fileId, offset);
        partNames.add(name);
        if (!isTable || !(readsReusedParts ? archive.isIntact(name) : archive.hasObject(name))) {
          missingNames.add(name);
        }
      }
      if (!missingNames.isEmpty()) {
        Path file = copyFile(fileName, size);
        try (InputStream input = Files.newInputStream(file)) {
          for (String name : partNames) {
            byte[] part = input.readNBytes(PART_BYTES);
            if (missingNames.contains(name)) {
              archive.writeAndVerify(name, part);
            }
          }
        }
        if (isTable) {
          Files.delete(file);
        }
      }
      return partNames;
    }

    private String computeTableId(String fileName, long size)
        throws IOException, InterruptedException {
      return Hashing.sha256()
          .newHasher()
          .putUnencodedChars(FILE_ID_SALT + fileName)
          .putLong(size)
          .putBytes(readRange(fileName, Math.max(0, size - IDENTIFYING_BYTES), size))
          .hash()
          .toString();
    }

    private Path copyFile(String fileName, long size) throws IOException, InterruptedException {
      Path file = directory.resolve(fileName);
      try (OutputStream output = Files.newOutputStream(file)) {
        for (long offset = 0; offset < size; offset += PART_BYTES) {
          copyGuard.requireSpace(size - offset);
          output.write(readRange(fileName, offset, Math.min(size, offset + PART_BYTES)));
        }
      }
      try {
        if (CheckpointFiles.isTable(fileName)) {
          CheckpointFiles.verifyTable(file);
        }
      } catch (StoreException e) {
        throw new ReplicaException(fileName, e);
      }
      return file;
    }

    private byte[] readRange(String fileName, long start, long end)
        throws ReplicaException, InterruptedException {
      try {
        return store.readRange(fileName, start, end);
      } catch (IOException e) {
        throw new ReplicaException(fileName, e);
      }
    }
  }
}
