package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.proto.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * A node's status, with the monotonic times at which it was requested and received.
 *
 * @param restartSeenNanos when the first report arrived since the node last restarted its process
 *     or closed its copy of the log
 */
public record StatusReport(
    Peer peer, NodeStatus status, long requestedNanos, long receivedNanos, long restartSeenNanos) {
  /** Creates the report that follows {@code previous}, the last one of the same node. */
  public static StatusReport create(
      Peer peer,
      NodeStatus status,
      long requestedNanos,
      long receivedNanos,
      @Nullable StatusReport previous) {
    long restartSeenNanos =
        previous != null && previous.status.getRunId() == status.getRunId()
            ? previous.restartSeenNanos
            : receivedNanos;
    return new StatusReport(peer, status, requestedNanos, receivedNanos, restartSeenNanos);
  }
}
