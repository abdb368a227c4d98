package com.cireda.ledger.server.sync;

import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.SyncRowSink;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.server.transport.wire.SyncRowBatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Hands rows to this node's gateway and to the others, a batch at a time. Thread-safe. */
public final class SyncRowPublisher implements SyncRowSink {
  /** The gateway reads larger rows, for which it can then wait for memory. */
  private static final int MAX_PUSHED_BYTES = 512 << 10;

  private final String nodeId;
  private final SyncRowCollector collector;
  private final LocalReplicas replicas;
  private final PeerTransport transport;
  private Map<String, SyncRowBatch.Builder> batchesByGateway = new HashMap<>();

  public SyncRowPublisher(
      String nodeId, SyncRowCollector collector, LocalReplicas replicas, PeerTransport transport) {
    this.nodeId = nodeId;
    this.collector = collector;
    this.replicas = replicas;
    this.transport = transport;
  }

  @Override
  public void addRows(
      String gatewayId, long index, int partition, List<byte[]> rows, Supplier<byte[]> recentRows) {
    long byteCount = 0;
    for (byte[] row : rows) {
      byteCount += row.length;
    }
    if (byteCount > MAX_PUSHED_BYTES) {
      return;
    }
    if (gatewayId.equals(nodeId)) {
      collector.addRows(index, partition, rows, ByteString.EMPTY);
      return;
    }
    var item =
        SyncRowBatch.Item.newBuilder()
            .setIndex(index)
            .setPartition(partition)
            .setRecentRows(UnsafeByteOperations.unsafeWrap(recentRows.get()));
    rows.forEach(row -> item.addRows(UnsafeByteOperations.unsafeWrap(row)));
    synchronized (this) {
      batchesByGateway.computeIfAbsent(gatewayId, _ -> SyncRowBatch.newBuilder()).addItems(item);
    }
  }

  @Override
  public void flushRows() {
    collector.completeReadySyncs();
    Map<String, SyncRowBatch.Builder> batches;
    synchronized (this) {
      if (batchesByGateway.isEmpty()) {
        return;
      }
      batches = batchesByGateway;
      batchesByGateway = new HashMap<>();
    }
    // A gateway reads the rows that do not arrive.
    batches.forEach((gatewayId, batch) ->
        replicas
            .getTopology()
            .findMember(gatewayId)
            .ifPresent(gateway ->
                transport.sendMessage(
                    gateway.address(),
                    PeerRequest.newBuilder().setSyncRows(batch.setNodeId(nodeId)))));
  }
}
