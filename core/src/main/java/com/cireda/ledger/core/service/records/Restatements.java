package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Filing;
import com.cireda.ledger.core.model.Inheritance;
import com.cireda.ledger.core.model.LatestVersion;
import com.cireda.ledger.core.model.RecordHolders;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;

/**
 * Handles the items of a list that a source repeats in every message. A repeat has a lower revision
 * than the first report, and takes effect only if it reverses a retraction or states something
 * else.
 */
final class Restatements {
  private Restatements() {}

  /** Keeps the latest statement of the record, with the latest start that was stated. */
  static void keepRestatement(Fact fact, Filing filing, RecordEntries entries) {
    if (filing.getRestatementRevision() == 0) {
      return;
    }
    RecordHolders entry = entries.getEntry(fact.getRecordId());
    Fact kept = entry.getRestatement();
    boolean isLater = filing.getRestatementRevision() > kept.getRevision();
    boolean hasStart = filing.getInherits() != Inheritance.START;
    boolean keptHasStart = entry.hasRestatement() && entry.getRestatementStartStated();
    Fact.Builder restatement =
        isLater ? fact.toBuilder().setRevision(filing.getRestatementRevision()) : kept.toBuilder();
    if (hasStart != keptHasStart) {
      Fact dated = hasStart ? fact : kept;
      restatement.setValidFrom(dated.getValidFrom()).setValidFromDate(dated.getValidFromDate());
    }
    RecordHolders updated =
        entry.toBuilder()
            .setRestatement(restatement)
            .setRestatementStartStated(hasStart || keptHasStart)
            .build();
    if (!updated.equals(entry)) {
      entries.putEntry(fact.getRecordId(), updated);
    }
  }

  /** Lists the statements that follow, and differ from, the highest revision of their record. */
  static List<Fact> listDue(RecordEntries entries, RevisionFinder finder) {
    var due = new ArrayList<Fact>();
    entries.forEachChange((recordId, entry) -> {
      long highestRevision = RecordEntries.findHighestRevision(entry).orElse(0);
      long retractionRevision = entry.getReissues().getRetractionRevision();
      long revision = entry.getRestatement().getRevision();
      if (highestRevision <= retractionRevision
          ? revision > getSentRevision(entry, retractionRevision)
          // The revision just below is that of a change in the same message.
          : entry.hasLatest()
              && revision - 1 > getSentRevision(entry, highestRevision)
              && finder.listVariants(recordId, highestRevision).stream()
                  .noneMatch(effective -> isRepeat(entry, effective))) {
        due.add(entry.getRestatement());
      }
    });
    return due.stream().map(statement -> raiseRevision(statement, entries)).toList();
  }

  /** Release 0.1.0 may have stored an earlier change above {@code statement}. */
  private static Fact raiseRevision(Fact statement, RecordEntries entries) {
    RecordHolders entry = entries.getEntry(statement.getRecordId());
    long highestRevision = RecordEntries.findHighestRevision(entry).orElse(0);
    if (statement.getRevision() > highestRevision) {
      return statement;
    }
    long revision = LongMath.saturatedAdd(highestRevision, 1);
    entries.putEntry(
        statement.getRecordId(),
        entry.toBuilder()
            .setLatest(
                LatestVersion.newBuilder()
                    .setStoredRevision(revision)
                    .setSentRevision(statement.getRevision())
                    .setRenumbered(true))
            .build());
    return statement.toBuilder().setRevision(revision).build();
  }

  private static long getSentRevision(RecordHolders entry, long storedRevision) {
    LatestVersion latest = entry.getLatest();
    // A version with a range of incomparable revisions may be later than its sent revision says.
    return latest.getStoredRevision() == storedRevision && latest.getOrder().getTo() == 0
        ? latest.getSentRevision()
        : storedRevision;
  }

  private static boolean isRepeat(RecordHolders entry, Fact effective) {
    Fact statement = entry.getRestatement();
    return statement.getSystem().equals(effective.getSystem())
        && statement.getQualifiersList().equals(effective.getQualifiersList())
        && statement.hasValidTo() == effective.hasValidTo()
        && statement.getOtherCodingsList().stream()
            .allMatch(coding ->
                effective.getOtherCodingsList().stream()
                    .anyMatch(other -> other.getCode().equals(coding.getCode())))
        && (!entry.getRestatementStartStated()
            || statement.getValidFrom() == effective.getValidFrom());
  }
}
