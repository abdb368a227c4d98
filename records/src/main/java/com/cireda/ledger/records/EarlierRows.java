package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;

/**
 * Compares stored facts with the row that release 0.5.0 read, which a reader sends if it differs.
 */
public final class EarlierRows {
  private EarlierRows() {}

  public static boolean hasEarlierRow(Fact row) {
    return row.getFiling().getEarlierReading().hasRow();
  }

  /**
   * Returns the earlier row of {@code row}, with its ids, revision and namespace, or else {@code
   * row}.
   */
  public static Fact getEarlierRow(Fact row) {
    if (!hasEarlierRow(row)) {
      return row;
    }
    Fact earlier = row.getFiling().getEarlierReading().getRow();
    Filing.Builder filing =
        row.getFiling().toBuilder().setInherits(earlier.getFiling().getInherits());
    if (earlier.getFiling().hasEvent()) {
      filing.setEvent(earlier.getFiling().getEvent());
    }
    return earlier.toBuilder()
        .setSourceId(row.getSourceId())
        .setPatientId(row.getPatientId())
        .setRecordId(row.getRecordId())
        .setRevision(row.getRevision())
        .setReissueRevision(row.getReissueRevision())
        .setGroupPrefix(row.getGroupPrefix())
        .setFiling(filing)
        .build();
  }

  /** Whether that release read {@code stored} from the input of {@code row}. */
  public static boolean hasSameInput(Fact stored, Fact row) {
    return hasEarlierRow(row)
        && FactContents.isActive(stored)
        && FactContents.getContent(stored).equals(FactContents.getContent(getEarlierRow(row)));
  }
}
