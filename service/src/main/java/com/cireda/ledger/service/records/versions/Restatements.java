package com.cireda.ledger.service.records.versions;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.service.records.RecordEntries;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a row under its restatement revision too, if its record ends in a retraction below that.
 */
public final class Restatements {
  private Restatements() {}

  /** Keeps the latest statement of the record. */
  public static void keepRestatement(Fact fact, Filing filing, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(fact.getRecordId());
    if (filing.getRestatementRevision() > entry.getRestatement().getRevision()) {
      entries.putEntry(
          fact.getRecordId(),
          entry.toBuilder()
              .setRestatement(fact.toBuilder().setRevision(filing.getRestatementRevision()))
              .build());
    }
  }

  /** Lists the statements that follow the retraction of their record. */
  public static List<Fact> listDue(RecordEntries entries) {
    var due = new ArrayList<Fact>();
    entries.forEachChange((_, entry) -> {
      long retractionRevision = entry.getReissues().getRetractionRevision();
      if (entry.getRestatement().getRevision() > retractionRevision
          && RecordEntries.findHighestRevision(entry).orElse(0) <= retractionRevision) {
        due.add(entry.getRestatement());
      }
    });
    return due;
  }
}
