package com.cireda.ledger.core.service;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.SourceProgress;
import java.util.List;

/**
 * Keeps a quarantine item open for each report that {@link Reissues} cannot classify. Unlike
 * refusing the report, this gives the same result in any arrival order.
 */
final class AmbiguousReports {
  private AmbiguousReports() {}

  /** Opens items for the reports that became ambiguous, and closes those that no longer are. */
  static void proposeQuarantine(Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    entries.forEachChange((recordId, entry) -> {
      if (!entry.hasReissues()) {
        return;
      }
      List<Fact> before = listWithdrawn(snapshot, entries.getStoredEntry(recordId));
      List<Fact> after = listWithdrawn(snapshot, entry);
      List<String> openIds = after.stream().map(AmbiguousReports::formatItemId).toList();
      for (Fact report : after) {
        // The catalog ignores an id that it has, so an item that a steward resolved stays closed.
        editProgress(proposal, report).addQuarantined(createItem(report));
      }
      for (Fact report : before) {
        if (!openIds.contains(formatItemId(report))) {
          SourceProgress.Builder progress = editProgress(proposal, report);
          if (progress.getResolvedIdsCount() == 0) {
            progress.setResolution("decided by another revision of the record");
          }
          progress.addResolvedIds(formatItemId(report));
        }
      }
    });
  }

  /** A withdrawal from the wrong patient leaves another member's report effective. */
  private static List<Fact> listWithdrawn(Snapshot snapshot, RecordHolders entry) {
    Fact latest = entry.getReissues().getLatestSent();
    return Reissues.listAmbiguousReports(entry.getReissues()).stream()
        .filter(report ->
            latest.getStatus() != Fact.Status.REASSIGNED
                || snapshot.hasSameHolder(
                    report.getSourceId(), latest.getPatientId(), report.getPatientId()))
        .toList();
  }

  private static SourceProgress.Builder editProgress(Proposal proposal, Fact report) {
    return proposal.editCatalog().getProgressBuilder().setSourceId(report.getSourceId());
  }

  private static String formatItemId(Fact report) {
    return "report-"
        + Long.toHexString(ClaimKeys.hashRecord(report.getSourceId(), report.getRecordId()))
        + "-"
        + report.getReissueRevision();
  }

  private static QuarantineItem createItem(Fact report) {
    return QuarantineItem.newBuilder()
        .setQuarantineId(formatItemId(report))
        .addPatientIds(report.getPatientId())
        .addTypes(report.getType())
        .setCause(
            "revision "
                + report.getRevision()
                + " of record '"
                + report.getRecordId()
                + "' for patient '"
                + report.getPatientId()
                + "' is saved but not effective. It was sent after a retraction, so it is"
                + " either a resend of the retracted report or a new report. Send a new"
                + " report again as a correction; for a resend, resolve this item")
        .build();
  }
}
