package com.cireda.ledger.server.cluster;

import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.CheckpointSource;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a store from a node that serves it, at a rate that falls as the load of the cluster or of
 * that node rises.
 */
public final class CheckpointFetcher implements CheckpointSource {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFetcher.class);

  private final NodeConfig config;
  private final ReplicatedLog log;
  private final LocalReplicas replicas;
  private final PeerTransport transport;
  private final Reports reports;
  private final BackgroundBudget budget;
  private final CopyPacer pacer;

  public CheckpointFetcher(
      NodeConfig config,
      ReplicatedLog log,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports,
      BackgroundBudget budget) {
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
        if (target.isDiskNearlyFull()) {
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
    shuffled.sort(Comparator.comparing(source -> source.id().equals(leaderId)));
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
    long byteCount = 0;
    for (Map.Entry<String, Long> file : listing.getFileSizesMap().entrySet()) {
      var request =
          ChunkRequest.newBuilder()
              .setCheckpointId(listing.getCheckpointId())
              .setFileName(file.getKey());
      Path path = directory.resolve(Path.of(file.getKey()).getFileName());
      byteCount += downloadFile(source, request, file.getValue(), path);
    }
    transport.callBulk(
        source,
        PeerRequest.newBuilder().setCloseCheckpointId(listing.getCheckpointId()),
        reply -> reply);
    try {
      target.installStore(storeId, directory);
    } finally {
      partial.deleteFiles();
    }
    return byteCount;
  }

  /** Returns the number of bytes that {@code path} lacked. */
  private long downloadFile(NodeAddress source, ChunkRequest.Builder request, long size, Path path)
      throws IOException, InterruptedException {
    // Syncing each chunk avoids a burst of dirty pages, which would delay the log's fsync.
    try (var output =
        Files.newOutputStream(
            path, StandardOpenOption.CREATE, StandardOpenOption.APPEND, StandardOpenOption.DSYNC)) {
      long keptBytes = Files.size(path);
      for (long offset = keptBytes; offset < size; ) {
        long startNanos = System.nanoTime();
        byte[] chunk =
            transport.callBulk(
                source,
                PeerRequest.newBuilder().setReadChunk(request.setOffset(offset)),
                reply -> reply);
        if (chunk.length == 0) {
          throw new IOException(request.getFileName() + " ends at " + offset + " of " + size);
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
}
