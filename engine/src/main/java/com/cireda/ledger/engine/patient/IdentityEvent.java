package com.cireda.ledger.engine.patient;

import com.cireda.ledger.model.PatientPair;

/**
 * A source's statement about two of its patient ids. {@code occurredAt} orders those about one
 * pair.
 *
 * @param eventId tells a new event from a repeat of the same kind and time; may be empty
 * @param isLocalTime whether {@code occurredAt} was read in the source's time zone
 */
public record IdentityEvent(
    Kind kind,
    String patientId,
    String otherPatientId,
    long occurredAt,
    String eventId,
    boolean isLocalTime) {
  /** Creates an event whose time has its own offset. */
  public IdentityEvent(
      Kind kind, String patientId, String otherPatientId, long occurredAt, String eventId) {
    this(kind, patientId, otherPatientId, occurredAt, eventId, false);
  }

  /** MERGE and RENAME retire {@code otherPatientId}; only LINK can be undone by UNLINK. */
  public enum Kind {
    MERGE,
    RENAME,
    LINK,
    UNLINK;

    public PatientPair.Kind toPairKind() {
      return switch (this) {
        case LINK -> PatientPair.Kind.LINK;
        case UNLINK -> PatientPair.Kind.UNLINK;
        case MERGE, RENAME -> PatientPair.Kind.MERGE;
      };
    }
  }
}
