package com.cireda.ledger.core.patient;

/**
 * A source's statement about two of its patient ids. {@code occurredAt} orders those about one
 * pair.
 */
public record IdentityEvent(Kind kind, String patientId, String otherPatientId, long occurredAt) {
  /** MERGE and RENAME retire {@code otherPatientId}; only LINK can be undone by UNLINK. */
  public enum Kind {
    MERGE,
    RENAME,
    LINK,
    UNLINK
  }
}
