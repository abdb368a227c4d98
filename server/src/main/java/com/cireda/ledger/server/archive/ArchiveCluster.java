package com.cireda.ledger.server.archive;

import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.topology.Topology;
import java.util.Optional;

/** What the archive's tasks need from their cluster. Thread-safe. */
public interface ArchiveCluster {
  /** Returns the logged value, or nothing until this node's catalog has caught up. */
  Optional<ArchiveProgress> findProgress();

  void saveProgress(ArchiveProgress progress);

  /** Returns the latest topology that this node's catalog has applied. */
  Topology getTopology();

  /** Returns the node that should write, or nothing while none can. */
  Optional<String> findWriterId();

  /** Whether a member that can return has a sole voter's entries, or has not reported yet. */
  boolean awaitsPredecessor();
}
