package com.cireda.ledger.core.service.records;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.RecordHolders;
import com.cireda.ledger.core.storage.Keys;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * A record that a row of the other side of a split had withdrawn or changed. That row may have been
 * meant for either person, so the record is restored and disputed.
 *
 * @param facts the content without the other side's rows. It takes the revision that withdrew it,
 *     where an active variant prevails, and so uses none of the source's revisions.
 * @param sample an active variant, restored or else derived from the other side's row
 * @param otherFacts what the other patient has under the same record id
 */
public record RestoredRecord(
    List<Fact> facts, Fact sample, String otherPatientId, List<Fact> otherFacts) {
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
  static boolean undoesRestoration(Fact derived, RecordEntries entries) {
    return !RecordContents.isActive(derived)
        && entries
            .getEntry(derived.getRecordId())
            .getRestorationsList()
            .contains(
                createRestoration(derived.getPatientId(), derived.getDerivation().getPatientId()));
  }

  /** Otherwise the two patients' records only share a number. */
  private boolean mayBeOneRecord() {
    return otherFacts.stream().allMatch(other -> other.getCode().equals(sample.getCode()));
  }

  private void addRestorations(RecordEntries entries) {
    RecordHolders entry = entries.getEntry(sample.getRecordId());
    var restorations = new LinkedHashSet<>(entry.getRestorationsList());
    restorations.add(createRestoration(sample.getPatientId(), otherPatientId));
    if (!mayBeOneRecord()) {
      restorations.add(createRestoration(otherPatientId, sample.getPatientId()));
    }
    entries.putEntry(
        sample.getRecordId(),
        entry.toBuilder().clearRestorations().addAllRestorations(restorations).build());
  }

  private static RecordHolders.Restoration createRestoration(
      String patientId, String otherPatientId) {
    return RecordHolders.Restoration.newBuilder()
        .setPatientId(patientId)
        .setOtherPatientId(otherPatientId)
        .build();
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
