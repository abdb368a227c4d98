package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.ReissueState;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.Reissues;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.UnorderedRows;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a quarantine item open for each report that {@link Reissues} cannot classify. Unlike
 * refusing the report, this gives the same result in any arrival order.
 */
public final class AmbiguousReports {
  private AmbiguousReports() {}

  /**
   * Opens items for the reports that became ambiguous, and closes those that no longer are. Returns
   * the facts that make each such report effective, or withdraw it again.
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
        if (!(FactContents.isActive(latest) && isEarlierItem(findItem(snapshot, report, itemId)))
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
              if (FactContents.isActive(latest)) {
                readings.addAll(
                    withdrawResend(
                        itemId, report, latest, entries.readRevisions(List.of(recordId))));
              }
            }
          });
    });
    return readings;
  }

  /** Earlier releases flagged a report after a correction with an item that has no readings. */
  private static boolean isEarlierItem(@Nullable QuarantineItem item) {
    return item != null && item.getDisputedRecordIdsCount() == 0;
  }

  private static @Nullable QuarantineItem findItem(Snapshot snapshot, Fact report, String itemId) {
    return snapshot.catalog().getQuarantine().get(report.getSourceId(), itemId, snapshot.asOf());
  }

  /**
   * Retracts the reading of {@code report} beside {@code correction}, once its original shows that
   * it was a resend. A steward's choice among the readings stands.
   */
  private static List<Fact> withdrawResend(
      String itemId, Fact report, Fact correction, List<Fact> revisions) {
    List<Fact> variants =
        revisions.stream()
            .filter(stored -> stored.getRevision() == correction.getRevision())
            .toList();
    if (variants.stream().anyMatch(stored -> !stored.getDerivation().getActor().isEmpty())) {
      return List.of();
    }
    return variants.stream()
        .filter(stored -> UnorderedRows.isReading(stored) && Reissues.isSameReport(stored, report))
        .map(reading -> UnorderedRows.createRetraction(reading, itemId, /* actor= */ ""))
        .toList();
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
                report -> findItemId(snapshot, report, entry),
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

  /** A change closes the dispute of a lower revision, so its own dispute needs another id. */
  private static String findItemId(Snapshot snapshot, Fact report, RecordHolders entry) {
    String itemId = formatItemId(report, entry.getReissues());
    QuarantineItem stored = findItem(snapshot, report, itemId);
    long revision = getLatest(entry).getRevision();
    return stored != null
            && stored.hasDisputedRevision()
            && stored.getDisputedRevision() != revision
        ? itemId + "-at-" + revision
        : itemId;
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
    boolean isCorrected = FactContents.isActive(latest);
    return RecordConflicts.createDispute(
            itemId,
            report,
            isCorrected ? List.of(latest) : List.of(),
            List.of(report.getRecordId()),
            "was sent after "
                + (isCorrected ? "a correction" : "its retraction")
                + ", and is effective. Keep it if it is a new report, and withdraw it if it is a resend")
        .setDisputedRevision(latest.getRevision())
        .build();
  }
}
