package com.cireda.ledger.service.records.splits;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.events.RecordSeeds;
import com.cireda.ledger.service.records.events.RowLogEditor;
import com.cireda.ledger.service.records.events.RowLogId;
import java.time.ZoneId;
import java.util.List;

/**
 * A record that a row of the other side of a split had withdrawn or changed. That row may have been
 * meant for either person, so the record is restored and disputed.
 *
 * @param facts the content without the other side's rows. It takes the revision that withdrew it,
 *     where an active variant prevails, and so uses none of the source's revisions.
 * @param sample an active variant, restored or else derived from the other side's row
 * @param otherFacts what the other patient has under the same record id
 * @param isCausedByRow false if a steward or an earlier release withdrew it, which no reducer
 *     undoes
 */
public record RestoredRecord(
    List<Fact> facts,
    Fact sample,
    String otherPatientId,
    List<Fact> otherFacts,
    boolean isCausedByRow) {
  /**
   * Opens the disputes, and keeps later rows of the other side from withdrawing the records again.
   */
  static void proposeRestorations(
      List<RestoredRecord> records,
      boolean hasDirectory,
      RecordEntries entries,
      SplitDisputes disputes) {
    records.forEach(record -> disputes.addItem(record.createItem()));
    if (hasDirectory) {
      entries.loadEntries(records.stream().map(record -> record.sample.getRecordId()).toList());
      records.forEach(record -> record.addRestorations(entries));
    }
  }

  /**
   * Returns whether {@code derived} would withdraw a record from a patient that a split restored it
   * for.
   */
  public static boolean undoesRestoration(Fact derived, RecordEntries entries) {
    if (FactContents.isActive(derived)) {
      return false;
    }
    RecordHolders entry = entries.getEntry(derived.getRecordId());
    long ownRevision =
        entry.getHoldersList().stream()
            .filter(holder -> holder.getPatientId().equals(derived.getPatientId()))
            .mapToLong(RecordHolders.Holder::getHighestRevision)
            .max()
            .orElse(0);
    return entry.getRestorationsList().stream()
        .anyMatch(restoration ->
            restoration.getPatientId().equals(derived.getPatientId())
                && restoration.getOtherPatientId().equals(derived.getDerivation().getPatientId())
                && (!restoration.hasRevision() || ownRevision <= restoration.getRevision()));
  }

  /** Adds the content to {@code log}, whose reducer then stores it. */
  void addToLog(RowLogId logId, RowLogEditor log, ZoneId zone) {
    for (Fact fact : facts) {
      Fact.Builder row = RecordSeeds.createSyntheticRow(logId, fact, RecordEvent.Action.SEED);
      row.getFilingBuilder().getEventBuilder().setReadingKey("\0");
      log.getRows().appendRow(row.build(), zone);
    }
    log.saveLog();
  }

  /**
   * Disputes those of a reducer's {@code revisions} that restore this record. Their ids may be new.
   */
  void disputeReadings(List<Fact> revisions, SplitDisputes disputes) {
    revisions.stream()
        .filter(fact ->
            FactContents.isActive(fact)
                && fact.getPatientId().equals(sample.getPatientId())
                && fact.getCode().equals(sample.getCode()))
        .forEach(fact ->
            disputes.addItem(
                new RestoredRecord(facts, fact, otherPatientId, List.of(), false).createItem()));
  }

  /** Otherwise an earlier release stored two patients' records under one reused number. */
  private boolean mayBeOneRecord() {
    return isCausedByRow
        || otherFacts.stream().allMatch(other -> other.getCode().equals(sample.getCode()));
  }

  /** Keeps the rows of the other patient from withdrawing the record again. */
  public void addRestorations(RecordEntries entries) {
    RecordHolders entry = entries.getEntry(sample.getRecordId());
    RecordHolders.Builder updated = entry.toBuilder();
    RecordHolders.Restoration.Builder restoration =
        updated
            .addRestorationsBuilder()
            .setPatientId(sample.getPatientId())
            .setOtherPatientId(otherPatientId);
    if (mayBeOneRecord()) {
      restoration.setRevision(sample.getRevision());
    } else {
      updated
          .addRestorationsBuilder()
          .setPatientId(otherPatientId)
          .setOtherPatientId(sample.getPatientId());
    }
    List<RecordHolders.Restoration> distinct =
        updated.getRestorationsList().stream().distinct().toList();
    entries.putEntry(
        sample.getRecordId(), updated.clearRestorations().addAllRestorations(distinct).build());
  }

  private QuarantineItem createItem() {
    return RecordConflicts.createItem(
            "restored-"
                + Keys.computeDigest(
                    sample.getPatientId()
                        + '\0'
                        + sample.getRecordId()
                        + '\0'
                        + sample.getRevision()),
            sample,
            mayBeOneRecord() ? otherFacts : List.of(),
            "record '%s' was withdrawn or changed by a row of patient '%s' while the two were one member, and a split has restored it. Keep it, or withdraw it if that row was about this person"
                .formatted(sample.getRecordId(), otherPatientId))
        .toBuilder()
        .addDisputedRecordIds(sample.getRecordId())
        .build();
  }
}
