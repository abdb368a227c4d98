package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The polls by which nodes watch each other. They also carry one opaque attachment per node, so the
 * application needs no polls of its own. No method blocks.
 */
public interface NodeMonitor {
  /** Sets the nodes that are polled besides the voters. */
  void setMembers(List<Peer> members);

  /** Replaces what this node's replies carry. The array must not be modified. */
  void publishAttachment(byte[] attachment);

  /**
   * Returns what the node last published, which is empty if it is unreachable, or null until its
   * first poll has ended.
   */
  @Nullable Attachment findAttachment(String nodeId);

  Health getHealth(String nodeId);

  /** A node's attachment, whose {@code version} changes with each publication. */
  record Attachment(long version, ByteBuffer content) {}
}
