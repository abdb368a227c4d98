package com.cireda.ledger.core.patient;

/**
 * A source's statement about two of its patient ids. {@code occurredAt} orders those about one
 * pair.
 *
 * @param eventId tells a new event from a repeat of the same kind and time; may be empty
 */
public record IdentityEvent(
    Kind kind, String patientId, String otherPatientId, long occurredAt, String eventId) {
  /** MERGE and RENAME retire {@code otherPatientId}; only LINK can be undone by UNLINK. */
  public enum Kind {
    MERGE,
    RENAME,
    LINK,
    UNLINK
  }
}
