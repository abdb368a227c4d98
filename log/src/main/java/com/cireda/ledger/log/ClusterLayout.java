package com.cireda.ledger.log;

import com.cireda.ledger.io.rpc.Peer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as a node's configuration describes it. It is not stored with the log, so it can be
 * newer than a rolled-back disk.
 *
 * @param nodes the nodes that are or may become voters
 * @param isInPreferredZone whether this node is in the zone that should have the leader
 * @param voterRecordFile where this node keeps a copy of the voters, outside its data directory
 */
public record ClusterLayout(
    List<Peer> nodes, boolean isInPreferredZone, @Nullable Path voterRecordFile) {
  public static final ClusterLayout EMPTY = new ClusterLayout(List.of(), false, null);

  public ClusterLayout {
    nodes = List.copyOf(nodes);
  }
}
