package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.CheckpointSource;
import com.cireda.ledger.server.replica.DiskReserve;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.PartialCopy;
import com.cireda.ledger.server.replica.Replica;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.topology.Topology.Member;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.CheckpointListing;
import com.cireda.ledger.server.transport.wire.ChunkRequest;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a store from a node that serves it, at a rate that falls as the load of the cluster or of
 * that node rises.
 */
public final class CheckpointFetcher implements CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetcher.class);

  private static final int MAX_CHUNKS_IN_FLIGHT = 12;

  private final NodeConfig config;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final PeerTransport transport;
  private final Reports reports;
  private final BackgroundBudget budget;
  private final DiskReserve disks;
  private final CopyPacer pacer;

  public CheckpointFetcher(
      NodeConfig config,
      ReplicatedLog log,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports,
      BackgroundBudget budget,
      DiskReserve disks) {
    this.disks = disks;
    this.config = config;
    this.log = log;
    this.replicas = replicas;
    this.transport = transport;
    this.reports = reports;
    this.budget = budget;
    pacer = new CopyPacer((long) config.copyMiBPerSecond() << 20, System.nanoTime());
  }

  @Override
  public boolean isAvailable(int storeId) {
    return listSources(storeId).stream().anyMatch(source -> !source.equals(config.node()));
  }

  @Override
  public void copyCheckpoint(int storeId, StoreDirectory target)
      throws IOException, InterruptedException {
    var failures = new ArrayList<String>();
    PartialCopy partial = target.getPartialCopy(storeId);
    var sources = new ArrayList<>(listSources(storeId));
    sources.sort(Comparator.comparing(source -> !partial.isFrom(source.id())));
    for (NodeAddress source : sources) {
      try {
        long startNanos = System.nanoTime();
        long byteCount = copyFromSource(source, storeId, target);
        LOG.info(
            "Copied {} from {}: {} bytes in {} ms",
            Replica.formatName(storeId),
            source.id(),
            byteCount,
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        return;
      } catch (IOException | StoreException e) {
        failures.add(source.id() + ": " + e.getMessage());
        if (target.isDiskNearlyFull() || !disks.listProblems().isEmpty()) {
          partial.deleteFiles();
        }
      }
    }
    throw new IOException("no node provided " + Replica.formatName(storeId) + " " + failures);
  }

  private List<NodeAddress> listSources(int storeId) {
    Topology topology = replicas.getTopology();
    var sources = new LinkedHashSet<NodeAddress>();
    for (Member member : topology.members()) {
      if (reports.isServing(member.id(), storeId)) {
        sources.add(member.address());
      }
    }
    // Without a current catalog this node has no current topology, and so may have no reports.
    if (storeId == Replica.CATALOG_ID && sources.isEmpty()) {
      sources.addAll(config.initialNodes());
      topology.members().forEach(member -> sources.add(member.address()));
    }
    var shuffled = new ArrayList<>(sources);
    Collections.shuffle(shuffled);
    // Every write waits for the leader, while a read can avoid any other node.
    String leaderId = log.getStatus().leaderId();
    shuffled.sort(
        Comparator.comparing((NodeAddress source) -> !source.zone().equals(config.node().zone()))
            .thenComparingLong(source -> log.getMonitor().getDistanceRank(source.id()))
            .thenComparing(source -> source.id().equals(leaderId)));
    return shuffled;
  }

  /**
   * Returns the bytes that the last attempt transferred. An attempt that made progress is resumed.
   */
  private long copyFromSource(NodeAddress source, int storeId, StoreDirectory target)
      throws IOException, InterruptedException {
    PartialCopy partial = target.getPartialCopy(storeId);
    while (true) {
      long keptBytes = partial.countTableBytes(source.id());
      try {
        return installCheckpoint(source, storeId, target);
      } catch (IOException e) {
        if (partial.countTableBytes(source.id()) <= keptBytes) {
          throw e;
        }
      }
    }
  }

  private long installCheckpoint(NodeAddress source, int storeId, StoreDirectory target)
      throws IOException, InterruptedException {
    CheckpointListing listing =
        transport.callBulk(
            source,
            PeerRequest.newBuilder().setOpenCheckpointStoreId(storeId),
            CheckpointListing::parseFrom);
    PartialCopy partial = target.getPartialCopy(storeId);
    Path directory = partial.prepareDirectory(source.id(), listing.getFileSizesMap());
    var chunks =
        new ChunkPipeline(source, listing.getCheckpointId(), disks.createCopyGuard(directory));
    var sizesByPath = new LinkedHashMap<Path, Long>();
    for (Map.Entry<String, Long> file : listing.getFileSizesMap().entrySet()) {
      Path path = directory.resolve(Path.of(file.getKey()).getFileName());
      sizesByPath.put(path, file.getValue());
      chunks.addRange(file.getKey(), Files.exists(path) ? Files.size(path) : 0, file.getValue());
    }
    long byteCount = 0;
    try {
      for (Map.Entry<Path, Long> file : sizesByPath.entrySet()) {
        byteCount += downloadFile(source, chunks, file.getValue(), file.getKey());
      }
    } finally {
      // If this is lost, the source closes the checkpoint after its idle timeout.
      var _ =
          transport.sendRequest(
              source,
              PeerRequest.newBuilder().setCloseCheckpointId(listing.getCheckpointId()),
              reply -> reply);
    }
    try {
      target.installStore(storeId, directory);
    } finally {
      partial.deleteFiles();
    }
    return byteCount;
  }

  /** Returns the number of bytes that {@code path} lacked. */
  private long downloadFile(NodeAddress source, ChunkPipeline chunks, long size, Path path)
      throws IOException, InterruptedException {
    // Syncing each chunk avoids a burst of dirty pages, which would delay the log's fsync.
    try (var output =
        Files.newOutputStream(
            path, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC)) {
      long keptBytes = Files.size(path);
      for (long offset = keptBytes; offset < size; ) {
        long startNanos = System.nanoTime();
        byte[] chunk = chunks.receiveChunk();
        if (chunk.length != Math.min(CheckpointServer.CHUNK_BYTES, size - offset)) {
          throw new IOException(
              "%s ends at %d of %d".formatted(path.getFileName(), offset + chunk.length, size));
        }
        output.write(chunk);
        offset += chunk.length;
        long endNanos =
            pacer.reserveTransfer(
                source.id(),
                chunk.length,
                startNanos,
                nanos -> budget.scaleDuration(nanos, reports.getLast(source.id())));
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      }
      return size - keptBytes;
    }
  }

  /** Requests a checkpoint's chunks in order, as far ahead as the round trip requires. */
  private final class ChunkPipeline {
    private final NodeAddress source;
    private final ChunkRequest.Builder request;
    private final Queue<ChunkRequest> unsent = new ArrayDeque<>();
    private final Queue<CompletableFuture<byte[]>> inFlight = new ArrayDeque<>();
    private final DiskReserve.CopyGuard guard;
    private long missingBytes;

    ChunkPipeline(NodeAddress source, String checkpointId, DiskReserve.CopyGuard guard) {
      this.guard = guard;
      this.source = source;
      request = ChunkRequest.newBuilder().setCheckpointId(checkpointId);
    }

    void addRange(String fileName, long startOffset, long endOffset) {
      missingBytes += endOffset - startOffset;
      for (long offset = startOffset; offset < endOffset; offset += CheckpointServer.CHUNK_BYTES) {
        unsent.add(request.setFileName(fileName).setOffset(offset).build());
      }
    }

    byte[] receiveChunk() throws IOException, InterruptedException {
      guard.requireSpace(missingBytes);
      // Twice the bandwidth-delay product, at the rate that the load allows now.
      long chunkNanos =
          budget.scaleDuration(
              TimeUnit.SECONDS.toNanos(CheckpointServer.CHUNK_BYTES)
                  / ((long) config.copyMiBPerSecond() << 20),
              reports.getLast(source.id()));
      long limit =
          Math.min(
              MAX_CHUNKS_IN_FLIGHT,
              2 + 2 * log.getMonitor().getDistanceNanos(source.id()) / Math.max(1, chunkNanos));
      while (inFlight.size() < limit && !unsent.isEmpty()) {
        inFlight.add(
            transport.sendBulkRequest(
                source, PeerRequest.newBuilder().setReadChunk(unsent.remove()), reply -> reply));
      }
      try {
        byte[] chunk = inFlight.remove().get();
        missingBytes -= chunk.length;
        return chunk;
      } catch (ExecutionException e) {
        throw new IOException(String.valueOf(e.getCause()), e);
      }
    }
  }
}
