package com.cireda.ledger.server.replica;

import java.util.List;
import java.util.function.Supplier;

/** Takes the rows of decided syncs to their gateways. Delivery is best effort, and never blocks. */
public interface SyncRowSink {
  /** For replicas that serve no gateway. */
  SyncRowSink NONE = (_, _, _, _, _) -> {};

  /** Calls {@code recentRows} at once, and only for another node's gateway. */
  void addRows(
      String gatewayId, long index, int partition, List<byte[]> rows, Supplier<byte[]> recentRows);

  /** Sends the rows that were added, in one message per gateway. */
  default void flushRows() {}
}
