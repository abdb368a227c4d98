package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.model.Sending;
import com.cireda.ledger.model.SentRow;
import java.time.ZoneId;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** One sending of a {@link SentRow}: what a reducer folds. */
record RowEvent(Fact fact, Sending sending, OrderingKey key) {
  static RowEvent of(SentRow row, Sending sending, ZoneId presentZone) {
    return new RowEvent(
        SentRows.restoreStart(row.getFact(), sending),
        sending,
        OrderingKey.of(sending, presentZone));
  }

  RecordEvent getDetails() {
    return fact.getFiling().getEvent();
  }

  RecordEvent.Action getAction() {
    return getDetails().getAction();
  }

  String getPatientId() {
    return fact.getPatientId();
  }

  /** Returns the record id without the suffix that the ledger gave to a seed's record. */
  String getRecordId() {
    return getDetails().getSynthetic()
        ? fact.getFiling().getInstance().getBaseId()
        : fact.getRecordId();
  }

  /** Returns the record id without its list's, which is the same under every patient id. */
  String getItemKey() {
    return getRecordId().substring(getDetails().getListId().length());
  }

  /** Returns the source's second identifier of the record without its patient id, or empty text. */
  String getItemId() {
    return PatientScopedIds.replacePatient(
        fact.getFiling().getInstance().getId(), getPatientId(), "");
  }

  String getLabel() {
    return fact.getFiling().getInstance().getLabel().toLowerCase(Locale.ROOT);
  }

  /** Whether the row introduces a record instead of referring to one. */
  boolean isOriginal() {
    return getAction() == RecordEvent.Action.START
        || fact.getFiling().getInstance().getRole() == RecordInstance.Role.ORIGINAL;
  }

  boolean hasContent() {
    return fact.getStatus() == Fact.Status.ACTIVE;
  }

  /**
   * Compares the starts as they were written, so also across a change of the source's time zone.
   */
  boolean hasSameStart(RowEvent other) {
    // A repeat may already have corrected either start.
    return fact.getValidFrom() == other.fact.getValidFrom()
        || fact.getValidFrom() == other.convertStart()
        || convertStart() == other.fact.getValidFrom()
        || convertStart() == other.convertStart()
        || (!fact.getValidFromDate().isEmpty()
            && fact.getValidFromDate().equals(other.fact.getValidFromDate()));
  }

  private long convertStart() {
    return fact.getValidFrom() + TimeUnit.SECONDS.toMicros(key.second() - key.readSecond());
  }

  boolean inheritsStart() {
    return fact.getFiling().getInherits() == Inheritance.START;
  }
}
