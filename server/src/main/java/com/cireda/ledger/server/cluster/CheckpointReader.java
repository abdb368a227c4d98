package com.cireda.ledger.server.cluster;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.transport.wire.CheckpointListing;
import java.io.IOException;
import java.util.List;

/** Reads parts of the checkpoints of any node's stores. Thread-safe. */
public interface CheckpointReader {
  /** Lists the nodes that serve a store, in a stable order, because each has other files. */
  List<NodeAddress> listSources(int storeId);

  Checkpoint openCheckpoint(NodeAddress source, int storeId, boolean isUrgent)
      throws IOException, InterruptedException;

  /** A checkpoint that its node keeps until it is closed, however long its reader pauses. */
  interface Checkpoint extends AutoCloseable {
    CheckpointListing getListing();

    byte[] readRange(String fileName, long start, long end)
        throws IOException, InterruptedException;

    @Override
    void close();
  }
}
