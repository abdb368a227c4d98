package com.cireda.ledger.server.replica;

import com.cireda.ledger.core.storage.Read;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs reads against this node's replicas on the calling thread. */
public record LocalReader(LocalReplicas replicas) {
  /** Returns null unless every partition is readable here and reaches {@code index} in time. */
  public @Nullable List<List<Row>> readRows(
      long index, List<? extends Read> reads, long deadlineNanos) throws InterruptedException {
    var targets = new HashMap<Integer, PartitionReplica>();
    for (Read read : reads) {
      PartitionReplica replica = replicas.findPartition(read.partition());
      if (replica == null || !replica.isReadable()) {
        return null;
      }
      targets.putIfAbsent(read.partition(), replica);
    }
    if (!PartitionReplica.awaitAll(targets.values(), index, deadlineNanos)) {
      return null;
    }
    var results = new ArrayList<List<Row>>(reads.size());
    try {
      for (Read read : reads) {
        results.add(read.execute(Objects.requireNonNull(targets.get(read.partition())).getStore()));
      }
    } catch (StoreException _) {
      // The store has recorded the failure for the supervisor, and another replica can answer.
      return null;
    }
    return results;
  }
}
