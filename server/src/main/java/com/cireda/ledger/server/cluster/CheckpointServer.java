package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.transport.wire.CheckpointListing;
import com.cireda.ledger.server.transport.wire.ChunkRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Creates checkpoints of this node's replicas and serves their files to other nodes. */
public final class CheckpointServer {
  static final int CHUNK_BYTES = 1 << 20;

  /** An abandoned checkpoint keeps files on disk that compaction has replaced. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private record OpenCheckpoint(Path directory, CheckpointListing listing, long lastUseNanos) {}

  private final LocalReplicas replicas;
  private final StoreDirectory directory;
  private final Map<String, OpenCheckpoint> checkpoints = new ConcurrentHashMap<>();

  public CheckpointServer(LocalReplicas replicas, StoreDirectory directory) {
    this.replicas = replicas;
    this.directory = directory;
  }

  CheckpointListing openCheckpoint(int storeId) throws IOException {
    Replica replica =
        storeId == Replica.CATALOG_ID ? replicas.getCatalog() : replicas.findPartition(storeId);
    if (replica == null || !replica.isServing()) {
      throw new IOException(Replica.formatName(storeId) + " is not serving here");
    }
    Path path = directory.newTemporaryPath();
    replica.saveProgress();
    long minIndex = replica.getStore().getState().position().index();
    replica.getStore().createCheckpoint(path);
    var listing =
        CheckpointListing.newBuilder()
            .setMinIndex(minIndex)
            .setCheckpointId(path.getFileName().toString());
    for (Path file : StoreDirectory.listFiles(path)) {
      listing.putFileSizes(file.getFileName().toString(), Files.size(file));
    }
    checkpoints.put(
        listing.getCheckpointId(), new OpenCheckpoint(path, listing.build(), System.nanoTime()));
    return listing.build();
  }

  byte[] readChunk(ChunkRequest request) throws IOException {
    OpenCheckpoint checkpoint =
        checkpoints.computeIfPresent(
            request.getCheckpointId(),
            (_, open) -> new OpenCheckpoint(open.directory(), open.listing(), System.nanoTime()));
    if (checkpoint == null || !checkpoint.listing().containsFileSizes(request.getFileName())) {
      throw new IOException("no open checkpoint has file " + request.getFileName());
    }
    try (InputStream input =
        Files.newInputStream(checkpoint.directory().resolve(request.getFileName()))) {
      input.skipNBytes(request.getOffset());
      return input.readNBytes(CHUNK_BYTES);
    }
  }

  void closeCheckpoint(String checkpointId) throws IOException {
    OpenCheckpoint checkpoint = checkpoints.remove(checkpointId);
    if (checkpoint != null) {
      StoreDirectory.deleteRecursively(checkpoint.directory());
    }
  }

  public void closeIdleCheckpoints() throws IOException {
    for (OpenCheckpoint checkpoint : checkpoints.values()) {
      if (System.nanoTime() - checkpoint.lastUseNanos() > IDLE_TIMEOUT.toNanos()) {
        closeCheckpoint(checkpoint.listing().getCheckpointId());
      }
    }
  }
}
