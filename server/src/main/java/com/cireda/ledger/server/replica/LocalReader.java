package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs reads against this node's replicas on the calling thread. */
public record LocalReader(LocalReplicas replicas) {
  /**
   * Reads whose rows can be larger are streamed, so only a batch of the largest records reaches it.
   */
  private static final int MAX_BATCH_BYTES = 64 << 20;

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
    long byteCount = 0;
    try {
      for (Read read : reads) {
        if (byteCount > MAX_BATCH_BYTES) {
          throw new LedgerException(
              LedgerException.Code.REQUEST_TOO_LARGE,
              "the request reads more than "
                  + MAX_BATCH_BYTES
                  + " stored bytes at once; send fewer items in one request");
        }
        results.add(Objects.requireNonNull(targets.get(read.partition())).executeRead(read));
        byteCount += read.hasMemoryPermit() ? 0 : Row.countValueBytes(results.getLast());
      }
    } catch (StoreException _) {
      // The store has recorded the failure for the supervisor, and another replica can answer.
      return null;
    }
    return results;
  }
}
