package com.cireda.ledger.records;

import com.cireda.ledger.model.Fact;
import java.util.List;

/**
 * Readings that stay effective although {@code row} may have replaced them.
 *
 * @param key with a record, identifies the dispute for as long as it lasts
 */
public record Dispute(String key, Cause cause, Fact row, List<Reading> readings) {
  /** What the rows leave undetermined. */
  public enum Cause {
    UNKNOWN_ORDER("has versions with one time and no known order, and each is effective"),
    RESEND(
        "was sent again after it ended or was cancelled, which may be a resend, and is effective"),
    OTHER_PATIENT(
        "was also sent, changed or withdrawn under another patient id, and stays effective"),
    AMBIGUOUS_TARGET(
        "may or may not be the record that a later row changes or withdraws, and stays effective"),
    OTHER_SENDER(
        "was denied by a facility that may not be the only one to have reported it, and stays effective"),
    OMITTED("is missing from a later list, which may be partial, and stays effective"),
    CANCELLED_VISIT("belongs to a visit whose admission was cancelled, and stays effective"),
    PLANNED_VISIT(
        "follows a pre-admission, has no admission or discharge that shows that it began, and is effective"),
    EARLIER_END(
        "ends earlier by its rows than an earlier release stored, and is effective with both ends"),
    UNKNOWN_START("has no row that states its start, and is effective"),
    FUTURE_CHANGE("changes its code at a future time, and is effective with both codes");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    /** Returns the rest of a sentence that starts with the record. */
    public String getDescription() {
      return description;
    }
  }
}
