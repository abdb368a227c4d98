package com.cireda.ledger.server.archive;

import com.cireda.ledger.model.ArchiveProgress;
import com.cireda.ledger.server.transport.wire.NodeReport;
import java.util.Comparator;
import java.util.List;

/** The archive's progress, according to the last report of each member. */
public record ArchiveReports(List<NodeReport> reports) {
  /** Returns zero if no node has read the head. */
  public long getArchivedIndex() {
    return findLatestReport().getArchivedIndex();
  }

  /**
   * Returns zero if nothing can be restored. Until a node has read the head, as after a restart in
   * the store's outage, the log knows it. A claim from before the logged damage does not count.
   */
  public long getRestorableTime(ArchiveProgress logged) {
    NodeReport latest = findLatestReport();
    long time =
        latest.getArchivedIndex() != 0 ? latest.getRestorableTime() : logged.getRestorableTime();
    return time > logged.getDamageTime() ? time : 0;
  }

  private NodeReport findLatestReport() {
    return reports.stream()
        .max(Comparator.comparingLong(NodeReport::getArchivedIndex))
        .orElse(NodeReport.getDefaultInstance());
  }
}
