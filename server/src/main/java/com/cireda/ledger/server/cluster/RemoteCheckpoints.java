package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.CheckpointListing;
import com.cireda.ledger.server.transport.wire.ChunkRequest;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reads parts of the checkpoints of any node's stores, within the background budget. */
public final class RemoteCheckpoints implements CheckpointReader {
  /** Load slows any other copy ten times. */
  private static final int MAX_URGENT_SLOWDOWN = 3;

  /** A sixth of the idle timeout of {@link CheckpointServer}. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  private final LocalReplicas replicas;
  private final PeerTransport transport;
  private final Reports reports;
  private final BackgroundBudget budget;
  private final CopyPacer pacer;

  public RemoteCheckpoints(
      NodeConfig config,
      LocalReplicas replicas,
      PeerTransport transport,
      Reports reports,
      BackgroundBudget budget) {
    this.replicas = replicas;
    this.transport = transport;
    this.reports = reports;
    this.budget = budget;
    pacer = new CopyPacer((long) config.copyMiBPerSecond() << 20, System.nanoTime());
  }

  @Override
  public List<NodeAddress> listSources(int storeId) {
    return replicas.getTopology().members().reversed().stream()
        .filter(member -> reports.isServing(member.id(), storeId))
        .map(Topology.Member::address)
        .toList();
  }

  @Override
  public Checkpoint openCheckpoint(NodeAddress source, int storeId, boolean isUrgent)
      throws IOException, InterruptedException {
    return new RemoteCheckpoint(
        source,
        transport.callBulk(
            source,
            PeerRequest.newBuilder().setOpenCheckpointStoreId(storeId),
            CheckpointListing::parseFrom),
        isUrgent);
  }

  private final class RemoteCheckpoint implements Checkpoint {
    private final NodeAddress source;
    private final CheckpointListing listing;
    private final boolean isUrgent;
    private final Thread keepAlive;

    private RemoteCheckpoint(NodeAddress source, CheckpointListing listing, boolean isUrgent) {
      this.isUrgent = isUrgent;
      this.source = source;
      this.listing = listing;
      keepAlive = Thread.ofVirtual().name("checkpoint-keep-alive").start(this::sendKeepAlives);
    }

    /** Reads no bytes, at the end of a file. */
    private void sendKeepAlives() {
      Map.Entry<String, Long> file = listing.getFileSizesMap().entrySet().iterator().next();
      var request =
          ChunkRequest.newBuilder()
              .setCheckpointId(listing.getCheckpointId())
              .setFileName(file.getKey())
              .setOffset(file.getValue());
      try {
        while (true) {
          Thread.sleep(KEEP_ALIVE_INTERVAL);
          var _ =
              transport.sendRequest(
                  source, PeerRequest.newBuilder().setReadChunk(request), reply -> reply);
        }
      } catch (InterruptedException _) {
        // The checkpoint is closed.
      }
    }

    @Override
    public CheckpointListing getListing() {
      return listing;
    }

    @Override
    public byte[] readRange(String fileName, long start, long end)
        throws IOException, InterruptedException {
      var range = ByteBuffer.allocate(Math.toIntExact(end - start));
      var request =
          ChunkRequest.newBuilder()
              .setCheckpointId(listing.getCheckpointId())
              .setFileName(fileName);
      while (range.hasRemaining()) {
        long startNanos = System.nanoTime();
        byte[] chunk =
            transport.callBulk(
                source,
                PeerRequest.newBuilder().setReadChunk(request.setOffset(start + range.position())),
                reply -> reply);
        if (chunk.length == 0) {
          throw new IOException(fileName + " ends before offset " + end);
        }
        range.put(chunk, 0, Math.min(chunk.length, range.remaining()));
        long endNanos =
            pacer.reserveTransfer(
                source.id(),
                chunk.length,
                startNanos,
                nanos ->
                    Math.min(
                        budget.scaleDuration(nanos, reports.getLast(source.id())),
                        isUrgent ? MAX_URGENT_SLOWDOWN * nanos : Long.MAX_VALUE));
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      }
      return range.array();
    }

    @Override
    public void close() {
      keepAlive.interrupt();
      // If this is lost, the node closes the checkpoint after its idle timeout.
      var _ =
          transport.sendRequest(
              source,
              PeerRequest.newBuilder().setCloseCheckpointId(listing.getCheckpointId()),
              reply -> reply);
    }
  }
}
