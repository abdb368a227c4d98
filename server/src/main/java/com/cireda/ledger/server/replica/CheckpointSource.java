package com.cireda.ledger.server.replica;

import java.io.IOException;

/** Copies stores from other replicas. */
public interface CheckpointSource {
  /** Whether a node is known or likely to serve the store. */
  boolean isAvailable(int storeId);

  /** Installs a recent checkpoint of the store in {@code target}, replacing the store there. */
  void copyCheckpoint(int storeId, StoreDirectory target) throws IOException, InterruptedException;
}
