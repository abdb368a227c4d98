package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.partition.RecentRows;
import java.util.List;
import java.util.Map;

/**
 * A sync's committed entry.
 *
 * @param rowsByPartition what applying each slice returned; a partition is absent if no replica has
 *     pushed its rows in time
 */
public record SyncCommit(
    Cluster.Commit commit,
    Map<Integer, List<byte[]>> rowsByPartition,
    RecentRows.Source recentRows) {
  public SyncCommit(Cluster.Commit commit, Map<Integer, List<byte[]>> rowsByPartition) {
    this(commit, rowsByPartition, RecentRows.Source.NONE);
  }

  /** Adds a source of the recent rows that were not pushed. */
  public SyncCommit addRecentRows(RecentRows.Source local) {
    return new SyncCommit(
        commit,
        rowsByPartition,
        (partition, key) -> {
          byte[] row = recentRows.findRow(partition, key);
          return row != null ? row : local.findRow(partition, key);
        });
  }
}
