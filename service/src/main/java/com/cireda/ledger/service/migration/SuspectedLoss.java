package com.cireda.ledger.service.migration;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Derivation;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.records.Derivations;
import com.cireda.ledger.service.records.RecordConflicts;
import java.util.List;
import java.util.Optional;

/**
 * A record whose stored history has the pattern of a fault of a release before 0.4.0.
 *
 * @param fact the version that was lost or is in doubt
 * @param latest the record's highest revision, which caused that
 * @param cause continues the sentence that starts with the record's id; empty if the loss is
 *     certain, and its restoration needs no item
 * @param isSeparateResult whether {@code fact} is another result than {@code latest}, and so is
 *     restored as one of the {@code OverwrittenResults}
 */
record SuspectedLoss(Fact fact, Fact latest, String cause, boolean isSeparateResult) {
  SuspectedLoss(Fact fact, Fact latest, String cause) {
    this(fact, latest, cause, false);
  }

  /**
   * Returns the fact that makes the lost version effective beside {@code latest}, if it needs one.
   */
  Optional<Fact> createRestoration() {
    return !isDispute() || fact.equals(latest)
        ? Optional.empty()
        : Optional.of(
            fact.toBuilder()
                .clearSystemTime()
                .clearReissueRevision()
                .setRevision(latest.getRevision())
                .setDerivation(Derivations.of(Derivation.Kind.RESTORATION, latest))
                .build());
  }

  /**
   * An item of a retracted list is only flagged: its list's reducer would not know a restored one.
   */
  boolean isDispute() {
    return !latest.getPrefix() && !MovedRecords.isMovedEvent(fact, latest);
  }

  /** A revision of {@code recordId} above {@code disputedRevision} closes the item. */
  QuarantineItem createItem(String recordId, long disputedRevision) {
    QuarantineItem item =
        RecordConflicts.createItem(
            "upgrade-" + Keys.computeDigest(fact.getPatientId() + '\0' + recordId),
            fact,
            List.of(),
            "record '"
                + fact.getRecordId()
                + "' "
                + cause
                + (isDispute()
                    ? ". Send its present state with a later time, or keep or withdraw each reading"
                    : ". If it is current, send it again with a later time; then resolve this item"));
    return isDispute()
        ? item.toBuilder()
            .addDisputedRecordIds(recordId)
            .setDisputedRevision(disputedRevision)
            .build()
        : item;
  }
}
