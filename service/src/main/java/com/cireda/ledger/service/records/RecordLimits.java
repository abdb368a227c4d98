package com.cireda.ledger.service.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.versions.Reissues;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds a record's directory entry, which each of its rows reads and rewrites. */
public final class RecordLimits {
  public static final int MAX_PATIENT_COUNT = 16;
  public static final int MAX_REPORT_COUNT = 100;

  /** Far below the limit of a log entry, which must hold the directory entry and a batch. */
  private static final int MAX_REPORT_BYTES = 8 << 20;

  public static final int MAX_INSTANCE_COUNT = 4000;

  /** Of the rows that one batch stores or withdraws, with those that the directory derives. */
  private static final int MAX_DERIVED_ROW_COUNT = 200_000;

  /** Of the quarantine items that the directory opens, and the ids that it closes, in one batch. */
  private static final int MAX_ITEM_BYTES = 32 << 20;

  private RecordLimits() {}

  /** Returns why {@code fact} cannot join the record's entry, or null if it can. */
  public static @Nullable String findViolation(RecordHolders entry, Fact fact) {
    boolean reassigns = fact.getStatus() == Fact.Status.REASSIGNED;
    List<RecordHolders.Holder> patients =
        reassigns ? entry.getWrongPatientsList() : entry.getHoldersList();
    if (patients.size() >= MAX_PATIENT_COUNT
        && patients.stream()
            .noneMatch(patient ->
                patient.getPatientId().equals(fact.getPatientId())
                    && (!reassigns || patient.getHighestRevision() == fact.getRevision()))) {
      return "has named " + MAX_PATIENT_COUNT + " patients";
    }
    List<Fact> reports = entry.getReissues().getReportsList();
    return fact.getReissueRevision() != 0
            && (reports.size() >= MAX_REPORT_COUNT
                || entry.getReissues().getSerializedSize() >= MAX_REPORT_BYTES)
            && reports.stream().noneMatch(report -> Reissues.isSameReport(report, fact))
        ? "has "
            + MAX_REPORT_COUNT
            + " distinct reports with a reissueRevision, or "
            + MAX_REPORT_BYTES
            + " bytes of them"
        : null;
  }

  /** The item's id is a hash of the row, so a redelivery opens no second one. */
  public static void proposeQuarantine(Fact fact, String violation, Proposal proposal) {
    proposal.markRefused(createRowKey(fact));
    RecordConflicts.proposeItem(
        RecordConflicts.createItem(
            "record-limit-"
                + Hashing.sha256().hashBytes(FactContents.removeFiling(fact).toByteArray()),
            fact,
            List.of(),
            "record '"
                + fact.getRecordId()
                + "' "
                + violation
                + ", which is the limit; send this row with a recordId of its own"),
        fact,
        proposal);
  }

  /** Whether {@code row} exceeded a limit, under whichever id and revision it was filed. */
  public static boolean isRefused(Fact row, Proposal proposal) {
    return proposal.isRefused(createRowKey(row));
  }

  private static String createRowKey(Fact row) {
    return FactContents.hashEssentials(row) + row.getPatientId();
  }

  static void checkItemBytes(long byteCount) {
    if (byteCount > MAX_ITEM_BYTES) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "the batch opens or closes more than "
              + MAX_ITEM_BYTES
              + " bytes of quarantine items; send fewer rows in one batch");
    }
  }

  public static void checkDerivedRowCount(int rowCount) {
    if (rowCount > MAX_DERIVED_ROW_COUNT) {
      throw new LedgerException(
          LedgerException.Code.REQUEST_TOO_LARGE,
          "the batch withdraws more than "
              + MAX_DERIVED_ROW_COUNT
              + " stored rows; send fewer rows in one batch");
    }
  }
}
