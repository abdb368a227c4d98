package com.cireda.ledger.core.service.records.versions;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.model.ReissueState;
import com.cireda.ledger.core.service.ClaimKeys;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.records.RecordConflicts;
import com.cireda.ledger.core.service.records.RecordEntries;
import com.cireda.ledger.core.service.records.UnorderedRows;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.Reissues;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps a quarantine item open for each report that {@link Reissues} cannot classify. Unlike
 * refusing the report, this gives the same result in any arrival order.
 */
public final class AmbiguousReports {
  private AmbiguousReports() {}

  /**
   * Opens items for the reports that became ambiguous, and closes those that no longer are. Returns
   * the facts that make each such report of a withdrawn record effective.
   */
  public static List<Fact> disputeReports(
      Snapshot snapshot, RecordEntries entries, Proposal proposal) {
    var readings = new ArrayList<Fact>();
    entries.forEachChange((recordId, entry) -> {
      if (!entry.hasReissues()) {
        return;
      }
      Map<String, Fact> after = findWithdrawn(snapshot, entry);
      // The catalog ignores an id that it has, so an item that a steward resolved stays closed.
      Fact latest = getLatest(entry);
      after.forEach((itemId, report) -> {
        RecordConflicts.proposeItem(createItem(itemId, report, latest), report, proposal);
        if (!FactContents.isActive(latest)
            && entries.readRevisions(List.of(recordId)).stream()
                .noneMatch(stored ->
                    stored.getRevision() == latest.getRevision()
                        && FactContents.getContent(stored)
                            .equals(FactContents.getContent(report)))) {
          readings.add(
              FactContents.removeFiling(UnorderedRows.createReading(report, latest.getRevision())));
        }
      });
      findWithdrawn(snapshot, entries.getStoredEntry(recordId))
          .forEach((itemId, report) -> {
            if (!after.containsKey(itemId)) {
              RecordConflicts.proposeResolution(itemId, report, proposal);
            }
          });
    });
    return readings;
  }

  /** Names the item of each redelivered report again, so that its sender gets the same reply. */
  public static void repeatItems(
      Snapshot snapshot, List<Fact> rows, RecordEntries entries, Proposal proposal) {
    for (Fact row : rows) {
      if (row.getReissueRevision() != 0
          && entries
              .getEntry(row.getRecordId())
              .equals(entries.getStoredEntry(row.getRecordId()))) {
        findWithdrawn(snapshot, entries.getEntry(row.getRecordId()))
            .forEach((itemId, report) -> {
              if (report.getReissueRevision() == row.getReissueRevision()) {
                RecordConflicts.proposeItem(
                    createItem(itemId, report, getLatest(entries.getEntry(row.getRecordId()))),
                    report,
                    proposal);
              }
            });
      }
    }
  }

  /**
   * Returns reports by item id. A withdrawal from the wrong patient leaves another member's report
   * effective.
   */
  private static Map<String, Fact> findWithdrawn(Snapshot snapshot, RecordHolders entry) {
    Fact latest = entry.getReissues().getLatestSent();
    return Reissues.listAmbiguousReports(entry.getReissues()).stream()
        .filter(report ->
            latest.getStatus() != Fact.Status.REASSIGNED
                || snapshot.hasSameHolder(
                    report.getSourceId(), latest.getPatientId(), report.getPatientId()))
        .collect(
            Collectors.toMap(
                report -> formatItemId(report, entry.getReissues()),
                report -> report,
                (first, _) -> first,
                LinkedHashMap::new));
  }

  /** Returns the latest change, at the highest revision under which it is stored. */
  private static Fact getLatest(RecordHolders entry) {
    ReissueState state = entry.getReissues();
    return state.getLatestSent().toBuilder()
        .setRevision(
            Math.max(state.getLatestSent().getRevision(), state.getLatestDerived().getRevision()))
        .build();
  }

  private static String formatItemId(Fact report, ReissueState state) {
    // An earlier report that arrives late can make a decided repeat ambiguous again, under a new
    // id.
    String suffix =
        report.equals(state.getLatestRepeat())
            ? "-"
                + Long.toHexString(
                    state.getReportsList().stream().mapToLong(Fact::getReissueRevision).sum()
                        + state.getRetractionRevision())
            : "";
    return "report-"
        + Long.toHexString(ClaimKeys.hashRecord(report.getSourceId(), report.getRecordId()))
        + "-"
        + report.getReissueRevision()
        + suffix;
  }

  private static QuarantineItem createItem(String itemId, Fact report, Fact latest) {
    if (!FactContents.isActive(latest)) {
      return RecordConflicts.createDispute(
              itemId,
              report,
              List.of(),
              List.of(report.getRecordId()),
              "was sent after its retraction, and is effective. Keep it if it is a new report, and withdraw it if it is a resend")
          .setDisputedRevision(latest.getRevision())
          .build();
    }
    return RecordConflicts.createItem(
        itemId,
        report,
        List.of(),
        "revision "
            + report.getRevision()
            + " of record '"
            + report.getRecordId()
            + "' for patient '"
            + report.getPatientId()
            + "' is saved but not effective. It was sent after a correction, so it is"
            + " either a resend of the corrected report or a new report. Send a new"
            + " report again as a correction; for a resend, resolve this item");
  }
}
