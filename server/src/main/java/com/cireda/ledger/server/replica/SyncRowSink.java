package com.cireda.ledger.server.replica;

import java.util.List;

/** Takes the rows of decided syncs to their gateways. Delivery is best effort, and never blocks. */
public interface SyncRowSink {
  /** For replicas that serve no gateway. */
  SyncRowSink NONE = (_, _, _, _) -> {};

  void addRows(String gatewayId, long index, int partition, List<byte[]> rows);

  /** Sends the rows that were added, in one message per gateway. */
  default void flushRows() {}
}
