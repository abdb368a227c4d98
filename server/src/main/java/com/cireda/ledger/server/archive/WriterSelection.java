package com.cireda.ledger.server.archive;

import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.NodeReport.ArchiveState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Selects the node that writes the archive, by what each node's store holds. */
public final class WriterSelection {
  private WriterSelection() {}

  /**
   * Prefers a node with disk space for a checkpoint's files, and then the last of {@code
   * readyNodes}, since the first ones are the voters. A new archive starts only once no node may
   * still have the earlier one.
   *
   * @param hasArchive whether the log records an archive
   */
  public static Optional<String> selectWriter(List<NodeReport> readyNodes, boolean hasArchive) {
    List<ArchiveState> states = readyNodes.stream().map(NodeReport::getArchiveState).toList();
    boolean mayHaveEarlier =
        states.contains(ArchiveState.CURRENT)
            || states.contains(ArchiveState.UNCHECKED)
            || states.contains(ArchiveState.LOST)
            || (hasArchive && states.contains(ArchiveState.FAILED));
    ArchiveState required = mayHaveEarlier ? ArchiveState.CURRENT : ArchiveState.NEW;
    return readyNodes.reversed().stream()
        .filter(node -> node.getArchiveState() == required)
        .min(Comparator.comparing(NodeReport::getLacksStorage))
        .map(NodeReport::getNodeId);
  }
}
