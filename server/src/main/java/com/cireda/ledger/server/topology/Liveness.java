package com.cireda.ledger.server.topology;

/** What the planners know about the nodes. */
public interface Liveness {
  boolean isReachable(String nodeId);

  /** Whether the node has been unreachable for longer than {@code deadNodeTimeoutSeconds}. */
  boolean isDead(String nodeId);

  /** Whether the node is reachable and its replica of {@code partition} answers queries. */
  boolean isServing(String nodeId, int partition);

  /** Whether the node is reachable, but its disk is too full or has failed. */
  default boolean lacksStorage(String nodeId) {
    return false;
  }
}
