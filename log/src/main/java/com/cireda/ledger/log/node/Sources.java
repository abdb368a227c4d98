package com.cireda.ledger.log.node;

import com.cireda.ledger.log.LogTruncatedException;
import com.cireda.ledger.log.cluster.ClusterView;
import com.cireda.ledger.log.cluster.StatusReport;
import java.util.List;

/** Chooses the voters that can serve an index. */
final class Sources {
  private Sources() {}

  /**
   * Returns the responsive voters that retain {@code index}.
   *
   * @throws LogTruncatedException if there is none, although the leader is among those queried
   */
  static List<StatusReport> listHolders(ClusterView view, long index) throws LogTruncatedException {
    List<StatusReport> copies =
        view.listReports().stream()
            .filter(report ->
                report.status().getAvailable() && report.status().getLastEntry().getIndex() >= 0)
            .toList();
    List<StatusReport> holders =
        copies.stream().filter(report -> report.status().getFirstRetainedIndex() <= index).toList();
    if (holders.isEmpty() && copies.stream().anyMatch(report -> report.status().getLeader())) {
      throw new LogTruncatedException(
          index,
          copies.stream()
              .mapToLong(report -> report.status().getFirstRetainedIndex())
              .min()
              .orElseThrow());
    }
    return holders;
  }
}
